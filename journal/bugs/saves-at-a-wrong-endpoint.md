# Saves were acknowledged by another store than the one that had been checked

**Ids:** OU-15, OU-16. The check of 81adfa8a found them.

**How it showed.** A host with one of its two endpoints on the wrong store acknowledged saves there (OU-15). A store that restarted on an earlier copy got the pauses that were waiting for it (OU-16).

**Cause.** A host proved its store once, through whichever endpoint answered, and then looked again only every 10 s. Nothing tied a write to that proof.

**Fix.** A pack counts as stored only if the endpoint that took it then shows the cluster's latest mark (`ledger/store_guard.go`, `blob/guard.go`). Otherwise it goes to another endpoint, or the save fails as `Unavailable`. Renewals bring the mark's count, so an upload needs no etcd. A janitor's compactions pass the same guard, and an endpoint must pass it before it is given a new mark.

**Cost.** One small read after a pack's write, which a save waits for. An endpoint that has passed within 0.2 s is not asked again.

**A live replica** has the latest mark too, but keeps what is written to it. So each role gives each endpoint one small object, and looks for that at the others (`blob/agreement.go`).
An endpoint takes no pack or mark while another, which can read the cluster's mark, has said that it lacks that object. A silent endpoint keeps its last word, so the replica is not used in the original's outage either.
A replica that is behind lacks the original's object too, so both are refused until it has caught up. If it stopped first, that lasted for good (ED-2). Its word now lapses once the cluster has put a new mark without it, unless the other has been seen to get its writes. `TestAReplicaThatStopsWhileBehindHoldsNoWriteUpForGood` shows that.
It costs a role one write for each endpoint and one read for each pair, once. Beside a silent endpoint its first save waits up to a second, and the rest is repeated every 5 s while it writes.
Looking for each pack at the other endpoints would also cover an endpoint that changes, but would make every save wait for the slowest, and would forget all in an outage.

**Limits.**
- OU-15: a replica passes while its original has not answered that role within a second since it started, or if an endpoint comes to lead to one later. Expected to fail: `TestNoSaveIsAcknowledgedAtAnEndpointThatBecomesAReplica`.
- OU-16: a copy that has the latest mark passes. Expected to fail: `TestAStoreThatRestartsOnARecentCopyIsNoticed`.
  If it has all that was saved, it answers every request as the original would, so nothing can tell. If it has less, that was lost when the copy was put back, and what is left to gain is a refusal of the saves that follow.
  Two cures were worked out, and not built. A host could ask for its own last witness; but a janitor marks the copy within 30 s, and only that mark can say that an operator has accepted a copy. A mark after each save only narrows the window to a second, for 86,400 marks a day (OV-3).
  A whole cure confirms each witness in etcd before its save is answered, which is a second write for every save, and a new protocol.

**Test.** `TestNoSaveIsAcknowledgedAtAnEndpointOfAnotherStore`, `TestNoSaveIsAcknowledgedAtALiveReplica`, `TestAJanitorPutsNoMarkAtAnEndpointOfAnotherStore` and `TestAWaitingPauseIsNotAcknowledgedByAnEarlierCopyOfTheStore`. Each failed without the fix. The check's own script was not kept, and so was not rerun.

**CI-52, which the comparison caused.** In CI of 23483869, `TestSchedule` and `TestMainJobUnderTheSchedule` found 38 and 190 bytes left in the bucket: the objects of comparisons that a fault had cut short, which nothing deleted.
They are now empty and under `comparisons/`, and a janitor deletes them after ten minutes (`TestWhatAComparisonOfEndpointsHasLeftIsSwept`, never seen to fail). Those two tests are unchanged, and count only bytes.
