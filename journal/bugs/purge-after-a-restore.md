# A janitor purged old versions that a restored backup needed

**Ids:** OP-11. The independent check of afa1f0ce found it.

**How it showed.** etcd was restored to undo a deletion, whose packs were left only as old versions. The janitor purged those in its first seconds, and `fsck` then asked for them.

**Cause.** The purge never looked at the marks.

**Fix.** Before each batch it needs what a collection needs: a proved store, and no restore that is declared or has come since it began. It also ends when etcd is silent.
The purge stays, as the manual promises it and a bucket with versions would otherwise grow without end.

**Cost.** Three listings of the marks for each thousand versions.

**Test.** `TestNoVersionIsPurgedBetweenARestoreAndItsFsck`, which failed without the fix.
