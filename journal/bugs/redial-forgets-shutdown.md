# A snapshot undoes the parent's `shutdown` of a connection that waits to be accepted

**Ids.** CHK-11. **Found by** our own random test.

**How it showed.** In the random test of descriptors (seed 467093887). A client shut its TCP connection down for reading before the server had accepted it.
After a snapshot the parent's `recv` waited, where it had given the end. The child was right.

**Cause.** A capture takes such a connection from the queue, and then dials it again from the client's socket. `redial` in `fds/tcp_pending.go` repeats only `SHUT_WR`.

**Fix.** The capture shuts the client down for reading again, as a restore did already.

**Test.** `keeps_the_shutdown_of_a_connection_that_waits` in `fds/testdata/waiting.py`, which failed without the fix, and `test_a_snapshot_leaves_a_waiting_connection_shut_down`.

**Cost.** None.

**Attempts to break it.** An independent review ran the random test with such steps put back, for 6 seeds of 40 rounds, with no difference.
