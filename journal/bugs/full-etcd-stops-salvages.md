# Once etcd was a third full, periodic saves stopped and files were not salvaged

**Ids.** OPR-3. **Found by** the second check of 8c5bf625's tools for operators.

**How it showed.** With etcd at 35% of its quota, a sandbox with `save_every=2` came back at turn 0 of 20, and a salvage stalled until its files were given up.

**Cause.** Both asked for the room that a new record needs, although neither makes one.

**Fix.** A salvage is never refused for etcd's space, as it happens once for each loss. Periodic saves go on up to half of the quota. They never end, so at two thirds their history would keep resumes and renewals out.

**Test.** `TestGrowthIsRefusedAsNewRecordsAreAndASalvageNever` has the ledger's side. The host's two checks were shown only by the check's own script, whose set-up had to change, as it relied on OPR-2.
