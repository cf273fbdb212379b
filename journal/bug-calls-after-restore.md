# Some calls begin again after a restore

**Ids:** KN-33. It is open.

**How it shows.** After a restore a socket's timeout starts afresh, four calls may return short, a ping's reply is lost, and a thread in the vDSO may misread the clock.

**Cause.** The kernel offers no way to read or set how far those had got.

**Test.** Expected to fail:
- `test_a_sockets_timeout_does_not_begin_again` in [sdk/python/tests/bugs/test_memory_and_clocks.py](../sdk/python/tests/bugs/test_memory_and_clocks.py), run by `make known`

**Fix.** None has been tried yet.
