# Damaged scratch ends a sandbox whose memory is in the store too

**Ids:** WO-7. An independent tester found it, with `make promises` on seed 229680. **It is open.** It is what the fix of [DSK-11](bug-damaged-scratch.md) has left.

**How it showed.** A host's scratch was damaged under a sandbox that took a snapshot every second or two. Its next 49 snapshots were `Corrupt`, and after 48 s it lost its processes. The store had lost nothing. That breaks P32.
A sandbox that is parked, woken and snapshotted also ends as `Corrupt` if its scratch is then damaged. One that was never parked does not. No client had parked the first one; that its host had is inferred.

**Cause.** By reading: memory that was parked is read from scratch until it is touched, also after a snapshot has put a copy in the store. Nothing turns to that copy.

**Fix.** None has been tried.

**Test.** One row of `test_damaged_scratch_fails_no_snapshot_of_memory_that_is_in_the_store` in [test_found_by_the_check.py](../sdk/python/tests/bugs/test_found_by_the_check.py) is expected to fail, under `make known`.
