"""Commands that each carry on from the last."""

from __future__ import annotations

import asyncio
import os
from typing import TYPE_CHECKING, Any

from ._bounds import encode_bound
from ._input import Input
from ._wire import Message
from .command import OnText
from .types import LossBound, Result

if TYPE_CHECKING:
    from .sandbox import AsyncSandbox


class AsyncShell:
    """A shell that keeps its directory, variables, functions, aliases, options, umask and resource limits.

    They are part of the sandbox's state, so its forks have them, under the same name.
    Jobs, traps and open files are not kept: what `&` starts runs on, but a later `wait` does not know it.
    """

    def __init__(self, sandbox: AsyncSandbox, name: str, first: Message) -> None:
        self.name = name
        self._sandbox = sandbox
        self._first = first
        # By process, as a forked one may inherit a lock that is held.
        self._turns: dict[int, asyncio.Lock] = {}

    def __repr__(self) -> str:
        return f"<Shell {self.name} in {self._sandbox.id}>"

    def __reduce__(self) -> tuple[Any, ...]:
        return AsyncShell, (self._sandbox, self.name, self._first)

    async def run(
        self,
        script: str,
        *,
        timeout: float | None = None,
        max_lost: float | LossBound | None = None,
        stdin: Input = b"",
        key: str | None = None,
        keep: tuple[int, int] | None = None,
        on_stdout: OnText | None = None,
        on_stderr: OnText | None = None,
        logged: bool = True,
    ) -> Result:
        """Is `AsyncSandbox.exec` in this shell, one at a time.

        `exit` ends only the script. One that is killed, as at its timeout, leaves the shell as it was before.
        """
        fields = self._first | {"shell": self.name, "unlogged": not logged} | encode_bound(max_lost)
        async with self._turns.setdefault(os.getpid(), asyncio.Lock()):
            return await self._sandbox._exec(script, timeout, stdin, key, keep, on_stdout, on_stderr, fields)
