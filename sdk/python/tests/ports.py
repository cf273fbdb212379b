"""Addresses for the servers that tests start."""

import atexit
import socket


def reserve_address():
    """A socket that is bound and does not listen keeps connections from taking the port, and lets a server have it."""
    holder = socket.socket()
    atexit.register(holder.close)
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{holder.getsockname()[1]}"
