# Damage to one pack spread to strangers

**Status.** TO-7 stays an explicit error. It needs damage in the store, and gives `Corrupt`, never a wrong byte. `--no-cache` or `forkyard fsck` ends it.

**Ids:** TO-2, TO-7, TO-8, BC-1. An independent check found them.

**How it showed.** With one bit of one pack flipped, a compaction moved an intact snapshot onto that pack, and its own copy was then collected (TO-2). A new snapshot that had the same bytes in hand was acknowledged, and never
restored (TO-8). An image that was imported again, or a new one with the same lower layer, was as broken as the old (TO-7).

**Cause.** Each saves space by referring to a copy that is stored already, and none read that copy.

**Fix.** Each now reads it from the store, past every cache. A compaction checks the packs whose copies it would keep, and plans again without those that fail (`soundPlan`). A snapshot checks what it has borrowed before it commits, and
otherwise stores its own (`verifyLoan`). That goes by chunks: the first fix went by packs, and an independent check broke it with a sandbox that already held another chunk of the damaged one (BC-1). An import checks the chain of layers that it begins with; a damaged one is deleted, and the import fails as `Unavailable`, so that its next try sends those layers.

A save still leans, unread, on its own sandbox's last saved state, and a build on its cached steps, which `no_cache` passes over. Those are its ancestors, and not strangers.
Once `fsck` has found a cached step damaged, builds no longer reuse it (`TestFsckTakesADamagedStepOutOfTheBuildCache`). It only loses a label.

**Test.** `TestCompactionMovesNothingOntoADamagedCopy` in the janitor, and `TestGoodBytesAreNotGivenUpForAStrangersDamagedCopy` in [damaged_store_test.go](../../test/bugs/damaged_store_test.go). All four cases failed without the fix.

**Cost.** Those reads. A snapshot reads as much as it did not have to write, before it is answered, and an import all the stored layers that it begins with.

**Still open.** Until `fsck` has run, a build reuses a cached step that is damaged, and its image is `Corrupt` (TO-7). `test_a_build_does_not_lean_on_a_damaged_step` in [test_operations.py](../../sdk/python/tests/bugs/test_operations.py) is expected to fail, under `make known`.
It was left so, as the only check is to read all of a step from the store, and every cached build would then take as long as that.

**Attempts to break it.** An independent check reran the three first scripts, and in none does the damage spread. Snapshots and imports that shared bytes, beside deletions and collections, met no false refusal in 45 s.
**Two broke it.** A sandbox that had already borrowed from a pack borrowed that pack's damaged chunk unread, so its snapshot was acknowledged and `Corrupt` (BC-1). With the lowest of five layers damaged, an import failed five times before it succeeded (BC-3).
The first is fixed, as above. For the second, the clients now [try an import again](quiet-status.md) by themselves.
Another check damaged a stranger's copy under 14 snapshots, with files of four sizes, after an earlier snapshot, a pause or a fork. In 12 the pack also had files from the half that was written first. All stored their own copy, and their forks were right on a cold host.
After `fsck` had found a cached step damaged, that step and the next were built again, and an intact build's step was still reused.
