# Calls that the host answers can be interrupted

**Ids:** KN-15. It is open.

**How it shows.** Under a fast timer, `sched_getaffinity`, `mremap` and `sysinfo` can fail with `EINTR`, and `sysconf` then returns garbage. This needs no fork.

**Cause.** These calls wait for the daemon's answer through seccomp, and a signal ends that wait. The stubs that repeat them are installed only at a process's first
capture.

**Test.** Expected to fail:
- `test_calls_that_the_host_answers_are_not_interrupted` in [sdk/python/tests/bugs/test_memory_and_clocks.py](../sdk/python/tests/bugs/test_memory_and_clocks.py), run by `make known`; it depends on timing

**Fix.** None has been tried since it was listed. Earlier work is in [pager.md](pager.md).
