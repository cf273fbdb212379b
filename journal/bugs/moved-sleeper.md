# A thread that the scheduler had moved kept its sandbox from ever looking idle

**Found by** CI, where `TestShapes/DifferWhereRestoresHaveFailed` once waited a minute for a sandbox with forty `sleep 1000` to be idle.

**How it showed.** On crowded cores, 3 of about 170 such sandboxes were never idle. In each, one `sleep` had `se.exec_start : 0.000000` in `/proc/PID/sched`.
Such a sandbox was not parked until that sleep ended. A capture or a freeze also started an `epoll_wait` of such a thread afresh, and the watch for timers that are about to fall due missed it.

**Cause.** The start of a relative timeout is read from that field, which says when the thread last ran. Since Linux 6.12, a thread that has had more than its share of a CPU
stays on the run queue for a while after it falls asleep. If the load balancer moves it to another CPU meanwhile, the field is set to zero, and stays so until the thread runs again.
Zero was taken for "unknown", and a sleep of unknown length is not idle.

**Fix.** Such a sleep counts from when its thread was first seen with its present number of context switches, which the meter already notes. That is never early, unless the id has passed to another thread ([LR-3](../runs/check-of-2713ecba.md#finds)).

**What was rejected.** `se.avg.last_update_time` survives the move. But its clock slows with the CPU's frequency, jumps when the CPU goes idle, and leaves out a cgroup's throttled time, so a timeout could end early.

**A wrong start.** 1,260 plain sleeps beside busy loops showed no zero, and neither did ten runs of the test. A search of all the threads of a busy machine found several at once.

**What is left.** If such a sleep is captured or frozen, and the kernel does not write back what is left of it, it ends late by the time until the meter's first look.
That is at most about 50 ms while a command runs, and 1 s in a background job, as with [PS-4](freeze-restarts-timeouts.md). The stub that would end that bug would end this too.

**Test.** `TestASleeperThatTheSchedulerHasMovedIsIdleAndKeepsItsDeadline` in `internal/sandbox/process` makes the move with `sched_setaffinity`. It failed 3 of 3 times without the fix.
With the same move put in front of `TestAFreezeDoesNotStartATimeoutAfresh`, which had once failed under load, that failed in all 23 runs with a zero before the fix, and in none of 18 after it.
