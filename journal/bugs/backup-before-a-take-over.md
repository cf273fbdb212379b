# A backup from between a restore and its take-over restored with no new era

**Ids.** OPR-1. **Found by** the second check of 8c5bf625's tools for operators.

**How it showed.** After such a backup was restored, an old handle went on from older state, in the same generation and with no error.

**Cause.** A backup shows its restore by a later mark than etcd's, and until a take-over later marks are expected, and so show nothing.

**Fix.** Such a backup also has a witness of a later era, which always counts. Like the backup's mark it has a leading zero, so that a running cluster ignores it and its janitor deletes it.

**Test.** `TestABackupFromBeforeATakeOverShowsItsRestore`.
