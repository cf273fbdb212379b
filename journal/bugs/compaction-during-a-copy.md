# A compaction during the store's backup lost untouched saves from it

**Status.** [`forkyard backup`](../backup.md) is now the documented way, and cannot lack a pack. The limit below holds only for other tools' copies.

**Ids:** OU-4. The check of 81adfa8a found it.

**How it showed.** A copy of the store, made after etcd's backup as the manual said, lacked states that nobody had touched.

**Cause.** A copier lists first, and reads later. A compaction between the two wrote packs that were not in its list, and collection deleted those that were.

**Fix.** `forkyard gc --hold` stops collection and compaction until `--release`, and the manual's backup lies between the two. A collection looks for the hold after it has fixed its revision, so it deletes only what was garbage before the hold. The backup then also keeps what is deleted or saved over during the copy. `status` shows a hold, and a restore ends it.
Delaying all deletions instead would only narrow the window, and `gc` could no longer free what it promises.

**Cost.** Garbage stays for as long as the copy takes. It needs level 3.

**Limits.** A copy that is made with no hold is as unsafe as before: a store shows nothing of its readers.
No cure is possible: a copier may read any time after its listing, so only a cluster that never deletes a pack is safe for all. `fsck` on the copy reports what it lacks.
`TestACopyOfTheStoreWithNoHoldLacksNothing` is expected to fail.

**Test.** `TestACopyOfTheStoreUnderAHoldHasAllThatEtcdsBackupNeeds`. Without the fix it failed only for want of the flag. The check's own script was not kept, and so was not rerun.
