# One process can keep its sandbox from being paused

**Ids:** KN-4. It is open.

**How it shows.** A sandbox cannot be paused while gdb or strace is attached, a terminal is stopped with ^S, a listen queue has overflowed, a netlink reply is unread, or
`/dev/.shm` has a directory.

**Cause.** Each is a refusal by name: in `process/stop.go`, and in `fds` in `terminal_queue.go`, `tcp_pending.go`, `netlink.go` and `memorydir.go`. Two name "process 0".

**Test.** Expected to fail:
- `test_an_ordinary_state_can_be_paused` in [sdk/python/tests/bugs/test_pauses.py](../sdk/python/tests/bugs/test_pauses.py), run by `make known`

**Fix.** None has been tried since it was listed. Earlier work is in [refused-pauses.md](refused-pauses.md).
