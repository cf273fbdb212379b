# One sandbox's MADV_FREE stops its neighbours

**Ids:** SEC-5. It is open.

**How it shows.** One sandbox's flood of `MADV_FREE` stops every sandbox of its host, and their timeouts are scored.

**Cause.** All jails share one seccomp listener with four receivers, and `answerFree` (`process/notices.go`) runs on the receiver, with an ioctl for each mapping in the
range.

**Test.** Expected to fail:
- `test_a_neighbours_madv_free_stops_nobody` in [sdk/python/tests/bugs/test_faults_that_are_scored.py](../sdk/python/tests/bugs/test_faults_that_are_scored.py), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
