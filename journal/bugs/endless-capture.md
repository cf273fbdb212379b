# A capture that never ended wedged its pause group, `destroy` and the host's shutdown

**Ids:** SEC-2. **Found by** the review of 20b9ba7.

**How it showed.** A program with a timer that sends `SIGSTOP` every nanosecond, or an `exec` beside a traced thread that is never reaped, was paused
with a neighbour. The pause never returned, the neighbour was stopped and not saved, and `destroy` hung.

**Cause.** The limit on a capture was only a context, which a wait in `ptrace` or `wait4` does not heed. The pause waited for every member before it
committed a small upload, and `Destroy` for the same box.

**Fix.** First the structure, as there are more such waits: the tests use a third, an `exec` whose interpreter is under a lease.
- Every snapshot, stop, park and offload runs beside its caller (`sandbox/watchdog.go`). After two minutes without progress it is called off, and five
  seconds later left behind. Until it ends the sandbox is *stuck*: what needs its gate or waits for a command gets `Uncapturable` and its
  commands' deadlines run on, unless it waits for an outage or the host's disk, which are faults. Nothing is killed for a pause. If the wait ends, the sandbox runs on.
- A pause commits what it has once no member has been added for three seconds.
- `Destroy` kills a sandbox whose box it has not got within a second. A stopping host kills a stuck sandbox before it takes the gate, and saves its files.

Then the two waits. One call of ours absorbs at most 1,000 signals, and a process with a traced thread is refused before any of its threads is attached to.

**Test.** `TestCapturesEnd` (sandbox) and `TestAStuckCaptureHoldsUpNeitherItsGroupNorADestroy` (test/e2e). On the old code the second took the lease's 45 s, and
the two programs of the first hung their snapshots.

**Cost.** A goroutine for each capture, and one more read of `/proc` for each thread of a threaded process. The neighbours' boxes stay locked until the group is
over, so resuming one on the same host can wait for those two minutes. A process that is refused for its signals can keep 128 KiB of our scratch mapping.

**Attempts to break it.** An independent review tried storms of real-time signals and of `SIGSTOP` and `SIGCONT`, a loop of `exec` beside short-lived tracers,
a write lease, a `close` behind a `splice`, a blocked `vfork` child and a huge memfd. Each time the neighbour was paused and `destroy` was immediate. A host with six of them stopped in 133 s,
and had saved the neighbour in 5. None got as far as being left behind. We did that with a chain of four leases: pause, snapshot, park and a waiting `exec` gave `Uncapturable` after
about two minutes, and a stopping host saved the files.
