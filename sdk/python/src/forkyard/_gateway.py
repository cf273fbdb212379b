"""The calls that are under way at one gateway, which are ended if it hangs."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import Callable, Coroutine
from typing import TYPE_CHECKING, Any, TypeVar, cast

import aiohttp

from ._mux import NO_TICKET, OFFER, STALE_TICKET, TICKET, Call, Link

if TYPE_CHECKING:
    from ._transport import Transport

T = TypeVar("T")
Response = aiohttp.ClientResponse | Call

BROKEN = (aiohttp.ClientError, asyncio.TimeoutError, asyncio.IncompleteReadError, OSError)

# Silence is counted in ticks, so that time for which the caller blocks the event loop does not count.
_TICK = 0.25
_ASK_AFTER, _DOUBT_AFTER, _LEAVE_AFTER = 3, 5, 8
_PROBE_TICKS = 8
#: How many links in a row may fail to open, before calls no longer wait for one.
_DIALS = 2
#: The pause after that, as behind a proxy that passes no WebSockets.
_REDIAL_SECONDS = 10
#: With this many calls under way, further ones wait a tick for the first link.
_BURST = 16
#: How often one attempt is sent again with a new ticket. It may need one for its age and one for a pause.
_RENEWALS = 3


class Gateway:
    """Calls leave a silent gateway only while another answers.

    If all are silent the fault may be ours, or they may be overloaded, and repeating every call would add to that.

    Once the gateway has offered a link, one is opened in the background. When that has worked, calls wait for the
    next one too, so that a reset does not have thousands open a connection each.
    """

    def __init__(self, transport: Transport, url: str) -> None:
        self._transport, self._url = transport, url
        # For each request or response: how to end it, and whether it would have to start afresh elsewhere.
        self._calls: dict[object, tuple[Callable[[], object], bool]] = {}
        self._tasks: set[asyncio.Task[Any]] = set()
        self._watching: asyncio.Task[None] | None = None
        self._asking: asyncio.Task[None] | None = None
        # The link, if calls may use it, and the task that opens and serves it.
        self._link: Link | None = None
        self._linking: asyncio.Task[None] | None = None
        self._dials_left, self._redial_at = 0, 0.0
        self._first_dial = asyncio.Event()
        self._silent_ticks, self._answering_url = 0, ""
        #: When it was last heard after a silence for which its calls would have left, had there been another.
        self.hung_until = 0.0

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        self._drop_link("the client is closed")
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def post(self, pool: str, path: str, kind: str, body: Any, silence: float) -> Response:
        """Returns a response, for `release`. An attempt that is refused for its ticket is sent again at once."""
        transport, is_upload = self._transport, not isinstance(body, bytes)
        if is_upload:  # its body cannot be sent twice, so it gets a new ticket first
            answer = await self.wait_for(self._get(f"{self._url}/readyz", transport.silence))
            transport.ticket = max(transport.ticket, answer.headers.get(TICKET, NO_TICKET))
        ticket, renewals = transport.ticket, 0
        while True:
            response = await self._post_dated(pool, path, kind, ticket, body, silence)
            renewal = response.headers.get(STALE_TICKET, "")
            if renewal and transport.ticket == ticket:  # it may sort later, if it is from before a restore
                transport.ticket = renewal
            transport.ticket = max(transport.ticket, renewal or response.headers.get(TICKET, NO_TICKET))
            if not renewal or is_upload or renewals == _RENEWALS:
                return response
            try:
                await response.read()  # so that its connection can be used again
            finally:
                self.release(response)
            ticket, renewals = renewal, renewals + 1

    async def _post_dated(self, pool: str, path: str, kind: str, ticket: str, body: Any, silence: float) -> Response:
        if len(self._calls) >= _BURST and self._linking:
            await self._first_dial.wait()
        if self._dials_left and not self._linking:
            self._link = self._open_link()
        if not (self._link and isinstance(body, bytes) and self._link.takes(body)):
            return await self._post_alone(pool, path, kind, ticket, body, silence)
        call = self._link.open(path, kind, ticket, body, silence / _TICK)
        self._ensure_watched()
        try:
            while not call.status:
                await call.changed()
        except (Exception, asyncio.CancelledError):
            call.release()
            raise
        return call

    async def _post_alone(self, pool: str, path: str, kind: str, ticket: str, body: Any, silence: float) -> Response:
        stays = not isinstance(body, bytes)
        request = self._transport._open(pool).post(
            self._url + path,
            data=body,
            headers={"Content-Type": kind, TICKET: ticket},
            timeout=aiohttp.ClientTimeout(sock_connect=10, sock_read=silence),
        )
        response = await self.wait_for(request, stays)
        self._calls[response] = response.close, stays
        if response.headers.get(OFFER) == "1" and not self._linking and time.monotonic() >= self._redial_at:
            self._open_link()
        return response

    def release(self, response: Response) -> None:
        self._calls.pop(response, None)
        response.release()

    def _open_link(self) -> Link:
        link = Link(self._url)
        link.loop.call_later(_TICK, self._first_dial.set)
        self._linking = self._start(self._serve(link))
        self._linking.add_done_callback(self._note_end)
        self._dials_left, self._redial_at = max(0, self._dials_left - 1), time.monotonic() + _REDIAL_SECONDS
        return link

    def _note_end(self, linking: asyncio.Task[None]) -> None:
        if linking is self._linking:  # the end of its loop has cancelled it before it began
            self._drop_link("it was cancelled")

    async def _serve(self, link: Link) -> None:
        # There is no `finally` here: a forked process would run it as it exits, on its parent's socket.
        session, writing = self._transport._new_session(1), None
        # Before Python 3.12, wait_for may swallow a cancellation, and `asyncio.run` would then never end.
        late = link.loop.call_later(_REDIAL_SECONDS, cast(asyncio.Task[None], asyncio.current_task()).cancel)
        try:
            socket = await session.ws_connect(f"{self._url}/mux")
            late.cancel()
            writing = self._start(link.write(socket))
            link.ping()
            while self._serves() and (message := await socket.receive()).type is aiohttp.WSMsgType.BINARY:
                self._link, self._dials_left = link, _DIALS
                self._first_dial.set()
                self._hear()
                link.receive(message.data)
            why = "the connection has ended"
        except (Exception, asyncio.CancelledError) as error:
            why = str(error) or type(error).__name__
            if type(error) is aiohttp.ClientConnectorError and self._link is link:
                self._dials_left += 1  # nothing listens, for any call
        late.cancel()
        if self._serves():
            self._drop_link(why)
        if writing:
            writing.cancel()
        await session.close()

    def _serves(self) -> bool:
        return self._linking is asyncio.current_task()

    def _drop_link(self, why: str) -> None:
        if self._link:
            self._link.fail(why)
        self._link = self._linking = None

    async def wait_for(self, request: Coroutine[Any, Any, T], stays: bool = False) -> T:
        """Awaits the start of an answer, unless the gateway hangs."""
        task = asyncio.ensure_future(request)
        self._calls[task] = task.cancel, stays
        self._ensure_watched()
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError:
            task.cancel()
            task.add_done_callback(_discard)
            raise
        finally:
            del self._calls[task]
        if task.cancelled():
            raise aiohttp.ServerConnectionError("it hangs")
        answer = task.result()
        if not self._link:  # which a load balancer may have sent elsewhere
            self._hear()
        return answer

    def _start(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)
        return task

    def _hear(self) -> None:
        if self._silent_ticks >= _LEAVE_AFTER:
            self.hung_until = time.monotonic()
        self._silent_ticks, self._answering_url = 0, ""

    def _ensure_watched(self) -> None:
        if self._watching is None or self._watching.done():
            self._hear()
            self._watching = self._start(self._watch())

    async def _watch(self) -> None:
        while self._calls or self._answering_url or (self._link and self._link.calls):
            await asyncio.sleep(_TICK)
            self._silent_ticks += 1
            if self._link:
                self._link.tick()
            self._ask_around(self._silent_ticks)
            if (self._silent_ticks - _ASK_AFTER) * _TICK > self._transport.silence:
                self._leave(with_all=True)
            elif self._silent_ticks >= _LEAVE_AFTER and self._answering_url:
                self._leave(with_all=False)

    def _ask_around(self, ticks: int) -> None:
        if self._link and ticks == _ASK_AFTER:
            self._link.ping()
        elif not self._link and ticks >= _ASK_AFTER and (self._asking is None or self._asking.done()):
            self._asking = self._start(self._ask())
        if (_DOUBT_AFTER <= ticks < _LEAVE_AFTER or ticks % _PROBE_TICKS == 0) and not self._answering_url:
            for url in self._transport._urls:
                if url != self._url or self._link:  # a load balancer has others behind the same address
                    self._start(self._ask_another(url))

    def _leave(self, with_all: bool) -> None:
        self._transport._shun(self._url)
        for end, stays in list(self._calls.values()):
            if with_all or not stays:
                end()
        if self._link and self._linking:
            self._linking.cancel()
            self._drop_link("it hangs")
        if self._answering_url in ("", self._url):
            self._hear()  # the calls come back to this address, and must be given time

    async def _ask(self) -> None:
        with contextlib.suppress(*BROKEN):
            with contextlib.suppress(aiohttp.ClientConnectorError):  # it may be finishing its last calls
                await self._get(f"{self._url}/healthz", self._transport.silence)
            self._hear()

    async def _ask_another(self, url: str) -> None:
        with contextlib.suppress(*BROKEN):
            answer = await self._get(f"{url}/readyz", _PROBE_TICKS * _TICK)
            # One that has lost etcd says when to come back. Other errors are a proxy's.
            if (answer.ok or "Retry-After" in answer.headers) and self._silent_ticks >= _DOUBT_AFTER:
                self._answering_url = url
                self._transport._shun(url, 0)

    async def _get(self, url: str, seconds: float) -> aiohttp.ClientResponse:
        async with self._transport._open("probe").get(url, timeout=aiohttp.ClientTimeout(total=seconds)) as response:
            await response.read()
            return response


def _discard(request: asyncio.Future[Any]) -> None:
    """Hangs up on an answer that came as its caller was cancelled."""
    if not request.cancelled() and not request.exception() and isinstance(request.result(), aiohttp.ClientResponse):
        request.result().close()
