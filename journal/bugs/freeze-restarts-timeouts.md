# A short freeze started `epoll_wait`'s timeout afresh

**Ids.** PS-4. **Found by** the independent check of afa1f0ce.

**How it showed.** A full host froze its sandboxes for 18 ms, and `asyncio.sleep(8)` took 14.5 s.

**Cause.** A wait's start is read from the scheduler's last run of its thread. A freeze rouses the thread, which overwrites that.

**Fix.** The meter already finds the threads that have fallen asleep. Those in a call with a timeout are now observed then. A thaw uses that observation if the call is the same,
and the freeze is all that the thread has blocked for since.

**What was rejected.** Observing just before a freeze would delay it, and the warden's fence does not pass through the daemon. That look took 10 to 35 ms for 201 threads (five runs, on a busy machine), so about a second for a full host, whose memory is running out meanwhile.
The scheduler's `sleep_start` would need `CONFIG_SCHEDSTATS`, and a rousing overwrites it too. Leaving programs the kernel's `EINTR` would weaken a promise.

**What is left.** A wait that began after the last look still starts afresh. That adds at most about 50 ms while a command runs, and 1 s for a background job, and is not reported.
Of eight waits of 3 s in a background job, which were frozen 0.1 to 1.3 s after they began, three were late by 0.1, 0.4 and 0.9 s, and the others by under 30 ms.
If the freeze catches a thread in the microsecond between entering an identical later call and blocking in it, that call gets the earlier one's deadline.

**Is there a fix?** It was argued that user space has none. Half of that holds. On Linux 7.3 with cgroup v1, a bare process was frozen 2 s into an `epoll_wait` of 777 s.
While it was frozen, `se.exec_start` and `se.avg.last_update_time` had both moved to the freeze, and its timer had left `/proc/timer_list`. After the thaw the call gave `EINTR`.
So nothing can be read afterwards, and no look beforehand can be late enough. But a stub in front of each timed wait could note its start on the thread's stack, with no look at all.
That needs a new edition of the stubs at cancellation points, and has not been built. So the bug stays on the list.

**Cost.** One read of `/proc` for each thread that a look finds newly asleep, and four if it has a timeout.

**Test.** `TestAFreezeDoesNotStartATimeoutAfresh` in `internal/sandbox`, which failed without the fix. It was run on cgroup v1.
`TestAFreezeDoesNotStartAJobsNewTimeoutAfresh` has what is left, and is expected to fail.
