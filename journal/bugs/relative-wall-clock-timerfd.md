# A relative timerfd of the wall clock kept a sandbox from being parked

**Ids.** CI-21. **Found by** reading, in the independent check of 3375b683.

**How it showed.** A capture said that a timer with 500 s left was due at once. So the sandbox never counted as idle.

**Cause.** Such a timer's deadline is saved on the monotonic clock, and `nextTimer` compared it with the wall clock.

**Fix.** Both ask `Timerfd.DeadlineClock`.

**Test.** A case of `TestIdle` in `internal/sandbox/process`, which failed without the fix. It was not shown on a cluster.

**Cost.** None.
