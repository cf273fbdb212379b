"""What a client has yet to do when its caller has gone, or its event loop ends."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Awaitable, Callable
from typing import Any, TypeVar

T = TypeVar("T")
#: For how many seconds the closing of a client, or the end of its loop, waits for lasting tasks.
PATIENCE = 3


class Lasting(asyncio.Task[T]):
    """A task that tidies up after a caller. `asyncio.run` cancels all tasks as it ends, and so waits for this one."""

    def cancel(self, msg: Any = None) -> bool:
        self.get_loop().call_later(PATIENCE, self.stop)
        return not self.done()

    def stop(self) -> bool:
        """Cancels it at once."""
        return super().cancel()


def at_end_of_loop(close: Callable[[], Awaitable[None]]) -> object:
    """Has the running loop await `close` once its tasks have ended, or once the result is dropped."""

    async def wait() -> AsyncGenerator[None, None]:
        try:
            yield
        finally:
            await close()

    waiting = wait()
    with contextlib.suppress(StopIteration):  # a loop closes the generators that have begun in it
        waiting.asend(None).send(None)
    return waiting
