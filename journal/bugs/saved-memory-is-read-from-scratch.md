# Damaged scratch ends a sandbox whose memory is in the store too

**Ids:** WO-7. An independent check found it, with `make promises` on seed 229680. **It is fixed for data, and open for the nodes above it.** It is what the fix of [DSK-11](damaged-scratch.md) has left.

**How it showed.** A host's scratch was damaged under a sandbox that took a snapshot every second or two. Its next 49 snapshots were `Corrupt`, and after 48 s it lost its processes. The store had lost nothing. That breaks P32.
A sandbox that is parked, woken and snapshotted also ends as `Corrupt` if its scratch is then damaged. One that was never parked does not. No client had parked the first one; that its host had is inferred.

**Cause.** By reading: memory that was parked is read from scratch until it is touched, also after a snapshot has put a copy in the store. Nothing turns to that copy.

**Fix.** A leaf that cannot be read from scratch is looked for by its hash in the last save of each sandbox that pages from that pack (`host/saved_copies.go`). The record is read afresh, so compaction does not matter,
and the hash is checked as always. Nothing happens until a read has failed, so it costs a sound host nothing.

**Not chosen.** Noting at each save where every scratch chunk went: that takes memory on every host, and goes stale at the first compaction. Pointing the pager at the stored blob after a snapshot: that would cure
nodes too, but the record would then have to hold those packs for as long as the run lasts.

**What is left.** Damage to a node that is no longer in the daemon's memory is still `Corrupt`. Its stored copy leads to packs that its parent does not list, so a capture that built on it could be committed
without them. Nodes are about a thousandth of a park's bytes, by the format. Pages that were offloaded have no hash to look for. Both are explicit, and the snapshot is whole.

**Test.** `test_damaged_scratch_fails_no_snapshot_of_memory_that_is_in_the_store` in [test_found_by_the_check.py](../../sdk/python/tests/bugs/test_found_by_the_check.py), whose parked row failed with `Corrupt` without the fix.
