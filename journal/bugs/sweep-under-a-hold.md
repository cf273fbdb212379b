# A collection went on deleting after `gc --hold` had returned

**Ids.** OPR-5. **Found by** the second check of 8c5bf625's tools for operators.

**How it showed.** 92 of 133 packs that were listed 5 s after the hold were deleted. All were garbage, but a tool that copies the bucket fails for them.

**Cause.** A sweep looked for a hold only when it began, and the hold waited for nothing.

**Fix.** A sweep's look for a restore, every 2 s, now finds a hold too. `gc --hold` waits up to 30 s until every janitor's sweep has ended.

A first version read the hold before every round. That cost more reads of etcd, and `TestSimulationRepeats` then failed one run in three, for a reason that was not found.

**Test.** `TestNothingIsDeletedOnceAHoldHasReturned`.
