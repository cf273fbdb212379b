"""What a peer, a holder or a use that has ended leaves behind."""

import contextlib
import errno
import fcntl
import mmap
import os
import select
import socket
import struct
import termios
import tty
from socket import AF_INET6, AF_UNIX, SOCK_DGRAM, SOL_SOCKET

from common import events, fails, libc, same
from rare import until
from sockets import bound, connection, listener, peer, rest, stuff
from terminals import read


def keeps_the_end_behind_the_data_of_a_closed_peer():
    server = listener()
    (ended, a), (cut, b) = connection(server), connection(server)
    a.send(b"last")
    a.close()
    until(lambda: events(ended) & select.POLLRDHUP)
    ended.send(b"x")
    b.send(b"last")
    b.setsockopt(SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    b.close()
    until(lambda: events(ended) & events(cut) & select.POLLERR)
    yield
    same((ended.recv(9), ended.recv(9), cut.recv(9)), (b"last", b"", b"last"))
    fails(errno.ECONNRESET, cut.recv, 9)


def keeps_a_port_shared_that_another_user_has_accepted_on():
    def listen():
        os.seteuid(1000)
        s = socket.socket()
        os.seteuid(0)
        s.setsockopt(SOL_SOCKET, socket.SO_REUSEPORT, 1)
        s.bind(("127.0.0.1", 8000))
        s.listen()
        return s

    server = listen()
    _client, accepted = connection(server)
    yield
    listen()
    same(os.fstat(accepted.fileno()).st_uid, 0)


def keeps_the_name_of_a_closed_client_that_waits():
    server = listener(AF_UNIX, b"\0server")
    for _ in range(2):
        client = None
        client = bound(AF_UNIX, b"\0client")
        client.connect(b"\0server")
    yield
    same([server.accept()[1], server.accept()[1], client.getsockname()], [b"\0client"] * 3)


def keeps_the_numbers_of_terminals_that_hung_up():
    ends = [os.openpty() for _ in range(3)]
    for master, _ in ends[:2]:
        os.close(master)
    yield
    same(os.ttyname(os.openpty()[1]), "/dev/pts/3")
    os.close(ends[1][1])
    same(os.ttyname(os.openpty()[1]), "/dev/pts/1")


def keeps_the_peers_of_datagram_sockets():
    nobody, cases = (0, -1, -1), []
    for name in b"\0log", "log":
        client, old = socket.socket(AF_UNIX, SOCK_DGRAM), bound(AF_UNIX, name, SOCK_DGRAM)
        client.connect(name)
        old.close()
        if name == "log":
            os.unlink(name)
        cases.append((client, name, bound(AF_UNIX, name, SOCK_DGRAM)))
    a, b, c, gone = (bound(AF_UNIX, name, SOCK_DGRAM) for name in ("a", "b", b"\0c", b"\0gone"))
    for s, other in (a, b), (b, a), (c, gone), (gone, c):
        s.connect(other.getsockname())
        s.send(b"hello")
    gone.close()
    yield
    for client, name, _ in cases:
        same((client.getpeername(), peer(client)), (name, nobody))
        fails(errno.ECONNREFUSED, client.send, b"line")
    for s, name in (a, "b"), (b, "a"), (c, b"\0gone"):
        same((s.getpeername(), peer(s), s.recvfrom(9)), (name, nobody, (b"hello", name)))


def keeps_the_credentials_of_a_pair_that_has_parted():
    server = bound(AF_UNIX, b"\0server", SOCK_DGRAM)
    (alone, gone), (moved, left) = socket.socketpair(type=SOCK_DGRAM), socket.socketpair(type=SOCK_DGRAM)
    gone.close()
    fails(errno.ECONNREFUSED, alone.send, b"x")
    moved.connect(server.getsockname())
    left.close()
    yield
    fails(errno.ENOTCONN, alone.getpeername)
    moved.send(b"x")
    same((peer(alone), peer(moved), server.recv(9)), ((os.getpid(), 0, 0), (os.getpid(), 0, 0), b"x"))


def keeps_the_address_of_a_refused_connection():
    s = socket.socket(AF_INET6)
    s.setblocking(False)
    s.connect_ex(("::1", 9))
    until(lambda: events(s) & select.POLLERR)
    address = s.getsockname()[0]
    yield
    same(s.getsockname()[0], address)


def keeps_one_shot_watches_spent():
    (source, sink), (unread, full), (a, b) = os.pipe(), os.pipe(), socket.socketpair()
    epoll = select.epoll()
    os.write(sink, b".")
    for fd in source, full, a:
        epoll.register(fd, select.EPOLLIN | select.EPOLLOUT | select.EPOLLONESHOT)
    same(len(epoll.poll()), 3)
    os.read(source, 1)
    size = os.write(full, bytes(fcntl.fcntl(full, fcntl.F_GETPIPE_SZ)))
    stuff(a)
    yield
    same((events(source), events(full), events(a), fcntl.fcntl(full, fcntl.F_GETPIPE_SZ)), (0, 0, 0, size))
    os.close(sink)
    os.close(unread)
    b.close()
    same(epoll.poll(0), [])


def keeps_a_one_shot_watch_on_a_fifo_spent():
    os.mkfifo("fifo")
    source, sink, epoll = os.open("fifo", os.O_NONBLOCK), os.open("fifo", os.O_WRONLY), select.epoll()
    epoll.register(source, select.EPOLLIN | select.EPOLLONESHOT)
    os.write(sink, b".")
    same(len(epoll.poll()), 1)
    os.read(source, 1)
    written = os.stat("fifo").st_mtime_ns
    yield
    same((events(source), os.stat("fifo").st_mtime_ns), (0, written))
    os.close(sink)
    same((events(source), epoll.poll(0)), (select.POLLHUP, []))


def keeps_a_hangup_to_the_reader_that_saw_the_writer():
    os.mkfifo("fifo")
    old = os.open("fifo", os.O_NONBLOCK)
    os.close(os.open("fifo", os.O_WRONLY))
    new = os.open("fifo", os.O_NONBLOCK)
    yield
    same((events(old), events(new)), (select.POLLHUP, 0))


def keeps_the_last_packet_of_a_pipe():
    source, sink = os.pipe2(os.O_DIRECT)
    os.write(sink, b"packet")
    os.close(sink)
    yield
    same((os.read(source, 1), os.read(source, 9)), (b"p", b""))


def keeps_a_backlog_with_its_sender():
    a, b = connection(listener())
    data = stuff(a)
    a.shutdown(socket.SHUT_WR)
    yield
    unsent = struct.unpack("i", fcntl.ioctl(a, termios.TIOCOUTQ, bytes(4)))[0]
    assert unsent > len(data) // 2, (unsent, len(data))
    same(rest(b), data)


def keeps_the_fullest_terminal():
    """Small writes leave spare buffers, which the kernel hands out even after large ones have passed its limit."""
    ends, sent = os.openpty(), {}
    tty.setraw(ends[1])

    def fill(writer, size, times=999):
        written = b""
        with contextlib.suppress(BlockingIOError):
            for _ in range(times):
                data = os.urandom(size)
                written += data[: os.write(writer, data)]
                select.select([], [], [], 0.001)  # for the kernel to pass it on; without that the queue is only less full
        return written

    for writer, reader in ends, ends[::-1]:
        os.set_blocking(writer, False)
        read(reader, len(fill(writer, 256)))
        sent[reader] = b"".join(fill(writer, *how) for how in ((256, 16), (512, 30), (1792,), (256,)))
    yield
    for reader, data in sent.items():
        same(read(reader, len(data)), data)


def keeps_shared_locks_on_a_mapped_file():
    fd = os.memfd_create("locked")
    os.ftruncate(fd, 4096)
    other, unlocked = (os.open(f"/proc/self/fd/{fd}", os.O_RDWR) for _ in range(2))
    fcntl.flock(fd, fcntl.LOCK_SH)
    fcntl.lockf(fd, fcntl.LOCK_SH, 5)
    with mmap.mmap(unlocked, 0):
        yield
        fails(errno.EAGAIN, fcntl.flock, other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fails(errno.EAGAIN, fcntl.fcntl, other, fcntl.F_OFD_SETLK, struct.pack("hh4x2qi4x", fcntl.F_WRLCK, 0, 4, 1, 0))


def refuses_a_mappings_lock_behind_another():
    fd = os.memfd_create("locked")
    os.ftruncate(fd, 4096)
    hidden, other = (os.open(f"/proc/self/fd/{fd}", os.O_RDWR) for _ in range(2))
    for holder in fd, hidden:
        fcntl.flock(holder, fcntl.LOCK_SH)
    libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, hidden, 0)
    os.close(hidden)
    yield
    assert "FLOCK" in open(f"/proc/self/fdinfo/{fd}").read()
    os.close(fd)
    fails(errno.EAGAIN, fcntl.flock, other, fcntl.LOCK_EX | fcntl.LOCK_NB)
