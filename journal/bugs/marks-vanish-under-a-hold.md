# Marks vanish under a hold, while the store is being copied

**Id.** OW-4. **Found by** the check of fa0a53cc.

**How it showed.** A copier listed the bucket under `gc --hold`, and 40 s later `mark/1` was `NoSuchKey`. No pack was lost.

**Cause.** Each round of collection raised the mark and deleted the earlier ones before it looked for a hold.

**Fix.** Under a hold it still raises the mark, which tells the store from the copy, and deletes none.

**What is left.** A host deletes its last witness at each save, and its proofs and probes, so the script still shows names under `term/` going. Keeping witnesses would leave one for each save of the hold, in a listing that every role reads often.

**Test.** `TestAHoldKeepsTheMarksThatACopierHasListed`, which failed without the fix. The rest has none.
