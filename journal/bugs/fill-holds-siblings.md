# A first write holds up the siblings that have its file

**Ids.** UC-7, UC-9. UC-9 is fixed, and UC-7 is open in part. **Found by** an independent check.

**Status.** A first write keeps others out only for one seek that lazyfs answers by itself. The exception is a file whose attributes alone some sandbox has copied up.
[The meter](../one-meter.md) reports what remains: our deadline stops, and after a second a timer of its own interrupts.

**How it showed.** Seven forks opened a sparse file with 400 MB of data for writing. An eighth only read it, and its `lseek(SEEK_END)` took up to 7 s. Its `timeout 1` fired, and was scored. The writers went one after another.
Later, forks of Debian's PostgreSQL were `Interrupted` with no fault on a busy host: 34 of 135 rollouts.

**Cause.** Overlayfs seeks for data before each MiB that it copies. FUSE holds the inode's lock across that request, and all sandboxes of a host share the inode. The lock was held for three reasons:
1. The first seek waited for its sandbox's gate, or for the end of a stall. A sandbox that kept its own gate busy held a stranger's write to `/etc/passwd` of their common image for 7.5 s (UC-9).
   A PostgreSQL backend handles `SIGALRM`, so each of its first writes takes the gate.
2. Each later seek is answered at once, but its thread must get a core to release the lock. A table of 80 MiB takes 80 seeks in each of 16 forks.
3. The host fills a sparse file, and one whose attributes are up already, during the first seek (`lazyfs/copyup.go`).

We first suspected the fill in PostgreSQL's case, as its log is mostly zeros. But a segment has less than the 16 MiB of holes that a fill needs.

**The first fix.**
- A seeking thread whose file has no reader and needs no preparation takes the gate only if that is free, and otherwise copies at once. It then has no [shield](../copy-up.md) from its signals.
  Its stub repeats the call after `EINTR`, so only code without stubs (KN-32) can notice.
- For a file with less than 1 MiB of holes, lazyfs fails the first seek. Overlayfs then copies the whole file and seeks no more.
- A writer that does wait at the gate [gives way to a stop that is slow](two-first-writes-deadlock.md).

A run forks PostgreSQL 16 ways twice, and each fork updates 200 of a million rows, beside 32 spinning sandboxes on four cores.
The machine's load was 120 to 290, and other tests shared those cores. The builds did not alternate, and the two changes were not measured apart. The waits come from reading `wchan` 20 times a second.

| | Runs | `Interrupted` | Waiting for the lock, thread-seconds a group | Longest wait seen |
|---|---|---|---|---|
| Before | 5 | 17 of 160 | 26 | 2.65 s |
| After | 10 | 0 of 320 | 3 | 0.93 s |

**The second fix.** Clones sent every large file through the fill, and so through the gate and two tries under the lock.
- An ordinary copy is announced at its `listxattr`, which holds no shared lock, and not at its seek ([real-tasks.md](../real-tasks.md#guarding-first-writes)). That ends UC-9.
- For a large file, or one with a MiB of holes and at most 32 of data, lazyfs answers the seek with `ENXIO` at once. Overlayfs then copies nothing into its unnamed file, and lists the original's attributes. The daemon fills or clones that file meanwhile (`lazyfs/skip.go`, `disk/temporary.go`).
  fanotify on the overlay's work directory gives its handle, and the thread that opened it. The sandbox is not stopped, and `/proc` is searched once where it was three times.
- If that fill fails, so does the `listxattr`, and overlayfs drops the copy. So no failure can leave zeros. The error is `EINTR`, which a stub repeats, and the second try takes the old way.

That was not enough. On three cores, beside 32 spinning sandboxes and at a load of 80 to 97, `wchan` and the stacks showed who waited for which file:

| | `Interrupted`, of 16 | Waiting for the log's segment, thread-seconds a group |
|---|---|---|
| Large and mostly empty files filled so | 11, 1, 10, 14, 11 | 42 |
| Any file with a MiB of holes, so that each seeks once | 5, 2 | 4 |
| A queue that only lacks cores is no fault | 0 in each of 20 groups, at a load of 68 to 194; the slowest rollouts took 16 to 37 s | not read |

Even one seek makes a queue. Its thread sleeps with the lock, and needs a core to release it, which there took about 70 ms. So the last of 16 siblings waits for over a second, with nothing wrong but the load.
FUSE sleeps for every request, and answering `ENOSYS` would hide holes from all programs. Raising the thread's priority would not pass its cgroup's weight, and a program could see it.
So the meter now tells the two apart. A wait for the lock makes a command late only while the daemon keeps a holder waiting, while the store is slow, or after 5 s. Otherwise it is lost time like any wait for cores: it stops deadlines, and counts against `max_lost`.
**That is a narrower rule than before:** without `max_lost`, a program's own timer that fires in such a queue is now scored, as in CHK-21.

**What is left.** Overlayfs sends no `listxattr` for a file whose attributes are up already. So a file that any sandbox of the host has renamed, linked or `chmod`ed is still filled during the seek, and so is one that a restore reopens.
It could be filled at the earlier `getattr`, under a lease on the upper file. But an `O_TRUNC` changes that file's state before it meets the lease, and the kernel breaks a lease after 45 s.

**Test.** `TestAHeldSandboxHoldsUpNoStrangersFirstWrite` in [held_first_write_test.go](../../internal/sandbox/held_first_write_test.go) got exit code 124 without the fix.
`test_a_conversion_of_memory_holds_up_no_strangers_first_write` in [test_slowness.py](../../sdk/python/tests/bugs/test_slowness.py) no longer accepts `Interrupted`. No test counts the seeks.
In [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py), `test_a_sandbox_cannot_hold_up_a_strangers_first_write` has the writer that gives way.
`test_a_fork_that_reads_does_not_wait_for_the_first_writes_of_its_siblings` has the fill. Its form with a `chmod` is **expected to fail**, under `make known`, and depends on timing.
`TestAFirstWriteToASparseOrLargeFile` holds a fill while a sibling seeks and writes, and fails another.

**Attempts to break it.** An independent check only read the change by which a writer gives way, and ran it against [the deadlock](two-first-writes-deadlock.md) within one sandbox. Nobody else has tried the other two.
