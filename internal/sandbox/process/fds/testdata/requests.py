"""Sends each request as a header and a body, so that Nagle's algorithm nearly always holds the body back.

The server reads all that arrives, so its window must never be shut: the stream would wait seconds for a probe.
"""

import os
import select
import socket
import struct
import threading

TCPI_SND_WND = 228

listener = socket.create_server(("127.0.0.1", 0))
client = socket.create_connection(listener.getsockname())
server, _ = listener.accept()


def serve():
    while server.recv(1) and server.recv(1):
        server.send(b"!")


threading.Thread(target=serve, daemon=True).start()
os.mkdir("/tmp/ready")
while not os.path.exists("/tmp/go"):
    client.send(b"a")
    client.send(b"b")
    while not select.select([client], [], [], 0.002)[0]:
        info = client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)
        assert struct.unpack_from("I", info, TCPI_SND_WND)[0] > 0, "the window is shut"
    client.recv(1)
print("passed")
