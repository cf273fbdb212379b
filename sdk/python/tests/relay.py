"""A proxy before the gateway, which a test can hold or reset."""

import asyncio
import contextlib
import os
from urllib.parse import urlsplit


class Relay:
    def __init__(self, ssl=None, rewrite=lambda data: data):
        self.gateway, self.ssl, self.rewrite = urlsplit(os.environ["FORKYARD_URL"]), ssl, rewrite
        self.connections, self.posts = [], 0
        self.admit()

    def admit(self):
        """Lets new connections through, as a load balancer would to another gateway."""
        self.flows = asyncio.Event()
        self.flows.set()

    def reset(self):
        for _, writer in self.connections:
            writer.transport.abort()

    async def until_multiplexed(self, box):
        for _ in range(1000):
            before = self.posts
            await asyncio.gather(box.exec("true"), box.exec("true"))  # one may go to another gateway
            if self.posts == before:
                return
        raise AssertionError("calls still go by plain HTTP")

    async def copy(self, source, sink, flows):
        with contextlib.suppress(OSError), contextlib.closing(sink):
            while data := await source.read(65536):
                self.posts += data.startswith(b"POST ")
                await flows.wait()
                sink.write(self.rewrite(data))
                await sink.drain()

    async def serve(self, reader, writer):
        self.connections.append((flows := self.flows, writer))
        inner_reader, inner_writer = await asyncio.open_connection(self.gateway.hostname, self.gateway.port)
        await asyncio.gather(self.copy(reader, inner_writer, flows), self.copy(inner_reader, writer, flows))

    async def __aenter__(self):
        self.server = await asyncio.start_server(self.serve, "127.0.0.1", 0, ssl=self.ssl)
        self.url = f"{'https' if self.ssl else 'http'}://127.0.0.1:{self.server.sockets[0].getsockname()[1]}"
        return self

    async def __aexit__(self, *_):
        self.server.close()
        for flows, _ in self.connections:
            flows.set()
