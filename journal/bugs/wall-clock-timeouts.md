# A pause fired timeouts on the wall clock

**Ids:** KN-13. It is open for programs that poll the clock, and for background jobs. **Found** before 20b9ba7, whose review listed it.

**Status.** What is left cannot be cured in user space: see the last section.

**How it showed.** A `multiprocessing` lock with a timeout of 8 s, to be released after 3, timed out across a pause of 10 s, and that was scored.

**Cause.** The wall clock is real, and a pause interrupted nothing.

**Fix.** A capture notes, for each session, the first time on the wall clock that one of its processes or their descendants waits for: in `futex`, `clock_nanosleep` or a message queue,
or with a POSIX timer or a timerfd. A pause saves that. If it lasted over a second and that time has passed, the resume interrupts that session's command. A park, a snapshot and a fork never do.

**Still open.** A program that compares `time.time()` with a deadline makes no call that shows it, and the wall clock stays real.
`test_a_timeout_that_polls_the_wall_clock_is_not_scored_across_a_pause` is expected to fail for that, under `make known`.
Nor is a background job reported that belongs to no command (`test_a_background_jobs_wall_clock_timeout_is_not_scored_across_a_pause`). Its deadline is saved, so a [mark](background-time.md) would do it. That was left out on purpose: any idle
daemon that sleeps until a time of day would then spoil its sandbox at every preemption.

**Test.** `TestFaultsThatJobsMeet/APauseInterruptsOnlyAWaitOnTheWallClockThatItEnded`. `test_a_wall_clock_timeout_that_a_pause_fires_is_not_scored` was the expected failure.

**Cost.** Ordinary programs get it too: Redis does, as jemalloc keeps a thread in such a wait, and so may whatever uses `pthread_cond_timedwait` or `sem_timedwait` with the default clock.
`test/programs` now lets exactly this interruption pass, after a pause of over a second, and compares the output as before. A command can earn `Interrupted` by always waiting for a near time on the wall clock, as some thread pools do, if its trainer pauses it in mid-command. It cannot bring that pause about, except by making its host move it to storage.

**Attempts to break it.** An independent review ran the lock as a background job, which is not reported. As a command it held in the check of the promises.

## Why the rest stays
**A program that polls the clock.** A time namespace has offsets for `CLOCK_MONOTONIC` and `CLOCK_BOOTTIME` only, so the kernel cannot stop the wall clock for a sandbox. We could put our own code in the vDSO's place.
But the kernel would still stamp files, and end absolute waits in `futex` and timers, by the true clock. So `make` would find its own output in the future, every `pthread_cond_timedwait` would end at once,
and certificates would be judged by a wrong date. Nor can it be reported: a read of the clock makes no call, and nothing shows what it is compared with. A microVM whose clock is set at a resume does the same.

**A program that polls `CLOCK_BOOTTIME` or `/proc/uptime`.** That clock can be stopped, and was until level 4. But then [no process's start date and age can both be right](../start-times.md#no-way-keeps-both).

**A background job that waits for a time on the wall clock.** The capture sees that wait. But it is the same call, with the same arguments, as that of jemalloc's idle thread in Redis. What differs is what the program does next.
So reporting it would be an error that ordinary programs meet at every preemption.

Both marked tests stay. The pause is in the `total` of the next result, and a command with [`max_lost`](../max-lost.md) is `Interrupted` by it. Otherwise the way round is to count timeouts on the monotonic clock, as Python's `subprocess` and `threading` do, or to use the command's `timeout`.
