# A thaw can miss a thread

**Ids:** KN-26. It is open.

**How it shows.** After a freeze, a thread that is traced or slow to stop sees a short write or `EINTR`.

**Cause.** `HideFreeze` gives up on a thread that is traced, waits long for a page or is not caught in time.

**Test.** Expected to fail:
- `test_a_thaw_does_not_cut_a_traced_threads_write_short` in [sdk/python/tests/bugs/test_faults_that_are_scored.py](../sdk/python/tests/bugs/test_faults_that_are_scored.py), run by `make known`; it depends on timing

**Fix.** None has been tried since it was listed. Earlier work is in [ceiling.md](ceiling.md).
