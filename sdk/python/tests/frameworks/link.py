"""A link between the gateway and a host, which a test can cut."""

import contextlib
import socket
import threading
import time


class Link:
    """Passes connections on from the address `front` to `back`."""

    def __init__(self):
        self._up = threading.Event()
        self._up.set()
        self._listener = socket.create_server(("127.0.0.1", 0))
        with socket.create_server(("127.0.0.1", 0)) as free:
            self._back = free.getsockname()
        self.front, self.back = (f"127.0.0.1:{port}" for _, port in (self._listener.getsockname(), self._back))
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self, seconds):
        """Has all bytes wait for that long."""
        self._up.clear()
        time.sleep(seconds)
        self._up.set()

    def _accept(self):
        while True:
            near, _ = self._listener.accept()
            try:
                far = socket.create_connection(self._back)
            except OSError:
                near.close()
                continue
            for ends in (near, far), (far, near):
                threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source, sink):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and self._up.wait():
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
