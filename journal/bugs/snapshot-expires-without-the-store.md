# A snapshot expired while the store was away

**Id.** OW-1. **Found by** the check of fa0a53cc.

**How it showed.** A sandbox and its snapshot had 20 s to live, and the store was away for 30. The sandbox stayed, and the rollback that had waited was `NotFound`. So it was during the wait for a take-over.

**Cause.** Only hosts counted the store's outages, and only for running sandboxes.

**Fix.** A janitor notes when neither it nor any host reaches the store, or that is yet to be taken over, and no snapshot's life ends by that time.
Our first form went by the janitor alone, which `TestLivesEndWhileTheJanitorCannotReachTheStore` rightly refused.

**ED-1.** The check of this fix found that an outage of etcd or the gateways hid an earlier one of the store. We had looked back by the age, which leaves such outages out. The clock now also keeps when an age really began.

**ED-4.** It also found that lives which ended in the 14 s before anybody had noticed still did. A round that would delete a snapshot now asks the store first, and a janitor that alone is cut off deletes none for 40 s.
At first we held sandboxes back too, which `test_a_sandbox_expires_while_the_janitor_cannot_reach_the_store` refused.

**Tests.** `TestAnOutageOfTheStoreUsesUpNoSnapshotsLife`, `TestALifeThatEndsJustAfterTheStoreHasGoneOutlastsTheOutage` and `TestAnOutageOfEtcdHidesNoEarlierOneOfTheStore`, which each failed without its fix.
