# A role with the old bucket's URL, or a copy of a backup, ended every running sandbox

**Ids.** OPS-1, LED-8. **Found by** the check of 8c5bf625's tools for operators, and by its check of old leads.

**How it showed.** After a restore into a new bucket, one host started with the old URL, which a join token does by itself. The cluster declared a second restore, and again after each take-over.
Copying a backup's `store/` into the live bucket, to mend a pack, also declared one.

**Cause.** Any later mark than etcd's, in any bucket, counted as proof that etcd had just been restored. The old bucket stays ahead for as long as the backup was old, and a backup has the next mark on purpose.

**Fix.** A store that is ahead is the wrong store, and only its user stops (`ledger/store_ahead.go`):
- if its witnesses are all from before the last restore. A take-over now puts a witness of its own era, and a backup has one too; or
- if a member that has checked its store still renews in this etcd. None does after an undeclared restore.

A process that has proved its store in this era declares a restore at once, as before. `fsck` does not accept such a store, and says what to correct. If the store is right after all, `fsck --restored` declares the restore.

A backup's mark is now written with a leading zero, which older builds read as the same count. It shows nothing while such a member renews.

To refuse a token that differs from `FORKYARD_STORE` would have stopped hosts that work today, as two URLs can name one bucket. The manual now says to issue a new token.

**Cost.** The first role after a real restore waits 2.5 s for the backup's members to renew. A restore to within a second of the outage, which a host outlives and every janitor does not, now needs `fsck --restored`. Nothing is collected until then.

**Tests.** `TestTheBucketThatARestoreHasLeftStopsOnlyItsUser`, `TestABackupsMarkShowsARestoreOnlyIfNobodyRuns` and, against going too far, `TestASecondRestoreIsStillNoticed`.
