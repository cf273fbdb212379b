# A debugger keeps its sandbox from being paused

**Ids:** KN-4. It is open for debuggers. A [stopped terminal, a full listen queue](bug-stopped-terminal-full-queue.md), an [unread netlink reply](bug-unread-netlink-reply.md)
and a directory in `/dev/.shm` are now captured.

**How it shows.** A sandbox cannot be paused while gdb or strace is attached. The refusal names the traced process, and the sandbox runs on.

**Cause.** A capture traces every thread, and a thread can have one tracer (`process/stop.go`).

**Test.** Expected to fail: the traced child of `test_an_ordinary_state_can_be_paused` in [sdk/python/tests/bugs/test_pauses.py](../sdk/python/tests/bugs/test_pauses.py), run by `make known`.

**Fix.** None. Earlier work is in [refused-pauses.md](refused-pauses.md).
