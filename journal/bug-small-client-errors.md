# Small errors of the Python SDK

**Ids:** CL-20. It is open.

**How it shows.** `read(length=-1)` gives nothing, `write(mode=0)` gives 0644, and a proxy's 404 is called `Invalid`. `build_image` waits a day for a gateway that hangs.

**Cause.** Odd values are taken for absent ones, and not refused. The transport believes any 404, and slow calls have no sign of life.

**Test.** Expected to fail:
- `test_a_negative_length_is_not_read_as_nothing` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make test`
- `test_a_mode_of_zero_is_not_replaced` in [sdk/python/tests/bugs/test_clients.py](../sdk/python/tests/bugs/test_clients.py), run by `make test`

**Fix.** None has been tried yet.
