# A Unix socket with an error to report, or a locked file in flight, refuses every save

**Ids.** CHK-14

**How it showed.** In the random test of descriptors (seed 754275791). A `SOCK_SEQPACKET` socket had a message to read, and its peer had closed with one unread.
Every snapshot and pause was then refused, with "a Unix socket with an error to report". So it is while a locked file has been sent on a socket, and not received.

**Cause.** Peeking at the queue would clear the error (`captureUnixQueue` in `fds/unix.go`). The second refusal is deliberate too. No document listed either.

**Fix.** Open.

**Test.** Expected to fail, in [test_twins.py](../sdk/python/tests/bugs/test_twins.py): `test_a_socket_whose_peer_left_a_request_unread_is_saved` and `test_a_locked_file_in_flight_is_saved`.
