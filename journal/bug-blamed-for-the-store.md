# A sandbox is blamed for a store that others filled

**Ids:** HO-10. It is open.

**How it shows.** A writer is held for a store that others filled, and its timeout runs on.

**Cause.** `policy/disk.go` compares it with this host's resident sandboxes only, and the store is the cluster's.

**Test.** Expected to fail:
- `test_a_sandbox_is_not_blamed_for_a_store_that_others_filled` in [sdk/python/tests/bugs/test_faults_that_are_scored.py](../sdk/python/tests/bugs/test_faults_that_are_scored.py), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
