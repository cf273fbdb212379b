# A batch whose sandboxes had all failed counted as "ok"

**Ids.** OPS-7. **Found by** the check of 8c5bf625's tools for operators.

**How it showed.** A resume in which every sandbox was `Corrupt` showed only as `outcome="ok"`, on the gateway and on the host, so none of the manual's alerts could fire.

**Cause.** The metric saw only the call's error, and a batch puts its failures in its outcomes.

**Fix.** A batch counts as its worst outcome: `corrupt`, then `sandbox_lost`, then `refused`, then any other. A new series for outcomes would have left existing alerts blind.

**Test.** `TestABatchCountsAsItsWorstOutcome`.
