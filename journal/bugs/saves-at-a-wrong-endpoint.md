# Saves were acknowledged by another store than the one that had been checked

**Ids:** OU-15, OU-16. The check of 81adfa8a found them.

**How it showed.** A host with one of its two endpoints on the wrong store acknowledged saves there (OU-15). A store that restarted on an earlier copy got the pauses that were waiting for it (OU-16).

**Cause.** A host proved its store once, through whichever endpoint answered, and then looked again only every 10 s. Nothing tied a write to that proof.

**Fix.** A pack counts as stored only if the endpoint that took it then shows the cluster's latest mark (`ledger/store_guard.go`, `blob/guard.go`). Otherwise it goes to another endpoint, or the save fails as `Unavailable`. Renewals bring the mark's count, so an upload needs no etcd. A janitor's compactions pass the same guard, and an endpoint must pass it before it is given a new mark.

**Cost.** One small read after a pack's write, which a save waits for. An endpoint that has passed within 0.2 s is not asked again.

**Limits.** A copy that has the latest mark passes: one under 30 s old, or a live replica that is named beside its original in one URL.

**Test.** `TestNoSaveIsAcknowledgedAtAnEndpointOfAnotherStore`, `TestAJanitorPutsNoMarkAtAnEndpointOfAnotherStore` and `TestAWaitingPauseIsNotAcknowledgedByAnEarlierCopyOfTheStore`. Each failed without the fix. The check's own script was not kept, and so was not rerun.
