# A fork lacked the result of a job that had just ended

**Ids:** TC-2. An independent check found it.

**How it showed.** A job was started, and its sandbox forked. Waiting for it in a child gave `NotFound` if it had ended before the snapshot, and its result if it had not.

**Cause.** A child dropped every command that had ended.

**Fix.** It keeps the background commands whose end no caller has been sent.

**Test.** `test_a_fork_has_the_results_that_nobody_had_collected`, which failed without the fix.

**Cost.** Each child holds those results, with as much of their output as the snapshot has.

**Attempts to break it.** An independent check reran the first script, which passes, and left 15 results of 900 kB uncollected in each of four generations of forks. Of eight that were asked for, the five newest were whole. The other three, beyond what a snapshot keeps, gave `LimitExceeded` with their exit codes.
