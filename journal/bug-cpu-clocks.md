# CPU clocks and limits begin again

**Ids:** KN-19. It is open.

**How it shows.** A thread's CPU clock, what `wait4` reports, and `RLIMIT_CPU` begin again at a fork, a resume or a park.

**Cause.** The kernel offers no way to set them, and the stubs correct only the process's clock.

**Test.** Expected to fail:
- `test_a_threads_clock_and_a_childs_usage_carry_on` in [sdk/python/tests/bugs/test_memory_and_clocks.py](../sdk/python/tests/bugs/test_memory_and_clocks.py), run by `make known`
- `test_the_cpu_limit_does_not_begin_again` in [sdk/python/tests/bugs/test_memory_and_clocks.py](../sdk/python/tests/bugs/test_memory_and_clocks.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [start-times.md](start-times.md).
