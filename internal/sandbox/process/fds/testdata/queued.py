"""What waits in a terminal or a socket, in forms that few programs meet."""

import errno
import fcntl
import os
import select
import socket
import struct
import termios
import tty
from socket import AF_INET, AF_INET6, AF_UNIX, MSG_DONTWAIT, SOCK_DGRAM, SOL_IP, SOL_SOCKET

from common import events, fails, same
from rare import until
from sockets import bound, dial, listener
from terminals import read

IP_PKTINFO, IP_RECVERR, IP_RECVTTL, SO_LOCK_FILTER, UDP_SEGMENT, UDP_GRO = 8, 11, 12, 44, 103, 104


def terminal(typed, edited, flags=0, **keys):
    master, slave = os.openpty()
    modes = termios.tcgetattr(slave)
    modes[0] |= flags
    modes[3] &= ~termios.ECHO
    for name, key in keys.items():
        modes[6][getattr(termios, name)] = key
    termios.tcsetattr(slave, termios.TCSANOW, modes)
    same(os.write(master, typed), len(typed))
    until(lambda: struct.unpack("i", fcntl.ioctl(slave, termios.FIONREAD, bytes(4)))[0] >= edited)
    return slave  # the master stays open


def keeps_keys_that_wait_behind_a_full_terminal():
    full = b"123456789\n" * 409
    keys, edited = b"abcde\ra\x16\x7fb\x7f\rc\x16\nd;e\x16\x04f\x01\x01", [b"abcde\n", b"a\x7f\n", b"c\nd;", b"e\x04f", b""]
    cases = {
        terminal(full + keys + typed * 500, len(full), VEOF=b"\x01", VEOL=b";"): edited + [line] * 500
        for typed, line in ((b"12345678\x01", b"12345678"), (b"12345678;", b"12345678;"))
    }
    cases[terminal(full + b"abcd\n;x\n", len(full), VEOL=b";")] = [b"abcd\n", b";", b"x\n"]
    cases[terminal(full + b"abcd\x16;\x04", len(full), VEOL=b";")] = [b"abcd;"]
    cases[terminal(full + b"ab\xffx\n", len(full), termios.PARMRK)] = [b"ab\xff\xffx\n"]
    yield
    for slave, rest in cases.items():
        for line in full.splitlines(True) + rest:
            same(bool(select.select([slave], [], [], 5)[0]) and os.read(slave, 99), line)


def keeps_a_long_line_that_was_pasted_before_a_shell_ran_a_command():
    """A shell reads raw, and makes the terminal canonical while its command runs."""
    master, slave = os.openpty()
    canonical, typed = termios.tcgetattr(slave), b"0123456789" * 1100 + b"\r"
    canonical[3] &= ~termios.ECHO
    tty.setraw(slave)
    same(os.write(master, typed), len(typed))
    until(lambda: struct.unpack("i", fcntl.ioctl(slave, termios.FIONREAD, bytes(4)))[0] == 4095)
    termios.tcsetattr(slave, termios.TCSANOW, canonical)
    yield
    tty.setraw(slave, termios.TCSANOW)
    got = read(slave, len(typed))
    same((len(got), got), (len(typed), typed))


def refuses_lines_of_a_terminal_with_four_ends():
    slave = terminal(b"a;b,", 4, VEOL=b";", VEOL2=b",")
    yield
    same([os.read(slave, 9) for _ in "12"], [b"a;", b"b,"])


def keeps_urgent_bytes_of_waiting_connections():
    server = listener(AF_INET, ("127.0.0.1", 0))
    cases = [(before, after, dial(server)) for before in (b"", b"before") for after in (b"", b"after")]
    for before, after, client in cases:
        client.setsockopt(socket.SOL_TCP, socket.TCP_NODELAY, 1)
        client.send(before)
        client.send(b"!", socket.MSG_OOB)
        client.send(after)
        until(lambda client=client: fcntl.ioctl(client, termios.TIOCOUTQ, bytes(4)) == bytes(4))
    cases[-1][2].close()
    yield
    for before, after, _ in cases:
        accepted = server.accept()[0]
        same(select.select([], [], [accepted], 5)[2] and accepted.recv(1, socket.MSG_OOB), b"!")
        for part in filter(None, (before, after)):
            same(accepted.recv(9), part)


def refuses_connections_that_wait_behind_a_locked_filter():
    server = listener(AF_INET, ("127.0.0.1", 0))
    client = dial(server)
    server.setsockopt(SOL_SOCKET, SO_LOCK_FILTER, 1)
    yield
    same((server.accept()[0].getsockopt(SOL_SOCKET, SO_LOCK_FILTER), client.send(b"x")), (0, 1))


def keeps_a_waiting_connection_whose_listener_has_a_device_now():
    server = listener(AF_INET, ("172.17.0.2", 0))
    client = dial(server)
    server.setsockopt(SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
    yield
    same((server.accept()[0].getsockopt(SOL_SOCKET, socket.SO_BINDTODEVICE, 16), client.send(b"x")), (b"", 1))


def keeps_the_headers_of_datagrams():
    servers = []
    for family, host, level, sets, asks in (
        (AF_INET, "127.0.0.1", SOL_IP, (socket.IP_TTL, socket.IP_TOS), (IP_RECVTTL, socket.IP_RECVTOS)),
        (AF_INET6, "::1", 41, (socket.IPV6_UNICAST_HOPS, socket.IPV6_TCLASS), (51, socket.IPV6_RECVTCLASS)),
    ):
        server, client = bound(family, (host, 0), SOCK_DGRAM), socket.socket(family, SOCK_DGRAM)
        for option, value in zip(sets, (7, 0x22), strict=True):
            client.setsockopt(level, option, value)
        client.sendto(b"x", server.getsockname())
        until(lambda server=server: events(server) & select.POLLIN)
        servers.append((server, level, asks))
    yield
    for server, level, asks in servers:
        for option in asks:
            server.setsockopt(level, option, 1)
        same([data[0] for _, _, data in server.recvmsg(9, 99, MSG_DONTWAIT)[1]], [7, 0x22])


def keeps_the_bounds_of_joined_datagrams():
    server, client = bound(AF_INET, ("127.0.0.1", 0), SOCK_DGRAM), socket.socket(AF_INET, SOCK_DGRAM)
    server.setsockopt(socket.SOL_UDP, UDP_GRO, 1)
    client.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 3)
    client.sendto(b"onetwo3", server.getsockname())
    until(lambda: events(server) & select.POLLIN)
    yield
    got = []
    while events(server) & select.POLLIN:
        data, control, _, _ = server.recvmsg(99, 99)
        size = control[0][2][0] if control else len(data)
        got += [data[at : at + size] for at in range(0, len(data), size)]
    same(got, [b"one", b"two", b"3"])


def broadcast(address, *servers):
    client = socket.socket(AF_INET, SOCK_DGRAM)
    client.setsockopt(SOL_SOCKET, socket.SO_BROADCAST, 1)
    client.sendto(b"x", (address, servers[0].getsockname()[1]))
    until(lambda: all(events(server) & select.POLLIN for server in servers))


def destination(server):
    return socket.inet_ntoa(server.recvmsg(9, 99, MSG_DONTWAIT)[1][0][2][8:])


def asking(port=0):
    server = socket.socket(AF_INET, SOCK_DGRAM)
    server.setsockopt(SOL_SOCKET, socket.SO_REUSEADDR, 1)
    server.setsockopt(SOL_IP, IP_PKTINFO, 1)
    server.bind(("", port))
    return server


def keeps_the_destinations_of_broadcasts():
    server, addresses = asking(), ["172.17.255.255", "255.255.255.255", "127.255.255.255"]
    for address in addresses:
        broadcast(address, server)
    yield
    same([destination(server) for _ in addresses], addresses)
    fails(errno.EAGAIN, server.recv, 9, MSG_DONTWAIT)


def refuses_a_broadcast_on_a_shared_port():
    servers = asking(999), asking(999)
    broadcast("172.17.255.255", *servers)
    yield
    same([destination(server) for server in servers], ["172.17.255.255"] * 2)


def refuses_an_error_queue_that_has_not_been_read():
    client = socket.socket(AF_INET, SOCK_DGRAM)
    client.setsockopt(SOL_IP, IP_RECVERR, 1)
    client.sendto(b"early", ("127.0.0.1", 999))
    until(lambda: events(client) & select.POLLERR)
    yield
    fails(errno.ECONNREFUSED, client.recv, 9, MSG_DONTWAIT)


def refuses_a_full_socket_that_waits_for_sigio():
    ours, theirs = socket.socketpair()
    fcntl.fcntl(ours, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)
    while events(ours) & select.POLLOUT:
        ours.send(b"x")
    yield
    same(theirs.recv(1), b"x")


def refuses_a_datagram_from_before_a_connect():
    server, peer, stranger = (bound(AF_UNIX, name, SOCK_DGRAM) for name in ("server", "peer", "stranger"))
    stranger.sendto(b"x", "server")
    server.connect(peer.getsockname())
    yield
    same(server.recvfrom(9), (b"x", "stranger"))
