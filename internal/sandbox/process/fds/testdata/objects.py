"""Epoll and what it watches, and System V IPC."""

import ctypes
import errno
import fcntl
import mmap
import os
import select
import signal
import socket
import struct
import subprocess
import threading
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
    stopped, always_due = timer(1, 0, 0, period), timer(1, 0, 1, 1)
    yield
    os.read(always_due, 8)
    os.read(always_due, 8)  # which never returns if it has stopped
    same(events(stopped), 0)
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


def keeps_inotify_watches_in_sys():
    fd, opened = libc.inotify_init1(os.O_NONBLOCK), 0x20
    paths = [path for top, _, names in os.walk(b"/sys") for path in (top, *(top + b"/" + name for name in names))]
    watches = [libc.inotify_add_watch(fd, path, opened) for path in paths]
    some = [libc.inotify_init1(os.O_NONBLOCK) for _ in range(3)]
    for i, path in enumerate(paths):
        libc.inotify_add_watch(some[i % 3], path, opened)
    yield
    same([events(f) for f in (fd, *some)], [0] * 4)
    same(libc.inotify_add_watch(some[0], b".", 2), len(paths[::3]) + 1)
    for path, watch in zip(paths, watches, strict=True):
        os.close(os.open(path, os.O_RDONLY))
        same((path, [number for number, _, _, name in read_events(fd) if not name]), (path, [watch]))


def read_events(fd, size=1 << 22):
    """Returns them with their cookies numbered."""
    data, found, cookies = os.read(fd, size), [], {0: 0}
    at = 0
    while at < len(data):
        watch, mask, cookie, length = struct.unpack_from("iIII", data, at)
        found.append((watch, hex(mask), cookies.setdefault(cookie, len(cookies)), data[at + 16 : at + 16 + length]))
        at += 16 + length
    return found


def keeps_unread_inotify_events():
    for name in "a", "b", "gone":
        os.mkdir(name)
    write("file", b"")
    read, unread = twins = [libc.inotify_init1(os.O_NONBLOCK) for _ in range(2)]
    for fd in twins:
        same([libc.inotify_add_watch(fd, name, 0xFFF) for name in (b"a", b"b", b"gone", b"file")], [1, 2, 3, 4])
    subprocess.run(
        "echo x >a/f; cat a/f >>file; chmod 600 a/f b; mkdir a/d; ls a a/d; mv a/f a/g; mv a/g a/d b; mv b/g out; mv out a/in;"
        "rm a/in; rmdir b/d gone; mv file moved; cp /bin/sleep a",
        shell=True, check=True, capture_output=True,
    )
    subprocess.Popen(["a/sleep", "999"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)  # which a capture opens
    time.sleep(0.2)
    for fd in twins:
        libc.inotify_rm_watch(fd, 2)
    want = read_events(read)
    yield
    same(events(read) and read_events(read), 0)
    same(read_events(unread), want)
    write("moved", b"")
    same((read_events(unread)[0][0], libc.inotify_add_watch(unread, b".", 2)), (4, 5))


def refuses_without_adding_inotify_events():
    yield from zip(keeps_unread_inotify_events(), refuses_a_lock_that_only_a_mapping_holds(), strict=True)


def keeps_overflowed_inotify_queues():
    twins = [libc.inotify_init1(os.O_NONBLOCK) for _ in range(4)]
    for fd in twins:
        libc.inotify_add_watch(fd, b"/dev/shm", 0x100)
    with open("/proc/sys/fs/inotify/max_queued_events") as most:
        for n in range(int(most.read()) + 1):
            os.link(f"/dev/shm/{n - 1}", f"/dev/shm/{n}") if n % 1000 else write(f"/dev/shm/{n}", b"")
    for fd in twins[2:]:
        read_events(fd, 999)
    write("/dev/shm/late", b"")
    want = [read_events(fd) for fd in twins[::2]]
    yield
    same([read_events(fd) for fd in twins[1::2]], want)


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


def keeps_semaphore_adjustments():
    stat, get_all, undo = 2, 13, 0x1000
    semaphores = libc.semget(0, 4, 0o1600)

    def operate(*operations):
        for operation in operations:
            same(libc.semop(semaphores, struct.pack("Hhh", *operation), 1), 0)

    def ask(command):
        buffer = ctypes.create_string_buffer(128)
        libc.semctl(semaphores, 0, command, buffer)
        return buffer

    def adjuster():
        operate((0, 1, undo), (1, -7, undo), (2, -32767, undo))
        os.setresuid(12, 12, 12)
        yield

    operate((0, 5, 0), (1, 9, 0), (2, 32767, 0), (3, 2, 0))
    finish = child(adjuster())
    threading.Thread(target=time.sleep, args=[999], daemon=True).start()
    yield
    assert struct.unpack_from("q", ask(stat), 48)[0], "it has never been used"
    same((struct.unpack_from("4H", ask(get_all)), struct.unpack_from("I", ask(stat), 20)), ((6, 2, 0, 2), (0o600,)))
    finish()
    same(struct.unpack_from("4H", ask(get_all)), (5, 9, 32767, 2))


def lock_and_map(fd):
    """Returns another description of the file."""
    os.write(fd, b"x")
    fcntl.flock(fd, fcntl.LOCK_SH)
    libc.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, fd, 0)
    return os.open(f"/proc/self/fd/{fd}", os.O_RDONLY)


def keeps_locks_on_mapped_files():
    in_memory, on_disk = lock_and_map(os.memfd_create("open")), lock_and_map(fd := os.open("file", os.O_RDWR | os.O_CREAT))
    os.close(fd)
    fcntl.flock(on_disk, fcntl.LOCK_EX | fcntl.LOCK_NB)  # there a mapping does not hold it
    yield
    fails(errno.EAGAIN, fcntl.flock, in_memory, fcntl.LOCK_EX | fcntl.LOCK_NB)


def refuses_a_lock_that_only_a_mapping_holds():
    other = lock_and_map(fd := os.memfd_create("closed"))
    os.close(fd)
    yield
    fails(errno.EAGAIN, fcntl.flock, other, fcntl.LOCK_EX | fcntl.LOCK_NB)


def keeps_timers_for_the_end_of_time():
    never, absolute = 2**63 - 1, 1
    timers = []
    for clock in time.CLOCK_REALTIME, time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME:
        for flags, interval in (absolute, 0), (0, 0), (absolute, never):
            timers.append(libc.timerfd_create(clock, 0))
            same(libc.timerfd_settime(timers[-1], flags, struct.pack("4q", interval, 0, never, 0), None), 0)
    yield
    for fd in timers:
        left = ctypes.create_string_buffer(32)
        same((libc.timerfd_gettime(fd, left), events(fd)), (0, 0))
        assert struct.unpack("4q", left)[2] > 1 << 31
