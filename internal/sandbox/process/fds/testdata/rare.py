"""States that programs are seldom in: dead sockets, shared ports, and limits that were lowered afterwards."""

import ctypes
import errno
import fcntl
import os
import pty
import select
import signal
import socket
import struct
import subprocess
import threading
import time
from socket import AF_INET, AF_INET6, AF_UNIX, SO_REUSEADDR, SOCK_DGRAM, SOL_SOCKET

from common import child, events, fails, libc, same
from objects import read_events
from sockets import bound, connection, dial, listener


def until(holds):
    while not holds():
        time.sleep(0.001)


def state(pid):
    return open(f"/proc/{pid}/status").read().split("State:")[1].split()[0]


def reset(a, b):
    b.setsockopt(SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    b.close()
    until(lambda: events(a) & select.POLLERR)


def keeps_the_errors_of_dead_connections():
    server = listener()
    (was_reset, b), (wrote_late, d) = connection(server), connection(server)
    reset(was_reset, b)
    d.close()
    same(wrote_late.recv(1), b"")
    wrote_late.send(b"x")
    until(lambda: events(wrote_late) & select.POLLERR)
    yield
    fails(errno.ECONNRESET, was_reset.recv, 9)
    same(wrote_late.recv(9), b"")
    fails(errno.EPIPE, wrote_late.send, b"x")


def keeps_the_ports_of_dead_connections_free():
    probe = socket.socket()
    probe.settimeout(9)
    same(probe.connect_ex(("127.0.0.1", 8000)), errno.ECONNREFUSED)
    with listener(address=("127.0.0.1", 8001)) as server:
        client, accepted = connection(server)
    reset(client, accepted)
    fails(errno.ECONNRESET, client.recv, 1)
    yield
    servers = [listener(address=("", port)) for port in (8000, 8001)]
    same([probe.connect_ex(servers[0].getsockname()) for _ in range(2)], [errno.ECONNABORTED, 0])
    same((client.recv(1), client.getsockopt(SOL_SOCKET, socket.SO_ERROR)), (b"", 0))
    peer_name = 28  # SO_PEERNAME, which still answers
    same(client.getsockopt(SOL_SOCKET, peer_name, 16)[2:4], struct.pack(">H", 8001))


def keeps_the_owners_of_sockets():
    def shared(kind):
        s = socket.socket(AF_INET, kind)
        s.setsockopt(SOL_SOCKET, socket.SO_REUSEPORT, 1)
        s.bind(("127.0.0.1", 8000))
        if kind == socket.SOCK_STREAM:
            s.listen()
        return s

    def user():
        os.setgid(8)
        os.setuid(7)
        held = [shared(socket.SOCK_STREAM), shared(SOCK_DGRAM), *socket.socketpair(), socket.socket(socket.AF_NETLINK, SOCK_DGRAM)]
        yield
        shared(socket.SOCK_STREAM), shared(SOCK_DGRAM)
        same({os.fstat(s.fileno())[4:6] for s in held}, {(7, 8)})

    finish = child(user())
    yield
    finish()


def keeps_an_abstract_name_that_is_used_again():
    server, old = listener(AF_UNIX, b"\0server"), []
    for data in b"one", b"two":
        with bound(AF_UNIX, b"\0client") as client:
            client.connect(b"\0server")
            client.send(data)
        old.append(server.accept()[0])
    client = bound(AF_UNIX, b"\0client")
    client.connect(b"\0server")
    new = server.accept()[0]
    yield
    same([(s.getpeername(), s.recv(9), s.recv(9)) for s in old], [(b"\0client", data, b"") for data in (b"one", b"two")])
    same((client.getsockname(), new.getpeername()), (b"\0client", b"\0client"))


def keeps_a_client_with_fast_open():
    server, client = listener(), socket.socket()
    client.setsockopt(socket.SOL_TCP, socket.TCP_FASTOPEN, 5)
    client.connect(server.getsockname())
    accepted = server.accept()[0]
    yield
    client.send(b"x")
    same(accepted.recv(9), b"x")


def keeps_udp_addresses_that_connect_chose():
    server, mapped = bound(AF_INET, ("127.0.0.1", 8000), SOCK_DGRAM), ("::ffff:127.0.0.1", 8000)
    changed, later = socket.socket(AF_INET6, SOCK_DGRAM), socket.socket(AF_INET6, SOCK_DGRAM)
    for s in changed, later:
        s.connect(("::1", 8000))
    changed.connect(mapped)
    names = [s.getsockname() for s in (changed, later)]
    yield
    same([s.getsockname() for s in (changed, later)], names)
    same(libc.connect(later.fileno(), bytes(28), 28), 0)
    later.connect(mapped)
    for s in changed, later:
        s.send(b"x")
        same(server.recv(9), b"x")


def keeps_datagrams_on_a_shared_port():
    def udp(port):
        s = socket.socket(AF_INET, SOCK_DGRAM)
        s.setsockopt(SOL_SOCKET, SO_REUSEADDR, 1)
        s.bind(("127.0.0.1", port))
        return s

    sender, receivers = udp(9001), []
    for n in range(4):  # the last to be bound gets it
        receivers.append(udp(9000))
        sender.sendto(b"%d" % n, ("127.0.0.1", 9000))
        until(lambda: events(receivers[-1]) & select.POLLIN)
    receivers[0].connect(sender.getsockname())
    yield
    same([s.recv(9, socket.MSG_DONTWAIT) for s in receivers], [b"0", b"1", b"2", b"3"])
    fails(errno.ENOTCONN, receivers[1].getpeername)


def keeps_waiting_connections_on_a_shared_port():
    def waiting():
        return [s.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 28)[24:] for s in servers]

    servers, clients = [], []
    for _ in range(3):
        servers.append(socket.create_server(("127.0.0.1", 8000), reuse_port=True))
        clients += [dial(servers[0]) for _ in range(10)]
    until(lambda: sum(struct.unpack("I", count)[0] for count in waiting()) == len(clients))
    before = waiting()
    yield
    same(waiting(), before)
    clients += [dial(servers[0]) for _ in range(100)]
    until(lambda: all(now != then for now, then in zip(waiting(), before)))


def refuses_data_behind_an_urgent_byte():
    a, b = connection(listener())
    a.send(b"abc!", socket.MSG_OOB)
    a.send(b"def")
    a.shutdown(socket.SHUT_WR)
    until(lambda: events(b) & select.POLLRDHUP)
    same(b.recv(1, socket.MSG_OOB), b"!")
    yield
    same(b.recv(9) + b.recv(9), b"abcdef")


def keeps_urgent_data_that_is_not_yet_accepted():
    server = listener(AF_UNIX, "server")
    client = dial(server)
    client.send(b"abc!", socket.MSG_OOB)
    client.send(b"def")
    yield
    accepted = server.accept()[0]
    same((accepted.recv(1, socket.MSG_OOB), accepted.recv(3), accepted.recv(9)), (b"!", b"abc", b"def"))


def keeps_a_message_queue_over_its_limit():
    set_limits, get_limits, limit = 1, 2, slice(88, 96)
    queue, stat = libc.msgget(0, 0o600), ctypes.create_string_buffer(128)
    same(libc.msgsnd(queue, struct.pack("q", 1) + bytes(1000), 1000, 0), 0)
    libc.msgctl(queue, get_limits, stat)
    stat[limit] = struct.pack("q", 100)
    same(libc.msgctl(queue, set_limits, stat), 0)
    yield
    libc.msgctl(queue, get_limits, stat)
    same((stat[limit], libc.msgrcv(queue, ctypes.create_string_buffer(1008), 1000, 0, 0)), (struct.pack("q", 100), 1000))


def keeps_the_last_terminal_beside_one_that_hung_up():
    terminals = [os.openpty() for _ in range(128)]
    os.close(terminals[5][0])
    yield
    same((os.ttyname(terminals[-1][1]), os.read(terminals[5][1], 1)), ("/dev/pts/127", b""))


def keeps_the_terminal_of_a_leader_without_its_first_thread():
    pid, master = pty.fork()
    if pid == 0:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        threading.Thread(target=time.sleep, args=[999]).start()
        libc.syscall(60, 0)
    until(lambda: state(pid) == "Z")
    yield
    same(os.tcgetpgrp(master), pid)
    os.write(master, b"\x03")
    same(os.waitpid(pid, 0)[1], signal.SIGINT)


def keeps_an_unlinked_fifo_that_has_had_no_writer():
    os.mkfifo("fifo")
    reader = os.open("fifo", os.O_RDONLY | os.O_NONBLOCK)
    os.unlink("fifo")
    yield
    same((events(reader), os.fstat(reader).st_nlink, os.listdir("/dev/.shm")), (0, 0, []))


def keeps_a_stopped_job_beside_a_zombie():
    read_end, write_end = os.pipe()
    if (leader := os.fork()) == 0:
        os.setpgid(0, 0)
        os.write(write_end, b"%d" % subprocess.Popen(["sleep", "999"]).pid)
        os._exit(0)
    member = int(os.read(read_end, 20))
    os.waitid(os.P_PID, leader, os.WEXITED | os.WNOWAIT)
    os.kill(member, signal.SIGSTOP)
    until(lambda: state(member) == "T")
    yield
    same(state(member), "T")


def keeps_nice_when_idle():
    before = os.nice(5)
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    yield
    same(os.nice(0), before)


def keeps_a_watcher_of_a_removed_directory():
    delete, delete_self, ignored = 0x200, 0x400, 0x8000
    watcher = libc.inotify_init1(os.O_NONBLOCK)
    for name in "logs", "entered", "stays":
        os.mkdir(name)
        libc.inotify_add_watch(watcher, name.encode(), delete | delete_self)
    libc.inotify_add_watch(watcher, b"/dev", delete)
    log, inside = open("logs/a", "w"), subprocess.Popen(["sleep", "999"], cwd="entered")
    os.unlink("logs/a"), os.rmdir("logs"), os.rmdir("entered")
    yield
    log.close(), inside.kill(), inside.wait(), os.rmdir("stays"), os.unlink("/dev/stdin")
    got = sorted((watch, int(mask, 16)) for watch, mask, *_ in read_events(watcher))
    same(got, [(1, delete), *((watch, mask) for watch in (1, 2, 3) for mask in (delete_self, ignored)), (4, delete)])


def refuses_a_lock_that_all_sandboxes_share():
    fcntl.lockf(os.eventfd(0), fcntl.LOCK_SH)
    yield


def keeps_a_continue_that_is_not_yet_reported():
    heard = []
    unreported, reported, plain = (subprocess.Popen(["sleep", "999"]) for _ in range(3))
    for pid in unreported.pid, reported.pid:
        os.kill(pid, signal.SIGSTOP)
        os.waitpid(pid, os.WUNTRACED)
        os.kill(pid, signal.SIGCONT)
        until(lambda: state(pid) == "S")
    os.waitpid(reported.pid, os.WCONTINUED)
    signal.signal(signal.SIGCHLD, lambda *_: heard.append(1))
    yield
    statuses = [os.waitpid(p.pid, os.WCONTINUED | os.WUNTRACED | os.WNOHANG)[1] for p in (unreported, reported, plain, unreported)]
    same((statuses, heard), ([0xFFFF, 0, 0, 0], []))
    assert state(unreported.pid) in "RSD"


def keeps_every_link_to_a_socket():
    os.mkdir("elsewhere")
    server = listener(AF_UNIX, "first")
    for name in "second", "elsewhere/third":
        os.link("first", name)
    yield
    for name in "first", "second", "elsewhere/third":
        dial(server, name)
        same(os.stat(name).st_nlink, 3)
