# A pause fired timeouts on the wall clock

**Ids:** KN-13. It is open for programs that poll the clock, and for background jobs. **Found** before 20b9ba7, whose review listed it.

**How it showed.** A `multiprocessing` lock with a timeout of 8 s, to be released after 3, timed out across a pause of 10 s, and that was scored.

**Cause.** The wall clock is real, and a pause interrupted nothing.

**Fix.** A capture notes, for each session, the first time on the wall clock that one of its processes or their descendants waits for: in `futex`, `clock_nanosleep` or a message queue,
or with a POSIX timer or a timerfd. A pause saves that. If it lasted over a second and that time has passed, the resume interrupts that session's command. A park, a snapshot and a fork never do.

**Still open.** A program that compares `time.time()` with a deadline makes no call that shows it, and the wall clock stays real.
`test_a_timeout_that_polls_the_wall_clock_is_not_scored_across_a_pause` is expected to fail for that, under `make known`.
Nor is a background job reported that belongs to no command (`test_a_background_jobs_wall_clock_timeout_is_not_scored_across_a_pause`). Its deadline is saved, so a [mark](bug-background-time.md) would do it. That was left out on purpose: any idle
daemon that sleeps until a time of day would then spoil its sandbox at every preemption.

**Test.** `TestFaultsThatJobsMeet/APauseInterruptsOnlyAWaitOnTheWallClockThatItEnded`. `test_a_wall_clock_timeout_that_a_pause_fires_is_not_scored` was the expected failure.

**Cost.** Ordinary programs get it too: Redis does, as jemalloc keeps a thread in such a wait, and so may whatever uses `pthread_cond_timedwait` or `sem_timedwait` with the default clock.
`test/programs` now lets exactly this interruption pass, after a pause of over a second, and compares the output as before. A command can earn `Interrupted` by always waiting for a near time on the wall clock, as some thread pools do, if its trainer pauses it in mid-command. It cannot bring that pause about, except by making its host move it to storage.

**Attempts to break it.** A reviewer who did not write the fix ran the lock as a background job, which is not reported. As a command it held in the check of the promises.
