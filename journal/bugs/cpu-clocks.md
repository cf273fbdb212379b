# CPU clocks and limits began again

**Status.** `wait4`, `waitid` and `times` are fixed from level 2 on. The rest has no cure: [stubs-at-exec.md](../stubs-at-exec.md#what-is-left).

**Ids.** KN-19. Part of it is open. **Found** before 20b9ba7, whose review listed it.

**How it showed.** A thread's CPU clock went backwards at a fork, a resume or a park. A judge's `RLIMIT_CPU` began again, and so did what `wait4` reports.

**Cause.** The kernel offers no way to set them, and the stubs corrected only the process's clock.

**Fix.** The vDSO's stub has a table of clocks: the process's by its pid, and those of as many threads as fit in the vDSO's padding, busiest first. For a process that had a limit at its restore,
the daemon sends `SIGXCPU` and `SIGKILL` by its whole time (`process/cpulimit.go`).
A shell's `time` asks for `RUSAGE_CHILDREN`. Its stub has a list of the process's eight busiest descendants, and adds what one had used once it is gone, and so is the child that leads to it. The next capture adds that for good.

**Still open.** `wait4` leaves out what a child used before the restore. glibc since 2.41 makes that call at the one place for all cancellation points, which [no stub may take over](cancel-in-a-stub.md).
The filter could report it, but cannot change an answer, and a `wait4` with `WNOHANG` could then fail with `EINTR`. `times` leaves it out until the next restore, as its stub has no register to spare for the list.
Threads beyond about thirty, `RUSAGE_THREAD`, and a limit that is first set after the restore also begin again.
`test_a_threads_clock_and_a_childs_usage_carry_on` shows `wait4`, under `make known`.

**Test.** `TestMemorySurvivesSteps/thread_clocks`, `cpu_limit` and `children_times`, which all failed without the fix.
Expected to fail, under `make known`: `RUSAGE_THREAD`, a hundred threads (of which forty carried on) and absolute timers, in [test_clocks_and_proc_mem.py](../../sdk/python/tests/bugs/test_clocks_and_proc_mem.py).

**Cost.** A thread's clock takes a second system call in a restored process. One with a limit is looked at every 10 ms as it nears that, and its soft limit does not rise with each signal as on Linux.
The state has one more field for each thread. `RUSAGE_CHILDREN` takes up to 16 more calls, and also counts a grandchild that its parent never waited for, once both are gone.
Each page of stubs has 328 more bytes of header, which is part of version 5 of the process state.

**Attempts to break it.** An independent review checked threads' clocks, a new thread's and a child's, and a child's limit, over one and two moves. They held. But an absolute timer on a thread's clock
is now late by what the thread had used, as one on the process's was already. That is the lesser harm, and is open.
Another check ran a shell's `time` across a pause, for a child, a pipeline, a job and an orphan, and for a child across a fork and across both. Each agreed with a run that was left alone.

**Also expected to fail,** under `make known`: `test_times_counts_what_a_child_has_used` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).

**Also expected to fail,** under `make known`: `test_a_cpu_limit_that_is_set_after_a_fork_counts_from_the_start` in [test_clocks_and_proc_mem.py](../../sdk/python/tests/bugs/test_clocks_and_proc_mem.py).

**Checked again.** This entry shows what a cure would cost, but [does not prove that there is none](../limits-or-bugs.md). So the bug is on the list of known issues.
