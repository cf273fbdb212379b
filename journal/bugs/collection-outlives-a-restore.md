# A collection goes on deleting after etcd is restored

**Ids:** GO-2, GJ-1. An independent check found it.

**How it showed.** 500 snapshots were deleted, and the janitor began to collect them from a store that deleted eight packs a second. etcd was then restored from a backup that had them, under running roles.
`status` said that nothing is collected. From 10 to 30 s after that, over 120 more packs of the restored snapshots were deleted.
By reading, a host that has found a pack trusts it from then on (`stillStored`), so a save can be acknowledged that leans on one which then goes.
That breaks P38.

**Cause.** `sweep` (`janitor/collect.go`) checks the mark once, and then deletes its whole list. Nothing ends it when etcd goes away, or when the janitor's own incarnation is void.

**Fix.** A sweep looks at the mark again every 2 s, and ends if etcd has been restored since it began, even if `fsck` has accepted that. It also calls its deletions off once etcd has been away for a term, as it is in a restore.

**Test.** `TestARestoreEndsACollection` and `TestNoDeletionOutlastsAnEtcdThatMayHaveBeenRestored` (janitor). `test_a_restore_of_etcd_stops_a_collection` in [test_restores_and_quotas.py](../../sdk/python/tests/bugs/test_restores_and_quotas.py) showed the bug, and passes, under `make known`.

**Cost.** A long sweep lists the marks every 2 s. An outage of etcd ends it, and `forkyard gc` is then `Unavailable`.

**Attempts to break it.** An independent check had the store answer 503 during the restore. 33 deletions were tried again afterwards, and succeeded (GJ-1). The second part of the fix is theirs, and ended that, as another has confirmed.
A request that the store has already taken cannot be called back, nor can one of a janitor that stands still through the whole restore. So it is still safest to stop the janitors first.
