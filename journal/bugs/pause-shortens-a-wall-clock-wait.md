# A pause shortened a wait on the wall clock, and that was scored

**Status.** RE-1 is fixed. RE-7 is fixed for a main thread.

**Ids.** RE-1, RE-7. **Found by** the independent check of 3375b683.

**How it showed.** `multiprocessing.Event.wait(12)` timed out after 2.3 s of its own time, across a pause of 9 s. With a request to a service open, a longer pause was scored too.

**Cause.** Only a time that had passed at the resume counted, and none of a process with such a request.

**Fix.** The command keeps the time, and is `Interrupted` if it runs until then. Below level 3, a second pause forgets a time that has not come, unless it is still waited for.
Of a process with a request open, only a sleep of the main thread counts, with over a second left. A runtime's helpers are other threads, and a loop of short waits loses no more than is tolerated.

**Test.** `test_a_wait_on_the_wall_clock_that_a_pause_has_shortened_is_not_scored`, in `bugs/test_ends_of_commands.py`. For RE-7, `test_a_main_threads_wall_clock_wait_for_a_request_is_not_scored` failed without the fix.

**Cost.** A long command is `Interrupted` even if that wait ended early and well, as nothing shows how it ended.

**What failed.** For RE-7 the exception for requests was removed. That interrupted every agent whose runtime always waits for some time on the wall clock, at each preemption (`test_the_wall_clocks_leap_is_a_slow_answer`), so it was put back.

**Still open.** Such a process's timers, and the sleeps of its other threads. At a capture nothing tells a timerfd that the program will read from one of its runtime's, and that test has hundreds.
`test_a_wall_clock_wait_of_a_process_with_a_request_open_is_not_scored` is expected to fail.
