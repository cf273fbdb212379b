# Inspect's second run got the task as it was before an edit

**Ids.** CL-8. **Found by** the review of 20b9ba7.

**How it showed.** Two evaluations in one process, with a file of the context changed between them, saw the same file.

**Cause.** Prepared snapshots were remembered by the Dockerfile's path.

**Fix.** Each evaluation draws an identity of its own in `task_init`. A key made of the files would change during a run that logs into its context.

**Test.** `test_a_second_run_gets_the_task_as_it_now_is`, which was an expected failure until the fix.

**Cost.** Each evaluation prepares its task again. The build is cached.

**Attempts to break it.** An independent review changed, between evaluations in one process, a file's bytes but not its size or time, its mode, the list of files, `.dockerignore` and the Dockerfile, and gave a sample a sandbox of its own over two epochs. Every run saw the change.
