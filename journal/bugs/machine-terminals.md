# Sandboxes could use up the machine's terminals

**Ids:** KN-43. **Found** before 20b9ba7, whose review listed it.

**How it showed.** About 24 sandboxes could use up the machine's terminals, and others' terminals and restores then failed.

**Cause.** Each may have 128, and nothing raised `kernel.pty.max`.

**Fix.** A host raises it to the kernel's most, 2^20, which is enough for 8,184 live sandboxes that open all theirs. `doctor` says if it cannot.

**Test.** `test_the_machine_has_the_terminals_that_its_sandboxes_may_open`, which was an expected failure until the fix, and `TestTheMachinesSettingsAreSafeFromAJail`.

**Cost.** A setting of the whole machine changes, also when `doctor` runs.

**Attempts to break it.** Nobody else has tried yet.
