"""The calls that are under way at one gateway, which are ended if it hangs."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable, Coroutine
from typing import TYPE_CHECKING, Any, TypeVar

import aiohttp

if TYPE_CHECKING:
    from ._transport import Transport

T = TypeVar("T")

BROKEN = (aiohttp.ClientError, asyncio.TimeoutError, asyncio.IncompleteReadError, OSError)

# Silence is counted in ticks, so that time for which the caller blocks the event loop does not count.
_TICK = 0.25
_ASK_AFTER, _DOUBT_AFTER, _LEAVE_AFTER = 3, 5, 8
_PROBE_TICKS = 8


class Gateway:
    """Calls leave a silent gateway only while another answers.

    If all are silent the fault may be ours, or they may be overloaded, and repeating every call would add to that.
    """

    def __init__(self, transport: Transport, url: str) -> None:
        self._transport, self._url = transport, url
        # For each request or response: how to end it, and whether it would have to start afresh elsewhere.
        self._calls: dict[object, tuple[Callable[[], object], bool]] = {}
        self._tasks: set[asyncio.Task[Any]] = set()
        self._watching: asyncio.Task[None] | None = None
        self._asking: asyncio.Task[None] | None = None
        self._hear()

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def post(self, pool: str, method: str, kind: str, body: Any, silence: float) -> aiohttp.ClientResponse:
        """Returns a response, for `release`."""
        stays = not isinstance(body, bytes)
        request = self._transport._open(pool).post(
            f"{self._url}/forkyard.v1.{method}",
            data=body,
            headers={"Content-Type": kind},
            timeout=aiohttp.ClientTimeout(sock_connect=10, sock_read=silence),
        )
        response = await self.wait_for(request, stays)
        self._calls[response] = response.close, stays
        return response

    def release(self, response: aiohttp.ClientResponse) -> None:
        del self._calls[response]
        response.release()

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
        self._hear()
        return answer

    def _start(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)
        return task

    def _hear(self) -> None:
        self._silent_ticks, self._another_answers = 0, False

    def _ensure_watched(self) -> None:
        if self._watching is None or self._watching.done():
            self._hear()
            self._watching = self._start(self._watch())

    async def _watch(self) -> None:
        while self._calls or self._another_answers:
            await asyncio.sleep(_TICK)
            self._silent_ticks = ticks = self._silent_ticks + 1
            if ticks >= _ASK_AFTER and (self._asking is None or self._asking.done()):
                self._asking = self._start(self._ask())
            is_time = _DOUBT_AFTER <= ticks < _LEAVE_AFTER or ticks % _PROBE_TICKS == 0
            if is_time and not self._another_answers:
                for url in self._transport._urls:
                    if url != self._url:
                        self._start(self._ask_another(url))
            is_gone = (ticks - _ASK_AFTER) * _TICK > self._transport.silence
            if is_gone or (ticks >= _LEAVE_AFTER and self._another_answers):
                self._transport._shun(self._url)
                for end, stays in list(self._calls.values()):
                    if is_gone or not stays:
                        end()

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
                self._another_answers = True
                self._transport._shun(url, 0)

    async def _get(self, url: str, seconds: float) -> aiohttp.ClientResponse:
        async with self._transport._open("probe").get(url, timeout=aiohttp.ClientTimeout(total=seconds)) as response:
            await response.read()
            return response


def _discard(request: asyncio.Future[Any]) -> None:
    """Hangs up on an answer that came as its caller was cancelled."""
    if not request.cancelled() and not request.exception() and isinstance(request.result(), aiohttp.ClientResponse):
        request.result().close()
