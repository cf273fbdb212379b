# Lazily freed memory still counts

**Ids:** KN-11. It is open.

**How it shows.** `MADV_FREE` on restored memory frees nothing, so a program within its limit is killed.

**Cause.** The call is answered with success and no effect, so the pages still count against the limit.

**Test.** Expected to fail:
- `test_memory_that_was_freed_lazily_does_not_count` in [sdk/python/tests/bugs/test_memory_and_clocks.py](../sdk/python/tests/bugs/test_memory_and_clocks.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [memory-limit.md](memory-limit.md).
