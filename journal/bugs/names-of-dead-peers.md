# Sockets name another peer or address once theirs has gone

**Status.** What is left has no cure: [state-the-kernel-hides.md](../state-the-kernel-hides.md). What follows is the record up to then.

**Ids.** CHK-13. The first of the three is open. **Found by** our own random test.

**How it showed.** In the random test of descriptors (seeds 467093883, 467093884 and 467093888). After a fork:
- `SO_PEERCRED` of a Unix connection that waited to be accepted names the process that now holds its client's socket, if the one that connected has exited.
- A Unix datagram socket whose peer has closed has an empty peer name, and init's credentials.
- A socket whose `connect` to `::1` was refused has the address `::ffff:127.0.0.1`.

**Cause.** The kernel shows who made a connection only once that is accepted, so the capture takes it to be the holder. The stand-in for a datagram socket's peer had no name, and was made
by `socketpair`, which records credentials. A refusal was provoked again at 127.0.0.1 for both families.

**Fix.** The stand-in is bound, connected to and closed at once. Sockets that had each connected to the other do so again. A refusal is provoked at the old address.
The first is left: a Unix connection cannot be made again in the original, so to learn its maker every snapshot of a waiting connection would have to park the sandbox, and be refused beside outside connections.

**Test.** `keeps_the_peers_of_datagram_sockets` and `keeps_the_address_of_a_refused_connection` in `fds/testdata/leftovers.py`. Both failed without the fix.
Expected to fail, in [test_twins.py](../../sdk/python/tests/bugs/test_twins.py): `test_a_waiting_connection_names_its_client_that_has_exited`.

**Cost.** None.

**Attempts to break it.** An independent review ran the random test with these comparisons put back. In 2 of 8 long seeds, half of a datagram pair that had been disconnected lost its credentials.
It is now made as a pair and disconnected (`keeps_the_credentials_of_a_pair_that_has_parted`, which failed without that).
