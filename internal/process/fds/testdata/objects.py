"""Epoll and what it watches, and System V IPC."""

import ctypes
import errno
import fcntl
import os
import select
import signal
import socket
import struct
import subprocess
import time
from select import EPOLLET, EPOLLIN, EPOLLONESHOT

from common import child, events, fails, libc, same, write


def keeps_epolls():
    outer, inner = select.epoll(), select.epoll()
    spent, armed, edge, moved, nested = (os.eventfd(0) for _ in range(5))
    outer.register(spent, EPOLLIN | EPOLLONESHOT)
    outer.register(armed, EPOLLIN | EPOLLONESHOT)
    outer.register(edge, EPOLLIN | EPOLLET)
    outer.register(moved, EPOLLIN)
    outer.register(inner, EPOLLIN)
    inner.register(nested, EPOLLIN)
    os.eventfd_write(spent, 1)
    same(outer.poll(0), [(spent, EPOLLIN)])
    kept = os.dup(moved)
    os.dup2(os.eventfd(0), moved)
    outer.register(moved, EPOLLIN)
    yield
    same(outer.poll(0), [])
    for fd in spent, armed, edge, kept, nested:
        os.eventfd_write(fd, 1)
    same(sorted(fd for fd, _ in outer.poll(0)), [inner.fileno(), armed, edge, moved])
    outer.unregister(moved)
    outer.modify(spent, EPOLLIN)
    same(sorted(fd for fd, _ in outer.poll(0)), [inner.fileno(), spent, moved])


def keeps_eventfd_and_signalfd():
    large, semaphore = os.eventfd(0), os.eventfd(2, os.EFD_SEMAPHORE | os.EFD_NONBLOCK)
    os.eventfd_write(large, 1 << 40)
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    signals = libc.signalfd(-1, struct.pack("Q120x", 1 << signal.SIGUSR1 - 1), 0)
    epoll = select.epoll()
    epoll.register(signals, EPOLLIN)
    yield
    same([os.eventfd_read(fd) for fd in (large, semaphore, semaphore)], [1 << 40, 1, 1])
    fails(errno.EAGAIN, os.eventfd_read, semaphore)
    same(epoll.poll(0), [])
    os.kill(os.getpid(), signal.SIGUSR1)
    same(epoll.poll(5), [(signals, EPOLLIN)])
    same(os.read(signals, 128)[0], signal.SIGUSR1)


def keeps_timers():
    def timer(clock, flags, value, interval=0):
        fd = libc.timerfd_create(clock, 0)
        libc.timerfd_settime(fd, flags, struct.pack("4q", *divmod(interval, 10**9), *divmod(value, 10**9)), None)
        return fd

    def left(fd):
        spec = ctypes.create_string_buffer(32)
        libc.timerfd_gettime(fd, spec)
        return struct.unpack("4q", spec)[2]

    start, period, hour = time.monotonic_ns(), 10**7, 3600 * 10**9
    periodic, fired = timer(1, 1, start + period, period), timer(1, 0, 1)
    far = [timer(1, 1, start + hour), timer(0, 1, time.time_ns() + hour), timer(0, 0, hour), timer(7, 0, hour)]
    unset = libc.timerfd_create(1, 0)
    yield
    earliest = (time.monotonic_ns() - start) // period
    ticks = struct.unpack("Q", os.read(periodic, 8))[0]
    assert earliest - 1 <= ticks <= (time.monotonic_ns() - start) // period + 1, (earliest, ticks)
    same((os.read(fired, 8)[0], events(unset), left(unset)), (1, 0, 0))
    assert all(3400 < left(fd) < 3600 for fd in far), [left(fd) for fd in far]


def keeps_inotify_watches():
    os.makedirs("a/b")
    write("a/file", b"")
    fd = libc.inotify_init1(os.O_NONBLOCK)
    libc.inotify_rm_watch(fd, libc.inotify_add_watch(fd, b".", 2))
    os.read(fd, 99)
    modify, create = 2, 0x100 | 0x10  # and IN_CLOSE_NOWRITE, which a search for the paths would cause
    watches = [libc.inotify_add_watch(fd, *args) for args in ((b"a/b", create), (b"a/file", modify), (b"/opt", create))]
    os.rename("a", "moved")
    yield
    same(events(fd), 0)
    for path, watch in zip(("moved/b/new", "moved/file", "/opt/new"), watches, strict=True):
        write(path, b"x")
        same(struct.unpack_from("i", os.read(fd, 999))[0], watch)
    same(libc.inotify_add_watch(fd, b".", 2), watches[-1] + 1)


def refuses_unread_inotify_events():
    fd = libc.inotify_init()
    libc.inotify_add_watch(fd, b".", 0x100)
    write("new", b"")
    yield
    assert b"new" in os.read(fd, 999)


def keeps_pidfds():
    live, zombie, reaped = (subprocess.Popen(args) for args in (["sleep", "999"], ["true"], ["true"]))
    fds = [os.pidfd_open(p.pid) for p in (live, zombie, reaped)]
    reaped.wait()
    select.select([fds[1]], [], [])
    yield
    same([events(fd) & select.POLLIN for fd in fds], [0, 1, 1])
    fails(errno.ESRCH, signal.pidfd_send_signal, fds[2], 0)
    signal.pidfd_send_signal(fds[0], signal.SIGTERM)
    same((live.wait(), os.waitid(os.P_PIDFD, fds[1], os.WEXITED).si_pid), (-signal.SIGTERM, zombie.pid))


def keeps_signal_driven_io():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
    ours, theirs = socket.socketpair()
    fcntl.fcntl(ours, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(ours, fcntl.F_SETSIG, signal.SIGUSR2)
    fcntl.fcntl(ours, fcntl.F_SETFL, os.O_ASYNC)
    yield
    same(signal.sigpending(), set())
    theirs.send(b"x")
    assert signal.sigtimedwait([signal.SIGUSR2], 5)


def keeps_system_v():
    create, remove, stat, get_value, set_value = 0o1600, 0, 2, 12, 16
    libc.shmctl(libc.shmget(0, 1, create), remove, None)
    keyed, removed, detached = (libc.shmget(key, 3 * 4096 + 5, create) for key in (77, 0, 78))
    at = [libc.shmat(segment, None, 0) for segment in (keyed, removed, detached)]
    for address in at:
        ctypes.memmove(address + 8192, b"kept", 4)
    libc.mprotect(ctypes.c_void_p(at[0] + 4096), 4096, 1)
    libc.shmctl(removed, remove, None)
    libc.shmdt(ctypes.c_void_p(at[2]))
    semaphores, queue = libc.semget(5, 3, create), libc.msgget(6, create)
    libc.semctl(semaphores, 1, set_value, 9)
    for kind, text in (2, b"two"), (1, b"one"):
        libc.msgsnd(queue, struct.pack("q", kind) + text, 3, 0)

    def writer():
        yield
        ctypes.memmove(at[1], b"new", 3)

    finish = child(writer())
    yield
    finish()
    same([libc.shmget(77, 0, 0), libc.semget(5, 0, 0), libc.msgget(6, 0)], [keyed, semaphores, queue])
    at[2] = libc.shmat(detached, None, 0)
    same([ctypes.string_at(address + 8192, 4) for address in at], [b"kept"] * 3)
    same((ctypes.string_at(at[1], 3), libc.semctl(semaphores, 1, get_value)), (b"new", 9))
    buffer = ctypes.create_string_buffer(128)
    same((libc.msgrcv(queue, buffer, 99, ctypes.c_long(0), 0), buffer[8:11]), (3, b"two"))
    same([libc.shmdt(ctypes.c_void_p(address)) for address in at], [0, 0, 0])
    same([libc.shmctl(segment, stat, buffer) for segment in (keyed, removed)], [0, -1])


def refuses_semaphore_undo():
    libc.semop(libc.semget(0, 1, 0o1600), struct.pack("Hhh", 0, 1, 0x1000), 1)
    yield
