# Compaction of 0.7 GiB of small files killed both janitors

**Ids.** PLN-5. **Found by** the check of 8c5bf625's control plane.

**How it showed.** 28 snapshots had 100,000 small files each. `forkyard gc` killed both janitors of 2 GiB, and so did their own compaction after ten minutes. `fsck` and `backup` grew by 480 bytes for each chunk.

**Cause.** A survey kept the reference of every chunk that it found. A check surveyed everything at once, and compaction bounded its window by stored bytes. The cache and the packs in flight had fixed sizes, and any number of checks could run at once.

**Fix.** All of these are now shares of the heap's limit (`janitor/memory.go`), which a janitor and a backup derive from their machine or cgroup.
- A check verifies the chunks that it holds whenever they fill their share, and forgets them.
- Compaction halves a window whose chunks do not fit.
- Checks take turns, and so do all but four diffs. A check keeps only the id, line and root of each sandbox.

At first a diff kept its turn while it waited for its caller, so four that were not read blocked all others (XPL-4, found by the check of be7f63f2). Diffs now share one cache, and leave their turns to send (`TestUnreadDiffsHoldUpNoOther`).

**Cost.** A pack whose chunks fall in several rounds of a check is read in each. Duplicates are found only within the smaller window.
With 2 GiB, `fsck` counts live bytes exactly up to three million chunks. Beyond that it estimates them from an even sample of at least half as many.

Compaction still holds the records of all paused sandboxes, and every job holds the store's listing.

**Tests.** `TestChecksAndCompactionsHoldOnlyAsManyChunksAsFit`, `TestACheckInPartsForgetsNoDamage` and `TestLiveBytesAreEstimatedOncePastTheirBound`.
