# A restore needed more processes than the sandbox had, so one near its limit was lost

**Ids.** ST-3. **Found by** the review of 20b9ba7.

**How it showed.** With a limit of 64, 40 jobs that had outlived their commands made every restore say `Refused`. So did a fork bomb at the
default limit.

**Cause.** Each dead leader of a session needs a stand-in, and all of those lived at once under the sandbox's `pids.max`.

**Fix.** The limit is lifted for the restore, and set again before any program runs. A fork whose limit is below its count of threads is
refused as `LimitExceeded`, with both numbers.

**Test.** `TestSandbox/RestoresNeedNoSpareProcess`, which wakes and resumes a sandbox that is exactly at its limit. It failed without the
fix.

**Cost.** Four more accesses to the cgroup for each restore.

**Attempts to break it.** An independent review nearly reached a limit of 40 with zombies and dead session leaders. It held.
We forked a sandbox that was exactly at its limit 300 times on a loaded machine, with no failure.
