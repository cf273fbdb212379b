# A clean grader scored the files of a harmed job

**Ids.** RD-1, RD-16. **Found by** the check of 81adfa8a. Its scripts are gone, and were not rerun.

**How it showed.** A fault harmed a background job. `task.fork(files={...: rollout.snapshot()})` graded what it had left, with no error (RD-1). And `exec(snapshot=True)` raised only its snapshot's error, after which the next command was scored (RD-16).

**Cause.** A graft took a source's files and not its [marks](background-time.md). A command's end cleared the marks before its snapshot was tried.

**Fix.** A graft inherits the marks of all its sources, also onto an image, and a start with the files alone keeps them. A command whose snapshot fails is `Interrupted` first, and carries the other error.

**Cost.** A graft reads its sources' states. Every fork that mounts a marked snapshot has its first command interrupted.

**Test.** `TestNoCallOverlooksAJob/RD-1`, which failed without the fix. `test_a_snapshot_waits_for_jobs_and_a_failed_one_swallows_no_fault` has RD-16; without the fixes it failed before that part.
