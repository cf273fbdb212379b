"""A sandbox's ports, through ports on this machine's loopback."""

from __future__ import annotations

import asyncio
import contextlib
import json
import struct
import urllib.parse
from socket import SO_LINGER, SOL_SOCKET
from typing import TYPE_CHECKING

import aiohttp

from . import _wire
from .errors import ForkyardError, SandboxLost, Unavailable

if TYPE_CHECKING:
    from .sandbox import AsyncSandbox


class AsyncForward:
    """A local port that leads to one in a sandbox. Leaving `async with` closes it, and its connections.

    Any program on this machine can connect to it. A connection resumes a paused sandbox, and a pause cuts it.
    """

    #: The local port, and the same as an HTTP address.
    port: int
    url: str
    _server: asyncio.Server

    def __init__(self, sandbox: AsyncSandbox, remote_port: int, container: str | None) -> None:
        #: Why the latest connection that failed did so. Its client sees only a reset.
        self.error: Exception | None = None
        self._sandbox = sandbox
        self._remote_port, self._container = remote_port, container
        self._connections: set[asyncio.Task[None]] = set()

    @classmethod
    async def _listen(
        cls, sandbox: AsyncSandbox, remote_port: int, local_port: int, container: str | None
    ) -> AsyncForward:
        self = cls(sandbox, remote_port, container)
        self._server = await asyncio.start_server(self._accept, "127.0.0.1", local_port)
        self.port = self._server.sockets[0].getsockname()[1]
        self.url = f"http://127.0.0.1:{self.port}"
        return self

    def __repr__(self) -> str:
        return f"<Forward {self.port} to port {self._remote_port} of {self._sandbox.id}>"

    async def __aenter__(self) -> AsyncForward:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Stops listening, and cuts the connections."""
        self._server.close()
        for task in self._connections:
            task.cancel()
        await asyncio.gather(*self._connections, return_exceptions=True)

    def _accept(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        _reset_at_close(writer, True)
        task = asyncio.create_task(self._relay(reader, writer))
        self._connections.add(task)
        task.add_done_callback(self._connections.discard)
        task.add_done_callback(lambda _: writer.close())

    async def _relay(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        box = self._sandbox
        generation = max(box.generation, box._offered if box._lost_to_ports == box.generation else 0)
        path = f"/dial/{box.id}/{self._remote_port}?generation={generation}&half_close"
        if self._container:
            path += f"&container={urllib.parse.quote(self._container, safe='')}"
        try:
            async with await self._sandbox._transport.websocket(path) as socket:
                first = await socket.receive()
                if first.type is not aiohttp.WSMsgType.TEXT:
                    raise Unavailable("the gateway has closed the connection")
                if failure := json.loads(first.data):
                    raise _wire.failure(failure)
                sending, is_whole = asyncio.create_task(_send(reader, socket)), False
                try:
                    while (message := await socket.receive()).type is aiohttp.WSMsgType.BINARY:
                        if message.data:
                            writer.write(message.data)
                            await writer.drain()
                        else:
                            is_whole = True
                            _reset_at_close(writer, False)
                            writer.write_eof()
                finally:
                    sending.cancel()
                if message.type is not aiohttp.WSMsgType.CLOSE and not is_whole:
                    raise Unavailable("the connection to the sandbox was cut")
                _reset_at_close(writer, False)
        except (ForkyardError, OSError) as error:
            if isinstance(error, SandboxLost) and generation == box.generation:
                box._lost_to_ports = generation
            self.error = error
            writer.transport.abort()


def _reset_at_close(writer: asyncio.StreamWriter, reset: bool) -> None:
    """Only a reset tells half of an answer from a whole one."""
    with contextlib.suppress(OSError):  # its client has gone
        writer.get_extra_info("socket").setsockopt(SOL_SOCKET, SO_LINGER, struct.pack("ii", reset, 0))


async def _send(reader: asyncio.StreamReader, socket: aiohttp.ClientWebSocketResponse) -> None:
    with contextlib.suppress(OSError, aiohttp.ClientError):  # the other direction notices
        try:
            while data := await reader.read(64 << 10):
                await socket.send_bytes(data)
        except OSError:  # the program must not take what has come for the whole
            await socket.close()
        else:
            await socket.send_bytes(b"")
