"""Does little but connect until /tmp/go exists, so that captures often interrupt a handshake."""

import os
import socket
import struct

server = socket.create_server(("127.0.0.1", 0))
if os.fork() == 0:
    while True:
        with server.accept()[0] as accepted:
            accepted.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            if accepted.recv(9) != b"x":
                os._exit(0)
            accepted.send(b"y")
            accepted.recv(9)

os.mkdir("/tmp/ready")
try:
    while not os.path.exists("/tmp/go"):
        with socket.create_connection(server.getsockname()) as client:
            client.send(b"x")
            assert client.recv(9) == b"y"
finally:
    socket.create_connection(server.getsockname()).send(b"quit")
print("passed")
