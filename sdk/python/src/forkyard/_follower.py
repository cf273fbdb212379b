"""The tries by which one caller follows a command."""

from __future__ import annotations

import asyncio
import binascii
import contextlib
import time
from typing import TYPE_CHECKING, Literal

from ._checksum import checksum
from ._history import EXEC, Ending, Progress
from ._transport import Stream
from ._wire import Message
from .errors import ForkyardError, Interrupted, LimitExceeded, Refused, SandboxLost, Unavailable
from .types import Output

if TYPE_CHECKING:
    from .command import AsyncCommand

STREAMS: tuple[Literal["stdout", "stderr"], ...] = ("stdout", "stderr")
#: A host keeps all output for three seconds from the start, so a caller who asks within these was in time.
_FIRST_CALLER_SECONDS = 2
#: As hosts of every release say it.
START_IS_GONE = "the start of its output is gone"


class Follower:
    """Fills a command's handle until the command ends or, if the request is for the background, until it starts.

    It is no generator, as asyncio registers each of those, and every command comes this way.
    """

    def __init__(self, command: AsyncCommand, method: str, request: Message) -> None:
        self._command, self._method, self._transport = command, f"Guest/{method}", command._sandbox._transport
        self._target = command._sandbox._target(command.id if method == "Exec" else None)
        self._target["generation"] = command._generation or self._target["generation"]
        self._request = dict(request, target=self._target)
        if "container" in request:
            self._target["container"] = self._request.pop("container")
        if "snapshot" in request:
            self._request["snapshotLabels"] = command._sandbox._client._run_labels
        self._call = command._sandbox._history.begin(EXEC, self._target, request) if method == "Exec" else None
        self._had_ended = command._exit is not None
        # One that only reads a job's output is not waiting for its end.
        self._awaits_end = "background" not in request
        self._attempts, self._repeated = self._transport.attempts(), False
        self._events: Stream | None = None
        # Output that is gone when it first gets through is then no fault of the command's.
        self._kept_away = time.monotonic() < command._awaited_until
        self._began = time.monotonic()
        if "background" in request and "checkKey" not in request:  # a key may find one that began long ago
            command._awaited_until = self._began + _FIRST_CALLER_SECONDS
        # These are its own, since several may follow one command at once.
        self._offsets: dict[str, int] = {stream: command._received(stream) for stream in STREAMS}

    def __enter__(self) -> Follower:
        if self._command._leaving:
            self._command._leaving.stop()
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        self._hang_up()
        self._remember(error)
        on_purpose = error is not None and not isinstance(error, ForkyardError)
        if on_purpose and "background" not in self._request and not self._has_enough():
            with contextlib.suppress(RuntimeError):  # its loop has gone
                if self._transport.is_open():
                    self._command._leaving = self._transport.see_through(self._leave())

    def _remember(self, error: BaseException | None) -> None:
        command = self._command
        if self._call:
            self._call.end(error)
        exit = error._exit if isinstance(error, ForkyardError) else command._exit
        was_refused = self._call and self._call.error
        if exit is not None and not self._had_ended:
            outputs = None if any(command._skipped.values()) else tuple(map(command._checksum, STREAMS))
            code, is_trusted = int(exit.get("code", 0)), not isinstance(error, Interrupted)
            seconds = int(exit.get("timing", {}).get("runUs", 0)) / 1e6
            ending = Ending(command.id, command._generation, code, outputs, is_trusted, seconds)
            command._sandbox._history.note_ending(ending)
            if "snapshot" in exit:
                command._sandbox._history.command_digest = exit["snapshot"]["digest"]
        elif exit is None and self._awaits_end and not isinstance(error, SandboxLost) and not was_refused:
            self.note_progress(has_given_up=True)

    def note_progress(self, has_given_up: bool = False) -> None:
        command = self._command
        if command._exit is not None:
            return
        given = zip(command._output.values(), command._given, strict=True)
        command._given = tuple(checksum(output[before[0] :], before) for output, before in given)
        seconds, is_unknown = time.monotonic() - command._made, has_given_up or any(command._skipped.values())
        progress = Progress(command.id, command._generation, command._given, seconds, is_unknown)
        command._sandbox._history.note_progress(progress)

    async def _leave(self) -> None:
        """Without this the host takes the caller for cut off, which is a fault, and keeps its turn in a shell."""
        may_overtake_its_script = self._command.pid is None and "shell" in self._request
        for pause in (0, 0.1, 0.5, 2, 10) if may_overtake_its_script else (0,):
            await asyncio.sleep(pause)
            await self._try_to_leave()

    async def _try_to_leave(self) -> None:
        request: Message = {"target": self._target, "command": self._command.id}
        request |= {"fromNow": True, "begun": True, "leave": True, "mayReturn": True}
        with contextlib.suppress(ForkyardError), Stream(self._transport, "Guest/Attach", request) as events:
            while await events.fill():
                while (event := events.take()) is not None:
                    if "started" in event:
                        return

    async def advance(self, to_output: bool) -> Output | None:
        """Returns the next new output if asked to, and None at the end."""
        self._awaits_end &= not to_output or self._call is not None
        with self._command._sandbox._open_call():
            return await self._advance(to_output)

    async def _advance(self, to_output: bool) -> Output | None:
        while True:
            if not self._events:
                if to_output and (missed := self._missed()):
                    return missed
                if self._has_enough():
                    return None
            try:
                events = self._events = self._events or self._try_again()
                while True:
                    while (event := events.take()) is not None:
                        if (output := self._note(event)) and to_output:
                            return Output(*output)
                    if not await events.fill():
                        break
                self._hang_up()
                if not self._has_enough():
                    raise Unavailable("the stream ended before the command did")
            except ForkyardError as error:
                self._hang_up()
                if isinstance(error, Unavailable) and self._has_enough():
                    continue
                await self._attempts.failed(self._excuse(error))
                self._repeated = True
                self._kept_away |= not (error._on_hold or error._own)

    def _missed(self) -> Output | None:
        """Returns output that another follower has received while this one had no stream."""
        command = self._command
        for stream in STREAMS:
            begins, self._offsets[stream] = self._offsets[stream], command._received(stream)
            if data := command._output[stream][max(begins - command._skipped[stream], 0) :]:
                return Output(stream, bytes(data))
        return None

    def _hang_up(self) -> None:
        if self._events:
            self._events.close()
            self._events = None

    def _has_enough(self) -> bool:
        return self._command._exit is not None or ("background" in self._request and self._command.pid is not None)

    def _try_again(self) -> Stream:
        command, request = self._command, self._request
        self._offsets = offsets = {"stdout": command._received("stdout"), "stderr": command._received("stderr")}
        if any(offsets.values()):
            request = request | {f"{stream}Offset": at for stream, at in offsets.items()}
            if any(command._skipped.values()):
                request["cut"] = True
        return Stream(self._transport, self._method, request)

    def _note(self, event: Message) -> tuple[Literal["stdout", "stderr"], bytes] | None:
        command = self._command
        # Every try is told of the start, and empty events only say that the gateway is waiting.
        if self._repeated and ("started" in event) == (command.pid is None):
            self._attempts.progressed()
        if "started" in event:
            self._note_start(event["started"])
        elif "exit" in event:
            command._check_bound(event["exit"])
            command._exit = event["exit"]
        else:
            for stream in STREAMS:
                if stream in event and (data := binascii.a2b_base64(event[stream])):
                    command._add(stream, data[command._received(stream) - self._offsets[stream] :])
                    self._offsets[stream] += len(data)
                    return stream, data
        return None

    def _note_start(self, started: Message) -> None:
        command = self._command
        # From here on a retry must find this very state, or it would run the command again.
        self._target["generation"] = command._generation = command._sandbox._observe(started)
        self._request["begun"] = True
        if self._call:
            command._sandbox._history.note_answer(self._call, started)
        if self._transport.delays and command.pid is None:
            self._transport.delays.waited_since(command._made + int(started.get("stalled", {}).get("ownUs", 0)) / 1e6)
        if command.pid is None:
            command._uncompared, command._heard_start = int(started.get("fed", 0)), time.monotonic()
        command.pid = started.get("pid", 0)
        command._note_bound(self._request, started)
        if command._started:
            command._started.set()
        for stream in STREAMS:
            if (begins := int(started.get(f"{stream}Offset", 0))) > self._offsets[stream]:
                assert self._events is not None
                command._missed_by_fault |= self._kept_away or self._events._gateway.hung_until > self._began
                self._offsets[stream] = begins
                command._skipped[stream] += max(0, begins - command._received(stream))

    def _excuse(self, error: ForkyardError) -> Unavailable:
        """Returns the reason for another try, or raises the error if it is final."""
        if isinstance(error, Unavailable):
            return error
        if isinstance(error, Refused) and self._repeated:
            return Unavailable(f"an earlier try may have started the command, and now {error}")
        if isinstance(error, Refused | SandboxLost):
            with self._command._sandbox._noting_loss(self._target):
                raise error
        if isinstance(error, LimitExceeded) and self._command._missed_by_fault and START_IS_GONE in str(error):
            exit, error = error._exit, Interrupted(f"{error}, and a fault kept this caller from that")
            error._exit = exit
        if error._exit is not None and not isinstance(error, Interrupted):
            self._command._check_bound(error._exit)
        if error._exit is not None or isinstance(error, Interrupted):
            result = self._command._result({"code": -1} if error._exit is None else error._exit)
            error.stalled, error.stalled_by = result.stalled, result.stalled_by
            if isinstance(error, Interrupted | LimitExceeded):
                error.result = result
        raise error
