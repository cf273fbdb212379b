# A pause by label succeeded while recovered rollouts ran on

**Ids.** LEA-7. **Found by** the check of 8c5bf625 on leases.

**How it showed.** While a pause waited for a dead host's lease, workers recovered its rollouts. The pause returned 4 of 8 with no error.

**Cause.** The clients asked again by id, and took `NotFound` for a sandbox that had been destroyed. The call's selection was closed, so no listing could find the new sandboxes.

**Fix.** If a sandbox that was undecided has gone, both clients list the label, and repeat the call for the ids that it has not reported.
At first they repeated it by label with a new key. A check of that fix (XPL-6) found that this held the whole job again after a resume had ended the hold.

**Tests.** `TestAPauseByLabelTakesInASandboxThatIsRecoveredMeanwhile`, and its namesake in `test_holds.py`. For XPL-6, `test_a_pause_that_finds_a_recovered_sandbox_leaves_those_that_were_resumed`, in Python only.

**Cost.** Such a call lists once more.
