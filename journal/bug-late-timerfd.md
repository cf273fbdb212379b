# A late timerfd is saved as not set

**Ids:** KN-27. It is open.

**How it shows.** A timerfd that the kernel fires a few milliseconds late is saved as not set.

**Cause.** Such a timer shows neither time left nor a tick (`fds/event.go`).

**Test.** None. It needs the kernel to be late, which a test cannot bring about.

**Fix.** None has been tried since it was listed. Earlier work is in [flaky-tests.md](flaky-tests.md).
