# A late timerfd is saved as not set

**Ids:** KN-27. It is open.

**How it shows.** A timerfd that the kernel fires a few milliseconds late is saved as not set.

**Cause.** Such a timer shows neither time left nor a tick (`fds/event.go`).

**Test.** `test_timerfds_that_fall_due_during_a_capture_all_fire` in [sdk/python/tests/bugs/test_caught_midway.py](../sdk/python/tests/bugs/test_caught_midway.py), run by `make known`. It only reports what it saw, and **has not shown the bug yet**.
The kernel is late only when a processor takes no interrupts for milliseconds, which a test cannot bring about without harm to its machine.

**Fix.** None has been tried since it was listed, as no test could tell whether it worked. A short sleep on each processor in turn, in place of the one millisecond, would outlast every timer that is due. Earlier work is in [flaky-tests.md](flaky-tests.md).
