# A core_pattern helper runs on a sandbox's bytes

**Ids:** KN-46. It is open.

**How it shows.** If the host's `core_pattern` names a helper, a sandbox can have it run as root on bytes of its choice.

**Cause.** A sandbox may lower the `RLIMIT_CORE` that keeps the kernel from starting the helper.

**Test.** Expected to fail: `test_a_sandbox_keeps_the_limit_that_stops_a_core_helper` in [sdk/python/tests/bugs/test_shared_machine.py](../sdk/python/tests/bugs/test_shared_machine.py), run by `make known`.
Only its own host reads a pattern with a helper, from a file mounted over the real one. A sandbox there lowers the limit to 0. No helper is run.

**Fix.** None has been tried yet.
