# Sandboxes that cannot be captured freeze their host

**Ids:** HO-6, KN-5. It is open.

**How it shows.** Sandboxes that cannot be captured, and together fill a host, freeze it for good. No timeout fires.

**Cause.** Above 96% the guard lets nobody run (`sandbox/ceiling.go`), and deadlines stop. A failed park is only tried again, and nobody who waits is moved.

**Test.** Expected to fail:
- `test_debuggers_that_fill_a_host_do_not_freeze_it` in [sdk/python/tests/bugs/test_full_host.py](../sdk/python/tests/bugs/test_full_host.py), run by `make known`; it depends on timing
- `test_commands_that_cannot_be_captured_and_fill_a_host_still_end` in [sdk/python/tests/bugs/test_full_host.py](../sdk/python/tests/bugs/test_full_host.py), run by `make known`; it depends on timing

**Fix.** None has been tried since it was listed. Earlier work is in [ceiling.md](ceiling.md).
