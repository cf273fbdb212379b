# A collection went on deleting after `gc --hold` had returned

**Ids.** OPR-5. **Found by** the second check of 8c5bf625's tools for operators.

**How it showed.** 92 of 133 packs that were listed 5 s after the hold were deleted. All were garbage, but a tool that copies the bucket fails for them.

**Cause.** A sweep looked for a hold only when it began, and the hold waited for nothing.

**Fix.** Each round of deletions looks for a hold first. `gc --hold` waits up to 30 s for the janitors' rounds that are in flight.

**Cost.** One more read of etcd for each round.

**Test.** `TestNothingIsDeletedOnceAHoldHasReturned`.
