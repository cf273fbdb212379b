# Waiting commands keep a resume from being sent

**Ids:** CL-17. It is open.

**How it shows.** Commands that wait for a resume can hold all of a client's connections, so that it is never sent.

**Cause.** All calls share one pool, and the wait for it has no limit.

**Test.** Expected to fail:
- `test_a_resume_gets_a_connection` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make known`

**Fix.** None has been tried yet.
