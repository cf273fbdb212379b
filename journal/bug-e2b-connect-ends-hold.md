# E2B's connect ends a hold

**Ids:** CL-18. It is open.

**How it shows.** E2B's `Sandbox.connect` ends a hold.

**Cause.** `connect` calls `Resume` (`e2b/sandboxes.go`).

**Test.** Expected to fail:
- `test_e2b_connect_leaves_a_hold` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make known`

**Fix.** None has been tried yet.
