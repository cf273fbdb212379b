# A change of labels brought a hold back, or took one away

**Ids.** XPL-2, XPL-5. **Found by** a check of the fix that records holds, at be7f63f2. That fix caused the first.

**How it showed.** A lost sandbox with a pending hold was resumed by another label, which was then changed. Seconds later it was paused with a hold, and nobody resumed it (XPL-2).
A sandbox was held by two labels, and lost the later one. Leaving the run destroyed it (XPL-5).

**Cause.** Only the latest order that named a sandbox counted, and whether an order by label names it depends on its present labels. The janitor also removed a hold that a later one covered.

**Fix.** Holds by label no longer end each other. A resume by label also writes an order for the id of each held sandbox that is not paused.

**Cost.** A resume by label that calls a hold off writes one more key for each sandbox that was still running.

**What is left.** A hold that lingers for a minute is replaced by one order for each id, so a sandbox keeps only one of several such holds.

**Tests.** `TestAHoldOutlastsALaterOneThatLosesItsLabel` and `TestAHoldStaysEndedWithoutTheLabelOfItsResume`.
