# A graft after a restore committed a snapshot whose packs were gone

**Ids:** OU-2. The check of 81adfa8a found it.

**How it showed.** Between a restore of etcd and its `fsck`, a graft of a snapshot that had been collected since the backup made a new, broken one.

**Cause.** Starts and rollbacks ask the store for each pack after a restore. A graft did not, and read its sources from the cache.

**Fix.** It makes the same check of every source, and fails as `Corrupt`.

**Test.** `TestNoGraftLeansOnWhatWasCollectedSinceABackup`, which failed without the fix. The check's own script was not kept, and so was not rerun.
