# Through E2B, a hold is called a timeout

**Ids:** CL-6. It is open.

**How it shows.** Through E2B, a gateway's first command in a held sandbox ends as `TimeoutException`.

**Cause.** `startProcess` (`e2b/process.go`) reads `/etc/passwd` before it sets up `guardDeadline`.

**Test.** Expected to fail:
- `test_e2b_does_not_call_a_hold_a_timeout` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make known`

**Fix.** None has been tried yet.
