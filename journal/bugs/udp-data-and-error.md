# A UDP socket with a datagram and an error refuses every save

**Ids.** WC-1. It is fixed in part. **Found by** an independent check.

**How it showed.** A client left one answer unread, its server ended, and the client sent once more. From then on a snapshot, a pause and a park were `Uncapturable`, for as long as the program did not read. SIGTERM to its host then lost its processes, and kept only its files. With `IP_RECVERR`, one datagram to a closed port and one unread datagram from anybody are enough.

**Cause.** A peek would report the error and so clear it, so `captureUDP` (`fds/udp.go`) refuses. It takes the state for one that passes, but nothing makes a program read.

**Fix.** A pause or a park takes the error last of all and then peeks, as it does for a Unix socket (CHK-14). A restore fills the socket and then provokes the error, once all such sockets are connected.

**Still open.** A snapshot is refused. Parking the parent for it was tried, and passed the test. It is left out because the parent's datagrams would lose their TTL and TOS (WC-2).
A pause is refused too if a restore could not raise the same error again: the socket has an error queue (`IP_RECVERR` and its like) or `UDP_CORK`, or is not connected to an address of the sandbox's. So it is for a socket in flight. Nothing has been tried for those.

**Test.** `TestSandboxes/datagrams_behind_an_error` in `fds` fails without the fix. `error_queue` checks that a refusal takes nothing. Of `test_a_udp_client_whose_server_has_answered_and_gone_can_be_paused` in [test_sockets_and_names.py](../../sdk/python/tests/bugs/test_sockets_and_names.py), the first row passes. The other two are **expected to fail**, under `make known`.

**Cost.** Such a socket's whole receive buffer counts against the 128 MiB that a capture may hold.

**Attempts to break it.** An independent check parked 11 kinds of such socket, once and twice: over IPv4, IPv6 and mapped addresses, shut, shared with a child, with an empty datagram, and with the server's port in use again. Each gave its error and then its datagrams, as when left alone. A snapshot was refused, as said above.
