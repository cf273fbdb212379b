# Salvaged files were never checked, and taking missing ones cost the last save

**Ids:** OU-12. The check of 81adfa8a found it.

**How it showed.** With a salvage's pack missing, `fsck` passed. A resume with `salvaged` then replaced an intact pause with it.

**Cause.** A salvage's root lies in the record's failure, which `fsck` did not read. The claim made it the saved state before anything had read it.

**Fix.** `fsck` checks it like any other state, and names it. A host reads from the store what the salvage has beyond the last save before it claims, and otherwise answers `Corrupt` and changes nothing.

**Cost.** That read, before a resume with `salvaged`.

**Test.** `TestAMissingSalvageIsReportedAndCostsNoSave`, which failed without the fix. The check's own script was not kept, and so was not rerun.
