"""Pseudo-terminals."""

import ctypes
import contextlib
import errno
import fcntl
import os
import select
import signal
import struct
import termios
import time
import tty

from common import child, events, fails, libc, same


def read(fd, size):
    data = b""
    while len(data) < size and select.select([fd], [], [], 5)[0]:
        data += os.read(fd, size - len(data))
    return data


def keeps_lines_and_modes():
    gap = os.openpty()
    master, slave = os.openpty()
    for fd in gap:
        os.close(fd)
    fcntl.ioctl(master, termios.TIOCSWINSZ, struct.pack("4H", 11, 22, 0, 0))
    os.write(master, b"one\ntwo\x04\x04\x16\x03lit\nhalf")
    echo = b"one\r\ntwo^\x08^Clit\r\nhalf"
    same(read(master, len(echo)), echo)
    os.write(slave, b"out\n")
    modes, name = termios.tcgetattr(slave), os.ttyname(slave)
    yield
    same((termios.tcgetattr(slave), os.ttyname(slave), tuple(os.get_terminal_size(slave))), (modes, name, (22, 11)))
    same((read(master, 5), events(master)), (b"out\r\n", select.POLLOUT))
    os.write(master, b"\x7f!\n")
    same([os.read(slave, 99) for _ in range(5)], [b"one\n", b"two", b"", b"\x03lit\n", b"hal!\n"])


def keeps_full_queues():
    sent, pairs = {}, []
    for size in 1, 100, 256, 1024, 1792, 4096, 65536:
        pairs.append(os.openpty())
        tty.setraw(pairs[-1][1])
        for fd in pairs[-1]:
            os.set_blocking(fd, False)
            sent[fd] = b""
            while select.select([], [fd], [], 0.02)[1]:
                data = os.urandom(size)
                sent[fd] += data[: os.write(fd, data)]
    yield
    for master, slave in pairs:
        same(read(slave, len(sent[master])), sent[master])
        same(read(master, len(sent[slave])), sent[slave])
        same((events(master), events(slave)), (select.POLLOUT, select.POLLOUT))


def keeps_pasted_lines():
    """What waits behind the line discipline is as it was typed, so its lines end in a return."""
    master, slave = os.openpty()
    modes = termios.tcgetattr(slave)
    modes[3] &= ~termios.ECHO
    termios.tcsetattr(slave, termios.TCSANOW, modes)
    lines = [b"line %04d\n" % i for i in range(1100)]
    typed = b"own\x16\r\x04" + b"".join(lines).replace(b"\n", b"\r") + b"last\r\x04"
    same(os.write(master, typed), len(typed))
    while struct.unpack("i", fcntl.ioctl(slave, termios.FIONREAD, bytes(4)))[0] < 4084:
        time.sleep(0.01)
    time.sleep(0.1)
    yield
    for line in [b"own\r", *lines, b"last\n", b""]:
        same((bool(select.select([slave], [], [], 5)[0]) and os.read(slave, 99)), line)


def keeps_hangups_and_packets():
    (gone, orphan), (master, closed), (packets, slave) = os.openpty(), os.openpty(), os.openpty()
    os.close(gone)
    os.write(closed, b"last")
    os.close(closed)
    fcntl.ioctl(packets, termios.TIOCPKT, struct.pack("i", 1))
    os.write(slave, b"data")
    yield
    fails(errno.EIO, os.write, orphan, b"x")
    same((read(master, 4), os.read(packets, 9)), (b"last", b"\0data"))
    fails(errno.EIO, os.read, master, 1)


def keeps_queues_that_are_fuller_than_a_new_terminal_allows():
    """The kernel reuses its smallest buffers without counting them against the limit."""
    ends, sent = os.openpty(), {}
    tty.setraw(ends[1])
    for writer, reader in ends, ends[::-1]:
        os.set_blocking(writer, False)
        for _ in range(48):
            os.write(writer, bytes(256))
        read(reader, 48 * 256)
        sent[reader] = b""
        for size in 1792, 256:
            with contextlib.suppress(BlockingIOError):
                while True:
                    data = os.urandom(size)
                    sent[reader] += data[: os.write(writer, data)]
        assert len(sent[reader]) > 24 << 10
    yield
    for reader, data in sent.items():
        same(read(reader, len(data)), data)
        same(events(reader) & select.POLLIN, 0)


def keeps_queues_of_a_terminal_that_is_open_one_way():
    ends = []
    for mode in os.O_RDONLY, os.O_WRONLY:
        master, slave = os.openpty()
        ends.append((master, slave, os.open(os.ttyname(slave), mode | os.O_NOCTTY)))
        os.write(slave, b"shown")
        os.write(master, b"typed\n")
    yield
    for master, slave, _ in ends:
        same((read(slave, 6), read(master, 12)), (b"typed\n", b"showntyped\r\n"))


def keeps_job_control():
    master, slave = os.openpty()

    def job():
        os.setpgid(0, 0)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
        own = os.open("/dev/tty", os.O_RDWR)
        yield
        same(os.tcgetpgrp(own), os.getpid())
        os.close(os.open("/dev/tty", os.O_RDWR))
        assert signal.sigtimedwait([signal.SIGINT], 5)

    def detached():
        fcntl.ioctl(slave, termios.TIOCNOTTY)
        yield
        fails(errno.ENXIO, os.open, "/dev/tty", os.O_RDWR)

    def shell():
        os.setsid()
        fcntl.ioctl(slave, termios.TIOCSCTTY, 0)
        foreground, other = child(job()), child(detached())
        os.tcsetpgrp(slave, foreground.pid)
        yield
        foreground()
        other()

    finish = child(shell())
    yield
    os.write(master, b"\x03")
    time.sleep(0.01)
    finish()


def keeps_input_before_the_slave_is_opened():
    masters = [os.open("/dev/ptmx", os.O_RDWR | os.O_NOCTTY) for _ in range(3)]
    tty.setraw(masters[1])
    for master in masters[:2]:
        libc.unlockpt(master)
        os.write(master, b"early\n")
    select.select(masters, [], [])
    yield
    same([events(master) & ~select.POLLOUT for master in masters], [select.POLLIN, 0, 0])
    libc.ptsname.restype = ctypes.c_char_p
    fails(errno.EIO, os.open, libc.ptsname(masters[2]), os.O_RDWR | os.O_NOCTTY)
    for master in masters[:2]:
        slave = os.open(libc.ptsname(master), os.O_RDWR | os.O_NOCTTY)
        same(read(slave, 6), b"early\n")
        os.close(slave)
        assert events(master) & select.POLLHUP
