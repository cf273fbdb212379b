"""Keeps every kind of stream busy until /tmp/go exists, and checks each byte that crosses."""

import os
import random
import socket
import sys
import time
import traceback
import tty

PATTERN = random.Random(1).randbytes(100_003)


def running():
    return not os.path.exists("/tmp/go")


def spawn(work, *args):
    if os.fork() == 0:
        try:
            work(*args)
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)


def produce(fd):
    at = 0
    while running():
        at = (at + os.write(fd, PATTERN[at : at + random.choice((1, 100, 5000, 99_999))])) % len(PATTERN)
        time.sleep(random.choice((0, 0, 0.002)))
    os.write(fd, bytes([PATTERN[at] ^ 1]) + b"the end")


def consume(fd):
    at, twice = 0, PATTERN * 2
    while (data := os.read(fd, random.choice((50, 4096, 99_999)))) and data == twice[at : at + len(data)]:
        at = (at + len(data)) % len(PATTERN)
        time.sleep(random.choice((0, 0, 0.003)) if running() else 0)
    while data and not running() and not data.endswith(b"the end") and len(data) < 200_000:
        data += os.read(fd, 1)
    good = len(data) - len(b"!the end")
    assert data[:good] == twice[at : at + good] and data.endswith(b"the end"), f"stream {fd} is damaged"


def serve(server):
    while True:
        with server.accept()[0] as s:
            request = s.makefile("rb").read()
            if request == b"quit":
                return
            assert request == PATTERN[: len(request)] and request
            time.sleep(random.choice((0, 0.002)))
            s.sendall(request * 9)


def ask(server, request):
    with socket.socket(server.family) as s:
        s.connect(server.getsockname())
        s.sendall(request)
        s.shutdown(socket.SHUT_WR)
        return s.makefile("rb").read()


def clients(server, count):
    def client():
        while running():
            request = PATTERN[: random.choice((10, 99_999))]
            assert ask(server, request) == request * 9
            time.sleep(0.001)

    for _ in range(count):
        spawn(client)
    try:
        wait(count)
    finally:
        ask(server, b"quit")


def wait(count):
    assert [os.wait()[1] for _ in range(count)] == [0] * count


def main():
    tcp, local = socket.create_server(("127.0.0.1", 0)), socket.create_server("/tmp/socket", family=socket.AF_UNIX)
    sockets = socket.create_connection(tcp.getsockname()), tcp.accept()[0], *socket.socketpair()
    a, b, c, d = (s.fileno() for s in sockets)
    master, slave = os.openpty()
    tty.setraw(slave)
    streams = (a, b), (b, a), (c, d), (master, slave), (slave, master), os.pipe()[::-1]
    for writer, reader in streams:
        spawn(produce, writer)
        spawn(consume, reader)
    for server, count in (tcp, 3), (local, 1):
        spawn(serve, server)
        spawn(clients, server, count)
    os.mkdir("/tmp/ready")
    wait(2 * len(streams) + 4)
    sys.stdout.write("passed")


main()
