"""How a provider takes a trial through the loss of its host, if FORKYARD_RECOVER=replay asks for that."""

from __future__ import annotations

import asyncio
import contextlib
import os
import time
from typing import TYPE_CHECKING

from ._grading import RETRIED, log, temporary_snapshot
from ._retries import Call
from .errors import ForkyardError, Interrupted, Invalid, SandboxLost
from .sandbox import AsyncSandbox
from .types import Result

if TYPE_CHECKING:
    from ._container import Trial

_MOST_RECOVERIES = 3


class TrialRecovery:
    """That of one trial."""

    def __init__(self) -> None:
        # Off, as it runs an agent's commands a second time. It saves the trials of a dead host that replay alike.
        # Turn it on for tasks with no network. See journal/recover.md.
        text = os.environ.get("FORKYARD_RECOVER", "")
        if text not in ("", "replay"):
            raise Invalid(f"FORKYARD_RECOVER is `replay` or empty, and not {text!r}")
        self._left = _MOST_RECOVERIES if text else 0
        #: False while the last save lacks the trial's start, or holds an outside connection, which a fork resets.
        self.is_possible = True

    async def save_start(self, trial: Trial) -> None:
        """Saves what a trial's start has done, which no replay could: gateways start containers, and probes vary."""
        if self._left == 0:
            return
        try:
            async with contextlib.AsyncExitStack() as cleanup:
                trial.note_save(await temporary_snapshot(trial.box, cleanup))
        except RETRIED:
            raise
        except ForkyardError as error:
            log.warning("sandbox %s cannot be recovered, as its start is not saved: %s", trial.box.id, error)
            self.is_possible = False

    def around(self, trial: Trial, call: Call, grading: bool) -> Call:
        """A grader that is interrupted has had its own retries."""
        faults = (SandboxLost,) if grading else (SandboxLost, Interrupted)
        return (lambda _: self._call(trial, call, faults)) if self._left else call

    async def _call(self, trial: Trial, call: Call, faults: tuple[type[ForkyardError], ...]) -> Result:
        while self._left > 0:
            box, began = trial.box, time.monotonic()
            watching = asyncio.create_task(self._recover_if_silent(box))
            try:
                return await call(box)
            except faults as fault:
                if not self.is_possible:
                    raise
                try:
                    await self._go_on(trial, box, began)
                except ForkyardError as error:
                    log.warning("sandbox %s is not recovered: %s", box.id, error)
                    raise fault from error
            finally:
                watching.cancel()
        return await call(trial.box)

    async def catch_up(self, trial: Trial) -> None:
        """Is for a recovery that began just as the last command ended."""
        if self._left > 0 and await trial.box._recovery.settled():
            await self._go_on(trial, trial.box, time.monotonic())

    async def _go_on(self, trial: Trial, box: AsyncSandbox, began: float) -> None:
        heir = await box.recover(replay=True)
        if trial.box is box:
            log.warning("going on in sandbox %s, after a replay of sandbox %s", heir.id, box.id)
            self._left -= 1
            trial.go_on_in(heir, time.monotonic() - began)

    async def _recover_if_silent(self, box: AsyncSandbox) -> None:
        """That ends the open call, which then finds the same recovery. If it is refused, the call waits on."""
        with contextlib.suppress(ForkyardError):
            if await box.wait_until_silent() and self.is_possible:
                await box._recovery.run(box, replay=True, hands_over=False)
