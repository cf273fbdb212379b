"""Connections for handles that were unpickled, and so have no client for anybody to open or close."""

from __future__ import annotations

import asyncio
import dataclasses
import functools
import os

import aiohttp

from ._gateway import Gateway
from ._transport import Settings, Transport, opened


class SharedTransport(Transport):
    """Keeps connections for each event loop, until that loop ends. A worker may well start one for each task."""

    def __init__(self, settings: Settings) -> None:
        super().__init__(settings, "")
        self._by_loop: dict[asyncio.AbstractEventLoop, tuple[Transport, asyncio.Task[None]]] = {}

    def _trust(self) -> bool:
        """It makes no connection itself, and the pickled name of a file may mean nothing here."""
        return True

    async def close(self) -> None:
        """Does nothing, as other handles may be using it."""

    def _gateway(self, url: str) -> Gateway:
        return self._of_this_loop()._gateway(url)

    def _open(self, pool: str = "") -> aiohttp.ClientSession:
        return self._of_this_loop()._open(pool)

    def _of_this_loop(self) -> Transport:
        loop = asyncio.get_running_loop()
        if loop not in self._by_loop:
            transport = Transport(*self._credentials())
            transport._shunned_until = self._shunned_until
            self._by_loop[loop] = transport, loop.create_task(self._close_at_end(transport))
        return self._by_loop[loop][0]

    def _credentials(self) -> tuple[Settings, str]:
        """Those of a client of the same gateways, if this process has one, and else the environment's."""
        for reference in reversed(opened.valuerefs()):  # a list, which other threads cannot change
            if (other := reference()) and other.settings.urls == self.settings.urls:
                return dataclasses.replace(self.settings, ca=other.settings.ca), other.api_key
        ca = os.environ.get("FORKYARD_CA", self.settings.ca)
        return dataclasses.replace(self.settings, ca=ca), os.environ.get("FORKYARD_API_KEY", "")

    async def _close_at_end(self, transport: Transport) -> None:
        try:
            await asyncio.Event().wait()
        except asyncio.CancelledError:  # as asyncio.run ends
            del self._by_loop[asyncio.get_running_loop()]
            await transport.close()
            raise


shared_transport = functools.cache(SharedTransport)
