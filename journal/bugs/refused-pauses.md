# A debugger keeps its sandbox from being paused

**Ids.** KN-4. gdb at a breakpoint is now captured; **a program that runs under a debugger is open.** So are captured a [stopped terminal, a full listen queue](stopped-terminal-full-queue.md),
an [unread netlink reply](unread-netlink-reply.md) and a directory in `/dev/.shm`. **Found** before 20b9ba7, whose review listed it.

**How it showed.** A sandbox could not be paused while gdb or strace was attached.

**Cause.** A capture traces every thread, and a thread can have one tracer. [Two earlier tries](../refused-pauses.md) failed.

**Fix.** The debugger lends us the thread (`tracee/debugger.go`, `process/debugger.go`). We stop the debugger, and its own thread makes the calls: it reads the registers, the mask and the signal,
points the thread at a `pause` with every signal blocked, and detaches. We attach, and put back what it read. At a thaw or a restore that is done backwards, and the debugger is told nothing.
Options cannot be read, so the filter reports `PTRACE_SETOPTIONS`.

That works only for a thread that is stopped for a signal, which its debugger has heard of. Still refused, naming the traced process, and with nothing changed: a thread that runs, or is stopped in a system call or for an event;
a debugger that used `PTRACE_SEIZE`, as strace does, or has set no options; a hardware watchpoint. A stop inside a call cannot be made again by attaching. The others have not been tried.

**Test.** `TestADebuggerAtABreakpointCarriesOn` takes gdb, with a program that it ran and one that it attached to, through a snapshot, a fork, a park and a resume. `TestADebuggerDoesNotNoticeLendingItsThread`
checks the signal, the options and that no `SIGCHLD` comes. Both were refused without the fix.
Expected to fail: the traced child of `test_an_ordinary_state_can_be_paused` in [test_pauses.py](../../sdk/python/tests/bugs/test_pauses.py), run by `make known`.
So is `test_a_process_that_is_seized_as_by_strace_can_be_paused` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).

**Cost.** `PTRACE_SETOPTIONS` takes a round trip to the host. A restore with a debugger brings in all memory, as attaching does. `Thread` has a new field, which an older host would pass over.

**Attempts to break it.** An independent review ran each case through a snapshot, a fork, a pause and a park: a stop for a signal, with its registers and its injection; a stop after `exec`, with single steps and events afterwards;
attaching in `usleep` and in `read`; a debugger that is not a first thread; `PTRACE_O_EXITKILL`; pending signals and a changed read-only page. All held. The same debuggers were refused by name while they set no options.
We had gdb step 240 times through a program with two threads, under 64 captures and moves and 153 refusals, and its sums were right.

**Also expected to fail,** under `make known`: the row of `test_a_debugger_that_waits_can_be_paused` that has a watchpoint in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).
