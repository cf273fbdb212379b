"""How a provider repeats a grader's command that has lost time, in place of failing its whole trial.

A command is repeated only from the state in which it first began, and only if no other call has used the sandbox since.
The first attempt runs in the trial's own sandbox, so a grade that loses no time depends on no restore.
See journal/strict-grading.md.
"""

from __future__ import annotations

import contextlib
import os
import time
from collections.abc import Awaitable, Callable, Iterator
from typing import TYPE_CHECKING

from ._grading import RETRIED, log, temporary_snapshot
from .errors import ForkyardError, Invalid
from .sandbox import AsyncSandbox, AsyncSnapshot
from .types import Result

if TYPE_CHECKING:
    from ._container import Trial

Call = Callable[[AsyncSandbox], Awaitable[Result]]

#: A sandbox that has written more bytes is graded once, as saving it would take too much of a grader's time limit.
_MOST_SAVED = 1 << 30


class GraderRetries:
    """Those of one trial."""

    def __init__(self) -> None:
        text = os.environ.get("FORKYARD_GRADING_ATTEMPTS") or "3"
        if not text.isdecimal() or int(text) < 1:
            raise Invalid(f"FORKYARD_GRADING_ATTEMPTS is a whole number from 1 on, and not {text!r}")
        self._attempts = int(text)
        #: The seconds spent on snapshots, forks and failed attempts. They do not excuse an agent's earlier timeout.
        self.delay = 0.0

    def around(self, trial: Trial, call: Call) -> Call:
        return lambda _: self._call(trial, call)

    async def _call(self, trial: Trial, call: Call) -> Result:
        calls = trial.calls
        async with contextlib.AsyncExitStack() as cleanup:
            with self._delaying(time.monotonic()):
                before = await self._snapshot(trial, cleanup)
            for _ in range(self._attempts - 1):
                began = time.monotonic()
                try:
                    return await call(trial.box)
                except RETRIED as error:
                    if before is None or trial.calls != calls:
                        raise
                    log.warning("grading again in a fork of sandbox %s: %s", trial.box.id, error)
                    with self._delaying(began):
                        await trial.go_on_in_fork(before.id)
                    if trial.calls != calls:  # what that call did has gone with the old sandbox
                        raise
            return await call(trial.box)

    async def _snapshot(self, trial: Trial, cleanup: contextlib.AsyncExitStack) -> AsyncSnapshot | None:
        """Returns None for a sandbox that is in use, is large or cannot be forked whole. That is graded once."""
        if self._attempts == 1 or trial.open_calls > 1:
            return None
        usage = (await trial.review_before_fork()).usage
        if usage and usage.disk_bytes + usage.private_bytes > _MOST_SAVED:
            return None
        try:
            snapshot = trial.note_save(await temporary_snapshot(trial.box, cleanup))
        except RETRIED:
            raise
        except ForkyardError as error:
            log.info("sandbox %s is graded with no retry: %s", trial.box.id, error)
            return None
        return None if snapshot._outside else snapshot

    @contextlib.contextmanager
    def _delaying(self, began: float) -> Iterator[None]:
        try:
            yield
        finally:
            self.delay += time.monotonic() - began
