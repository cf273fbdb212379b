"""A task's background process: one buffer, read and dirtied over a loopback socket.

server.py serve SALT PAGES PORT   holds the buffer
server.py print SALT PAGES        writes the same bytes to stdout
"""

import hashlib
import socket
import sys

PAGE = 4096
HALF = PAGE // 2

with open("phrases", "rb") as file:
    PHRASES = file.readlines()


def page(salt, n):
    random = hashlib.shake_128(b"%d %d" % (salt, n)).digest(HALF + HALF // 32)
    return random[:HALF] + b"".join(map(PHRASES.__getitem__, random[HALF:]))


def scatter(salt, n, pages):
    mask, shift = pages - 1, pages.bit_length() // 2
    for turn in range(3):
        n = ((n + (salt >> 20 * turn)) & mask) * 40503 & mask
        n ^= n >> shift
    return n


class Heap:
    def __init__(self, salt, pages):
        self.pages = pages
        self.writes = 0
        self.view = memoryview(bytearray(pages * PAGE))
        for n in range(pages):
            self.view[n * PAGE : (n + 1) * PAGE] = page(salt, n)

    def sum(self, *pages):
        digest = hashlib.sha256()
        for n in pages:
            digest.update(self.view[n * PAGE : (n + 1) * PAGE])
        return digest.hexdigest()

    def dirty(self, salt, first, count, *pages):
        for n in range(first, first + count):
            at = scatter(salt, n, self.pages) * PAGE
            self.view[at : at + PAGE] = page(salt, n)
        # The count gives away a command that ran twice.
        self.writes += 1
        return f"{self.writes} {self.sum(*pages)}"

    def all(self):
        return f"{self.writes} {hashlib.sha256(self.view).hexdigest()}"


def serve(salt, pages, port):
    heap = Heap(salt, pages)
    verbs = {b"sum": heap.sum, b"dirty": heap.dirty, b"all": heap.all}
    listener = socket.create_server(("127.0.0.1", port))
    while True:
        connection, _ = listener.accept()
        with connection, connection.makefile("rb") as reader:
            if words := reader.readline().split():
                connection.sendall(verbs[words[0]](*map(int, words[1:])).encode() + b"\n")


def print_pages(salt, pages):
    for n in range(pages):
        sys.stdout.buffer.write(page(salt, n))


{"serve": serve, "print": print_pages}[sys.argv[1]](*map(int, sys.argv[2:]))
