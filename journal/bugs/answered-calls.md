# Calls that the host answers could be interrupted

**Status.** Fixed from level 2 on, but for code that has no stubs: [stubs-at-exec.md](../stubs-at-exec.md#what-is-left).

**Ids.** KN-15. Part of it is open. **Found** before 20b9ba7, whose review listed it.

**How it showed.** Under a fast timer, some in 1,000 of `sched_getaffinity`, `mremap` and `sysinfo` failed with `EINTR`, and `sysconf` then returned garbage. This needed no fork.

**Cause.** These calls wait for the daemon's answer through seccomp, and a signal ends that wait. The stubs that repeat them were installed only at a process's first capture.

**Fix.** A process that handles any signal gets those stubs at its first such call, in the file that the call came from (`process/answered.go`). Its children inherit them.

**Still open.** That first call is exposed, as the host has not heard of the process until then. So are the calls of a traced process, of generated code, and of a file with over 8 MiB of code, until a capture.
Only stubs at every `exec` would close that, and the filter would have to report `execve`, which could then fail in the same way. [pager.md](../pager.md) has three other tries.
Stubs could be given earlier, when a handler is installed or a timer is set. But the filter would then have to report `rt_sigaction` or `setitimer`, which would be exposed in their turn wherever there are no stubs, and every shell would pay.
What is missing is a flag for seccomp that keeps signals out before the host has the call, as one does afterwards. Linux 7.3 accepts none beyond that one.
`test_a_processs_first_answered_call_is_not_interrupted` shows it, under `make known`.

**Test.** `TestStateSurvives/captured.c/answered_calls_with_no_capture`, which got `EINTR` without the fix.
Expected to fail, under `make known`: two rows of `test_later_answered_calls_are_not_interrupted` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).

**Cost.** That first call takes 2.5 ms (2,000 such programs took 20 s at a load of 400, and as many `true` 2.3 s), or 40 ms if the host has yet to search the C library, and stops the process's other threads meanwhile. The process has one or two pages of ours and a few changed
pages of code. A shell makes its call before it has a handler, and so gets none. Each call of a process with no handler costs a reading of its status.

**Attempts to break it.** No independent check has tried. We ran 1,800 short programs that made their first call under a 3 kHz timer, while other threads came and went, waited in `epoll_wait` or called `exec`, or
while they were killed, and a `make -j8`. None failed. `strace` and `gdb` still attach, and start programs. Parity's CPython, Commons IO, fastify, pexpect and Tornado passed, left alone.

**Also expected to fail,** under `make known`: `test_answered_calls_of_generated_code_are_not_interrupted` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).
