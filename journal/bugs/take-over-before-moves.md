# A take-over let calls in before it had found compacted states

**Id.** OW-2. **Found by** the check of fa0a53cc. The fixes of OT-1 and OP-10 caused it between them.

**How it showed.** A resume and a fork that were waiting for `fsck --take-over` were `Corrupt`, and `fsck` reported an intact sandbox's packs as missing. The manual has the operator delete such a sandbox.

**Cause.** The take-over marked the store first. Hosts then read records whose roots named packs that compaction had moved.

**Fix.** It follows the moves after its claim, and before the mark.

**Test.** `TestATakeOverFindsMovedStatesBeforeAnythingRuns`, which failed without the fix.
