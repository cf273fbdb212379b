# Notices pile up in the daemon

**Ids:** SEC-6. It is open.

**How it shows.** A hostile sandbox can use up the daemon's memory or threads, which loses all of the host's unsaved state.

**Cause.** Each notice gets a goroutine (`process/notices.go`), which stays when its caller is killed.

**Test.** Expected to fail:
- `test_notices_of_killed_callers_do_not_pile_up` in [sdk/python/tests/bugs/test_full_host.py](../sdk/python/tests/bugs/test_full_host.py), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
