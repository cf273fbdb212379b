# A slow restore fired a command's own timeout

**Ids.** TC-11 and BL-1. Both are fixed.

**How it showed.** After a pause, or a shutdown of its host, one second's work under `timeout 2` ended with 124, and no `Interrupted`. The restore was slow as it had to copy a file of 1.4 GiB that a server held open for writing.

**Cause.** A sandbox's monotonic clocks ran from the start of its restore, since a time namespace cannot be set once it has a process.

## The first fix, which is taken out
If a restore had taken over a second, each timer that fires once was put off by that time (`postponeAlarms`, in 4cffd5c6). That missed every timeout that is counted on the clock, as Python's `subprocess` and Go do.
It also reordered timers (BL-1): after a restore of two seconds `timeout 6 sleep 6.4` ended with 0. Putting sleeps off as well would have made every sleep overrun a timeout on the clock.
The wrong guess was that moving the processes to a new time namespace is out of reach. The kernel allows it only while a process has one thread, but a restore chooses when to make threads.

## The fix
A restore does all that is slow first: the disk, copies of open files, memory, the working set. Then init makes a time namespace that is behind by what has gone by, each process calls `setns`, and only then are threads made and timers set (`process/rewind.go`).

| A restore that waits 3 s (`TestClocksStandStillDuringASlowRestore`) | Before | Now |
|---|---|---|
| Seen by both clocks, a child, a new process and a timerfd | 3.1 s | no more than went by outside the wait, 0.2 s |
| Seen by a POSIX timer and an alarm | not the wait, so they were out of order with the rest | the same as the rest |

A prototype measured the move at 0.5 to 1.9 ms, so a restore of under 20 ms skips it. The last steps no longer overlap the fetch of the working set.

- **Timerfds are set twice.** The prototype only set them last. But an epoll's one-shot watch can be spent only on a timer that has fired, and epolls are filled early.
- **Deadlines.** A command is excused its restore, and its start is a time on the sandbox's clock. Putting that back would excuse it twice, so the same amount is added to its pause (`sandbox/clocks.go`).
- **Bearers** (`process/bearers.go`) are threads that must exist before their children. Such a tree gets its new namespace before its first process, once the files are copied and the working set has come.
  Its clocks run while the processes and their memory are made. If that takes over a second, it is a fault, and interrupts.
- **A wake is left alone.** Clocks run while a sandbox is parked, and a timer that a fault makes late marks its job.

Clocks cannot be stopped like this for other faults: a live process with threads cannot move, and the wall clock has no namespace.

**Tests.** The one above, with and without a bearer, which failed first; `TestASlowRestoreIsTakenOffTheClocksAndTheDeadlineOnce`; and the `test_a_slow_restore_*` tests of [test_clocks_and_proc_mem.py](../../sdk/python/tests/bugs/test_clocks_and_proc_mem.py), which were expected to fail.
