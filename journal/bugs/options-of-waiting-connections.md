# A connection that waits to be accepted takes its listener's later options

**Status.** Each form is fixed or refused by name, and its tests pass: [unread-input.md](../unread-input.md). What follows is the record up to then.

**Ids.** CHK-15. It is open for four options. The random test of descriptors found it.

**How it showed.** In the random test of descriptors (seed 571054133). A listener's option was set while a TCP connection waited. After a fork, the accepted socket had the new value, where Linux gives it the old.

**Cause.** Such a connection is dialled again, at the capture and at a restore, and inherited what the listener had then. A later `TCP_DEFER_ACCEPT` even kept it out of the queue.

**Fix.** The options in which the two differ are saved, and lent to the listener while that connection is dialled. So are the sizes of its buffers, if the program has set any, and its packet filter.
Four options stay the listener's, since they decide who can connect or cannot be taken back; `docs/process-state.md` lists them.

**Test.** `keeps_the_options_that_a_waiting_connection_came_with` and `keeps_the_buffers_that_a_waiting_connection_came_with` in `fds/testdata/waiting.py`, which failed without the fix.
`TestAListenerIsLentTheFilterThatAConnectionCameWith` uses sockets of its own, as Linux 7.3 lets no sandbox put a filter on one for TCP. The random test no longer avoids the case.

**Cost.** About 130 more calls in a capture for each connection that waits. `TCPSocket.Pending` has a new field.

**Attempts to break it.** An independent check had four connections wait with 100 to 300 kB unread, while their listeners' buffers were made smaller and
larger, through a snapshot, forks, parks and a pause. Sizes, locks and data held. The filter was only read.

**Expected to fail,** under `make known`: `test_a_waiting_connection_does_not_take_its_listeners_later_reuseport` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).
