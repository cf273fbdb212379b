# A backup lost its lock for good, and blamed the store

**Ids.** OPS-5. **Found by** the check of 8c5bf625's tools for operators.

**How it showed.** A backup could not reach etcd for 20 s. Long after that, `gc` deleted packs that it needed, and it ended with "the store lacks data that etcd's records need".

**Cause.** The errors of the lock's renewals were dropped, "lease not found" among them.

**Fix.** The lock is taken again at once. If the check finds something missing and the lock has lapsed, the backup saves etcd again and copies the difference. After three such rounds it fails, and names the lock.

**Test.** `TestABackupOutlastsTheLapseOfItsLock`.
