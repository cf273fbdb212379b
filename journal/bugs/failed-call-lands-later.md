# A `remove` that had failed landed later

**Status.** Fixed.

**Ids.** RD-9. **Found by** the check of 81adfa8a.

**How it showed.** It was answered `NotFound`. A try that had been held up then deleted a newer file.

**Cause.** A sandbox remembered only the keys of calls that had succeeded.

**Fix.** A change of files that fails for good, or a command that cannot be started, leaves a note under its key, and a later try fails in the same way.

**Limits.** A command with `key=` may try again, and so may its late try.

**Tests.** `test_a_command_that_could_not_start_does_not_run_later`, `test_a_remove_that_has_failed_does_not_land_later`.
