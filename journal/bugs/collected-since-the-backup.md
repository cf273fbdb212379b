# After a restore of etcd, saves were acknowledged that leant on collected packs

**Ids:** UO-1. An independent check found it.

**How it showed.** etcd was restored, and a sandbox resumed from a save that had been collected since the backup, as its host still had it in its cache. Its new snapshots and pauses were acknowledged, and were `Corrupt` on any other host.

**Cause.** A save refers, unread, to the packs of the state that its sandbox started from. Rules 3 and 4 keep those, but not across a restore.

**Fix.** From a restore until `fsck` accepts it, a host asks the store for one byte of each pack of a state before it starts anything from it (`checkStillStored`). If one has gone, the resume or fork is `Corrupt`.
A host learns of that when it registers, since a restore ends every incarnation. Nothing is collected meanwhile, so it asks for each pack once.

**Test.** `TestNothingStartsFromWhatWasCollectedSinceABackup` in [restored_etcd_test.go](../../test/bugs/restored_etcd_test.go), which failed without the fix.

**Cost.** One read of etcd when a host starts. Until that `fsck`, each start reads etcd once more and needs the store, and a state that lacks any pack gives nothing, not even with `or_files_only` or from a cache that has it all.

**Attempts to break it.** An independent check restored etcd under two hosts. Sound states resumed, forked, rolled back and moved, collected ones were `Corrupt`, and neither a new import of a collected image nor a sibling's snapshot leant on what had gone.
**One thing broke it (XO-1):** before `fsck`, a second of `NoSuchKey` made sound states `Corrupt` at once, and one such reply cost a resume with `or_files_only` its processes. 4cffd5c waited that out.

**XO-1 is fixed.** The host believed the first `NoSuchKey`. It now asks for 5 s, as the cache does (`lookFor`), so each start of a state that is truly lost takes that much longer.
`TestAfterARestoreAPackThatIsMissingForAMomentIsNoDamage` failed before.

**Attempts to break it (XO-1).** An independent check ran XO-1's case again: every fork and resume succeeded, and `or_files_only` kept its process. 4 s of `NoSuchKey` were waited out too. A fork of a lost state or a rollback to it was `Corrupt` after 5 s, a resume with `or_files_only` after 10, and a batch of 100 lost and 5 sound sandboxes took 5.6 s and resumed those 5.
