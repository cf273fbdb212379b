# A short freeze started `epoll_wait`'s timeout afresh

**Ids.** PS-4. **Found by** the independent check of afa1f0ce.

**How it showed.** A full host froze its sandboxes for 18 ms, and `asyncio.sleep(8)` took 14.5 s.

**Cause.** A wait's start is read from the scheduler's last run of its thread. A freeze rouses the thread, which overwrites that.

**Fix.** The meter already finds the threads that have fallen asleep. Those in a call with a timeout are now observed then. A thaw uses that observation if the call is the same,
and the freeze is all that the thread has blocked for since.

**What was rejected.** Observing just before a freeze would delay it, and the warden's fence does not pass through the daemon. Leaving programs the kernel's `EINTR` would weaken a promise.

**What is left.** A wait that began after the last look still starts afresh. That adds at most about 50 ms while a command runs, and 1 s for a background job, and is not reported.
If the freeze catches a thread in the microsecond between entering an identical later call and blocking in it, that call gets the earlier one's deadline.

**Cost.** One read of `/proc` for each thread that a look finds newly asleep, and four if it has a timeout.

**Test.** `TestAFreezeDoesNotStartATimeoutAfresh` in `internal/sandbox`, which failed without the fix. It was run on cgroup v1.
