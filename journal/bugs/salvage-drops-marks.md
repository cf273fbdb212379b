# A salvage dropped the mark of a job that a fault had harmed

**Ids.** RE-8. **Found by** a check of 3375b683.

**How it showed.** lazyfs hung, a job gave up and wrote that it had failed, and the host started afresh. After `resume(salvaged=True)` that file was read with no `Interrupted`.

**Cause.** A salvage made a table of commands with keys and no [marks](background-time.md).

**Fix.** Whether a sandbox has marks is noted beside the keys that outlive a crash, and a salvage has one if so.

**What is left.** A daemon that itself hangs notes nothing. Its sandboxes run for about 5 s before they are frozen. That was not tried.

**Test.** `test_a_salvage_keeps_the_marks_that_nobody_has_heard`, which failed without the fix.
