"""Commands, whose output arrives exactly once however often its stream is cut."""

from __future__ import annotations

import asyncio
import base64
import codecs
import signal
import time
import warnings
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import aclosing
from typing import TYPE_CHECKING, Any, Literal

from . import _wire
from ._transport import warn_if_untried
from ._wire import Message
from .errors import ForkyardError, Interrupted, LimitExceeded, Refused, SandboxLost, Unavailable
from .types import Output, Result

if TYPE_CHECKING:
    from .sandbox import AsyncSandbox

OnText = Callable[[str], object]
_STREAMS: tuple[Literal["stdout", "stderr"], ...] = ("stdout", "stderr")


class AsyncCommand:
    """A command in a sandbox. It outlives this handle, and carries on through pauses and in forks.

    `async for piece in command` yields its output as it comes.
    """

    def __init__(self, sandbox: AsyncSandbox, id: str) -> None:
        self.id = id
        #: Its process id inside the sandbox, once known.
        self.pid: int | None = None
        self._sandbox = sandbox
        self._output = {stream: bytearray() for stream in _STREAMS}
        # How much of each was gone before anybody asked for it.
        self._skipped = dict.fromkeys(_STREAMS, 0)
        self._exit: Message | None = None
        # The state of its sandbox that it was first seen in. After a loss or a rollback it is another command.
        self._generation = 0
        self._made = time.monotonic()

    def __repr__(self) -> str:
        return f"<Command {self.id} in {self._sandbox.id}>"

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy reads the output from its start."""
        return AsyncCommand, (self._sandbox, self.id), {"pid": self.pid, "_generation": self._generation}

    async def __aiter__(self) -> AsyncIterator[Output]:
        async with aclosing(self._follow("Attach", {"command": self.id})) as pieces:
            async for piece in pieces:
                yield piece

    async def wait(self, *, on_stdout: OnText | None = None, on_stderr: OnText | None = None) -> Result:
        """Waits for the command to end. The callbacks get the output that this handle has not yet seen."""
        return await self._finish("Attach", {"command": self.id}, on_stdout, on_stderr)

    async def send(self, data: bytes | str = b"", *, close: bool = False) -> None:
        """Writes to its terminal, or to the stdin that `keep_stdin` left open, and then closes that if asked."""
        await self._sandbox._call("Guest/Input", command=self.id, data=_wire.encode(data), close=close)

    async def kill(self, signal: int = signal.SIGKILL) -> None:
        """Sends it a signal."""
        await self._sandbox._call("Guest/Signal", command=self.id, signal=int(signal))

    async def resize(self, rows: int, cols: int) -> None:
        """Sets the size of its terminal."""
        await self._sandbox._call("Guest/Resize", command=self.id, window={"rows": rows, "cols": cols})

    async def _finish(
        self, method: str, request: Message, on_stdout: OnText | None, on_stderr: OnText | None
    ) -> Result:
        callbacks = {"stdout": on_stdout, "stderr": on_stderr}
        decoders = {stream: codecs.getincrementaldecoder("utf-8")("replace") for stream in _STREAMS}
        delays = self._sandbox._transport.delays
        try:
            async with aclosing(self._follow(method, request)) as pieces:
                async for piece in pieces:
                    if (callback := callbacks[piece.stream]) and (text := decoders[piece.stream].decode(piece.data)):
                        callback(text)
        except ForkyardError as error:
            error.stdout, error.stderr = (self._output[stream].decode(errors="replace") for stream in _STREAMS)
            raise
        except asyncio.CancelledError:
            if delays and self.pid is None:
                delays.waited_since(self._made)
            elif delays:
                delays.abandoned.append(self.id)
            raise
        assert self._exit is not None
        warn_if_untried(self._sandbox.id, self._exit.get("snapshot", {}))
        return self._result(self._exit)

    def _result(self, exit: Message) -> Result:
        if exit.get("outputCut"):
            warnings.warn(f"command {self.id}: {exit.get('hint')}", RuntimeWarning, stacklevel=2)
        return _wire.result(exit, bytes(self._output["stdout"]), bytes(self._output["stderr"]))

    def _received(self, stream: Literal["stdout", "stderr"]) -> int:
        return self._skipped[stream] + len(self._output[stream])

    async def _follow(self, method: str, request: Message) -> AsyncGenerator[Output, None]:
        """Yields new output until the command ends or, if the request is for the background, until it starts."""
        transport, target = self._sandbox._transport, self._sandbox._target()
        target["generation"] = self._generation or target["generation"]
        if method == "Exec":
            target["key"] = self.id
        attempts, repeated = transport.attempts(), False
        while self._exit is None:
            # The offsets are this stream's own, since several may follow one command at once.
            offsets = {stream: self._received(stream) for stream in _STREAMS}
            message = {**request, "target": target, **{f"{stream}Offset": at for stream, at in offsets.items()}}
            if any(self._skipped.values()):
                message["cut"] = True
            try:
                async with aclosing(transport.stream(f"Guest/{method}", message)) as events:
                    async for event in events:
                        # Every try is told of the start, and empty events only say that the gateway is waiting.
                        if ("started" in event) == (self.pid is None):
                            attempts.progressed()
                        if "started" in event:
                            # From here on a retry must find this very state, or it would run the command again.
                            target["generation"] = self._generation = self._sandbox._observe(event["started"])
                            if transport.delays and self.pid is None:
                                own = int(event["started"].get("stalled", {}).get("ownUs", 0)) / 1e6
                                transport.delays.waited_since(self._made + own)
                            self.pid = event["started"].get("pid", 0)
                            request = {**request, "begun": True}
                            for stream in _STREAMS:
                                offsets[stream] = max(offsets[stream], int(event["started"].get(f"{stream}Offset", 0)))
                                self._skipped[stream] += max(0, offsets[stream] - self._received(stream))
                        self._exit = event.get("exit", self._exit)
                        for stream in _STREAMS:
                            if data := base64.b64decode(event.get(stream, "")):
                                self._output[stream] += data[self._received(stream) - offsets[stream] :]
                                offsets[stream] += len(data)
                                yield Output(stream, data)
                raise Unavailable("the stream ended before the command did")
            except Unavailable as error:
                if self._exit is not None or (request.get("background") and self.pid is not None):
                    return
                await attempts.failed(error)
                repeated = True
            except Refused as error:
                if not repeated:
                    raise
                await attempts.failed(Unavailable(f"an earlier try may have started the command, and now {error}"))
            except SandboxLost:
                with self._sandbox._noting_loss(target):
                    raise
            except ForkyardError as error:
                if error._exit is not None or isinstance(error, Interrupted):
                    result = self._result({"code": -1} if error._exit is None else error._exit)
                    error.stalled = result.stalled
                    if isinstance(error, Interrupted | LimitExceeded):
                        error.result = result
                raise
