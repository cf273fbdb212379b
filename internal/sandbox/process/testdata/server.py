"""Holds a heap, and answers questions about it over a loopback socket."""

import hashlib
import os
import random
import socket
import sys

PAGE = 4096
heap = bytearray(int(sys.argv[1]) << 20)
for at in range(0, len(heap), 1 << 20):
    heap[at : at + (1 << 20)] = os.urandom(1 << 20)
listener = socket.create_server(("127.0.0.1", 7000))
print("ready", flush=True)
while True:
    with listener.accept()[0] as client:
        verb, *args = client.makefile().readline().split()
        answer = "ok"
        if verb == "sum":
            answer = hashlib.sha256(heap).hexdigest()
        elif verb == "dirty":
            for page in random.sample(range(len(heap) // PAGE), int(args[0])):
                heap[page * PAGE + 100] ^= random.randrange(1, 256)
        elif verb == "write":  # whole pages of the buffer, which does not start on one of the kernel's
            for page in random.sample(range(len(heap) // PAGE), int(args[0])):
                heap[page * PAGE : (page + 1) * PAGE] = os.urandom(PAGE)
        client.sendall(answer.encode() + b"\n")
