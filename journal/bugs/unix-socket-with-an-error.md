# A Unix socket with an error to report, or a locked file in flight, refuses every save

**Ids.** CHK-14. **Found by** our own random test.

**How it showed.** In the random test of descriptors (seed 754275791). A `SOCK_SEQPACKET` socket had a message to read, and its peer had closed with one unread.
Every snapshot and pause was then refused, with "a Unix socket with an error to report". So it is while a locked file has been sent on a socket, and not received.

**Cause.** Peeking at the queue would clear the error (`captureUnixQueue` in `fds/unix.go`). The second refusal is deliberate too. No document listed either.

**Fix.** Messages behind an error are left for the last step of a capture, as the data of a connection that waits to be accepted is. That takes the error, and a restore raises it
again. So a snapshot parks the sandbox and wakes it. The locks of a file in flight are saved with its description, and init takes them again.
Still refused by name, as rare: a datagram socket whose peer lives and has disconnected, descriptors among the messages behind an error, a lease on a file in flight,
and a snapshot, but not a pause, of such a socket beside outside connections.

**Test.** `keeps_messages_behind_an_error` and `keeps_locks_in_flight` in `fds/testdata/waiting.py`. Both were refused without the fix.
Expected to fail, in [test_twins.py](../../sdk/python/tests/bugs/test_twins.py): `test_a_descriptor_behind_an_error_is_saved`.
So are `test_a_datagram_socket_whose_peer_has_disconnected_is_saved` and `test_a_file_in_flight_with_a_lease_is_saved` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).

**Cost.** Such a snapshot waits 250 ms, and then costs a park and a wake. `File` has a new field.

**Attempts to break it.** An independent review ran each case through a snapshot, a fork, a pause and a park: four messages behind an error, with epoll, and two kinds of lock on a file twice in flight. Both held. The refusals above were met, by name.

**Also expected to fail,** under `make known`: both rows of `test_unix_messages_are_saved_beside_an_outside_connection` in [test_rarer_forms.py](../../sdk/python/tests/bugs/test_rarer_forms.py).
