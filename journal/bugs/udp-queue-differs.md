# What waits in a UDP socket comes back changed, or not at all

**Status.** Each form is fixed or refused by name, and its tests pass: [unread-input.md](../unread-input.md). What follows is the record up to then.

**Ids.** WC-2, ZC-1, ZC-4, ZC-6. It is fixed in part. **Found by** an independent check.

**How it showed.** After a fork or a park:
- A server on 0.0.0.0 had a question waiting that was sent to 172.17.0.2. `IP_PKTINFO` gave 127.0.0.1, the server replied from there, and its connected client never got the reply. The TTL, the TOS and the `UDP_GRO` size were lost too.
- With `SO_BINDTODEVICE` for `eth0`, the datagram was gone.
- A connected client with `IP_RECVERR` had been told of `ECONNREFUSED`, and its server had started since. Its next `send` failed with that error again.
- One that was not connected lost its error, and its error queue.

**Cause.** `captureUDP` (`fds/udp.go`) peeks with no room for control messages, and `inject` sends to loopback if the socket has no address of its own. It also takes `POLLERR` for a pending error of a connected socket, but the error queue raises that too.

**Fix.** A capture turns `IP_RECVORIGDSTADDR` on while it peeks at a socket that is bound to every address, and keeps each datagram's destination. A restore sends it there. That mends the first two cases, but for the TTL, the TOS and the `UDP_GRO` size.

**Still open,** and not tried, since no fix is small: those three; the destination of a broadcast, or on a port that sockets share, where another could get the datagram; and both errors. Only a read that takes it tells a pending error from an entry of the error queue, and no read leaves such an entry in place.

**Test.** `keeps_where_datagrams_were_sent` in `fds/testdata/strays.py` failed before. Of `test_what_waits_in_a_udp_socket_is_as_in_the_parent` in [test_sockets_and_names.py](../../sdk/python/tests/bugs/test_sockets_and_names.py), two rows pass. The two about errors are **expected to fail**, under `make known`.

**Cost.** Three more calls for such a socket with a queue, and a new field of 16 bytes for each datagram. The version of the format is the same, and a save without the field restores as before.

**Attempts to break it.** An independent check forked or parked sockets with datagrams to aliases of loopback, to the sandbox's address and to broadcast addresses, on IPv4 and dual sockets. **Two things that were right at db5afb69 broke.** An unread broadcast to 127.255.255.255 makes every save `Uncapturable`, since its trial restore fails (ZC-1), and a datagram to the sandbox's address is lost if its socket has been bound to `lo` since (ZC-4).

**ZC-4 is open.** `fill` sends to the old destination with `SO_BINDTODEVICE` already set. Setting it after the filling has not been tried. `test_a_datagram_is_kept_if_its_socket_is_bound_to_a_device_later` is expected to fail.

**ZC-1 is fixed.** That broadcast is sent to 127.0.0.1, as before. `keeps_a_broadcast_on_loopback` failed without that.
An independent check reran that case, and it passes after a snapshot, a park and a fork. So did datagrams to three broadcast addresses and both ends of 127/8, on IPv4 and dual sockets, and those to 127/8 on a socket that is bound to `lo`.

**ZC-6 is open,** and 9cf7d7a9 has it too. That check found that a socket which is itself bound to 172.17.255.255 or 255.255.255.255 has lost its datagram after a fork or a park. One that is bound to 127.255.255.255 makes those `Uncapturable`.
By reading, `fill` sends to the socket's own address, and `inject` drops what is not for a local address, and may not broadcast on loopback. No fix has been tried. `test_a_socket_that_is_bound_to_a_broadcast_address_keeps_its_datagram` is expected to fail.
