# A pause was acknowledged without packs that had gone with the old store

**Ids:** OP-8. The independent check of afa1f0ce found it.

**How it showed.** The store failed during a pause, and was put back from a backup. The next pause was acknowledged, and `fsck` then missed three of its packs.

**Cause.** A failed pause's upload is kept for the next try, which trusted all that the store had once taken.

**Fix.** A try that takes over an upload first asks the store for each of its packs, and begins a new upload if one is missing.
One try can also wait out the whole restore. So a pack that is stored after a silence of 2 s counts only if the one before it is still there. Otherwise the save is `Unavailable`, and the sandbox runs on.
Closing all uploads when `fsck` accepts a store would miss a backup that has the latest mark, and would have spilled scratch collected.

**Cost.** A read of one byte for each pack of a reused upload, and for each pack that comes 2 s after the one before.
Within one try only the latest pack is asked for, which is enough if the backup is of one moment. A store that is put back after an upload's last pack loses that save, as it does all others since its backup.

**Test.** `TestAnUploadDoesNotTrustPacksThatWentWithTheStore`, which failed without the fix.
