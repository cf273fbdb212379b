# The documented restore of etcd and an older store never ended

**Ids:** OP-6. The independent check of afa1f0ce found it.

**How it showed.** `fsck --restored` reported a sandbox that was running in etcd's backup. Its `rm` failed after 90 s, `fsck` went on reporting it, and no host took work.

**Cause.** A circle: the tombstone held its packs until its host was fenced, no host was fenced in a store with an older mark, and the store was accepted only once nothing was missing.

**Fix.** `fsck` does not count what only a tombstone holds. That ends the circle, also for a store that alone is put back, where the `rm` still fails until `fsck` has passed.
While a restore is declared, a janitor also revokes the terms of hosts from before it in a store that has an earlier mark of this cluster, so the `rm` succeeds.
Were that store only a copy, no sandbox would run twice: after a restore each host revokes all earlier ones in the right store, and waits them out, before it starts anything. Handles have heard of the loss from the restore itself.
At first that went for any host. An independent check of 9af8ca8c had one that joined after the restore fenced through a copy, and its sandbox answer on two hosts (BS-1).

**Cost.** None.

**Test.** `TestARestoreOfEtcdAndAnOlderStoreEnds` and `TestAnEarlierCopyFencesOnlyHostsFromBeforeARestore`. Each failed without its fix.
