# After `or_files_only`, `save_every` took unsaved files for saved

**Ids.** A lead of [the check of afa1f0ce](../runs/check-of-afa1f0ce.md), which the check of 8c5bf625 read as still open (J-20).

**How it showed.** A parked sandbox whose processes could not be restored went on with its latest files. Those were not saved until its next call, so a host that died before that lost them, however long it had had.

**Cause.** Periodic saves assumed that every sandbox starts from its saved state.

**Fix.** One that starts with its files alone counts as changed.

**Test.** `TestFilesThatHaveOutlivedTheirProcessesAreSavedPeriodically`.
