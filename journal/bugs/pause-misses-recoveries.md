# A pause by label succeeded while recovered rollouts ran on

**Ids.** LEA-7. **Found by** the check of 8c5bf625 on leases.

**How it showed.** While a pause waited for a dead host's lease, workers recovered its rollouts. The pause returned 4 of 8 with no error.

**Cause.** The clients asked again by id, and took `NotFound` for a sandbox that had been destroyed. The call's selection was closed, so no listing could find the new sandboxes.

**Fix.** If a sandbox that was undecided has gone, both clients make the pause or hold again by label, with a new key.

**Tests.** `TestAPauseByLabelTakesInASandboxThatIsRecoveredMeanwhile`, and its namesake in `test_holds.py`.

**Cost.** Such a call lists once more, and rewrites the records that it has paused.
