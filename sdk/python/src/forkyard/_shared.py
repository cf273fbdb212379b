"""Connections for handles that were unpickled, and so have no client for anybody to open or close."""

from __future__ import annotations

import asyncio
import dataclasses
import functools
import os
from collections.abc import Coroutine
from typing import Any, TypeVar

import aiohttp

from ._endings import Lasting
from ._gateway import Gateway
from ._silence import Silences
from ._transport import Settings, Transport, opened

T = TypeVar("T")


class SharedTransport(Transport):
    """Keeps connections for each event loop, until that loop ends. A worker may well start one for each task."""

    def __init__(self, settings: Settings) -> None:
        super().__init__(settings, "")
        self._by_loop: dict[asyncio.AbstractEventLoop, Transport] = {}

    def _trust(self) -> bool:
        """It makes no connection itself, and the pickled name of a file may mean nothing here."""
        return True

    async def close(self) -> None:
        """Does nothing, as other handles may be using it."""

    def is_open(self) -> bool:
        return self._of_this_loop().is_open()

    def see_through(self, work: Coroutine[Any, Any, T]) -> Lasting[T]:
        return self._of_this_loop().see_through(work)

    def silences(self) -> Silences:
        return self._of_this_loop().silences()

    def _gateway(self, url: str) -> Gateway:
        return self._of_this_loop()._gateway(url)

    def _open(self, pool: str = "") -> aiohttp.ClientSession:
        return self._of_this_loop()._open(pool)

    def _of_this_loop(self) -> Transport:
        loop = asyncio.get_running_loop()
        if loop not in self._by_loop:
            for ended in filter(lambda other: other.is_closed(), list(self._by_loop)):
                self._by_loop.pop(ended, None)
            self._by_loop[loop] = transport = Transport(*self._credentials())
            transport._shunned_until = self._shunned_until
        return self._by_loop[loop]

    def _credentials(self) -> tuple[Settings, str]:
        """Those of a client of the same gateways, if this process has one, and else the environment's."""
        for reference in reversed(opened.valuerefs()):  # a list, which other threads cannot change
            if (other := reference()) and other.settings.urls == self.settings.urls:
                return dataclasses.replace(self.settings, ca=other.settings.ca), other.api_key
        ca = os.environ.get("FORKYARD_CA", self.settings.ca)
        return dataclasses.replace(self.settings, ca=ca), os.environ.get("FORKYARD_API_KEY", "")


shared_transport = functools.cache(SharedTransport)
