# Some futex calls give EFAULT

**Ids:** KN-22. It is open.

**How it shows.** `FUTEX_WAKE_OP` and priority futexes give `EFAULT` on restored memory.

**Cause.** The kernel's fault for them cannot wait for the pager.

**Test.** Expected to fail:
- `test_futex_wake_op_works_on_restored_memory` in [sdk/python/tests/bugs/test_memory_and_clocks.py](../sdk/python/tests/bugs/test_memory_and_clocks.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [pager.md](pager.md).
