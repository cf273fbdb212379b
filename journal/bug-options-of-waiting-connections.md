# A connection that waits to be accepted takes its listener's later options

**Ids.** CHK-15. It is open for the sizes of buffers, packet filters and the options that decide who can connect.

**How it showed.** In the random test of descriptors (seed 571054133). A listener's option was set while a TCP connection waited. After a fork, the accepted socket had the new value, where Linux gives it the old.

**Cause.** Such a connection is dialled again, at the capture and at a restore, and inherited what the listener had then. A later `TCP_DEFER_ACCEPT` even kept it out of the queue.

**Fix.** The options in which the two differ are saved, and lent to the listener while that connection is dialled.

**Test.** `keeps_the_options_that_a_waiting_connection_came_with` in `fds/testdata/waiting.py`, which failed without the fix.
Expected to fail, in [test_twins.py](../sdk/python/tests/bugs/test_twins.py): `test_a_waiting_connection_keeps_the_buffer_that_it_was_made_with`.
The filter has no test: on the kernel that this was tried on, a sandbox gets `EPERM` when it attaches one to a TCP socket.

**Cost.** About 130 more calls in a capture for each connection that waits. `TCPSocket.Pending` has a new field.

**Attempts to break it.** Nobody has tried yet.
