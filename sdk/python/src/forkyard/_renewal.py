"""Renews a sandbox that its owner has yet to be given."""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable
from contextlib import suppress
from typing import TYPE_CHECKING

from ._transport import new_key
from .errors import ForkyardError

if TYPE_CHECKING:
    from .sandbox import AsyncSandbox


async def while_renewing(box: AsyncSandbox, ttl: str | None, work: Awaitable[None]) -> None:
    """Awaits `work`, and keeps the time to live from ending meanwhile. `ttl` is as the API spells it."""

    async def renew(seconds: float) -> None:
        while True:
            await asyncio.sleep(seconds / 3)
            with suppress(ForkyardError):  # the work's own calls report a sandbox that is gone
                await box._transport.call("Yard/Update", {"target": {"sandbox": box.id, "key": new_key()}, "ttl": ttl})

    if not ttl:
        return await work
    renewing = asyncio.create_task(renew(float(ttl.removesuffix("s"))))
    try:
        await work
    finally:
        renewing.cancel()
