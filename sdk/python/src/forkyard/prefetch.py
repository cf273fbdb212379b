"""Pulling many images."""

from __future__ import annotations

import asyncio
from collections.abc import Callable, Iterator

from ._transport import Transport
from ._wire import decode
from .errors import ForkyardError, Invalid, Unavailable
from .types import Image

#: A user name, and a password or token.
Login = tuple[str, str]

_AT_ONCE = 32


async def pull(transport: Transport, reference: str, auth: Login | None) -> Image:
    if auth is not None and (not isinstance(auth, tuple | list) or len(auth) != 2):
        raise Invalid("auth must be a pair: a user name, and a password or token")
    login = {"username": auth[0], "password": auth[1]} if auth else {}
    return decode(Image, await transport.call("Yard/PullImage", {"reference": reference, **login}))


class AsyncPrefetch:
    """Images that are being pulled, while the client stays open."""

    def __init__(
        self,
        transport: Transport,
        references: list[str],
        auth: Login | None,
        on_progress: Callable[[int, int], object] | None,
    ) -> None:
        self._transport, self._references, self._auth, self._on_progress = transport, references, auth, on_progress
        self._images: dict[str, Image] = {}
        self._failures: dict[str, ForkyardError] = {}
        self._unavailable_in_a_row = 0
        self._task = asyncio.create_task(self._run())
        transport.jobs.add(self._task)
        self._task.add_done_callback(transport.jobs.discard)

    def __repr__(self) -> str:
        return "<prefetch: {} of {} images>".format(*self.progress())

    def progress(self) -> tuple[int, int]:
        """Returns how many images are ready, and how many there are."""
        return len(self._images), len(self._references)

    async def wait(self) -> list[Image]:
        """Returns the images, in order, once all are ready.

        One failure stops no other, but an outage ends the job. The first is raised, with all in its `failures`.
        """
        await asyncio.wait([self._task])
        if not self._task.cancelled():
            self._task.result()
        stopped = Unavailable("the prefetch was stopped before this image; start it again")
        if failures := {r: self._failures.get(r, stopped) for r in self._references if r not in self._images}:
            first = next(iter(failures.values()))
            summary = f"{len(failures)} of {len(self._references)} images failed; {first}"
            whole = type(first)(summary, retry_after=first.retry_after)
            whole.failures = failures
            raise whole
        return [self._images[reference] for reference in self._references]

    async def cancel(self) -> None:
        """Asks for no more images. The cluster finishes those that it has begun."""
        self._task.cancel()
        await asyncio.wait([self._task])

    async def _run(self) -> None:
        left = iter(self._references)
        await asyncio.gather(*(self._work(left) for _ in range(_AT_ONCE)))

    async def _work(self, left: Iterator[str]) -> None:
        for reference in left:
            try:
                self._images[reference] = await pull(self._transport, reference, self._auth)
            except ForkyardError as error:
                self._failures[reference] = error
                self._unavailable_in_a_row += isinstance(error, Unavailable)
                if self._unavailable_in_a_row >= _AT_ONCE:
                    return
            else:
                self._unavailable_in_a_row = 0
                if self._on_progress:
                    self._on_progress(*self.progress())
