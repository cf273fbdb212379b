"""Sockets and files whose other end, name or maker is not where it was."""

import errno
import fcntl
import os
import select
import shutil
import signal
import socket
import struct
import termios
from socket import AF_INET, AF_INET6, AF_UNIX, MSG_DONTWAIT, SOCK_DGRAM, SOL_IP, SOL_SOCKET

from common import child, events, fails, libc, same, write
from rare import until
from sockets import bound, dial, listener, stuff

IP_PKTINFO, IP_RECVERR = 8, 11


def answered_and_refused(family, host, *options):
    server, client = bound(family, (host, 0), SOCK_DGRAM), socket.socket(family, SOCK_DGRAM)
    for option in options:
        client.setsockopt(*option)
    client.connect(server.getsockname())
    for answer in b"one", b"two":
        server.sendto(answer, client.getsockname())
    server.close()
    client.send(b"again")
    until(lambda: events(client) & select.POLLERR)
    return client


def refuses_a_snapshot_of_datagrams_behind_an_error():
    clients = [answered_and_refused(*at) for at in ((AF_INET, "127.0.0.1"), (AF_INET, "172.17.0.2"), (AF_INET6, "::1"))]
    again = bound(AF_INET, clients[0].getpeername(), SOCK_DGRAM)
    yield
    for client in clients:
        fails(errno.ECONNREFUSED, client.recv, 9, MSG_DONTWAIT)
        same([client.recv(9, MSG_DONTWAIT) for _ in range(2)], [b"one", b"two"])
        fails(errno.EAGAIN, client.recv, 9, MSG_DONTWAIT)
    fails(errno.EAGAIN, again.recv, 9, MSG_DONTWAIT)


def refuses_datagrams_behind_an_error_queue():
    client = answered_and_refused(AF_INET, "127.0.0.1", (SOL_IP, IP_RECVERR, 1))
    yield
    fails(errno.ECONNREFUSED, client.recv, 9)
    same((client.recv(9, socket.MSG_ERRQUEUE), client.recv(9)), (b"again", b"one"))


def reset(s):
    s.setsockopt(SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    s.close()


def keeps_connections_that_were_reset_before_accept():
    cases = []
    for family, host in (AF_INET, "127.0.0.1"), (AF_INET6, "::1"):
        server = listener(family, (host, 0))
        clients = cut, silent, ended, alive = [dial(server) for _ in range(4)]
        names = [s.getsockname() for s in clients]
        for s in cut, ended, alive:
            s.send(b"request")
        ended.shutdown(socket.SHUT_WR)
        for s in cut, silent, ended:
            reset(s)
        server.setblocking(False)
        cases.append((server, names, alive))
    yield
    for server, names, _alive in cases:
        (cut, silent, ended, alive), peers = zip(*[server.accept() for _ in names])
        same((list(peers), [s.recv(9) for s in (cut, ended, alive)], ended.recv(9)), (names, [b"request"] * 3, b""))
        for s in cut, silent:
            fails(errno.ECONNRESET, s.recv, 9)
        fails(errno.ENOTCONN, ended.getpeername)


def keeps_a_full_connection_that_was_reset_before_accept():
    server = listener()
    client = dial(server)
    data = stuff(client)
    arrived = len(data) - struct.unpack("i", fcntl.ioctl(client, termios.TIOCOUTQ, bytes(4)))[0]
    reset(client)
    server.setblocking(False)
    yield
    accepted = server.accept()[0]
    same(accepted.recv(arrived, socket.MSG_WAITALL), data[:arrived])


def keeps_a_connection_on_the_port_of_one_that_was_reset():
    server, clients = listener(), []
    for data in b"old", b"new":
        clients.append(bound(AF_INET, ("127.0.0.1", 4444)))
        clients[-1].connect(server.getsockname())
        clients[-1].send(data)
        if data == b"old":
            reset(clients.pop())
    server.setblocking(False)
    yield
    (old, a), (new, b) = server.accept(), server.accept()
    same((old.recv(9), new.recv(9), a[1], b[1]), (b"old", b"new", 4444, 4444))
    new.send(b"reply")
    same(clients[0].recv(9), b"reply")


def keeps_the_other_name_of_a_file_in_dev():
    write("/dev/first", b"old")
    os.link("/dev/first", "/dev/second")
    fd = os.open("/dev/first", os.O_WRONLY)
    os.unlink("/dev/first")
    yield
    os.write(fd, b"new")
    same(open("/dev/second").read(), "new")


def keeps_removed_parents_apart_from_what_has_their_names():
    removed = {}
    for top in "again", "top", "file", "link", "/dev/gone":
        os.makedirs(f"{top}/b/c")
        removed[top] = os.open(f"{top}/b/c", os.O_RDONLY)
        shutil.rmtree(top)
    os.makedirs("again/b/new")
    os.makedirs("top/new")
    write("file", b"")
    os.symlink("/etc", "link")
    yield
    for top, fd in removed.items():
        same([os.listdir(f"/proc/self/fd/{fd}/{up}") for up in ("..", "../..")], [[], []])
        assert os.path.samefile(f"/proc/self/fd/{fd}/../../..", os.path.dirname(top) or "."), top
    same((sorted(os.listdir()), os.listdir("again/b")), (["again", "file", "link", "top"], ["new"]))


def keeps_where_datagrams_were_sent():
    servers, client = [socket.socket(f, SOCK_DGRAM) for f in (AF_INET, AF_INET6, AF_INET)], socket.socket(AF_INET, SOCK_DGRAM)
    *anywhere, on_device = servers
    on_device.setsockopt(SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
    hosts = ["172.17.0.2", "127.0.0.1", "127.0.0.9"]
    for server in servers:
        server.setsockopt(SOL_IP, IP_PKTINFO, 1)
        server.bind(("", 0))
        for host in hosts:
            client.sendto(b"question", (host, server.getsockname()[1]))
    yield
    for server in anywhere:
        for host in hosts:
            [(_, _, info)] = server.recvmsg(9, 999, MSG_DONTWAIT)[1]
            same(info[4:], socket.inet_aton(host) * 2)
    same(on_device.recv(9, MSG_DONTWAIT), b"question")


def keeps_a_broadcast_on_loopback():
    server, client = bound(AF_INET, ("", 0), SOCK_DGRAM), socket.socket(AF_INET, SOCK_DGRAM)
    client.setsockopt(SOL_SOCKET, socket.SO_BROADCAST, 1)
    client.sendto(b"anybody", ("127.255.255.255", server.getsockname()[1]))
    yield
    same(server.recv(9, MSG_DONTWAIT), b"anybody")


def keeps_thousands_of_connections_that_ended_and_were_reset():
    server = listener()
    server.listen(4096)
    for _ in range(4000):
        client = dial(server)
        client.send(b"request")
        client.shutdown(socket.SHUT_WR)
        reset(client)
    server.setblocking(False)
    yield
    for _ in range(4000):
        with server.accept()[0] as accepted:
            same((accepted.recv(9), accepted.recv(9)), (b"request", b""))


def keeps_the_acls_of_socket_files():
    access, acl = "system.posix_acl_access", struct.pack("<I" + "HHi" * 5, 2, 1, 7, -1, 2, 6, 1234, 4, 0, -1, 16, 7, -1, 32, 0, -1)
    os.mkdir("later")
    _servers = listener(AF_UNIX, "own"), listener(AF_UNIX, "later/none")
    os.setxattr("own", access, acl)
    os.setxattr("later", "system.posix_acl_default", acl)
    modes = [os.stat(name).st_mode for name in ("own", "later/none")]
    yield
    same((os.getxattr("own", access), [os.stat(name).st_mode for name in ("own", "later/none")]), (acl, modes))
    fails(errno.ENODATA, os.getxattr, "later/none", access)


def keeps_descriptors_of_a_socket_file():
    server = listener(AF_UNIX, "socket")
    os.link("socket", "link")
    handles = [os.open(name, os.O_PATH) for name in ("socket", "link")]
    yield
    for fd in handles:
        dial(server, f"/proc/self/fd/{fd}")


def keeps_a_signalfd_with_the_child_that_added_it():
    def worker():
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
        epoll.register(libc.signalfd(-1, struct.pack("Q", 1 << signal.SIGUSR1 - 1), 0), select.EPOLLIN)
        yield
        same(epoll.poll(0), [])
        os.kill(os.getpid(), signal.SIGUSR1)
        same(len(epoll.poll(0)), 1)

    epoll = select.epoll()
    finish = child(worker())
    yield
    finish()
