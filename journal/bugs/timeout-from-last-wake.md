# A restore counts a timeout from its thread's last wake-up

**Ids.** PS-6. Open. **Found by** the independent check of afa1f0ce.

**How it shows.** A `poll` of 8 s took 13 s, when another thread called `system` after 5 s and the sandbox was then forked. The extra time is not reported.

**Cause.** A wait's start is taken from the scheduler's last run of its thread. A wake-up that does not end the call moves that.

**Why it stays.** No fix has been tried. `/proc/timer_list` has the deadline but names no thread. Reporting what may have been added as lost time is left to try.

**Test.** Expected to fail, in `make known`: `test_a_timeout_counts_from_the_start_of_its_call` in `sdk/python/tests/bugs/test_unlike_a_container.py`.
