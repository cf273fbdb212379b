# A host whose log was not being read lost everything in an outage

**Ids:** HS-3. **Found by** the independent check of afa1f0ce.

**How it showed.** With standard error a full pipe, a cut of 7.5 s killed the daemon. An outage of etcd alone had it taken for wedged.

**Cause.** Every line was written by whoever logged it: the warden before it froze the sandboxes, and the daemon before it counted a renewal.

**Fix.** Every role logs through `logqueue`, which waits at most 100 ms for a log that has fallen behind, keeps 1 MiB for it, and counts what it drops. The warden freezes before it logs.

**What was not chosen.** A queue that never waits would lose the last lines before a crash, which matter most.

**Cost.** Each line passes to another goroutine. A reader that is far behind misses lines.

**Test.** `test_a_host_whose_log_is_not_read_outlives_a_fence`, which failed without the fix.
