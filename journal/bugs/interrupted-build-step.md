# A build step that we had interrupted was cached

**Ids:** TK-7. An independent check found it.

**How it showed.** A drain or a fence reset a `RUN`'s download, and the step exited with 0, as `curl | sh` does. The image had 2 or 55 of its 100 parts, and so had every build for a week.

**Cause.** The builder looked at an interruption only if the command had failed.

**Fix.** An interrupted step is begun again on a fresh fork, up to three times in all, and is never cached. That includes the start and ready commands of E2B's templates.

**Test.** `test_a_step_that_was_interrupted_is_built_again`, which failed without the fix.

**Cost.** A step can run more than once, and its effects outside the sandbox with it. Steps that were cached before the fix stay until they expire.

**Attempts to break it.** An independent check reran the first script. With a fence and with a drain the image had all 100 parts, and so had the next build. A step that leaves a job behind, or whose own `timeout` fires, was built as before. The change to E2B's start and ready commands was only read.
