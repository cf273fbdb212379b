# E2B's connect skips output

**Ids:** CL-7. It is open.

**How it shows.** E2B's `commands.connect` skips output across a pause, and reports success.

**Cause.** The gateway repeats the request on the new host with `from_now` still set (`gateway/guest.go`), and never learnt the offsets at which it began.

**Test.** Expected to fail:
- `test_e2b_connect_skips_no_output` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make known`; it depends on timing

**Fix.** None has been tried yet.
