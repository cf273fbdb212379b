# A held command waits with no error

**Ids:** KN-37. It is open.

**How it shows.** While the store is full, a held command waits with no error. A fast writer can pass `--capacity`.

**Cause.** Only `inspect` gives the reason, and a hold has no end.

**Test.** Expected to fail:
- `test_a_command_that_is_held_for_a_full_store_is_decided` in [sdk/python/tests/bugs/test_full_host.py](../sdk/python/tests/bugs/test_full_host.py), run by `make known`; it depends on timing

**Fix.** None has been tried since it was listed. Earlier work is in [host-disk.md](host-disk.md).
