# A slow restore fired a command's own timeout

**Ids.** TC-11. An independent tester found it. Part of it is open.

**How it showed.** After a pause, or a shutdown of its host, one second's work under `timeout 2` ended with 124, and no `Interrupted`. The restore was slow as it had to copy a file of 1.4 GiB that a server held open for writing.

**Cause.** A sandbox's monotonic clocks run from the start of its restore, since a time namespace cannot be set once it has a process.

**Fix.** If a fork or a resume has taken over a second, each timer that fires once, as those of `timeout` and `alarm` do, is put off by that time (`postponeAlarms` in `process/timers.go`). Such timers are set only once the working set has loaded.

**Still open.** A timeout that a program counts on the clock, as Python's `subprocess` and Go do, or waits for in a sleep. Sleeps cannot be put off, as one may be the very work that such a timeout is counting.
Nor can they be told from a loop that ticks, so interrupting for them would interrupt most commands after a preemption. A whole cure would move every process to a new time namespace at the end of the restore, which the kernel allows only while it has one thread.

**Test.** `TestASlowRestoreDoesNotCountAgainstAnAlarm`, which failed without the fix, and `test_a_slow_restore_fires_no_timeout` in [test_clocks_and_proc_mem.py](../sdk/python/tests/bugs/test_clocks_and_proc_mem.py), whose row `clock` is expected to fail.

**Cost.** After such a restore those timers are late by the clock, even one that was set for a time on it. With such a timer, the last steps of a restore no longer overlap the loading of its working set.

**Attempts to break it.** An independent tester showed that the fix reorders timers (BL-1), **which is open**. After a restore of two seconds, `timeout 6 sleep 6.4` ends with 0, and a job that waits for its own alarm
misses a timeout on the clock that it would have met. Putting sleeps off as well would mend the first, and make every sleep do the second. The fix stays, as the old bug was worse: it failed any real work under `timeout`,
where this takes work that is all one sleep, or an alarm that is no timeout. `test_a_slow_restore_keeps_timers_in_order` is expected to fail.

**Also expected to fail,** under `make known`: `test_a_slow_restore_makes_no_alarm_late` in [test_clocks_and_proc_mem.py](../sdk/python/tests/bugs/test_clocks_and_proc_mem.py).
