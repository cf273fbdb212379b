# A closed connection counts for as long as its server leaves it open

**Status.** Fixed.

**Ids.** CX-4. **Found by** the independent check of afa1f0ce.

**How it shows.** A program makes 400 connections, one at a time, and closes each. The server does not close at EOF. From the 257th on all are refused, with no `Interrupted`, and so is a new program's 65 s later. After one such connection, by a program that has exited, a pause makes an unrelated `sleep` `Interrupted`. By reading, that sandbox is never parked, and uses up the host's 2,048 connections.

**Cause.** `join` (`internal/sandbox/egress/relay.go`) takes a close for a half-close, and waits for the server without limit.

**Fix.** Once the server has acknowledged the sandbox's FIN, the relay asks `sock_diag` whether a program still has the socket. If none has, it closes its own and stops counting.

**Test.** `test_a_closed_connection_does_not_count`, in `sdk/python/tests/bugs/test_egress.py`.

**Cost.** A half-closed connection is looked at up to once a second.
