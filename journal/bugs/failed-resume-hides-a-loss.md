# A resume that failed left a lost sandbox paused

**Status.** Fixed.

**Ids.** RD-18. **Found by** the check of 81adfa8a.

**How it showed.** It was listed as paused, with a hold that had long ended.

**Cause.** A claim that could not start was always undone as a pause, and nothing cleared the last hold.

**Fix.** Such a sandbox is lost again, and the claim of a lost one clears the hold.

**Cost.** Each failed resume raises the generation.

**Limits.** One whose salvaged files were taken, or that an unfit host has handed back, is paused, with no hold.

**Tests.** `test_a_resume_that_fails_leaves_a_lost_sandbox_lost`.
