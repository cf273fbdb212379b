# Forked workers use up the daemon's descriptors

**Ids:** LD-2. **Found by** the independent check of afa1f0ce.

**How it showed.** With 4,096 descriptors, restored servers in 64 sandboxes each forked 64 workers. Most commands were scored as `CommandTimeout`, and no pause worked.

**Cause.** Each process with paged memory costs the daemon a userfaultfd, which nothing reserves. With none left the pager leaves the `fork` waiting, and reports no lost time.

**Fix.** Once userfaultfds have a quarter of the daemon's descriptors, a process that has just forked is held, unless its sandbox has four or fewer. The hold gives way to any stop, so pauses work.
After a second its sandbox's commands are `Interrupted`. Their deadlines run on, as nothing need ever make room.

**Cost.** Under a low limit, workers are held sooner than they were.

**Test.** `test_forked_workers_do_not_use_up_the_daemons_descriptors`, which was an expected failure.
