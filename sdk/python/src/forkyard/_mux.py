"""Many calls over one WebSocket. docs/mux.md has the protocol."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import itertools
import struct
from collections import deque

import aiohttp
from multidict import CIMultiDict, CIMultiDictProxy

OFFER = "Forkyard-Mux"
#: These date each attempt, so that a gateway can refuse one that a proxy has held. docs/retries.md has the protocol.
TICKET, STALE_TICKET, NO_TICKET = "Forkyard-Ticket", "Forkyard-Stale-Ticket", "0"
_FRAME = struct.Struct(">BQI")
_OPEN, _CREDIT, _CANCEL, _PING, _HEAD, _DATA, _END, _RESET = range(1, 9)
_MAX_BODY = 32 << 10
_MAX_CALLS = 1 << 16
#: Bounds the bodies of the calls that are open, which the gateway holds.
_MAX_HELD = 32 << 20


@functools.lru_cache(64)
def _parse_head(head: bytes) -> tuple[int, CIMultiDictProxy[str]]:
    status, *fields = head.decode().split("\n")[:-2]
    return int(status), CIMultiDictProxy(CIMultiDict(field.partition(":")[::2] for field in fields))


class Call:
    """As much of an aiohttp.ClientResponse as the transport uses."""

    headers: CIMultiDictProxy[str]

    def __init__(self, link: Link, number: int, size: int, ticks: float) -> None:
        self.status = 0
        #: For how many of the link's ticks it may wait.
        self.ticks = ticks
        self._link, self._number, self._size = link, number, size
        self._unread: list[bytes] = []
        self._owed = 0
        self._ended = False
        self._error: Exception | None = None
        self._waiter: tuple[asyncio.Future[None], int] | None = None

    @property
    def url(self) -> str:
        return self._link.url

    @property
    def content(self) -> Call:
        return self

    async def readany(self) -> bytes:
        """Returns what has come, which is empty only at the end."""
        while not self._unread:
            if self._ended:
                return b""
            await self.changed()
        data = b"".join(self._unread)
        self._unread.clear()
        self._owed += len(data)
        if self._owed >= _MAX_BODY:
            self._link.send(_CREDIT, self._number, self._owed.to_bytes(4, "big"))
            self._owed = 0
        return data

    async def read(self) -> bytes:
        pieces = []
        while piece := await self.readany():
            pieces.append(piece)
        return b"".join(pieces)

    def release(self) -> None:
        self._link.held -= self._size
        self._size = 0
        if self._link.calls.pop(self._number, None):
            self._link.send(_CANCEL, self._number, b"")

    def changed(self) -> asyncio.Future[None]:
        if self._error:
            raise self._error
        self._waiter = self._link.loop.create_future(), self._link.ticks
        return self._waiter[0]

    def _receive(self, kind: int, payload: bytes) -> None:
        if kind == _HEAD:
            self.status, self.headers = _parse_head(payload)
        elif kind == _DATA and payload:
            self._unread.append(payload)
        elif kind == _END and self.status:
            self._ended = True
            del self._link.calls[self._number]
        else:
            self._error = aiohttp.ClientPayloadError("the gateway has given the call up")
        if self._waiter:
            self._wake()

    def _wake(self, error: Exception | None = None) -> None:
        self._error = self._error or error
        if self._waiter and not self._waiter[0].done():
            self._waiter[0].set_result(None)
        self._waiter = None


class Link:
    """One connection. The calls that are made in one turn of the event loop leave in one write."""

    def __init__(self, url: str) -> None:
        self.url, self.loop = url, asyncio.get_running_loop()
        self.calls: dict[int, Call] = {}
        self.ticks = self.held = 0
        self._numbers = itertools.count(1)
        self._unsent: deque[bytearray] = deque()
        self._has_unsent = asyncio.Event()

    def takes(self, body: bytes) -> bool:
        return len(body) <= _MAX_BODY and len(self.calls) < _MAX_CALLS and self.held < _MAX_HELD

    def open(self, path: str, kind: str, ticket: str, body: bytes, ticks: float) -> Call:
        number = next(self._numbers)
        self.calls[number] = call = Call(self, number, len(body), ticks)
        self.held += len(body)
        self.send(_OPEN, number, f"{path}\nContent-Type:{kind}\n{TICKET}:{ticket}\n\n".encode() + body)
        return call

    def ping(self) -> None:
        self.send(_PING, 0, b"")

    def send(self, kind: int, number: int, payload: bytes) -> None:
        if not self._unsent or len(self._unsent[-1]) >= _MAX_BODY:
            self._unsent.append(bytearray())
            self._has_unsent.set()
        self._unsent[-1] += _FRAME.pack(kind, number, len(payload)) + payload

    async def write(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        with contextlib.suppress(aiohttp.ClientError, OSError):  # the reader finds that out too
            while await self._has_unsent.wait():
                self._has_unsent.clear()
                while self._unsent:
                    await socket.send_bytes(bytes(self._unsent.popleft()))

    def receive(self, message: bytes) -> None:
        at = 0
        while at < len(message):
            kind, number, size = _FRAME.unpack_from(message, at)
            if (at := at + _FRAME.size + size) > len(message):
                raise aiohttp.ClientPayloadError("a frame is cut short")
            if call := self.calls.get(number):
                call._receive(kind, message[at - size : at])

    def tick(self) -> None:
        """Ends the calls that have waited too long."""
        self.ticks += 1
        for call in self.calls.values():
            if call._waiter and self.ticks - call._waiter[1] > call.ticks:
                call._wake(aiohttp.SocketTimeoutError("the call is silent"))

    def fail(self, why: str) -> None:
        while self.calls:
            self.calls.popitem()[1]._wake(aiohttp.ServerConnectionError(why))
