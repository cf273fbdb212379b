# /proc/PID/mem gives EIO

**Ids:** KN-21. It is open.

**How it shows.** `/proc/PID/mem` gives `EIO` for restored memory, and core files lack those pages.

**Cause.** Such a read cannot wait for the pager.

**Test.** Expected to fail:
- `test_restored_memory_can_be_read_through_proc` in [sdk/python/tests/bugs/test_memory_and_clocks.py](../sdk/python/tests/bugs/test_memory_and_clocks.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [pager.md](pager.md).
