# A janitor that outlived a restore removed a live trainer's run

**Status.** Fixed.

**Ids.** OU-9. **Found by** the check of 81adfa8a.

**How it showed.** etcd was restored from a backup. A janitor that had run on removed the run at once, with its sandboxes and snapshots.

**Cause.** The restore undid the renewals, and the janitor still knew the old one's age. It forgot ages only at its next sighting, which needs a gateway.

**Fix.** Twice a second it checks that etcd has not gone back (`ledger/progress.go`), and forgets all ages if it has. Nothing is over while the last check is 2 s old. That covers sandboxes, snapshots and keys too.

**Cost.** After a restore, such a janitor gives everything its whole life again.

**Tests.** `TestAJanitorThatOutlivesARestoreGivesARunItsLeaseAgain`. It was not run on a real etcd.
