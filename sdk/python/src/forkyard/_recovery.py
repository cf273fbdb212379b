"""`AsyncSandbox.recover`: a new sandbox in place of an old one, and the replay of what its saved state lacks."""

from __future__ import annotations

import asyncio
import sys
import time
from collections import deque
from contextlib import suppress
from dataclasses import replace
from typing import TYPE_CHECKING, Any

from ._checksum import Checksum, checksum
from ._endings import Lasting
from ._follower import STREAMS
from ._history import EXEC, READ, READ_ERRORS, Call, Ending, Losses, Progress, Read, SavedState, now
from ._renewal import while_renewing
from ._transport import new_key, warn
from ._wire import Message, duration, present
from .command import AsyncCommand
from .errors import Diverged, ForkyardError, Incompatible, Interrupted, Invalid, NotFound, SandboxLost, Unavailable

if TYPE_CHECKING:
    from .sandbox import AsyncSandbox

#: How many seconds a recovery waits for room by default.
QUEUE = 60.0
#: A recovery whose new sandbox meets a fault begins again in another, up to this many times in all.
_TRIES = 3
#: Output that a caller had seen after some seconds must come again within so many times that, and the time to queue.
_SLOWEST = 4
#: In that time a replay looks this often whether its sandbox is paused, which begins the time again.
_LOOKS = 16
#: After this many seconds, a file gets a time in another second, whatever its host's clock says.
_NEXT_SECOND = 1.02
#: These tell of the first run's own delays, or would save in the midst of a replay.
_NOT_REPLAYED = ("snapshot", "heldUs", "delayedUs")


class OpenCall:
    """A wait for the cluster, which ends as SandboxLost once its sandbox is recovered. It must not span a yield."""

    __slots__ = ("_recovery", "_task", "_is_ended")

    def __init__(self, recovery: Recovery) -> None:
        self._recovery, self._is_ended = recovery, False

    def __enter__(self) -> None:
        if self._recovery.heir:
            raise self._recovery.loss()
        self._task = asyncio.current_task()
        self._recovery.open_calls.add(self)

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        self._recovery.open_calls.discard(self)
        if self._is_ended and isinstance(error, asyncio.CancelledError):
            if sys.version_info >= (3, 11) and self._task and self._task.uncancel():
                return  # its caller has cancelled it too
            raise self._recovery.loss() from None
        # Its host may hear of a recovery before this client does.
        if isinstance(error, NotFound) and self._recovery.may_have_heir and "there is no sandbox" in str(error):
            raise self._recovery.loss() from error

    def end(self) -> None:
        task = self._task
        self._is_ended = task.stop() if isinstance(task, Lasting) else bool(task and task.cancel())


class Recovery:
    """One handle's."""

    def __init__(self) -> None:
        self.open_calls: set[OpenCall] = set()
        #: The sandbox that has replaced this one, and whether a caller has been given it.
        self.heir: AsyncSandbox | None = None
        self.is_handed_over = False
        #: Whether the fork that makes one is under way, or has ended undecided.
        self.may_have_heir = False
        self.has_forwarded = False
        self._key = ""
        self._ttl: str | None = None
        # The heir's Saved, and what that state lacks, once an heir has answered.
        self._saved: Message = {}
        self._losses: Losses | None = None
        # The digest of the state that a recovery has given this sandbox, if that has a harmed background job.
        self._harmed_save = ""
        self._task: asyncio.Task[AsyncSandbox] | None = None
        self._replays = False

    def loss(self) -> SandboxLost:
        heir = self.heir.id if self.heir else "another"
        return SandboxLost(f"the sandbox has been recovered as {heir}, which `recover` returns")

    def is_under_way(self) -> bool:
        return bool(self._task and not self._task.done())

    async def run(self, old: AsyncSandbox, replay: bool, queue: float = QUEUE, hands_over: bool = True) -> AsyncSandbox:
        """All callers share one recovery, which goes on if they are cancelled."""
        if replay and (self.has_forwarded or old._history.network_changed):
            raise Invalid(f"sandbox {old.id} has had a network or a forwarded port, so its calls must not run twice")
        if not self._task or (self._task.done() and not self._losses and not self.is_handed_over):
            old._history.note_recovery()
            self._task, self._replays = old._transport.see_through(self._recover(old, replay, queue)), replay
            self._task.add_done_callback(lambda task: task.cancelled() or task.exception())
        if replay and not self._replays:
            raise Invalid(f"sandbox {old.id} has been recovered without a replay")
        try:
            if self._task.cancelled():
                raise Diverged(f"the replay of {old.id} was cut short, as its client or its event loop has ended")
            heir = await asyncio.shield(self._task)
        except ForkyardError:
            if replay or not self.heir:
                raise
            heir = self.heir
        self.is_handed_over |= hands_over
        return heir

    async def settled(self) -> AsyncSandbox | None:
        """Returns the heir, once any recovery that is under way has made one."""
        if self._task and self.is_under_way():
            await asyncio.wait([self._task])
        return self.heir

    async def _recover(self, old: AsyncSandbox, replay: bool, queue: float) -> AsyncSandbox:
        idle = old._history.idle_seconds()
        if not (heir := self.heir):
            await self._check_worthwhile(old)
            heir = await self._replace(old, replay, queue)
        losses, tries_left = old._history.losses(old.generation, SavedState()), _TRIES
        while True:
            heir.lost_calls, tries_left = losses.calls, tries_left - 1
            try:
                losses = self._losses = self._losses or await self._compare(old, heir)
                heir.lost_calls = losses.calls
                if replay and losses.obstacle:
                    raise Diverged(f"sandbox {old.id} cannot be replayed: {losses.obstacle}")
                if replay:
                    await while_renewing(heir, self._ttl, _Replay(heir, queue).run(losses, idle))
                return heir
            except Diverged:
                raise
            except (Interrupted, SandboxLost):
                if not tries_left:
                    raise
                spoilt = heir._recovery
                heir = self.heir = await spoilt._replace(heir, replay, queue)
                if spoilt._saved["digest"] != self._saved["digest"]:  # it was saved in the midst of the replay
                    heir.lost_calls = losses.calls
                    raise

    async def _compare(self, old: AsyncSandbox, heir: AsyncSandbox) -> Losses:
        listing = await heir._list_commands()
        origin = listing.get("startedFrom", {})
        is_own = origin.get("sandbox") == old.id
        count = int(origin.get("count", 0)) if is_own else 0
        # A host of 0.3.0 says only what is running by now.
        running = [*origin.get("running", ()), *(command["command"] for command in listing.get("commands", ()))]
        state = SavedState(
            count=None if origin.get("sandbox") == heir.id else count,  # the heir may have been paused already
            digest=self._saved["digest"],
            running=frozenset(running),
            has_files_only=is_own and "filesOnly" in self._saved,
            is_harmed="harmed" in origin,
        )
        if state.is_harmed:
            heir._recovery._harmed_save = state.digest
        losses = old._history.losses(old.generation, state)
        if losses.lacks_processes:
            warn([(heir.id, f"it has the last saved files of sandbox {old.id}, and none of its processes")])
        return losses

    async def _check_worthwhile(self, old: AsyncSandbox) -> None:
        """Ends a loop of recoveries in which each new sandbox would be interrupted for the same fault."""
        if not self._harmed_save or self._key:
            return
        info = await old.info()
        if info.state != "lost" and info.saved.digest == self._harmed_save:
            raise Invalid(
                f"the last save of sandbox {old.id} has a harmed background job, so another recovery would be "
                "interrupted too; go on in this sandbox, or drop the rollout"
            )

    async def _replace(self, old: AsyncSandbox, replay: bool, queue: float) -> AsyncSandbox:
        replaces = {"sandbox": old.id, "generation": old.generation, "forwarded": self.has_forwarded}
        self._key = self._key or new_key()  # a later call finds what one that was given up has made
        request = present(replaces=replaces | {"toReplay": replay}, key=self._key, queue=duration(queue))
        self.may_have_heir = True
        try:
            (child,) = (await old._transport.call("Yard/Fork", request, slow=queue))["sandboxes"]
        except ForkyardError as error:
            self.may_have_heir = isinstance(error, Unavailable)
            if isinstance(error, Invalid) and "name a snapshot or an image" in str(error):
                raise Incompatible("the gateway runs an older release, which cannot recover a sandbox") from error
            raise
        heir = self.heir = old._client.sandbox(child["id"])
        heir._adopt(child)
        self._saved, self._ttl = child["saved"], child.get("ttl")
        heir._history.note_start(self._saved["digest"])
        for call in self.open_calls:
            call.end()
        old._transport.silences().forget(old.id)
        return heir


class _Patience:
    """So many seconds, which begin again whenever a look finds the sandbox paused. A call that waits costs one look."""

    def __init__(self, heir: AsyncSandbox, seconds: float) -> None:
        self._heir, self.step, self._looks_left = heir, seconds / _LOOKS, _LOOKS
        self._next_look = time.monotonic() + self.step

    async def is_up(self) -> bool:
        if self._looks_left and time.monotonic() >= self._next_look:
            self._looks_left = _LOOKS if (await self._heir.info()).state == "paused" else self._looks_left - 1
            self._next_look = time.monotonic() + self.step
        return not self._looks_left


class _Replay:
    """Begins the calls in the order in which they took effect, each after what its caller had seen before it."""

    def __init__(self, heir: AsyncSandbox, queue: float) -> None:
        self._heir, self._queue = heir, queue
        self._following: dict[str, tuple[AsyncCommand, asyncio.Task[Any]]] = {}
        self._names: dict[str, str] = {}
        #: The moments of the reads that the saved state may be past, and of those that it has turned out to be past.
        self._maybe_saved: set[int] = set()
        self._saved: set[int] = set()

    async def run(self, losses: Losses, idle: float) -> None:
        """`idle` is the gap between the last call and the recovery."""
        seen, last = deque(losses.seen), 0.0
        self._maybe_saved = _earlier_answers(losses)
        began = time.monotonic() if losses.is_own_save else 0
        try:
            for call in (*losses.replay, None):
                while seen and (not call or seen[0].at < call.began):
                    await self._await(event := seen.popleft())
                    last = time.monotonic() if isinstance(event, Ending) else last
                # Python's bytecode goes by whole seconds, so files must not get closer times than they had.
                await _sleep_until(last + min(call.gap if call else idle, _NEXT_SECOND))
                await self._await_jobs(last or began, call.gap if call else losses.last_gap or idle)
                if call:
                    await self._make(call)
                    last = time.monotonic()
        finally:
            tasks = [task for _, task in self._following.values()]
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _await_jobs(self, last: float, gap: float) -> None:
        """Repeats the rest of a wait while a program has work in it, as the caller may have waited for that."""
        left = last + min(gap, max(self._queue, QUEUE)) - time.monotonic()
        if last and left > 0:
            target = self._heir._target() | {"awaitJobsUs": int(left * 1e6)}
            await self._heir._transport.call("Guest/ListCommands", target, slow=left)

    async def _make(self, call: Call) -> None:
        request = {name: value for name, value in call.request.items() if name not in _NOT_REPLAYED}
        failure: ForkyardError | None = None
        try:
            if call.method == EXEC:
                await self._start(call, request | {"replayed": True})
            elif call.method != "Guest/Input" or request.get("data") or request.get("close"):
                await self._heir._call(call.method, 0, call.key, **request)
        except (Interrupted, SandboxLost, Unavailable):
            raise
        except ForkyardError as error:
            failure = error
        if (failure and type(failure)) != call.error:
            was = call.error.__name__ if call.error else "no error"
            raise Diverged(f"{call} gave {was}, and its replay {failure!r}") from failure

    async def _start(self, call: Call, request: Message) -> None:
        command = AsyncCommand(self._heir, call.key)
        self._names[call.key] = str(call)
        if "background" in request:
            await self._heir._start(request, call.key)
            return
        command._started = asyncio.Event()
        task = asyncio.create_task(command._finish("Exec", request, None, None))
        task.add_done_callback(lambda _, started=command._started: started.set())  # type: ignore[misc]
        await command._started.wait()
        if command.pid is None:
            await task
        self._following[call.key] = command, task

    async def _await(self, seen: Ending | Progress | Read) -> None:
        if isinstance(seen, Read):
            return await self._await_read(seen)
        if seen.command not in self._following:
            command = AsyncCommand(self._heir, seen.command)
            self._following[seen.command] = command, asyncio.create_task(command.wait(on_stdout=_discard))
        name = self._names.get(seen.command, f"command {seen.command}")
        await (self._await_end(seen, name) if isinstance(seen, Ending) else self._await_output(seen, name))

    async def _await_read(self, read: Read) -> None:
        """Makes it until it gives what it gave. The heir remembers only that answer, as its caller saw no other."""
        heir, patience = self._heir, _Patience(self._heir, _SLOWEST * read.seconds + self._queue)
        while read.at not in self._saved:
            probe = type(heir)(heir._client, heir.id)
            probe.generation, probe.host = heir.generation, heir.host
            with suppress(*READ_ERRORS):
                if read.method == READ:
                    async for _ in probe._read_pieces(**read.request):
                        pass
                else:
                    await probe._call(read.method, **read.request)
            if any(new.request == read.request and new.answer == read.answer for new in probe._history.reads):
                return heir._history.note_read(read.method, read.request, heir.generation, read.answer)
            if (is_late := await patience.is_up()) and read.at in self._maybe_saved:
                self._saved = self._maybe_saved
            elif is_late:
                name = f"{read.method.removeprefix('Guest/')} {read.request.get('path', '')}"
                raise Diverged(f"the replay of {name} has not given what its caller had seen")
            await asyncio.sleep(0.01)

    async def _await_output(self, progress: Progress, name: str) -> None:
        command, task = self._following[progress.command]
        patience = _Patience(self._heir, _SLOWEST * progress.seconds + self._queue)
        for (stream, output), was in zip(command._output.items(), progress.outputs, strict=True):
            while len(output) < was[0] and not task.done() and not await patience.is_up():
                await asyncio.wait([task], timeout=0.01)
            if task.done() and isinstance(fault := task.exception(), Interrupted | SandboxLost | Unavailable):
                raise fault
            _compare(name, stream, output, checksum(output[: was[0]]), was)
        self._heir._history.note_progress(replace(progress, generation=command._generation, at=now()))

    async def _await_end(self, ending: Ending, name: str) -> None:
        command, task = self._following[ending.command]
        patience = _Patience(self._heir, _SLOWEST * ending.seconds + max(self._queue, QUEUE))
        while not (await asyncio.wait([task], timeout=patience.step))[0]:
            if await patience.is_up():
                raise Diverged(f"the replay of {name} has not ended")
        try:
            await task
            exit = command._exit
        except (Interrupted, SandboxLost, Unavailable):
            raise
        except ForkyardError as error:
            if (exit := error._exit) is None:
                raise Diverged(f"the end of {name} cannot be compared: {error}") from error
        assert exit is not None
        if (code := int(exit.get("code", 0))) != ending.code:
            raise Diverged(f"{name} ended with {ending.code}, and its replay with {code}")
        for stream, was in zip(STREAMS, ending.outputs or (), strict=False):
            _compare(name, stream, command._output[stream], command._checksum(stream), was)
        self._following.pop(ending.command)


def _earlier_answers(losses: Losses) -> set[int]:
    """Returns the moments of a poll's answers but its last, if no lost call came before it, as a save may follow."""
    until = losses.replay[0].began if losses.replay else now()
    reads = [read for read in losses.seen if isinstance(read, Read) and read.at < until]
    last = {(read.method, repr(read.request)): read.at for read in reads}
    return {read.at for read in reads} - set(last.values())


async def _sleep_until(due: float) -> None:
    await asyncio.sleep(due - time.monotonic())


def _compare(name: str, stream: str, output: bytearray, got: Checksum, was: Checksum) -> None:
    if got != was:
        raise Diverged(f"the replay of {name} has written another {stream}: {bytes(output[:200])!r}")


def _discard(_text: str) -> None:
    """With a callback, a wait that is cancelled has only been reading."""
