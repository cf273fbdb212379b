# The memory limit is not always kept

**Ids:** KN-20, HO-17. It is open.

**How it shows.** The memory limit is not kept under a debugger, or for memory that replaces the pager's copies between two looks.

**Cause.** Counting needs to stop the processes, which a tracer prevents. `sandbox/limit.go` skips the count until the estimate passes the last counted one, which
included the copies.

**Test.** Expected to fail:
- `TestALateLimiterStillCounts` in [internal/sandbox/late_limiter_test.go](../internal/sandbox/late_limiter_test.go), run by `make known`; it depends on timing
- `test_the_memory_limit_is_kept_under_a_debugger` in [sdk/python/tests/bugs/test_memory_and_clocks.py](../sdk/python/tests/bugs/test_memory_and_clocks.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [memory-limit.md](memory-limit.md).
