# A late timerfd was saved as not set

**Ids.** KN-27, which was among the known issues of 20b9ba7. Earlier work is in [flaky-tests.md](../flaky-tests.md). **Found** before 20b9ba7, whose review listed it.

**How it showed.** A timerfd that the kernel fired over a millisecond late was saved as not set, so an event loop in a fork waited for ever.

**Cause.** Such a timer shows neither time left nor a tick, like one that is not set. The capture waited one millisecond to tell them apart, and ten for a periodic one.

**Fix.** A timer stays on the processor that set it, and each processor fires its timers in order. So the capture sleeps for a moment on every processor that the sandbox may use, all at once, and then looks again (`fds/event.go`).

**Test.** `TestATimerfdThatIsLateIsSavedAsFired` puts a timer with 90,000 watchers just ahead, which keeps that processor in its interrupt for milliseconds. Without the fix, and with 160,000, it failed 10 runs of 10.
`test_timerfds_that_fall_due_during_a_capture_all_fire` in [test_caught_midway.py](../../sdk/python/tests/bugs/test_caught_midway.py) leaves it to chance, and never showed it.

**Cost.** A capture of a sandbox with a timerfd that is not set takes a thread for each processor for a moment, and waits until the busiest has run it, in place of one millisecond. Not timed.

**Attempts to break it.** An independent check took 18 periodic timerfds, from 1 ns to 10 ms on three clocks, and 50 that were not set, through a snapshot,
forks, parks and a pause on a loaded machine. The 17 that were checked went on ticking, and none of the 50 fired. They did not force a timer to be late.
