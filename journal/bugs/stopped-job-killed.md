# A restore killed a stopped process whose group had a zombie

**Ids.** ST-10. **Found by** the review of 20b9ba7.

**How it showed.** A job's leader had exited and was not yet reaped, and the rest was stopped. After a restore the rest was gone.

**Cause.** Zombies and stops were made in one pass. If the stop came first, the zombie's exit orphaned the group, and the kernel hung up on
it.

**Fix.** All zombies are made first, and then all stops.

**Test.** `keeps_a_stopped_job_beside_a_zombie` in `fds/testdata/rare.py`. It failed without the fix.

**Cost.** None.

**Attempts to break it.** An independent review tried two stopped members and a running one, as orphans, under a subreaper,
with a second zombie and with a reaped leader, through forks and parks. All held.

We ran 171 of ZDTM's tests of sockets, pipes, terminals, timers and files through seven kinds of move. None failed for this fix.
