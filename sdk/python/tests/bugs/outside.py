"""Servers and a resolver that sandboxes can reach, in a network that leads nowhere else."""

import socket
import struct
import threading
from concurrent import futures

from .rig import CLONE_NEWNET, CLONE_NEWNS, background, control, libc, sh

#: In a range for documentation, which a host takes as public.
SERVER = "198.51.100.2"


class Outside:
    """Make it before the cluster starts. No sandbox may reach its host's addresses, so it has a namespace to itself."""

    def __init__(self, cluster):
        self.cleanup = cluster.cleanup
        cluster.own_network("192.0.2.1")
        self.thread = self.cleanup.enter_context(futures.ThreadPoolExecutor(1))
        control(self._there(libc.unshare, CLONE_NEWNET), 0)
        self._there(sh, f"ip link add far up type veth peer name near netns {threading.get_native_id()}")
        self._there(sh, f"ip address add {SERVER}/24 dev far")
        sh("ip link set near up; ip address add 198.51.100.1/24 dev near")

        (cluster.top / "resolv.conf").write_text(f"nameserver {SERVER}\n")
        control(libc.unshare(CLONE_NEWNS), 0)
        sh('mount --make-rprivate /; mount --bind "$1" /etc/resolv.conf', cluster.top / "resolv.conf")
        self.cleanup.callback(sh, "umount --lazy /etc/resolv.conf")

    def _there(self, call, *args):
        return self.thread.submit(call, *args).result()

    def serve(self, handle, port=80):
        """Calls handle with each connection, which stays open until it is closed or the test ends."""
        server = self.cleanup.enter_context(self._there(socket.create_server, (SERVER, port)))
        self.cleanup.callback(server.shutdown, socket.SHUT_RDWR)

        def loop():
            while True:
                background(handle, self.cleanup.enter_context(server.accept()[0]))

        background(loop)

    def resolve(self, addresses=lambda: [SERVER]):
        """Gives every name those addresses, by UDP and TCP. A datagram of over 512 bytes is truncated."""
        udp = self.cleanup.enter_context(self._there(socket.socket, socket.AF_INET, socket.SOCK_DGRAM))
        udp.bind((SERVER, 53))

        def answer(query, limit):
            question = query[12 : query.index(0, 12) + 5]
            found = addresses() if question[-3] == 1 else []
            records = [struct.pack(">3HIH4s", 0xC00C, 1, 1, 3600, 4, socket.inet_aton(a)) for a in found]
            flags = 0x8180
            if 12 + len(question) + 16 * len(records) > limit:
                flags, records = 0x8380, []
            return query[:2] + struct.pack(">5H", flags, 1, len(records), 0, 0) + question + b"".join(records)

        def by_udp():
            while True:
                background(lambda query, peer: udp.sendto(answer(query, 512), peer), *udp.recvfrom(4096))

        def by_tcp(conn):
            with conn, conn.makefile("rb") as queries:
                while size := queries.read(2):
                    reply = answer(queries.read(int.from_bytes(size, "big")), 65535)
                    conn.sendall(len(reply).to_bytes(2, "big") + reply)

        background(by_udp)
        self.serve(by_tcp, 53)
