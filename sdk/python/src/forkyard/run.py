"""A trainer's lease on all that it makes."""

from __future__ import annotations

import asyncio
import concurrent.futures
import contextlib
import logging
import math
import threading
from typing import TYPE_CHECKING

from ._transport import Transport, new_key
from ._wire import Message, duration, present
from .errors import ForkyardError, Invalid

if TYPE_CHECKING:
    from .client import AsyncClient

#: How long a trainer that is failing spends on saying so. Its lease lapses anyway.
_LEAVING_SECONDS = 5


class AsyncRun:
    """All sandboxes and snapshots with the label `run=NAME`; see `AsyncClient.run`."""

    def __init__(self, client: AsyncClient, name: str, lease: float, keep: float | None) -> None:
        if not 1 <= lease < math.inf:
            raise Invalid("a lease is a number of seconds, of at least one")
        self.name = name
        #: For `pause`, `resume` and the lists.
        self.labels = {"run": name}
        self._client = client
        self._interval = min(lease / 4, 60)
        self._renewal = present(name=name, lease=duration(lease), keep=duration(keep))

    def __repr__(self) -> str:
        return f"<Run {self.name}>"

    async def __aenter__(self) -> AsyncRun:
        if self._client._run_labels:
            raise Invalid(f"this client is in run {self._client._run_labels['run']!r}; give each run a client")
        self._client._run_labels = self.labels
        try:
            await self._send_renewal(self._client._transport)
        except BaseException:
            self._client._run_labels = {}
            raise
        self._left: concurrent.futures.Future[None] = concurrent.futures.Future()
        self._renewing = threading.Thread(target=lambda: asyncio.run(self._renew()), name="forkyard-run", daemon=True)
        self._renewing.start()
        return self

    async def __aexit__(self, failure: type[BaseException] | None, *_: object) -> None:
        client, ended = self._client, False
        try:
            if failure is None and not await self._was_paused():
                await client.destroy(labels=self.labels, snapshots=True)
                ended = True
        finally:
            client._run_labels = {}
            self._left.set_result(None)
            await asyncio.to_thread(self._renewing.join)
        if ended:
            await client._transport.call("Yard/ForgetRun", {"id": self.name, "key": new_key()})
            return
        with contextlib.suppress(ForkyardError, asyncio.TimeoutError):
            await asyncio.wait_for(self._send_renewal(client._transport, lease="0s"), _LEAVING_SECONDS)

    async def _send_renewal(self, transport: Transport, **changes: str) -> None:
        """Each answer lets the next renewal tell this trainer's lease from those of others in the run."""
        self._renewal["last"] = await transport.call("Yard/RenewRun", self._renewal | changes | {"key": new_key()})

    async def _was_paused(self) -> bool:
        """A sandbox that a `hold` has yet to pause counts. One that its host has put aside, unasked, does not."""
        request: Message = {"labels": self.labels, "pendingHolds": True}
        while True:
            answer = await self._client._transport.call("Yard/ListSandboxes", request)
            for box in answer.get("sandboxes", ()):
                if box.get("onHold") or (box["state"] == "PAUSED" and not box.get("displaced")):
                    return True
            if not (page := answer.get("nextPage")):
                return False
            request = request | {"page": page}

    async def _renew(self) -> None:
        """Has its own thread and connections, as a training step may block the trainer's event loop for long."""
        transport = Transport(*self._client._transport._credentials())

        async def for_ever() -> None:
            while True:
                await asyncio.sleep(self._interval)
                try:
                    await self._send_renewal(transport)
                except ForkyardError as error:
                    logging.getLogger("forkyard").warning("the lease of run %s was not renewed: %s", self.name, error)

        renewing = asyncio.create_task(for_ever())
        await asyncio.wrap_future(self._left)
        renewing.cancel()
        await asyncio.wait([renewing])
        await transport.close()
