"""Commands, whose output arrives exactly once however often its stream is cut."""

from __future__ import annotations

import asyncio
import codecs
import signal
import time
import warnings
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable
from contextlib import aclosing
from typing import TYPE_CHECKING, Any, Literal

from . import _input, _wire
from ._bounds import has_bound
from ._checksum import SEARCHED_OUTPUT, Checksum, Search, checksum
from ._endings import Lasting
from ._follower import STREAMS, Follower
from ._keys import derived_key
from ._transport import ON_THE_WAY, Delays, warn_if_untried
from ._wire import Message
from .errors import ForkyardError, Incompatible, Interrupted, Invalid, SandboxLost, Unavailable
from .types import Output, Result

if TYPE_CHECKING:
    from .sandbox import AsyncSandbox

OnText = Callable[[str], object]
#: Input that reaches its host within this many seconds has lost no time.
_ROUND_TRIP = 0.25


async def _call_back(output: AsyncGenerator[Output, None], callbacks: dict[str, OnText | None]) -> None:
    decoders = {stream: codecs.getincrementaldecoder("utf-8")("replace") for stream in STREAMS}
    async with aclosing(output):
        async for piece in output:
            if (callback := callbacks[piece.stream]) and (text := decoders[piece.stream].decode(piece.data)):
                callback(text)


def _seconds_on_host(exit: Message) -> float:
    """Returns how long after its start a command's exit was ready to be sent."""
    parts = exit.get("timing", {}).get("runUs", 0), exit["endingUs"], exit.get("stalled", {}).get("pauseUs", 0)
    return sum(map(int, parts)) / 1e6


class AsyncCommand:
    """A command in a sandbox. It outlives this handle, and carries on through pauses and in forks.

    `async for piece in command` yields its output as it comes.
    """

    def __init__(self, sandbox: AsyncSandbox, id: str) -> None:
        self.id = id
        #: Its process id inside the sandbox, once known.
        self.pid: int | None = None
        self._sandbox = sandbox
        self._output = {"stdout": bytearray(), "stderr": bytearray()}
        ignored = sandbox._transport.settings.replay_ignores
        self._searches = {stream: Search(ignored, SEARCHED_OUTPUT) for stream in STREAMS} if ignored else {}
        # How much of each was gone before anybody asked for it.
        self._skipped = {"stdout": 0, "stderr": 0}
        self._exit: Message | None = None
        # The length and the checksum of each, as far as callers have been given it before the end.
        self._given: tuple[tuple[int, int], ...] = ((0, 0), (0, 0))
        # The state of its sandbox that it was first seen in. After a loss or a rollback it is another command.
        self._generation: int = 0
        self._made = time.monotonic()
        # How much of the input that an earlier caller has sent is yet to be compared with this one's.
        self._uncompared = 0
        # When input was sent that is on its way, or was slow and may have come too late.
        self._input_sent: float | None = None
        # The sends that are under way, each with when it began.
        self._sending: dict[asyncio.Future[None], float] = {}
        # For how long its input was delayed in all, and the host's verdict if it heard that only after the end.
        self._input_delay = 0.0
        self._late_stalled: Message | None = None
        # Set once it has started, if somebody waits for that.
        self._started: asyncio.Event | None = None
        # Until when its host keeps all output for a first caller, and whether a fault has made one too late.
        self._awaited_until: float = 0
        self._missed_by_fault = False
        # When this handle heard that it had started, if a provider counts delays.
        self._heard_start = 0.0
        # Its host has said that it has a bound on lost time.
        self._is_bounded = False
        # Tells its host that a caller has gone on purpose.
        self._leaving: Lasting[None] | None = None

    def __repr__(self) -> str:
        return f"<Command {self.id} in {self._sandbox.id}>"

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy reads the output from its start."""
        state = {"pid": self.pid, "_generation": self._generation, "_is_bounded": self._is_bounded}
        return AsyncCommand, (self._sandbox, self.id), state

    async def __aiter__(self) -> AsyncIterator[Output]:
        async with aclosing(self._follow("Attach", {"command": self.id})) as pieces:
            async for piece in pieces:
                yield piece
        if self._is_bounded and (self._sending or self._late_stalled):
            await self.wait()

    async def wait(self, *, on_stdout: OnText | None = None, on_stderr: OnText | None = None) -> Result:
        """Waits for the command to end. The callbacks get the output that this handle has not yet seen."""
        return await self._finish("Attach", {"command": self.id}, on_stdout, on_stderr)

    async def send(self, data: bytes | str = b"", *, close: bool = False) -> None:
        """Writes to its terminal, or to the stdin that `keep_stdin` left open, and then closes that if asked."""
        data, pieces = _input.split(data)
        if pieces:
            async for piece in pieces:
                await self.send(piece)
        await self._send_input(data=_wire.encode(data), close=close)

    async def kill(self, signal: int = signal.SIGKILL) -> None:
        """Sends it a signal."""
        await self._call("Signal", signal=int(signal))

    async def resize(self, rows: int, cols: int) -> None:
        """Sets the size of its terminal."""
        await self._call("Resize", window={"rows": rows, "cols": cols})

    async def _call(self, method: str, key: str | None = None, /, **fields: Any) -> Message:
        generation = self._generation
        return await self._sandbox._call(f"Guest/{method}", 0, key, generation=generation, command=self.id, **fields)

    async def _send_input(self, key: str | None = None, /, **fields: Any) -> None:
        sent = self._input_sent = self._input_sent or time.monotonic()
        may_have_missed = False
        settled = asyncio.get_running_loop().create_future()
        self._sending[settled] = time.monotonic()
        try:
            answer = await self._call("Input", key, **fields)
            await self._report_delay(answer.get(ON_THE_WAY, 0))
            may_have_missed = fields["close"]  # which succeeds even after the end
        except (Invalid, Interrupted, Unavailable):  # the exit may have left just before this interrupted it
            may_have_missed = True
            raise
        finally:
            if not may_have_missed or time.monotonic() - sent < Delays.PROMPT:
                self._input_sent = None
            del self._sending[settled]
            settled.set_result(None)

    async def _report_delay(self, seconds: float) -> None:
        """Only the caller can know that input was slow to arrive. The host counts that as time that was lost."""
        if seconds > _ROUND_TRIP:
            self._input_delay += seconds
            answer = await self._call("Input", delayedUs=int(self._input_delay * 1e6))
            self._late_stalled = answer.get("stalled", self._late_stalled)

    async def _was_starved(self, exit: Message | None) -> bool:
        """Reports whether slow input has interrupted a command that had ended before its host heard of that."""
        if exit is None:
            return False
        sent, self._input_sent = self._input_sent, None
        if sent and exit.get("wantedInput") and not exit.get("stalled", {}).get("interrupted"):
            try:
                await self._call("Input", heldUs=int((time.monotonic() - sent) * 1e6))
            except Interrupted:
                return True
        if slow := [send for send, began in self._sending.items() if time.monotonic() - began > _ROUND_TRIP]:
            await asyncio.wait(slow)
        late, self._late_stalled = self._late_stalled, None
        if late is None:
            return False
        exit["stalled"] = late
        return bool(late.get("interrupted"))

    async def _feed(self, pieces: AsyncIterator[bytes], close: bool = True) -> None:
        """Sends its input until it takes no more. The sandbox compares what an earlier caller has sent already."""
        if self._started:
            await self._started.wait()
        offset, crc, piece = 0, 0, None
        while piece != b"":
            piece = await anext(pieces, b"")
            fields = {"data": _wire.encode(piece), "close": close and not piece, "offset": offset, "checksum": crc}
            try:
                await self._send_input(derived_key(self.id, offset), **fields)
            except Invalid as error:
                if f"the input of command {self.id} is closed" in str(error):  # as hosts of every release say it
                    return
                raise
            offset, crc = checksum(piece, (offset, crc))
            self._uncompared -= len(piece)
            if self._exit is not None and self._uncompared <= 0:
                return

    async def _kill_unless(self, fed: Awaitable[None], has_key: bool, end: asyncio.Future[Any] | None = None) -> None:
        """A command must not take part of its input for all of it, nor wait for the rest for ever.

        One with a key does wait, as a repeat sends the rest, and would take a kill for its result.
        """
        try:
            await fed
        except (Unavailable, SandboxLost):
            raise
        except Exception:
            if not has_key:
                await self.kill()
                if end:  # a signal is answered before it has had its effect
                    await asyncio.wait([end])
            raise

    async def _finish_fed(
        self, request: Message, pieces: AsyncIterator[bytes], on_stdout: OnText | None, on_stderr: OnText | None
    ) -> Result:
        self._started = asyncio.Event()
        feeding = asyncio.ensure_future(self._feed(pieces))
        ending = asyncio.ensure_future(self._finish("Exec", request | {"keepStdin": True}, on_stdout, on_stderr))
        try:
            await asyncio.wait([feeding, ending], return_when=asyncio.FIRST_COMPLETED)
            if not ending.done() or (self._uncompared > 0 and not ending.exception()):
                await self._kill_unless(feeding, "checkKey" in request, ending)
            if self._sending and ending.done() and not isinstance(ending.exception(), SandboxLost | Unavailable):
                await asyncio.wait(list(self._sending))  # its answer has its number, which a replay needs
            return await ending
        finally:
            feeding.cancel()
            ending.cancel()
            await asyncio.gather(feeding, ending, return_exceptions=True)

    async def _finish(
        self, method: str, request: Message, on_stdout: OnText | None, on_stderr: OnText | None
    ) -> Result:
        delays = self._sandbox._transport.delays
        try:
            if on_stdout or on_stderr:
                await _call_back(self._follow(method, request), {"stdout": on_stdout, "stderr": on_stderr})
            else:
                with Follower(self, method, request) as follower:
                    await follower.advance(to_output=False)
        except ForkyardError as error:
            if await self._was_starved(error._exit):
                return await self._finish("Attach", {"command": self.id}, None, None)
            error.stdout, error.stderr = (self._output[stream].decode(errors="replace") for stream in STREAMS)
            raise
        except asyncio.CancelledError:
            if delays and self.pid is None:
                delays.waited_since(self._made)
            elif delays:
                delays.abandoned.append(self.id)
            raise
        if await self._was_starved(self._exit):
            self._exit = None
            return await self._finish("Attach", {"command": self.id}, None, None)
        assert self._exit is not None
        if delays and method == "Exec" and "endingUs" in self._exit:
            delays.waited_since(self._heard_start + _seconds_on_host(self._exit))
        warn_if_untried(self._sandbox.id, self._exit.get("snapshot", {}))
        return self._result(self._exit)

    def _note_bound(self, request: Message, started: Message) -> None:
        """An older gateway or host drops the fields that it does not know, so only the answer shows that."""
        if "maxLostUs" in request and not self._is_bounded and not has_bound(started):
            raise Incompatible(
                f"command {self.id} was started without its max_lost, as a gateway or host is too old for that"
            )
        self._is_bounded |= has_bound(started)

    def _check_bound(self, exit: Message) -> None:
        if self._is_bounded and not has_bound(exit):
            error = Interrupted(
                f"command {self.id} has lost its max_lost: it was saved below level 4, or moved to an old host"
            )
            error._exit, error.result = exit, self._result(exit)
            raise error

    def _result(self, exit: Message) -> Result:
        if exit.get("outputCut"):
            warnings.warn(f"command {self.id}: {exit.get('hint')}", RuntimeWarning, stacklevel=2)
        return _wire.result(exit, bytes(self._output["stdout"]), bytes(self._output["stderr"]))

    def _add(self, stream: Literal["stdout", "stderr"], data: bytes) -> None:
        self._output[stream] += data
        if self._searches:
            self._searches[stream].add(data)

    def _checksum(self, stream: Literal["stdout", "stderr"]) -> Checksum:
        """Is for an output that has ended, and leaves out what a replay ignores."""
        return (self._searches[stream].final() if self._searches else None) or checksum(self._output[stream])

    def _received(self, stream: Literal["stdout", "stderr"]) -> int:
        return self._skipped[stream] + len(self._output[stream])

    async def _follow(self, method: str, request: Message) -> AsyncGenerator[Output, None]:
        with Follower(self, method, request) as follower:
            while output := await follower.advance(to_output=True):
                follower.note_progress()
                yield output
