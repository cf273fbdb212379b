# A snapshot expired while the store was away

**Id.** OW-1. **Found by** the check of fa0a53cc.

**How it showed.** A sandbox and its snapshot had 20 s to live, and the store was away for 30. The sandbox stayed, and the rollback that had waited was `NotFound`. So it was during the wait for a take-over.

**Cause.** Only hosts counted the store's outages, and only for running sandboxes.

**Fix.** A janitor notes when neither it nor any host reaches the store, or that is yet to be taken over, and no life ends by that time.
Our first form went by the janitor alone, which `TestLivesEndWhileTheJanitorCannotReachTheStore` rightly refused. It notices an outage within a probe, so a life that ends in those first seconds still does.

**ED-1.** The check of this fix found that an outage of etcd or the gateways hid an earlier one of the store. We had looked back by the age, which leaves such outages out. The clock now also keeps when an age really began.

**Tests.** `TestAnOutageOfTheStoreUsesUpNoSnapshotsLife` and `TestAnOutageOfEtcdHidesNoEarlierOneOfTheStore`, which each failed without its fix.
