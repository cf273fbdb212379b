"""One stream for a whole client, by which a gateway tells which sandboxes are on silent hosts."""

from __future__ import annotations

import asyncio
import contextlib
from typing import TYPE_CHECKING

from .errors import ForkyardError, Unavailable

if TYPE_CHECKING:
    from ._transport import Transport

_RETRY_SECONDS = 0.2


class Silences:
    """It keeps the stream open while anybody waits, and until the next message after that."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._silent: frozenset[str] = frozenset()
        self._waiting: dict[str, set[asyncio.Future[bool]]] = {}
        self._watching: asyncio.Task[None] | None = None

    async def wait(self, sandbox: str, timeout: float | None) -> bool:
        if sandbox in self._silent:
            return True
        if not self._watching or self._watching.done():
            self._watching = asyncio.create_task(self._watch())
            self._transport.jobs.add(self._watching)
            self._watching.add_done_callback(self._transport.jobs.discard)
        told, waiting = asyncio.get_running_loop().create_future(), self._waiting.setdefault(sandbox, set())
        waiting.add(told)
        try:
            return bool(await asyncio.wait_for(told, timeout))
        except asyncio.TimeoutError:
            return False
        finally:
            waiting.discard(told)
            if not waiting and self._waiting.get(sandbox) is waiting:
                del self._waiting[sandbox]

    def forget(self, sandbox: str) -> None:
        """Ends the waits for a sandbox that has gone."""
        self._tell(sandbox, False)

    def _tell(self, sandbox: str, news: bool | ForkyardError) -> None:
        for told in self._waiting.pop(sandbox, ()):
            if told.done():
                continue
            if isinstance(news, bool):
                told.set_result(news)
            else:
                told.set_exception(news)

    async def _watch(self) -> None:
        news: bool | ForkyardError = False
        try:
            while self._waiting:
                try:
                    await self._listen()
                except Unavailable:
                    await asyncio.sleep(_RETRY_SECONDS)
        except ForkyardError as error:
            news = error
        finally:
            for sandbox in list(self._waiting):
                self._tell(sandbox, news)

    async def _listen(self) -> None:
        try:
            async with contextlib.aclosing(self._transport.stream("Yard/WatchSilence", {})) as messages:
                async for message in messages:
                    if not message.get("unchanged"):
                        self._silent = frozenset(message.get("sandboxes", ()))
                        for sandbox in self._silent & self._waiting.keys():
                            self._tell(sandbox, True)
                    elif not self._waiting:
                        return
        finally:
            self._silent = frozenset()
