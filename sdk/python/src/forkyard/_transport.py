"""Connect calls in JSON, repeated until their outcome is known."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import ipaddress
import itertools
import json
import math
import os
import random
import re
import socket
import ssl
import struct
import sys
import time
import urllib.parse
import warnings
import weakref
from collections.abc import AsyncGenerator, AsyncIterator, Coroutine, Iterable
from dataclasses import dataclass
from typing import Any, TypeVar

import aiohttp

from . import _wire
from ._endings import PATIENCE, Lasting, at_end_of_loop
from ._gateway import BROKEN, Gateway, Response
from ._mux import NO_TICKET, TICKET
from ._silence import Silences
from ._wire import Message
from .errors import ForkyardError, Incompatible, Invalid, Refused, Unauthenticated, Unavailable

T = TypeVar("T")
_AnyTry = TypeVar("_AnyTry", bound="_Try")
_ENVELOPE = struct.Struct(">BI")
_END_OF_STREAM = 2
_STREAM_TYPE = "application/connect+json"
_decode = json.JSONDecoder().raw_decode
_SHUN_SECONDS = 10
#: By default a call is repeated for so many seconds, after up to so many without etcd.
_PATIENCE, _ETCD_PATIENCE = 90.0, 600.0
_USER_TIMEOUT_MS = 15_000
#: Only the sandbox knows whether these have happened, and a refusal to resume it does not ask.
_CHANGES = {
    "Yard/Rollback",
    "Yard/Update",
    "Yard/NameImage",
    *(f"Guest/{name}" for name in ("Input", "Signal", "Resize", "WriteFile", "MakeDir", "Remove", "Move")),
    "Guest/WriteArchive",
}
#: Other calls may be waiting for these, with every connection, so each kind has a few of its own.
_POOLS = {
    "Yard/Resume": "resume",
    "Guest/Input": "input",
    "Guest/Signal": "signal",
    "Yard/Pause": "stop",
    "Yard/Hold": "stop",
    "Yard/Destroy": "stop",
}
#: No request of these waits for another's connection.
_UNLIMITED = ("probe", "slow")
#: For a call whose length depends on the size of the cluster or of an image.
VERY_SLOW = 24 * 3600.0
#: `call` adds this to the answer to an Input: the seconds that its last try spent outside the host.
ON_THE_WAY = "onTheWay"

#: What this process has of its parent's clients, kept so that it is never collected.
_inherited: list[object] = []
#: This process's transports that have a key, oldest first.
opened: weakref.WeakValueDictionary[int, Transport] = weakref.WeakValueDictionary()
_serials = itertools.count()
_WARNING = "Forkyard-Warning"


def new_key() -> str:
    # Not from `random`: trainers seed that alike in every process.
    return os.urandom(16).hex()


def _frame(message: Message) -> bytes:
    body = json.dumps(message).encode()
    return _ENVELOPE.pack(0, len(body)) + body


def warn(found: Iterable[tuple[str, str]]) -> None:
    """Reports what pauses could not keep, given sandboxes' ids and texts. Equal texts make one warning."""
    ids_by_text: dict[str, list[str]] = {}
    for id, text in found:
        ids_by_text.setdefault(text, []).append(id)
    for text, ids in ids_by_text.items():
        others = f" and {len(ids) - 1} more" if len(ids) > 1 else ""
        warnings.warn(f"sandbox {ids[0]}{others}: {text}", RuntimeWarning, stacklevel=3)


def warn_if_untried(sandbox: str, snapshot: Message) -> None:
    if why := snapshot.get("untried"):
        warn([(sandbox, f"its snapshot {snapshot['id']} was not restored on trial, as {why}")])


def _warn_of(trailers: Iterable[str]) -> None:
    warn(pair for trailer in trailers for pair in urllib.parse.parse_qsl(trailer))


def _crosses_network_in_clear(url: str) -> bool:
    parts = urllib.parse.urlsplit(url)
    host = parts.hostname or ""
    try:
        address = ipaddress.ip_address(host)
    except ValueError:
        is_local = f".{host}".endswith(".localhost")
    else:
        is_local = address.is_loopback or address.is_unspecified
    return parts.scheme == "http" and not is_local


@dataclass(frozen=True)
class Settings:
    """All that a client is made of, but for its key. AsyncClient describes them."""

    urls: str
    ca: str | None
    plain_http: bool
    patience: float | None
    max_connections: int
    replay_ignores: re.Pattern[bytes] | None = None


class Delays:
    """The time that a client's calls have lost outside their sandboxes, where no host counts it."""

    #: A healthy cluster starts a command within this many seconds, and its gateways answer.
    PROMPT = 1.0

    def __init__(self) -> None:
        self.seconds = 0.0
        #: The waits that a healthy but busy cluster causes too. They matter only where they are much of the time.
        self.routine = 0.0
        self._routine_until = 0.0
        #: What calls have waited for their sandboxes' own programs, which is not lost.
        self.own = 0.0
        #: The commands whose callers were cancelled, and so never heard what those had lost.
        self.abandoned: list[str] = []

    def waited_since(self, began: float) -> None:
        """Counts a call's wait. Short waits that overlap count once, or many calls at once would earn an excuse."""
        now = time.monotonic()
        if now - began > self.PROMPT:
            self.seconds += now - began
        elif began < now:
            self.routine += now - max(began, self._routine_until)
            self._routine_until = now


class Attempts:
    """Paces the tries of one call, and gives up when it has been unavailable for too long."""

    _jitter = random.SystemRandom()

    def __init__(self, patience: float | None, delays: Delays | None) -> None:
        self._patience, self._etcd_patience = (_PATIENCE, _ETCD_PATIENCE) if patience is None else (patience, 0.0)
        self._delays = delays
        self.progressed()

    def progressed(self) -> None:
        self._first: float | None = None
        self._since = 0.0
        self._backoff = 0.02

    async def failed(self, error: Unavailable) -> None:
        """Waits until it is time for the next try, or raises error."""
        now = time.monotonic()
        if self._first is None:
            self._first = self._since = now
        if error._on_hold:  # no outage: the caller has asked for it
            self._first = None
        elif error._etcd_away and now - self._first < self._etcd_patience:
            self._since = now
        elif now - self._since >= self._patience:
            raise error
        pause = max(error.retry_after, self._backoff * self._jitter.uniform(0.5, 1))
        if self._delays and error._own:
            self._delays.own += pause
        elif self._delays:
            self._delays.seconds += pause
        await asyncio.sleep(pause)
        self._backoff = min(2 * self._backoff, 1.0)


class Transport:
    #: A try that hears nothing for this many seconds is repeated, on another gateway if there is one.
    #: Keys make that safe, and it is the only way to leave a gateway that hangs.
    silence = 60.0

    def __init__(self, settings: Settings, api_key: str) -> None:
        self.settings, self.api_key = settings, api_key
        self._urls = [url.strip().rstrip("/") for url in settings.urls.split(",") if url.strip()]
        if not self._urls or not all(url.startswith(("http://", "https://")) for url in self._urls):
            raise Invalid(
                f"FORKYARD_URL is {settings.urls!r}: run `forkyard up`, and source the env file that it writes"
            )
        if api_key and not settings.plain_http and (url := next(filter(_crosses_network_in_clear, self._urls), "")):
            raise Invalid(f"the API key would reach {url} in the clear: use https, or set FORKYARD_PLAIN_HTTP=1")
        if api_key:
            opened[next(_serials)] = self
        self._shunned_until = dict.fromkeys(self._urls, 0.0)
        self._turn = random.SystemRandom().randrange(len(self._urls))
        self._headers = {"X-API-Key": api_key, "Connect-Protocol-Version": "1", "Accept-Encoding": "identity"}
        #: The latest ticket that any gateway has given, which is the one that sorts last.
        self.ticket = NO_TICKET
        self._ssl = self._trust()
        self._sessions: dict[str, aiohttp.ClientSession] = {}
        self._gateways: dict[str, Gateway] = {}
        self._websockets: weakref.WeakSet[aiohttp.ClientWebSocketResponse] = weakref.WeakSet()
        self._pid = os.getpid()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._closer: object = None
        self._undoing: set[Lasting[Any]] = set()
        #: Work in the background, which `close` cancels.
        self.jobs: set[asyncio.Task[None]] = set()
        self._silences: Silences | None = None
        #: If this is set, a call that is open asks once a second whether its gateway and its host still answer.
        self.delays: Delays | None = None

    def _trust(self) -> ssl.SSLContext | bool:
        return ssl.create_default_context(cafile=self.settings.ca) if self.settings.ca else True

    async def close(self) -> None:
        self._disown_after_fork()
        due = time.monotonic() + PATIENCE
        while self._undoing and time.monotonic() < due:
            await asyncio.wait(self._undoing, timeout=due - time.monotonic())
        for task in self._undoing:
            task.stop()
        for job in self.jobs:
            job.cancel()
        while self._gateways:
            await self._gateways.popitem()[1].close()
        for websocket in self._websockets:  # closing waits for what they have yet to send
            _wait_for_reader(websocket.get_extra_info("socket"), _USER_TIMEOUT_MS)
        while self._sessions:
            await self._sessions.popitem()[1].close()

    def is_open(self) -> bool:
        """Whether it has made a call in this event loop, and has not been closed since."""
        self._disown_after_fork()
        return bool(self._gateways)

    def see_through(self, work: Coroutine[Any, Any, T]) -> Lasting[T]:
        """Starts work that outlives its caller. Closing the client waits a while for it, and so does its loop's end."""
        self._disown_after_fork()
        self._undoing.add(task := Lasting(work))
        task.add_done_callback(self._undoing.discard)
        return task

    def attempts(self) -> Attempts:
        return Attempts(self.settings.patience, self.delays)

    def silences(self) -> Silences:
        self._disown_after_fork()
        self._silences = self._silences or Silences(self)
        return self._silences

    def _credentials(self) -> tuple[Settings, str]:
        """Returns what another transport to the same cluster is made of."""
        return self.settings, self.api_key

    async def call(self, method: str, request: Message, *, slow: float = 0, undo: str = "") -> Message:
        """Makes a unary call. It may be silent for `slow` seconds more than others.

        If it is given up with a try undecided, the method `undo` is called with its key, in the background.
        """
        attempts, body, undecided = self.attempts(), json.dumps(request).encode(), False
        is_input, held_since = method == "Guest/Input", 0.0
        try:
            while True:
                tried_at = time.monotonic()
                if is_input and held_since:  # its command may be waiting, and must not be scored for that
                    held_us = request.get("heldUs", 0) + int((tried_at - held_since) * 1e6)
                    body = json.dumps(request | {"heldUs": held_us}).encode()
                try:
                    with _Try(self, request) as attempt:
                        response = await attempt.post(method, "application/json", body, slow)
                        answer: Message = json.loads(await response.read())
                        if "handledUs" in answer:  # earlier tries are in heldUs
                            answer[ON_THE_WAY] = time.monotonic() - tried_at - int(answer["handledUs"]) / 1e6
                        if not (is_input and attempt._gateway.hung_until > tried_at):
                            return answer
                        held_since = held_since or tried_at
                except Unavailable as error:
                    undecided = True
                    is_silent = isinstance(error.__cause__, aiohttp.SocketTimeoutError)
                    if is_silent and is_input and slow < VERY_SLOW:
                        slow = VERY_SLOW  # it may be waiting for the command to read
                    else:
                        held_since = 0.0 if error._on_hold or error._own else held_since or tried_at
                        await attempts.failed(error)
                except Refused as error:
                    if not (undecided and method in _CHANGES):
                        raise
                    await attempts.failed(Unavailable(f"an earlier try may have been carried out, and now {error}"))
        except (Exception, asyncio.CancelledError) as error:
            if undo and (undecided or isinstance(error, asyncio.CancelledError)):
                self.see_through(self._undo(undo, request["key"]))
            raise

    async def _undo(self, method: str, key: str) -> None:
        while True:
            try:
                await self.call(method, {"key": key})
                return
            except Unavailable:
                await asyncio.sleep(1)
            except ForkyardError:
                return

    async def stream(
        self, method: str, request: Message | AsyncIterator[Message], *, slow: float = 0
    ) -> AsyncGenerator[Message, None]:
        """Makes one try at a streaming call. Only the caller knows how to carry on from the middle of it."""
        with Stream(self, method, request, slow) as stream:
            while await stream.fill():
                while (message := stream.take()) is not None:
                    yield message

    async def websocket(self, path: str) -> aiohttp.ClientWebSocketResponse:
        """Opens a WebSocket, in as many tries as there are gateways."""
        for _ in self._urls[1:]:
            with contextlib.suppress(Unavailable):
                return await self._try_websocket(path)
        return await self._try_websocket(path)

    async def _try_websocket(self, path: str) -> aiohttp.ClientWebSocketResponse:
        url = self._pick()
        try:
            websocket = await self._gateway(url).wait_for(self._open().ws_connect(url + path, max_msg_size=0))
            _wait_for_reader(websocket.get_extra_info("socket"), 0)
            self._websockets.add(websocket)
            return websocket
        except BROKEN as error:
            if isinstance(error, aiohttp.WSServerHandshakeError) and error.status == 401:
                raise Unauthenticated("the API key is missing or wrong; set FORKYARD_API_KEY") from error
            self._shun(url)
            raise Unavailable(f"{url}: {error or type(error).__name__}") from error

    async def _time_answers(self, probe: str, delays: Delays) -> None:
        while True:
            await asyncio.sleep(delays.PROMPT)
            asked = time.monotonic()
            try:
                with contextlib.suppress(*BROKEN):  # the call itself finds that out
                    async with self._open("health").get(probe) as response:
                        await response.read()
            finally:
                if time.monotonic() - asked > delays.PROMPT:  # a probe's usual round trip delays no call
                    delays.waited_since(asked)

    def _shun(self, url: str, seconds: float = math.inf) -> None:
        self._shunned_until[url] = time.monotonic() + min(seconds, _SHUN_SECONDS)

    def _pick(self) -> str:
        if len(self._urls) == 1:
            return self._urls[0]
        now = time.monotonic()
        urls = [url for url in self._urls if self._shunned_until[url] < now] or self._urls
        self._turn += 1
        return urls[self._turn % len(urls)]

    def _disown_after_fork(self) -> None:
        """A forked process shares its parent's sockets and their epoll set, so it must neither use nor close them.

        Those of an event loop are closed as it ends. If it was closed with no such step, the collector closes them.
        """
        last, self._loop = self._loop, asyncio.get_running_loop()
        if is_forked := self._pid != os.getpid():
            _inherited.append((self._sessions, self._gateways, self._undoing, self.jobs, self._closer))
        if is_forked or not last or last.is_closed():
            self._sessions, self._gateways, self._undoing, self.jobs, self._pid = {}, {}, set(), set(), os.getpid()
            self._websockets, self._silences = weakref.WeakSet(), None
            self._closer = at_end_of_loop(functools.partial(self._close_in, self._loop, self._pid))

    async def _close_in(self, loop: asyncio.AbstractEventLoop, pid: int) -> None:
        if (self._loop, os.getpid()) == (loop, pid) and not loop.is_closed():
            await asyncio.sleep(0)  # for the generators that are closed beside this, which may give up commands
            await self.close()

    def _gateway(self, url: str) -> Gateway:
        self._disown_after_fork()
        if url not in self._gateways:
            self._gateways[url] = Gateway(self, url)
        return self._gateways[url]

    def _open(self, pool: str = "") -> aiohttp.ClientSession:
        self._disown_after_fork()
        if pool not in self._sessions:
            most, few = self.settings.max_connections, max(4, self.settings.max_connections // 8)
            wanted = most + few * len(set(_POOLS.values()))
            limit = (few if pool else most) * _allow_connections(wanted) // wanted
            self._sessions[pool] = self._new_session(0 if pool in _UNLIMITED else max(1, limit))
        return self._sessions[pool]

    def _new_session(self, limit: int) -> aiohttp.ClientSession:
        connector = aiohttp.TCPConnector(limit=limit, ssl=self._ssl, keepalive_timeout=60, socket_factory=_socket)
        return aiohttp.ClientSession(connector=connector, headers=self._headers)


class _Try:
    """One try of a call, at one gateway. Whatever breaks within `with` becomes Unavailable."""

    __slots__ = ("_transport", "_url", "_gateway", "_response", "_timing")

    def __init__(self, transport: Transport, request: Message | AsyncIterator[Message]) -> None:
        self._transport, self._url = transport, transport._pick()
        self._response: Response | None = None
        self._timing: asyncio.Task[None] | None = None
        if transport.delays:
            path = f"/reach/{sandbox}" if (sandbox := _sandbox_of(request)) else "/healthz"
            self._timing = asyncio.create_task(transport._time_answers(self._url + path, transport.delays))

    def __enter__(self: _AnyTry) -> _AnyTry:
        return self

    async def post(self, method: str, kind: str, body: Any, slow: float) -> Response:
        transport, pool = self._transport, "slow" if slow >= VERY_SLOW else _POOLS.get(method, "")
        self._gateway = transport._gateway(self._url)
        response = await self._gateway.post(pool, f"/forkyard.v1.{method}", kind, body, transport.silence + slow)
        self._response = response
        # A gateway that has lost etcd says for how long to ask the others.
        if (seconds := response.headers.get("Retry-After", "")).isdecimal():
            transport._shun(self._url, int(seconds))
        if trailers := response.headers.getall(f"Trailer-{_WARNING}", ()):
            _warn_of(trailers)
        if response.status != 200:
            raise await _refusal(response)
        return response

    def close(self) -> None:
        if self._timing:
            self._timing.cancel()
        if self._response:
            self._gateway.release(self._response)
        self._timing = self._response = None

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        self.close()
        if isinstance(error, aiohttp.ClientConnectorCertificateError):
            raise Unauthenticated(f"{error}; FORKYARD_CA names the file of a private authority") from error
        if isinstance(error, BROKEN):
            self._transport._shun(self._url)
            raise Unavailable(f"{self._url}: {error or type(error).__name__}") from error


class Stream(_Try):
    """One try of a streaming call, which the first `fill` makes."""

    __slots__ = ("_method", "_body", "_slow", "_data", "_trailer")

    def __init__(
        self, transport: Transport, method: str, request: Message | AsyncIterator[Message], slow: float = 0
    ) -> None:
        self._body = _frame(request) if isinstance(request, dict) else (_frame(message) async for message in request)
        self._method, self._slow, self._data = method, slow, bytearray()
        self._trailer: Message | None = None
        super().__init__(transport, request)

    def take(self) -> Message | None:
        """Returns the next message, if it has come."""
        if len(data := self._data) < _ENVELOPE.size or self._trailer is not None:
            return None
        flags, size = _ENVELOPE.unpack_from(data)
        if len(data) < (end := _ENVELOPE.size + size):
            return None
        message: Message = _decode(data[_ENVELOPE.size : end].decode())[0]
        del data[:end]
        if not flags & _END_OF_STREAM:
            return message
        self._trailer = message
        return None

    async def fill(self) -> bool:
        """Waits for more, once all has been taken. At the end it returns False, or raises the call's error."""
        try:
            response = self._response or await self.post(self._method, _STREAM_TYPE, self._body, self._slow)
            if piece := await response.content.readany():
                self._data += piece
                return True
            if self._trailer is None:
                raise aiohttp.ClientPayloadError("the answer is cut short")
        except BROKEN:
            with self:
                raise
        self.close()
        if "metadata" in self._trailer:
            _warn_of(self._trailer["metadata"].get(_WARNING, ()))
            self._transport.ticket = max([self._transport.ticket, *self._trailer["metadata"].get(TICKET, ())])
        if "error" in self._trailer:
            raise _wire.error(self._trailer["error"])
        return False


def _sandbox_of(request: Message | AsyncIterator[Message]) -> str:
    return request.get("target", request).get("sandbox", "") if isinstance(request, dict) else ""


async def _refusal(response: Response) -> Exception:
    text = (await response.read()).decode(errors="replace")
    with contextlib.suppress(ValueError):
        message = json.loads(text)
        if isinstance(message, dict) and isinstance(message.get("code"), str):
            return _wire.error(message)
    if text == "404 page not found\n":
        return Incompatible(f"{response.url}: the gateway runs an older release, which lacks this call")
    # Something in front of the gateway answered.
    kind = {401: Unauthenticated, 403: Unauthenticated, 413: Invalid}.get(response.status, Unavailable)
    return kind(f"{response.url}: HTTP {response.status}: {text[:200].strip()}")


def _socket(address: Any) -> socket.socket:
    """Makes a socket that notices within 15 seconds when its peer is cut off."""
    sock = socket.socket(*address[:3])
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    if sys.platform == "linux":
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 5)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 2)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _USER_TIMEOUT_MS)
    return sock


def _wait_for_reader(sock: socket.socket | None, milliseconds: int) -> None:
    """Zero leaves only keepalives. TCP_USER_TIMEOUT also cuts off a peer that answers but does not read."""
    if sock is not None and sys.platform == "linux":
        with contextlib.suppress(OSError):  # it is closed already
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 5)
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, milliseconds)


def _allow_connections(wanted: int) -> int:
    """Raises the soft limit on open files, which is often 1,024, and returns how many connections fit under it."""
    if sys.platform == "win32":
        return wanted
    import resource

    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    needed = wanted + 1024 if hard == resource.RLIM_INFINITY else min(wanted + 1024, hard)
    if soft == resource.RLIM_INFINITY:
        return wanted
    if soft < needed:
        with contextlib.suppress(ValueError, OSError):
            resource.setrlimit(resource.RLIMIT_NOFILE, (needed, hard))
            soft = needed
    return min(wanted, max(soft - 1024, soft // 2))
