"""Unix, TCP, UDP and netlink sockets."""

import contextlib
import ctypes
import errno
import itertools
import os
import select
import socket
import struct
import time
from socket import AF_INET, AF_INET6, AF_UNIX, SHUT_WR, SOCK_DGRAM, SOCK_SEQPACKET, SOL_SOCKET

from common import child, events, fails, same, write


def bound(family, address, kind=socket.SOCK_STREAM):
    s = socket.socket(family, kind)
    s.bind(address)
    return s


def listener(family=AF_INET, address=("127.0.0.1", 0), backlog=9):
    s = bound(family, address)
    s.listen(backlog)
    return s


def dial(server, address=None):
    s = socket.socket(server.family)
    s.connect(address or server.getsockname())
    return s


def connection(server):
    return dial(server), server.accept()[0]


def stuff(s):
    """Sends until both buffers are full."""
    s.setblocking(False)
    sent = []
    while select.select([], [s], [], 0.05)[1]:
        data = os.urandom(50_000)
        sent.append(data[: s.send(data)])
    s.setblocking(True)
    return b"".join(sent)


def rest(s):
    return s.makefile("rb").read()


def peer(s):
    return struct.unpack("3i", s.getsockopt(SOL_SOCKET, socket.SO_PEERCRED, 12))


def keeps_unix_pairs():
    (a, b), (left, gone), (reset, rude) = (socket.socketpair() for _ in range(3))
    data = stuff(a)
    a.shutdown(SHUT_WR)
    gone.send(b"bye")
    gone.close()
    reset.send(b"unread")
    rude.close()
    pairs = [socket.socketpair(type=kind) for kind in (SOCK_DGRAM, SOCK_SEQPACKET)]
    for sender, _ in pairs:
        for n in range(30):
            sender.send(bytes(n + 1))
    yield
    same((rest(b), rest(left), peer(a)[0]), (data, b"bye", os.getpid()))
    b.send(b"back")
    same(a.recv(9), b"back")
    fails(errno.EPIPE, left.send, b"x")
    fails(errno.ECONNRESET, reset.recv, 1)
    for _, receiver in pairs:
        same([len(receiver.recv(99)) for _ in range(30)], list(range(1, 31)))
        same(events(receiver) & select.POLLIN, 0)


def keeps_descriptors_in_flight():
    (a, b), (c, d), (pipe, filler) = socket.socketpair(), socket.socketpair(), os.pipe()
    os.write(filler, b"deep")
    socket.send_fds(c, [b"inner"], [pipe])
    write("file", b"shared")
    file = os.open("file", os.O_RDONLY)
    a.send(b"plain")
    socket.send_fds(a, [b"outer"], [d.fileno(), file])
    a.send(b"after")
    d.close()
    os.close(pipe)
    yield
    same(socket.recv_fds(b, 5, 9)[:2], (b"plain", []))
    data, (inner, copy), _, _ = socket.recv_fds(b, 99, 9)
    same((data, b.recv(99), os.read(copy, 3), os.read(file, 3)), (b"outer", b"after", b"sha", b"red"))
    same(os.read(socket.recv_fds(socket.socket(fileno=inner), 99, 9)[1][0], 9), b"deep")


def keeps_unix_names():
    os.mkdir("dir")
    names = ["/tmp/case/absolute", "dir/../relative", b"\0abstract", "moved", "unlinked"]
    servers = [listener(AF_UNIX, name) for name in names]
    os.chmod("absolute", 0o707)
    pairs = [connection(server) for server in servers]
    waiting = [dial(server) for server in servers]
    os.rename("moved", "dir/here")
    os.unlink("unlinked")
    write("unlinked", b"not a socket")
    times = [os.stat(path).st_mtime_ns for path in (".", "/", "dir", "absolute")]

    def other_user():
        os.setresgid(34, 34, 34)
        os.setresuid(12, 12, 12)
        _kept = dial(servers[0])
        yield

    finish = child(other_user())
    servers[0].accept()
    waiting[0], stranger = dial(servers[0]), servers[0].accept()[0]
    yield
    same([os.stat(path).st_mtime_ns for path in (".", "/", "dir", "absolute")], times)
    same((os.stat("absolute").st_mode & 0o777, open("unlinked").read()), (0o707, "not a socket"))
    same(sorted(os.listdir()), ["absolute", "dir", "relative", "unlinked"])
    same(peer(stranger), (finish.pid, 12, 34))
    finish()
    for name, server, (client, accepted), early in zip(names, servers, pairs, waiting, strict=True):
        same((server.getsockname(), accepted.getsockname(), client.getpeername()), (name,) * 3)
        client.send(b"a")
        early.send(b"b")
        same((accepted.recv(9), server.accept()[0].recv(9), peer(client)[0]), (b"a", b"b", os.getpid()))
    for server, path in zip(servers, [*names[:3], "dir/here"], strict=False):
        dial(server, path).send(b"c")
        same(server.accept()[0].recv(9), b"c")


def keeps_unix_datagrams():
    server, named, gone = (bound(AF_UNIX, name, SOCK_DGRAM) for name in ("server", "named", "gone"))
    server.setsockopt(SOL_SOCKET, socket.SO_PASSCRED, 1)
    client = socket.socket(AF_UNIX, SOCK_DGRAM)
    client.connect("server")
    for sender in named, client, gone:
        sender.sendto(bytes(5000), "server")
    gone.close()
    yield
    client.send(bytes(5000))
    for name in "named", None, "gone", None:
        data, control, _, sender = server.recvmsg(9999, 99)
        same((len(data), sender, control[0][2]), (5000, name, struct.pack("3i", os.getpid(), 0, 0)))


def exited(act, leader=False):
    """Has another user's process do something and end. If it is a leader, its session lives on."""
    pid = os.fork()
    if pid == 0:
        if leader:
            os.setsid()
            if os.fork() == 0:
                os.closerange(0, 99)
                time.sleep(999)
        os.setgroups([56, 78])
        os.setresgid(34, 34, 34)
        os.setresuid(12, 12, 12)
        act()
        os._exit(0)
    same(os.waitpid(pid, 0)[1], 0)
    return pid


def keeps_unaccepted_unix_connections():
    server = listener(AF_UNIX, b"\0server")
    quiet, talker = dial(server), dial(server)
    data = stuff(talker)
    gone = exited(lambda: dial(server).send(b"gone"))
    yield
    accepted = [server.accept()[0] for _ in range(3)]
    same(([peer(s)[0] for s in accepted], events(server)), ([os.getpid(), os.getpid(), gone], 0))
    for s in quiet, talker:
        s.shutdown(SHUT_WR)
    same([rest(s) for s in accepted], [b"", data, b"gone"])
    accepted[1].send(b"reply")
    same(talker.recv(9), b"reply")


def refuses_descriptors_on_an_unaccepted_unix_connection():
    server = listener(AF_UNIX, "server")
    client = dial(server)
    socket.send_fds(client, [b"early"], [1])
    yield
    same(len(socket.recv_fds(server.accept()[0], 9, 9)[1]), 1)


def keeps_peers_that_have_exited():
    server = listener(AF_UNIX, b"\0server")
    pids = [exited(lambda: dial(server), leader) for leader in (False, True)]
    accepted = [server.accept()[0] for _ in pids]
    yield
    same([peer(s) for s in accepted], [(pid, 12, 34) for pid in pids])
    same(accepted[0].getsockopt(SOL_SOCKET, 59, 99), struct.pack("2i", 56, 78))  # SO_PEERGROUPS


def datagram_pairs():
    udp = bound(AF_INET, ("127.0.0.1", 0), SOCK_DGRAM)
    sender = socket.socket(type=SOCK_DGRAM)
    sender.connect(udp.getsockname())
    return [(sender, udp), socket.socketpair(type=SOCK_DGRAM), socket.socketpair(type=SOCK_SEQPACKET)]


def keeps_empty_datagrams():
    pairs, sent = datagram_pairs(), [b"", b"", b"full", b"", b""]
    for sender, receiver in pairs:
        for data in sent:
            sender.send(data)
        receiver.recv(9, socket.MSG_PEEK)
    yield
    for _, receiver in pairs:
        same([receiver.recv(9, socket.MSG_DONTWAIT) for _ in sent], sent)
        same(events(receiver) & select.POLLIN, 0)


def keeps_every_option_that_can_be_set():
    hints = {(SOL_SOCKET, 49), (6, socket.TCP_QUICKACK), (6, socket.TCP_MAXSEG), (6, socket.TCP_WINDOW_CLAMP)}
    kinds = [(family, kind) for family in (AF_UNIX, AF_INET, AF_INET6) for kind in (socket.SOCK_STREAM, SOCK_DGRAM)]
    kept = []
    for kind, level, name in itertools.product(kinds, (SOL_SOCKET, 0, 41, 6, 17), range(128)):
        for value in 2000, 7, 1, 0, b"reno", b"lo":
            with contextlib.suppress(OSError):
                s = socket.socket(*kind)
                before = s.getsockopt(level, name, 16)
                s.setsockopt(level, name, value)
                if s.getsockopt(level, name, 16) != before and (level, name) not in hints:
                    kept.append((s, level, name, s.getsockopt(level, name, 16)))
                    break
    assert len(kept) > 200, len(kept)
    yield
    same([(s.family, level, name) for s, level, name, value in kept if s.getsockopt(level, name, 16) != value], [])


def keeps_tcp_connections():
    servers = [listener(), listener(AF_INET6, ("::1", 0)), listener(AF_INET6, ("::", 0))]
    pairs = [connection(server) for server in servers[:2]]
    pairs.append((dial(servers[0], ("127.0.0.1", servers[2].getsockname()[1])), servers[2].accept()[0]))
    options = [(socket.SOL_TCP, socket.TCP_NODELAY), (SOL_SOCKET, socket.SO_REUSEADDR), (SOL_SOCKET, socket.SO_KEEPALIVE)]
    for a, b in pairs:
        a.send(b"ping")
        b.send(b"pong")
        for option in options:
            a.setsockopt(*option, 1)
    names = [(s.getsockname(), s.getpeername()) for pair in pairs for s in pair]
    idle, fresh = bound(AF_INET, ("127.0.0.1", 4321)), socket.socket()
    yield
    same([(s.getsockname(), s.getpeername()) for pair in pairs for s in pair], names)
    for a, b in pairs:
        same([s.getsockopt(*option) for s in (a, b) for option in options], [1, 1, 1, 0, 0, 0])
        same((b.recv(9), a.recv(9)), (b"ping", b"pong"))
        data = stuff(a)
        a.close()
        same(rest(b), data)
    connection(servers[1])
    idle.listen()
    fresh.connect(("127.0.0.1", 4321))


def keeps_tcp_backlog():
    server = listener()
    (a, b), (closed, reader) = connection(server), connection(server)
    there, back, orphaned = stuff(a), stuff(b), stuff(closed)
    a.shutdown(SHUT_WR)
    closed.close()
    server.close()
    yield
    same((rest(b), rest(reader)), (there, orphaned))
    b.close()
    same(rest(a), back)


def keeps_tcp_endings():
    server = listener()
    (half, open_end), (done, also_done), (reset, rude), (left, gone) = (connection(server) for _ in range(4))
    for s in half, done, also_done, gone:
        s.send(b"last")
        s.shutdown(SHUT_WR)
    gone.close()
    rude.send(b"last")
    reset.send(b"unread")
    rude.close()
    refused = socket.socket()
    refused.setblocking(False)
    refused.connect_ex(("127.0.0.1", 9))
    deaf, _speaker = connection(server)
    deaf.shutdown(socket.SHUT_RD)
    time.sleep(0.05)
    everything = half, open_end, done, also_done, reset, left, refused, deaf
    before = [events(s) for s in everything]
    yield
    same([events(s) for s in everything], before)
    same([rest(s) for s in (open_end, done, also_done, left)], [b"last"] * 4)
    open_end.send(b"reply")
    same((half.recv(9), reset.recv(9)), (b"reply", b"last"))
    fails(errno.ECONNRESET, reset.recv, 9)
    fails(errno.EPIPE, half.send, b"x")
    same(refused.getsockopt(SOL_SOCKET, socket.SO_ERROR), errno.ECONNREFUSED)


def keeps_unaccepted_tcp_connections():
    server = listener(backlog=4)
    quiet, talker, finished, gone = clients = [dial(server) for _ in range(4)]
    names = [client.getsockname() for client in clients]
    data = stuff(talker)
    finished.send(b"finished")
    finished.shutdown(SHUT_WR)
    gone.send(b"gone")
    gone.close()
    yield
    accepted = [server.accept() for _ in clients]
    same(([name for _, name in accepted], events(server), events(quiet)), (names, 0, select.POLLOUT))
    for s in quiet, talker:
        s.shutdown(SHUT_WR)
    same([rest(s) for s, _ in accepted], [b"", data, b"finished", b"gone"])
    accepted[2][0].send(b"reply")
    same(finished.recv(9), b"reply")


OWN_ADDRESS = "172.17.0.2"


def keeps_sockets_on_own_address():
    listener = socket.create_server((OWN_ADDRESS, 0))
    client = socket.create_connection(listener.getsockname())
    server, name = listener.accept()
    waiting = socket.create_connection(listener.getsockname())
    client.send(b"unread")
    waiting.send(b"early")
    datagrams, sender = (bound(AF_INET, (OWN_ADDRESS, 0), SOCK_DGRAM) for _ in range(2))
    sender.sendto(b"queued", datagrams.getsockname())
    yield
    same((server.getpeername(), client.getpeername()), (name, listener.getsockname()))
    same(server.recv(99), b"unread")
    server.send(b"back")
    same(client.recv(99), b"back")
    same(listener.accept()[0].recv(99), b"early")
    same(datagrams.recvfrom(99), (b"queued", sender.getsockname()))


def keeps_connecting_to_the_outside():
    s, finder = socket.socket(), socket.socket(type=SOCK_DGRAM)
    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_SYNCNT, 100)
    s.setblocking(False)
    same(s.connect_ex(("192.0.2.1", 80)), errno.EINPROGRESS)
    name = s.getsockname()
    finder.connect(("192.0.2.1", 80))
    yield
    same((events(s), s.getsockname()), (0, name))
    same((finder.getsockname()[0], finder.getpeername()), (OWN_ADDRESS, ("192.0.2.1", 80)))


def keeps_ping():
    def ping(s, address, request):
        s.sendto(bytes([request, 0, 0, 0, 0, 0, 0, 1]) + b"data", (address, 0))
        return s.recv(99)[4:]

    cases = [
        (socket.socket(AF_INET, SOCK_DGRAM, socket.IPPROTO_ICMP), "127.0.0.1", 8),
        (socket.socket(AF_INET6, SOCK_DGRAM, socket.IPPROTO_ICMPV6), "::1", 128),
    ]
    replies = [ping(*case) for case in cases]  # each carries its socket's identifier
    yield
    same([ping(*case) for case in cases], replies)


def keeps_udp():
    cases = []
    for family, any_address, loopback in (AF_INET, "0.0.0.0", "127.0.0.1"), (AF_INET6, "::", "::1"):
        server, client, gone = (bound(family, (ip, 0), SOCK_DGRAM) for ip in (any_address, loopback, loopback))
        address = loopback, server.getsockname()[1]
        client.connect(address)
        client.send(bytes(60_000))
        gone.sendto(b"gone", address)
        cases.append((server, client, gone.getsockname()))
        gone.close()
    refused = socket.socket(type=SOCK_DGRAM)
    refused.connect(("127.0.0.1", 9))
    refused.send(b"x")
    mute, twin = socket.socket(type=SOCK_DGRAM), socket.socket(type=SOCK_DGRAM)
    for s in mute, twin:
        s.setsockopt(SOL_SOCKET, socket.SO_REUSEADDR, 1)
        s.bind(("127.0.0.1", 4321))
    twin.setsockopt(SOL_SOCKET, socket.SO_REUSEADDR, 0)
    mute.connect(("127.0.0.1", 9))
    mute.shutdown(SHUT_WR)
    yield
    fails(errno.EPIPE, mute.send, b"x")
    same((twin.getsockname()[1], twin.getsockopt(SOL_SOCKET, socket.SO_REUSEPORT)), (4321, 0))
    for server, client, gone in cases:
        client.send(b"new")
        name = client.getsockname()
        same([server.recvfrom(65_536) for _ in range(3)], [(bytes(60_000), name), (b"gone", gone), (b"new", name)])
    fails(errno.ECONNREFUSED, refused.send, b"x")


def keeps_packet_filter():
    attach, keep_ten = 26, ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 10))
    s = bound(AF_INET, ("127.0.0.1", 0), SOCK_DGRAM)
    s.setsockopt(SOL_SOCKET, attach, struct.pack("HP", 1, ctypes.addressof(keep_ten)))
    yield
    s.sendto(b"truncated", s.getsockname())
    same(s.recv(99), b"tr")


def keeps_netlink():
    s = bound(socket.AF_NETLINK, (0, 0x11), socket.SOCK_RAW)
    name = s.getsockname()
    yield
    same(s.getsockname(), name)
    s.send(struct.pack("IHHII16x", 32, 18, 0x301, 1, 0))  # dump the links
    assert b"lo\0" in s.recv(65_536)


def keeps_out_of_multicast_groups():
    four, six = socket.socket(AF_INET, SOCK_DGRAM), socket.socket(AF_INET6, SOCK_DGRAM)
    group = socket.inet_aton("239.1.2.3") + socket.inet_aton("127.0.0.1")
    fails(errno.ENODEV, four.setsockopt, socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, group)
    group = socket.inet_pton(AF_INET6, "ff02::123") + (1).to_bytes(4, "little")
    fails(errno.ENODEV, six.setsockopt, socket.IPPROTO_IPV6, socket.IPV6_JOIN_GROUP, group)
    yield


def keeps_the_port_of_a_closed_server_free():
    """A server with SO_REUSEADDR can start again at once, whatever is left of its connections."""
    ports, clients, servers = [], [], []
    for ending in "close", "shutdown", "both shutdown":
        with socket.create_server(("127.0.0.1", 0)) as listener:
            ports.append(listener.getsockname())
            clients.append(socket.create_connection(ports[-1]))
            server = listener.accept()[0]
        server.sendall(b"bye")
        server.shutdown(SHUT_WR)
        servers.append(server)
        if ending == "close":
            server.close()
        elif ending == "both shutdown":
            clients[-1].shutdown(SHUT_WR)
    yield
    for client in clients:
        same((client.recv(9), client.recv(9)), (b"bye", b""))
        client.close()
    for server in servers:
        server.close()
    for port in ports:
        socket.create_server(port).close()
