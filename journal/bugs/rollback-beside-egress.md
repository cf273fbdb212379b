# A rollback that cannot restore beside egress has thrown the state away

**Id.** FN-1. **Found by** the check of 474dba26. afa1f0ce has it too.

**How it shows.** With the network closed, a program binds UDP's port 53 on all addresses, and a snapshot is taken. A sandbox with egress is rolled back to that, without `force`.
The call is `Incompatible`, but the sandbox is in its next generation, cannot start, and has lost what an acknowledged pause had saved. That breaks P105, 3 times of 3.

**Cause.** By reading: the rollback's trial has no network, and so no relay on that port ([CX-7](relay-takes-port-53.md)). It passes, the rollback is committed, and only the real start meets the relay.

**Fix.** None has been tried, for lack of time. The trial could hold the relay's ports if the sandbox has egress, and be skipped only if the network is as it was at the start.

**Test.** `test_a_rollback_that_cannot_restore_beside_egress_changes_nothing` is marked as expected to fail.
