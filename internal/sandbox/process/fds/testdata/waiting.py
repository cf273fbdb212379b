"""States in which something waits for a program that is in no hurry: a stopped terminal, a full queue, an unread reply."""

import ctypes
import errno
import fcntl
import os
import select
import socket
import struct
import termios
import threading
import tty
from socket import AF_INET, AF_INET6, AF_UNIX, SOCK_DGRAM, SOCK_SEQPACKET, SOL_SOCKET

from common import events, fails, libc, same
from rare import state, until
from sockets import bound, dial, listener, rest
from terminals import read


def keeps_stopped_terminals():
    typed, called, backwards, full = (os.openpty() for _ in range(4))
    for master, slave in typed, called:
        os.write(slave, b"before\n")
    os.write(typed[0], b"\x13unseen\n")
    termios.tcflow(called[1], termios.TCOOFF)
    os.write(called[0], b"unseen\n")
    os.write(backwards[0], b"line\n")
    termios.tcflow(backwards[0], termios.TCOOFF)
    os.write(full[1], b"x" * 6000)
    os.write(full[0], b"\x13\n")
    for _, slave in typed, called, backwards, full:
        select.select([slave], [], [])
    yield
    for master, slave in typed, called:
        same((read(master, 8), events(master), events(slave)), (b"before\r\n", select.POLLOUT, select.POLLIN))
        os.write(master, b"\x11.\n")  # which does not undo a tcflow
        same(read(slave, 9), b"unseen\n.\n")
    same(events(called[1]), 0)
    termios.tcflow(called[1], termios.TCOON)
    for master, slave in typed, called:
        os.write(slave, b"after")
        same(read(master, 16), b"unseen\r\n.\r\nafter")
    same((read(backwards[1], 5), events(backwards[0]) & select.POLLOUT), (b"line\n", 0))
    same((read(full[0], 6000), events(full[1])), (b"x" * 6000, select.POLLIN))


def refuses_a_terminal_with_an_unread_status():
    master, slave = os.openpty()
    fcntl.ioctl(master, termios.TIOCPKT, struct.pack("i", 1))
    termios.tcflow(slave, termios.TCOOFF)
    yield
    same(os.read(master, 9), bytes([termios.TIOCPKT_STOP]))


def keeps_a_pipeline_that_waits_in_splice():
    (a, b), (source, sink), (result, report) = socket.socketpair(), os.pipe(), os.pipe()

    def waits(pid, call):
        return open(f"/proc/{pid}/syscall").read().startswith(call) and state(pid) in "SD"

    if os.fork() == 0:  # the reader is the parent, so that it is stopped first
        if (relay := os.fork()) == 0:
            os._exit(os.splice(b.fileno(), sink, 4096))
        until(lambda: waits(relay, "275 "))
        os.write(report, b"%d" % os.getpid())
        os.write(report, os.read(source, 9))
        os._exit(0)
    reader = int(os.read(result, 9))
    until(lambda: waits(reader, "0 "))
    yield
    a.send(b"through")
    same(os.read(result, 9), b"through")


def connecting(server):
    s = socket.socket()
    s.setblocking(False)
    s.connect_ex(server.getsockname())
    return s


def keeps_a_listener_that_has_overflowed():
    server = listener(backlog=2)
    clients = [connecting(server) for _ in range(6)]
    for n, client in enumerate(clients[:3]):
        select.select([], [client], [])
        client.send(b"%d" % n)
    yield
    same([events(client) for client in clients], [select.POLLOUT] * 3 + [0] * 3)
    served = [server.accept()[0] for _ in range(3)]
    same([s.recv(1) for s in served], [b"0", b"1", b"2"])
    same({server.accept()[1] for _ in range(3)}, {client.getsockname() for client in clients[3:]})


def keeps_a_client_whose_handshake_the_listener_has_not_finished():
    """An overflow does this only in a race. TCP_DEFER_ACCEPT makes sure that the last step comes when the queue is full."""
    server = listener(backlog=1)
    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 600)
    silent, late = dial(server), dial(server)
    server.listen(2)
    first = dial(server)
    first.send(b"first")
    select.select([server], [], [])
    server.listen(0)
    late.send(b"late")
    late.shutdown(socket.SHUT_WR)
    yield
    server.listen(9)
    silent.send(b"silent")
    served = {address: s for s, address in (server.accept() for _ in range(3))}
    same([served[c.getsockname()].recv(9) for c in (first, silent)], [b"first", b"silent"])
    same(rest(served[late.getsockname()]), b"late")


def keeps_the_shutdown_of_a_connection_that_waits():
    server = listener()
    client = dial(server)
    client.shutdown(socket.SHUT_RD)
    yield
    same(client.recv(9, socket.MSG_DONTWAIT), b"")


def keeps_the_options_that_a_waiting_connection_came_with():
    options = (SOL_SOCKET, socket.SO_KEEPALIVE), (socket.IPPROTO_TCP, socket.TCP_NODELAY)
    cases = []
    for server in listener(), listener(AF_INET6, ("::", 0)):
        cases.append((server, []))
        for option in options:
            cases[-1][1].append(dial(server))
            until(lambda: server.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 32)[24] == len(cases[-1][1]))  # the queue
            server.setsockopt(*option, 1)
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 600)
    yield
    for server, _ in cases:
        server.settimeout(5)
        same([[s.getsockopt(*o) for o in options] for s in (server.accept()[0], server.accept()[0], server)], [[0, 0], [1, 0], [1, 1]])
        assert server.getsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT) >= 600


def keeps_the_buffers_that_a_waiting_connection_came_with():
    server, clients, buffer_locks = listener(), [], 72

    def sizes(s):
        """A size that the program has not set is the kernel's to tune."""
        locks = s.getsockopt(SOL_SOCKET, buffer_locks)
        return locks & 1 and s.getsockopt(SOL_SOCKET, socket.SO_SNDBUF), locks & 2 and s.getsockopt(SOL_SOCKET, socket.SO_RCVBUF)

    for option in (socket.SO_RCVBUF, 50000), (socket.SO_SNDBUF, 6000), (socket.SO_RCVBUF, 5000):
        clients.append(dial(server))
        until(lambda: server.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 32)[24] == len(clients))
        clients[-1].sendall(bytes(20000))
        server.setsockopt(SOL_SOCKET, *option)
    yield
    accepted = [server.accept()[0] for _ in clients]
    same([sizes(s) for s in (*accepted, server)], [(0, 0), (0, 100000), (12000, 100000), (12000, 10000)])
    same([len(s.recv(20000, socket.MSG_WAITALL)) for s in accepted], [20000] * 3)


def keeps_messages_behind_an_error():
    a, b = socket.socketpair(type=SOCK_SEQPACKET)
    b.send(b"good")
    b.send(b"bye")
    a.send(b"request")
    b.close()
    c, d = socket.socketpair(type=SOCK_DGRAM)
    d.send(b"bye")
    c.send(b"request")
    elsewhere = bound(AF_UNIX, b"\0elsewhere", SOCK_DGRAM)
    d.connect(elsewhere.getsockname())
    d.close()
    yield
    for s, messages in (a, [b"good", b"bye", b""]), (c, [b"bye"]):
        fails(errno.ECONNRESET, s.recv, 9)
        same([s.recv(9) for _ in messages], messages)


def keeps_locks_in_flight():
    a, b = socket.socketpair()
    span = struct.pack("hh4x2qi4x", fcntl.F_WRLCK, 0, 2, 3, 0)
    with open("lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, span)
        socket.send_fds(a, [b"x"], [file.fileno()] * 2)
    other = open("lock", "w")
    attempts = (fcntl.flock, other, fcntl.LOCK_SH | fcntl.LOCK_NB), (fcntl.fcntl, other, fcntl.F_OFD_SETLK, span)
    yield
    for call, *args in attempts:
        fails(errno.EAGAIN, call, *args)
    b.recv(1)
    for call, *args in attempts:
        call(*args)


def netlink(kind, flags, body, sequence=7):
    s = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)
    s.send(netlink_request(kind, flags, body, sequence))
    return s


def netlink_request(kind, flags, body, sequence):
    return struct.pack("IHHII", 16 + len(body), kind, flags, sequence, 0) + body


def netlink_replies(s):
    """The sender, type, flags, number and first bytes of each message."""
    found = []
    while events(s) & select.POLLIN:
        data, sender = s.recvfrom(1 << 16)
        while data:
            size, kind, flags, sequence, port = struct.unpack_from("IHHII", data)
            found.append((sender, kind, flags, sequence, port == s.getsockname()[0], data[16 : 20 if kind <= 3 else 24]))
            data = data[size + 3 & ~3 :]
    return found


def keeps_unread_netlink_replies():
    links, addresses, routes, one, dump = 18, 22, 26, 1, 0x301

    def ask():
        sockets = [
            netlink(links, dump, bytes(4)),
            netlink(addresses, dump, bytes(8)),
            netlink(addresses, dump, bytes([AF_INET6]) + bytes(7)),
            netlink(routes, dump, bytes([AF_INET]) + bytes(11)),
            netlink(routes, one, bytes([AF_INET, 32]) + bytes(10) + struct.pack("HH4B", 8, 1, 127, 0, 0, 1)),
            netlink(links, one, struct.pack("4xi8x", 999)),  # an error
            netlink(links, one, bytes(16) + struct.pack("HH4s", 7, 3, b"lo")),  # by its name
            netlink(links, dump, bytes(16) + struct.pack("HHI", 8, 29, 9)),  # as ip asks
            netlink(links, one, struct.pack("4xi8x", 1)),
            netlink(addresses, dump, bytes([AF_INET]) + bytes(7)),
        ]
        sockets[-1].recv(1 << 16)  # all but its end
        for offer in 4096, 8192, 1 << 16:  # which decides how large later datagrams are
            sockets.append(netlink(links, one, struct.pack("4xi8x", 1)))
            sockets[-1].recv(offer)
            sockets[-1].send(netlink_request(addresses, dump, bytes(8), 8))
            sockets.append(netlink(links, dump, bytes(16)))
            sockets[-1].recv(offer, socket.MSG_PEEK)
        return sockets

    unread, want = ask(), [netlink_replies(s) for s in ask()]
    yield
    for s, replies in zip(unread, want, strict=True):
        same(netlink_replies(s), replies)


def refuses_a_netlink_reply_that_cannot_be_asked_for_again():
    s = netlink(16, 1, struct.pack("4xi8x", 1))  # the sandbox may not change a link
    yield
    same(struct.unpack_from("16xi", s.recv(99)), (-errno.EPERM,))


def behind_a_reply(*first):
    def ask():
        s = netlink(*first)
        s.send(netlink_request(16, 1, struct.pack("4xi8x", 1), 8))
        return s

    unread, want = ask(), netlink_replies(ask())
    yield
    same(netlink_replies(unread), want)


def refuses_a_netlink_denial_behind_a_reply():
    yield from behind_a_reply(18, 1, struct.pack("4xi8x", 1))


def refuses_a_netlink_denial_within_a_dump():
    yield from behind_a_reply(22, 0x301, bytes(8))


def keeps_unread_replies_to_pings():
    cases = []
    for family, protocol, address, request in (AF_INET, socket.IPPROTO_ICMP, "127.0.0.2", 8), (AF_INET6, socket.IPPROTO_ICMPV6, "::1", 128):
        s = socket.socket(family, SOCK_DGRAM, protocol)
        for n in range(3):
            s.sendto(bytes([request, 0, 0, 0, 0, 0, 0, n]) + b"data", (address, 0))
        cases.append((s, s.recvfrom(99), s.recvfrom(99, socket.MSG_PEEK)))
    yield
    for s, (first, sender), second in cases:
        same(s.recvfrom(99, socket.MSG_DONTWAIT), second)
        data, address = s.recvfrom(99, socket.MSG_DONTWAIT)
        same((data[4:], address, events(s)), (first[4:7] + b"\2data", sender, select.POLLOUT))


def blocked(call, number):
    """Starts a call in a thread, and returns a function that gives its result."""
    result = []
    thread = threading.Thread(target=lambda: result.append(call()), daemon=True)
    thread.start()
    until(lambda: open(f"/proc/self/task/{thread.native_id}/syscall").read().startswith(f"{number} "))
    return lambda: thread.join(20) or result[0]


def keeps_calls_that_are_half_done():
    (a, b), (c, d), (source, sink) = socket.socketpair(type=SOCK_DGRAM), socket.socketpair(type=SOCK_DGRAM), os.pipe()
    b.send(b"")
    received = blocked(lambda: libc.recvmmsg(a.fileno(), ctypes.create_string_buffer(64 * 3), 3, 0, None), 299)
    sent = blocked(lambda: libc.sendmmsg(c.fileno(), ctypes.create_string_buffer(64 * 1000), 1000, 0), 307)
    written = blocked(lambda: os.pwritev(sink, [bytes(1 << 19)] * 2, -1, os.RWF_DSYNC), 328)
    yield
    b.send(b"")
    b.send(b"")
    same((received(), events(a)), (3, select.POLLOUT))
    d.settimeout(20)
    for _ in range(1000):
        d.recv(1)
    same((sent(), events(d)), (1000, select.POLLOUT))
    same((len(read(source, 1 << 20)), written()), (1 << 20, 1 << 20))


def keeps_a_read_with_a_timeout_on_its_own_socket():
    """A call goes on with its socket when another thread closes that."""
    a, b = socket.socketpair()
    a.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("qq", 999, 0))
    read = blocked(lambda: os.read(a.fileno(), 9), 0)
    yield
    (reader,) = set(threading.enumerate()) - {threading.current_thread()}
    until(lambda: open(f"/proc/self/task/{reader.native_id}/syscall").read().startswith(("0 ", "271 ")))  # read or ppoll
    os.dup2(os.open("/dev/zero", os.O_RDONLY), a.fileno())
    b.send(b"read")
    same(read(), b"read")


def keeps_reads_that_wait_for_more():
    server = socket.create_server(("127.0.0.1", 0))
    sockets = [(socket.create_connection(server.getsockname()), server.accept()[0]) for _ in range(2)]
    sockets += [socket.socketpair() for _ in range(3)]
    master, slave = os.openpty()
    tty.setraw(slave)
    modes = termios.tcgetattr(slave)
    modes[6][termios.VMIN] = 8
    termios.tcsetattr(slave, termios.TCSANOW, modes)
    for _, s in sockets[3:]:
        s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 8)
    senders = [master] + [s.fileno() for s, _ in sockets]
    for sender in senders:
        os.write(sender, b"abcde")
    reads = [
        blocked(lambda: os.read(slave, 99), 0),
        blocked(lambda: sockets[0][1].recv(8, socket.MSG_WAITALL | socket.MSG_NOSIGNAL), 45),
        blocked(lambda: sockets[1][1].recv(8, socket.MSG_WAITALL | socket.MSG_PEEK), 45),
        blocked(lambda: sockets[2][1].recvmsg(8, 0, socket.MSG_WAITALL | socket.MSG_CMSG_CLOEXEC)[0], 47),
        blocked(lambda: sockets[3][1].recv(99), 45),
        blocked(lambda: os.read(sockets[4][1].fileno(), 99), 0),
    ]
    yield
    for sender in senders:
        os.write(sender, b"fgh")
    same([read() for read in reads], [b"abcdefgh"] * len(reads))
