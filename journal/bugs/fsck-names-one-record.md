# `fsck` named only one of the records that needed a missing pack

**Ids.** OPS-4. **Found by** the check of 8c5bf625's tools for operators.

**How it showed.** A snapshot and its 16 forks needed one lost pack. The manual's remedy, to delete what `fsck` reports, took 17 whole runs.

**Cause.** A finding had its first holder's name, and a count of the others.

**Fix.** `fsck` also lists every affected record, once each and up to 300,000. To put the names in each finding would have repeated them for every pack.

**Test.** `TestFsckNamesEveryRecordThatNeedsAMissingPack`.
