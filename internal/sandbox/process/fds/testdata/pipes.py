"""Pipes that hold more, or take more, than one that is simply made and written."""

import fcntl
import os
import socket

from common import same


def splice_full(write_end):
    """Each slot that comes from a socket holds many pages. Returns what it has put in."""
    server = socket.create_server(("127.0.0.1", 0))
    with server, socket.create_connection(server.getsockname()) as sender, server.accept()[0] as receiver:
        data = b""
        while True:
            piece = os.urandom(32 << 10)
            sender.sendall(piece)
            receiver.recv(len(piece), socket.MSG_PEEK | socket.MSG_WAITALL)
            try:
                moved = os.splice(receiver.fileno(), write_end, len(piece), flags=os.SPLICE_F_NONBLOCK)
            except BlockingIOError:
                return data
            data += piece[:moved]
            if moved < len(piece):
                return data


def keeps_all_that_was_spliced():
    os.mkfifo("fifo")
    small, large, fifo = os.pipe(), os.pipe(), (os.open("fifo", os.O_RDONLY | os.O_NONBLOCK), os.open("fifo", os.O_WRONLY))
    fcntl.fcntl(large[1], fcntl.F_SETPIPE_SZ, 128 << 10)
    os.write(small[1], b"head")
    contents = {small: b"head" + splice_full(small[1]), large: splice_full(large[1]), fifo: splice_full(fifo[1])}
    yield
    for (read_end, write_end), data in contents.items():
        os.close(write_end)
        got = open(read_end, "rb").read()
        same((len(got), got == data), (len(data), True))


def keeps_pipes_past_the_quota():
    quota = int(open("/proc/sys/fs/pipe-user-pages-soft").read())
    sizes = {}
    for _ in range(quota // 256 + 40):
        read_end, write_end = os.pipe()
        try:
            fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, 1 << 20)
        except PermissionError:
            pass
        os.write(write_end, b"data")
        sizes[read_end] = fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)
    yield
    for read_end, size in sizes.items():
        same((fcntl.fcntl(read_end, fcntl.F_GETPIPE_SZ), os.read(read_end, 9)), (size, b"data"))
