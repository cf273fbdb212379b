# A closed connection counts for as long as its server leaves it open

**Status.** Open.

**Ids.** CX-4. **Found by** the independent check of afa1f0ce.

**How it shows.** A program makes 400 connections, one at a time, and closes each. The server does not close at EOF. From the 257th on all are refused, with no `Interrupted`, and so is a new program's 65 s later. After one such connection, by a program that has exited, a pause makes an unrelated `sleep` `Interrupted`. By reading, that sandbox is never parked, and uses up the host's 2,048 connections.

**Cause.** `join` (`internal/sandbox/egress/relay.go`) takes a close for a half-close, and waits for the server without limit.

**Likely cure,** not tried. After the sandbox's EOF, find out whether a program still has the socket (`sock_diag` gives an orphan the inode 0). If none has, deliver what was sent and stop counting it. A time limit, like the inbound path's `halfClosedFor` (`internal/host/dial.go`), would cut a program that has half-closed and waits, and would not help the 257th.

**Test.** `test_a_closed_connection_does_not_count`, in `sdk/python/tests/bugs/test_egress.py`.
