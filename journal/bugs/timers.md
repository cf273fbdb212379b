# A stopped timer was started by a restore, and two other kinds of timer lost the sandbox

**Ids.** ST-7. **Found by** the review of 20b9ba7.

**How it showed.** A program that had stopped `ITIMER_PROF`, and left its interval, died of `SIGPROF` after a restore. A timerfd set for the
largest time, and a POSIX timer on the CPU clock of a process or thread that had ended, made every restore fail.

**Cause.** The rule that a timer with an interval and no time left is running holds only for `ITIMER_REAL`. The timerfd's sums overflowed.
The kernel makes no timer on a clock that is gone.

**Fix.** The rule is kept to `ITIMER_REAL`, and a stopped timer keeps its interval. A timerfd's times are clamped to a century, as those of
other timers are. A timer whose clock is gone is made on the monotonic clock, with its id, and not set.

**Test.** `TestStateSurvives/kernel.c/stopped_timers` and `dead_clocks` in `process`, and
`TestSandboxes/objects.keeps_timers_for_the_end_of_time` in `fds`. All failed without the fix.

**Cost.** None.

**Attempts to break it.** An independent review tried timerfds and a POSIX timer at 2^63-1 s on three clocks, a stopped
`ITIMER_PROF`, and CPU timers on zombies. All held.
