# An mremap of several mappings moved some

**Status.** What is left is an explicit error, and stays. What follows is the record up to then.

**Ids.** MEM-13. That the call fails on paged memory is open. **Found by** the review of 20b9ba7.

**How it showed.** After a snapshot, an `mremap` of several mappings of a file moved some and then failed (Linux 6.17 and later). The test found the same for paged memory of two protections.

**Cause.** The kernel moves mappings one by one, and gives `EFAULT` at the first that has a userfaultfd.

**Fix.** The tracker lets go of its mappings in the range, so the call succeeds. If the range has paged memory and cannot be joined, the call fails with `EFAULT` and moves nothing, as on every kernel before 6.17.

**Test.** `TestMemorySurvivesSteps/tracked_mappings_move` and `paged_mappings_move`; without the fix both lost part of their range. `TestSeveralMappingsMoveOrNone` was expected to fail, and now passes.

**Cost.** The next capture reads the moved pages again.

**Attempts to break it.** An independent review moved 16 ranges that mix a private file, shared memory, sparse and full anonymous memory and two protections. After a snapshot all moved. After a pause or a park 14 failed, as described, and
moved nothing. No page was wrong after a further pause. `TestRandomMemory` makes this call too.

**Expected to fail,** under `make known`: `test_restored_memory_of_two_protections_can_be_moved_at_once` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).
