# A stale copy runs when its host wakes

**Ids:** CHK-7, KN-41. It is open.

**How it shows.** A stale copy runs for a moment when its frozen host wakes, in 10 of 16 watched cases. None answered or saved.

**Cause.** At the thaw, sandboxes are scheduled before the warden that would stop them.

**Test.** Expected to fail:
- `test_a_stale_copy_does_not_run_when_its_host_wakes` in [sdk/python/tests/bugs/test_roles.py](../sdk/python/tests/bugs/test_roles.py), run by `make known`; it depends on timing

**Fix.** None has been tried since it was listed. Earlier work is in [stale-copies.md](stale-copies.md).
