# A slower janitor undid the take-over after a full stop

**Ids:** LC-4. `TestTheDefaultLease` found it in a run of CI, and [`make promises`](../runs/check-of-2b7b2049.md#what-was-mended) met it too, with seed 277785. It is fixed. No data was at risk.

**How it showed.** All roles were stopped and started again, and `fsck --take-over` succeeded. Every collection after that was still `Invalid`, and asked for a take-over.

**Cause.** Each janitor decides for itself whether its cluster has had a full stop, and locks collection if so. A take-over waits only for the janitor that serves it.
That janitor locked collection, the take-over deleted the lock, and the second janitor put it back 99 ms after the first had. With two janitors, a script that takes over as soon as the cluster is up can meet this.

| Option | |
|---|---|
| The take-over waits for every janitor | A janitor that is slow or cut off would hold it up. |
| A second key that records the take-over | One more read with every read of the mark. |
| **The take-over gives the key a value, and a lock requires that the key has not changed since its janitor began** | Taken. A change means that another janitor has locked collection, or that the operator has since ended the lock. Either is as if this janitor had been first. |

`test/model/cold_start.pml` has one janitor at a time and no take-over, so it could not show this, and was not changed.

**Test.** `TestASlowerJanitorDoesNotUndoTheTakeOver` failed before the fix, with the second janitor 1 ms behind.
