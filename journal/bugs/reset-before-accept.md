# A capture drops a connection that was reset before it was accepted

**Ids.** WC-3. It is fixed. **Found by** an independent check.

**How it showed.** A client with `SO_LINGER` of zero sent a request and closed, while its server was busy. Left alone, the server accepts the connection, reads the request, and then gets `ECONNRESET`. After a snapshot there was nothing to accept, in the parent as in the child. A server that has just been told by `poll` that its listener is ready would then block.

**Cause.** `capturePending` (`fds/tcp_pending.go`) accepts each connection, and leaves out one for which `getpeername` fails.

**Fix.** `SO_PEERNAME` gives the client's address. A stand-in connects from it, sends the bytes and any FIN, waits for them to be acknowledged, and resets. A connection that was reset from an outside address is still dropped.

**Test.** `keeps_connections_that_were_reset_before_accept`, `keeps_a_full_connection_that_was_reset_before_accept` and `keeps_a_connection_on_the_port_of_one_that_was_reset` in `fds/testdata/strays.py` failed before. `test_a_snapshot_leaves_a_connection_that_was_reset_before_it_was_accepted` in [test_sockets_and_names.py](../../sdk/python/tests/bugs/test_sockets_and_names.py) now passes.

**Cost.** Such a connection with much data gets a larger receive buffer. If a live connection has taken its client's port, it gets another; that has no test. The state has a new field under the same version, and a host without this fix restores the connection as closed.

**Attempts to break it.** An independent check snapshotted and forked up to 3,000 such connections, with full buffers, both families, a reused port and `TCP_DEFER_ACCEPT`, and 1,283 more came in order through 40 snapshots. **But the waits of 40 ms add up (ZC-2):** if each client has sent a FIN before its reset, a snapshot takes 13 s for 128 and 60 s for 900, and for 4,000 it is `Uncapturable` after two minutes. And what follows an urgent byte is lost, in the parent too, as it was at db5afb69 for any connection that has not been accepted ([ZC-5](urgent-byte-before-accept.md)).

**ZC-2 is fixed.** The reset now waits only until the data has been sent, and not for its acknowledgement. `keeps_thousands_of_connections_that_ended_and_were_reset` failed before, and its captures now take 2 to 4 s.
An independent check reran that case: with a FIN, a snapshot took 0.8 s for 128 and 1.7 s for 900. The bytes and endings of 4,000 small connections, 200 of 30 kB and 40 of 60 kB on IPv6, half of them with a FIN, were the same after a snapshot, and after a park and a fork.
