# A hold that met another pause's commit was acknowledged and dropped

**Ids.** LEA-5, REC-1. **Found by** the checks of 8c5bf625 on leases and on the record of clients' requests.

**How it showed.** Beside a host's shutdown, or workers that paused their own sandboxes, some sandboxes ended up paused with no hold, and a stray command resumed them.

**Cause.** The pause read the box's hold before its commit, and cleared it afterwards. A hold could be accepted in between.

**Fix.** A hold that arrives during a commit waits for its end (`host/hold_state.go`). If it has landed the answer is `Moved`, and the gateway writes the hold into the paused record.

**Test.** `TestAHoldThatMeetsAnotherPausesCommitIsNotDropped` stops etcd during the commit.

**Cost.** Such a hold waits for one transaction.
