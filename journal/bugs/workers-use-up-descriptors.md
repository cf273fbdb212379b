# Forked workers use up the daemon's descriptors

**Ids:** LD-2, which is open. **Found by** the independent check of afa1f0ce.

**How it showed.** With 4,096 descriptors, restored servers in 64 sandboxes each forked 64 workers. Most commands were scored as `CommandTimeout`, and no pause worked.

**Cause.** Each process with paged memory costs the daemon a userfaultfd, which nothing reserves. With none left the pager leaves the `fork` waiting, and reports no lost time.

**Status.** No fix has been tried. They need a pool that keeps room for a pause, and a report of the wait.

**Test.** `test_forked_workers_do_not_use_up_the_daemons_descriptors`, expected to fail under `make known`.
