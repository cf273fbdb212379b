# Snapshots expired while the roles had a mistyped bucket

**Ids.** OPR-8. **Found by** the second check of 8c5bf625's tools for operators.

**How it showed.** Every fork was `Unavailable`, and once the URL was put right the snapshot was `NotFound`.

**Cause.** A snapshot's time to live stopped only while the store did not answer, and a wrong bucket answers.

**Fix.** A janitor whose store is wrong or unchecked goes by the hosts, as one that is cut off does. A host counts only if it has checked its store.

**Test.** `TestNoSnapshotExpiresWhileTheStoreIsTheWrongOne`.
