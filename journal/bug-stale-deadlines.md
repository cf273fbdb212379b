# A warden that stood still acts on stale deadlines

**Ids:** HO-16. It is open.

**How it shows.** A warden that has stood still freezes its sandboxes for no reason, and a program can see `EINTR`.

**Cause.** `warden/fence.go` acts on each queued deadline in turn.

**Test.** Expected to fail:
- `test_a_warden_that_stood_still_freezes_nobody` in [sdk/python/tests/bugs/test_faults_that_are_scored.py](../sdk/python/tests/bugs/test_faults_that_are_scored.py), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
