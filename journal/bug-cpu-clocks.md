# CPU clocks and limits began again

**Ids.** KN-19. Part of it is open.

**How it showed.** A thread's CPU clock went backwards at a fork, a resume or a park. A judge's `RLIMIT_CPU` began again, and so did what `wait4` reports.

**Cause.** The kernel offers no way to set them, and the stubs corrected only the process's clock.

**Fix.** The vDSO's stub has a table of clocks: the process's by its pid, and those of as many threads as fit in the vDSO's padding, busiest first. For a process that had a limit at its restore,
the daemon sends `SIGXCPU` and `SIGKILL` by its whole time (`process/cpulimit.go`).

**Still open.** `wait4` leaves out what a child used before the restore, and so then does `RUSAGE_CHILDREN`. The first needs a stub in which every shell would block and be captured, for a call that
cannot be made again; the second needs a stub that writes. Neither was built. Threads beyond about thirty, `RUSAGE_THREAD`, and a limit that is first set after the restore also begin again.
`test_a_threads_clock_and_a_childs_usage_carry_on` shows `wait4`, under `make known`.

**Test.** `TestMemorySurvivesSteps/thread_clocks` and `cpu_limit`, which both failed without the fix.
Expected to fail, under `make known`: `RUSAGE_THREAD`, a hundred threads (of which forty carried on) and absolute timers, in [test_clocks_and_proc_mem.py](../sdk/python/tests/bugs/test_clocks_and_proc_mem.py).

**Cost.** A thread's clock takes a second system call in a restored process. One with a limit is looked at every 10 ms as it nears that, and its soft limit does not rise with each signal as on Linux.
The state has one more field for each thread.

**Attempts to break it.** A reviewer who did not write the fix checked threads' clocks, a new thread's and a child's, and a child's limit, over one and two moves. They held. But an absolute timer on a thread's clock
is now late by what the thread had used, as one on the process's was already. That is the lesser harm, and is open.
