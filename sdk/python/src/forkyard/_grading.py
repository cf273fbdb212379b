"""Grading in forks that nobody else holds, so that nothing is left of them however the call ends."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING, Any

from ._transport import Transport
from .errors import ForkyardError, Interrupted, Invalid, SandboxLost
from .grafts import Grafts, Source
from .types import Result

if TYPE_CHECKING:
    from .sandbox import AsyncSandbox, AsyncSnapshot

#: The errors after which a fresh fork may do better.
RETRIED = (Interrupted, SandboxLost)
#: What a client that dies has made expires after this many seconds.
TTL = 24 * 3600

log = logging.getLogger("forkyard")


def clean_up(transport: Transport, removal: Awaitable[object]) -> Awaitable[None]:
    """Starts a removal that outlives its caller's cancellation, and for which closing the client waits."""

    async def remove() -> None:
        try:
            await removal
        except ForkyardError as error:
            log.warning("a temporary sandbox, snapshot or image could not be removed: %s", error)

    return asyncio.shield(transport.see_through(remove()))


async def temporary_snapshot(box: AsyncSandbox, cleanup: contextlib.AsyncExitStack) -> AsyncSnapshot:
    """Takes a snapshot that `cleanup` deletes. A cancelled call may still be carried out, so it is left to finish."""
    taking = box._transport.see_through(box.snapshot(ttl=TTL))

    async def delete() -> None:
        await (await taking).delete()

    try:
        snapshot = await asyncio.shield(taking)
    except asyncio.CancelledError:
        clean_up(box._transport, delete())
        raise
    cleanup.push_async_callback(lambda: clean_up(box._transport, snapshot.delete()))
    return snapshot


async def grade(
    task: AsyncSnapshot,
    run: Callable[[AsyncSandbox], Awaitable[Result]],
    attempts: int,
    files: Grafts | None,
    mounts: Grafts | None,
    forking: dict[str, Any],
) -> Result:
    """Is `AsyncSnapshot.grade`."""
    if isinstance(attempts, bool) or not isinstance(attempts, int) or attempts < 1:
        raise Invalid(f"attempts is a whole number from 1 on, and not {attempts!r:.80}")
    async with contextlib.AsyncExitStack() as cleanup:
        taken: dict[str, AsyncSnapshot] = {}

        async def saved(source: Source) -> Source:
            box: Any = getattr(source, "_inner", source)
            if not hasattr(box, "snapshot"):
                return source
            if box.id not in taken:
                taken[box.id] = await temporary_snapshot(box, cleanup)
            return taken[box.id]

        async def all_saved(grafts: Grafts | None) -> Grafts:
            return {
                path: (await saved(value[0]), value[1]) if isinstance(value, tuple) else await saved(value)
                for path, value in (grafts or {}).items()
            }

        forking = forking | {"files": await all_saved(files), "mounts": await all_saved(mounts), "ttl": TTL}
        for _ in range(attempts - 1):
            try:
                return await _attempt(task, run, forking)
            except RETRIED as error:
                log.info("grading again in another fork of %s: %s", task.id, error)
        return await _attempt(task, run, forking)


async def _attempt(
    task: AsyncSnapshot, run: Callable[[AsyncSandbox], Awaitable[Result]], forking: dict[str, Any]
) -> Result:
    (grader,) = await task.fork(**forking)  # a fork that is cancelled undoes itself
    try:
        return await run(grader)
    finally:
        await clean_up(task._transport, grader.destroy())
