"""Handles on sandboxes and snapshots."""

from __future__ import annotations

import base64
import os
import time
from collections.abc import AsyncGenerator, Iterator, Mapping, Sequence
from contextlib import aclosing, contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

from . import _copy, _grading, _input, _wire
from ._bounds import encode_bound
from ._checksum import SEARCHED_READ, Search
from ._history import CHANGES, LOOKS, READ, READ_ERRORS, History, now, summarize
from ._input import Input
from ._keys import key_or_new
from ._recovery import QUEUE, OpenCall, Recovery
from ._transport import new_key, warn_if_untried
from ._wire import Message, decode, duration, paths, present
from .command import AsyncCommand, OnText
from .errors import Invalid, NotFound, SandboxLost, Unavailable
from .grafts import Grafts, digests_of, encode_grafts
from .ports import AsyncForward
from .services import Services, encode_services
from .shell import AsyncShell
from .types import (
    GRADING_BOUND,
    Change,
    CommandInfo,
    ContainerStatus,
    FileInfo,
    Image,
    Log,
    LossBound,
    LostCall,
    Result,
    SandboxInfo,
    SnapshotInfo,
)

if TYPE_CHECKING:
    from .client import AsyncClient

Strings = Mapping[str, str]
#: Whether a sandbox may reach the outside, or the addresses and CIDR ranges that it may.
Egress = bool | Sequence[str]

_WRITE_SIZE = 4 << 20
# A host gives a save this long. Leaving sooner would cancel a large one at every try.
_SAVE_SECONDS = 300
#: A healthy cluster answers these at once. A sandbox can make the others slow, by a large tree or an unread pipe.
_PROMPT_CALLS = (
    "Guest/MakeDir",
    "Guest/ReadFile",
    "Guest/Stat",
    "Guest/WriteFile",
    "Guest/WriteArchive",
    "Yard/Update",
)


_Self = TypeVar("_Self")


class Uncopied:
    """A copy of it is itself. One that was made as a pickle is would lose its key, and miss a resume."""

    def __copy__(self: _Self) -> _Self:
        return self

    def __deepcopy__(self: _Self, _: object) -> _Self:
        return self


class AsyncSandbox(Uncopied):
    """A sandbox. Any call to a paused one resumes it, and warns as `resume` does. Leaving `async with` destroys it.

    The handle remembers the generation that it first saw, and only `resume` and `rollback` move that on.
    So state never goes backwards unnoticed: after a loss every call raises SandboxLost until `resume`.
    A pickle of it keeps that generation.
    """

    def __init__(self, client: AsyncClient, id: str) -> None:
        self.id = id
        #: Zero until the first answer.
        self.generation = 0
        #: Where this client last forked or resumed it.
        self.host = ""
        #: In one that `recover` has returned, the old sandbox's calls that its last acknowledged state lacked.
        self.lost_calls: list[LostCall] = []
        self._client = client
        self._transport = client._transport
        self._history, self._recovery = History(client._surplus), Recovery()
        # The generation whose loss a call has raised, and a later one that waits for that.
        self._lost = 0
        self._offered = 0
        # The same for connections through `forward`, whose failure the next call must not take as heard.
        self._lost_to_ports = 0
        # The generation whose loss a batch has raised, and one for which a resume has, and so told what the next gives.
        self._lost_to_batch = 0
        self._overtaken = 0
        # The generation whose loss a resume by labels has ended, until one that names this sandbox, or any work.
        self._passed_loss = 0
        # The generation that this client's last pause found.
        self._paused_in = 0

    def __repr__(self) -> str:
        return f"<Sandbox {self.id}>"

    def __reduce__(self) -> tuple[Any, ...]:
        self._history.note_pickle()
        return _unpickle_sandbox, (self._client, self.id, self.generation, self.host, self._paused_in)

    async def __aenter__(self) -> AsyncSandbox:
        return self

    async def __aexit__(self, *_: object) -> None:
        await _destroy_with_heirs([self])

    def _open_call(self) -> OpenCall:
        return OpenCall(self._recovery)

    async def exec(
        self,
        command: str | Sequence[str],
        *,
        timeout: float | None = None,
        max_lost: float | LossBound | None = None,
        stdin: Input = b"",
        key: str | None = None,
        keep: tuple[int, int] | None = None,
        env: Strings | None = None,
        cwd: str | None = None,
        user: str | None = None,
        container: str | None = None,
        on_stdout: OnText | None = None,
        on_stderr: OnText | None = None,
        max_output: int | None = None,
        # Off by default: ExecRequest.snapshot in api/yard.proto says why.
        snapshot: bool = False,
        logged: bool = True,
    ) -> Result:
        """Runs a bash script, or an argument list, exactly once. What it starts in the background outlives it.

        Past `timeout` seconds it is killed, and CommandTimeout is raised. Faults of the cluster, queueing and pauses
        do not count. If a fault held it up for over a second, Interrupted is raised when it ends.
        Cancelling the call leaves it running. With `snapshot`, one is taken when it ends.
        `logged=False` keeps it out of `log`, which descendants inherit.

        Args:
            max_lost: If the platform takes more than these seconds from it while it runs, for any cause, Interrupted
                is raised when it ends, whatever its exit code. Its sandbox has a higher CPU weight meanwhile.
            stdin: Text or bytes of any size. An open file or an iterable is sent as the command reads it.
            key: The command's id in this sandbox. A call with it from any process gives this one's result, and runs
                nothing. For another command that is AlreadyExists.
            keep: Only so many bytes from the head and the tail of each output, with a line between for the rest.
            container: A service of the sandbox's compose file, here and in the calls on files. By default it is
                `main`, or else `default`, or else the only one.
        """
        fields = _setting(env, cwd, user, container) | present(maxOutput=max_output, snapshot=snapshot or None)
        fields |= encode_bound(max_lost)
        if not logged:
            fields["unlogged"] = True
        return await self._exec(command, timeout, stdin, key, keep, on_stdout, on_stderr, fields)

    async def _exec(
        self,
        command: str | Sequence[str],
        timeout: float | None,
        stdin: Input,
        key: str | None,
        keep: tuple[int, int] | None,
        on_stdout: OnText | None,
        on_stderr: OnText | None,
        fields: Message,
    ) -> Result:
        data, pieces = _input.split(stdin)
        request, handle = _command(command, timeout, data, key, keep) | fields, AsyncCommand(self, key_or_new(key))
        if pieces:
            return await handle._finish_fed(request, pieces, on_stdout, on_stderr)
        return await handle._finish("Exec", request, on_stdout, on_stderr)

    def shell(
        self,
        name: str = "default",
        *,
        env: Strings | None = None,
        cwd: str | None = None,
        user: str | None = None,
        container: str | None = None,
    ) -> AsyncShell:
        """Returns a user's shell of that name, with no call. It begins with `env` and `cwd` if it is new."""
        if not name:
            raise Invalid("a shell needs a name")
        return AsyncShell(self, name, _setting(env, cwd, user, container))

    async def start(
        self,
        command: str | Sequence[str],
        *,
        timeout: float | None = None,
        max_lost: float | LossBound | None = None,
        stdin: Input = b"",
        key: str | None = None,
        env: Strings | None = None,
        cwd: str | None = None,
        user: str | None = None,
        container: str | None = None,
        # Off by default: ExecRequest.keep_stdin in api/yard.proto says why.
        keep_stdin: bool = False,
        pty: tuple[int, int] | None = None,
        logged: bool = True,
    ) -> AsyncCommand:
        """Starts a command in the background, on a terminal of `pty=(rows, cols)` if asked.

        With `max_lost`, as in `exec`, waiting for it or iterating over it raises Interrupted at its end.
        """
        window = pty and {"rows": pty[0], "cols": pty[1]}
        data, pieces = _input.split(stdin)
        request = _command(command, timeout, data, key) | _setting(env, cwd, user, container) | {"unlogged": not logged}
        request |= encode_bound(max_lost)
        started = await self._start(request | present(keepStdin=keep_stdin or bool(pieces), pty=window), key)
        if pieces:
            await started._kill_unless(started._feed(pieces, close=not (keep_stdin or pty)), key is not None)
        return started

    async def _start(self, request: Message, key: str | None = None) -> AsyncCommand:
        started = AsyncCommand(self, key_or_new(key))
        async for _ in started._follow("Exec", {**request, "background": True}):
            pass
        return started

    def command(self, id: str) -> AsyncCommand:
        """Returns a handle on a command that was started before, here or in an ancestor, with no call."""
        return AsyncCommand(self, id)

    async def commands(self) -> list[CommandInfo]:
        """Lists the commands that are still running."""
        return [decode(CommandInfo, command) for command in (await self._list_commands()).get("commands", ())]

    async def containers(self) -> list[ContainerStatus]:
        """Says how the main command of each service of its compose file is doing."""
        return [decode(ContainerStatus, status) for status in (await self._list_commands()).get("containers", ())]

    async def _list_commands(self) -> Message:
        target = self._target()
        with self._noting_loss(target), self._open_call():
            answer = await self._transport.call("Guest/ListCommands", target)
        self._observe(answer)
        return answer

    async def log(self) -> Log:
        """Returns its latest commands and how they ended, its ancestors' included. This does not resume it.

        Its last host keeps them after it is destroyed.
        """
        return _wire.log(await self._transport.call("Yard/GetLog", {"id": self.id, "host": self.host}))

    async def forward(self, port: int, *, local_port: int = 0, container: str | None = None) -> AsyncForward:
        """Makes a TCP port on the sandbox's loopback reachable on this machine's, until the result is closed."""
        self._recovery.has_forwarded = True
        return await AsyncForward._listen(self, port, local_port, container)

    async def upload(self, source: str | os.PathLike[str], destination: str, *, container: str | None = None) -> None:
        """Copies a local file to that path, or what is in a local directory into that directory.

        Modes, times and links are kept, and all belongs to the sandbox's default user. A link that the sandbox has
        made leads it nowhere: one on the way to the destination is `Invalid`, and any other is replaced.
        """
        await _copy.upload(self, Path(source), destination, container=container)

    async def download(
        self, source: str, destination: str | os.PathLike[str], *, container: str | None = None
    ) -> list[str]:
        """Copies a file to that local path, or what is in a directory into that local directory.

        Times are kept. Returns the paths that it has left out: devices, pipes, sockets, links that may lead out of the
        directory, and names that the local file system refuses, or takes for one that it has just been given.
        """
        return await _copy.download(self, source, Path(destination), container)

    async def read(
        self, path: str, *, offset: int = 0, length: int | None = None, container: str | None = None
    ) -> bytes:
        """Returns a file's bytes. If they change while a fault or a pause has cut the read, it raises Interrupted.

        So it does, once for each path, if a fault has harmed a background job. So do `stat` and `listdir`.
        """
        data = bytearray()
        async for piece in self._read_pieces(path, offset, length, container):
            data += piece
        return bytes(data)

    async def _read_pieces(
        self, path: str, offset: int = 0, length: int | None = None, container: str | None = None
    ) -> AsyncGenerator[bytes, None]:
        """One stream reads one file, even if another takes its name meanwhile. So does the next, or it raises."""
        if offset < 0 or (length or 0) < 0:
            raise Invalid("an offset or a length cannot be negative; None reads to the end")
        if length == 0:  # to a host that means all, but the file must be there
            async for _ in self._read_pieces(path, offset, 1, container):
                pass
        done, crc, attempts = 0, 0, self._transport.attempts()
        asked: Message = {"path": path, "offset": offset, "length": length, "container": container}
        search = (ignored := self._transport.settings.replay_ignores) and Search(ignored, SEARCHED_READ)
        target = self._target() | present(container=container)
        while length is None or done < length:
            request = present(target=target, offset=offset + done, length=length and length - done)
            request |= {"received": done, "checksum": crc} | paths(path=path)
            try:
                with self._noting_loss(target):
                    async with aclosing(self._transport.stream("Guest/ReadFile", request)) as pieces:
                        while True:
                            with self._counting_delay("Guest/ReadFile"), self._open_call():
                                if (piece := await anext(pieces, None)) is None:
                                    break
                            target["generation"] = self._observe(piece) or target["generation"]
                            if data := base64.b64decode(piece.get("data", "")):
                                attempts.progressed()  # a repeat sends empty pieces while it checks what we have
                            done, crc = done + len(data), piece.get("checksum", 0)
                            if search:
                                search.add(data)
                            yield data
                break
            except Unavailable as error:
                await attempts.failed(error)
            except READ_ERRORS as error:
                self._history.note_read(READ, asked, target["generation"], type(error))
                raise
        self._history.note_read(READ, asked, target["generation"], (search and search.final()) or (done, crc))

    async def write(
        self,
        path: str,
        data: bytes | str,
        *,
        mode: int | None = None,
        user: str | None = None,
        container: str | None = None,
    ) -> None:
        """Creates or replaces a file, and its parents as needed."""
        if mode == 0:
            raise Invalid("a file cannot be written with mode 0; use chmod")
        data = data.encode() if isinstance(data, str) else data
        fields = paths(path=path) | {"mode": mode, "user": user, "container": container}
        generation = 0
        for offset in range(0, len(data) or 1, _WRITE_SIZE):
            piece = _wire.encode(data[offset : offset + _WRITE_SIZE])
            fields |= {"data": piece, "offset": offset, "keep": offset > 0}
            generation = self._observe(await self._call("Guest/WriteFile", generation=generation, **fields))

    async def stat(self, path: str, *, container: str | None = None) -> FileInfo:
        """Describes a path, without following a link."""
        return _wire.file_info((await self._call("Guest/Stat", container=container, **paths(path=path)))["info"])

    async def listdir(self, path: str, *, container: str | None = None) -> list[FileInfo]:
        """Describes what is in a directory. Names that are not UTF-8 are as in the `os` module, and can be read."""
        listing = await self._call("Guest/ListDir", container=container, **paths(path=path))
        return [_wire.file_info(entry) for entry in listing.get("entries", ())]

    async def mkdir(self, path: str, *, container: str | None = None) -> None:
        """Creates a directory, and its parents as needed."""
        await self._call("Guest/MakeDir", container=container, **paths(path=path))

    async def remove(self, path: str, *, container: str | None = None) -> None:
        """Deletes a file, or a directory and all in it."""
        await self._call("Guest/Remove", container=container, **paths(path=path))

    async def move(self, source: str, destination: str, *, container: str | None = None) -> None:
        """Renames a file or a directory."""
        await self._call("Guest/Move", container=container, **paths(**{"from": source, "to": destination}))

    async def info(self) -> SandboxInfo:
        """Reads the sandbox's record and what it now uses. This does not resume it."""
        with self._open_call():
            return decode(SandboxInfo, await self._transport.call("Yard/GetSandbox", {"id": self.id}))

    async def update(
        self, *, ttl: float | None = None, network: Egress | None = None, labels: Mapping[str, str | None] | None = None
    ) -> None:
        """Sets its time to live, in seconds from now (zero is for ever), what it may reach, or some of its labels.

        A label of None is removed. Snapshots that have been taken keep theirs.
        """
        given, removed = present(**labels or {}), [name for name, value in (labels or {}).items() if value is None]
        changes: Message = {"labels": given or None, "removeLabels": removed or None}
        await self._call("Yard/Update", ttl=duration(ttl), network=egress(network), **changes)

    async def snapshot(
        self, *, labels: Strings | None = None, ttl: float | None = None, key: str | None = None
    ) -> AsyncSnapshot:
        """Saves memory, processes and files, and returns once storage has acknowledged them. The sandbox runs on.

        A call with the same `key` returns the same snapshot.
        """
        labels = {**self._client._run_labels, **(labels or {})}
        began = self._history.note_save()
        answer = await self._call("Yard/TakeSnapshot", _SAVE_SECONDS, key, labels=labels or None, ttl=duration(ttl))
        if key is None or "timing" in answer:  # a key may have found an earlier one, which comes with no timing
            self._history.note_snapshot(began, answer["digest"])
        warn_if_untried(self.id, answer)
        snapshot = AsyncSnapshot(self._client, answer["id"], "" if key is None else answer["digest"])
        snapshot._outside = answer.get("outsideConnections", [])
        return snapshot

    # `force` is off by default: RollbackRequest.force in api/yard.proto says why.
    async def rollback(self, snapshot: AsyncSnapshot | str, *, force: bool = False, key: str | None = None) -> None:
        """Replaces the sandbox's state with a snapshot's. It keeps its id.

        If the snapshot does not restore, that is raised and nothing changes. With `force` the state is given up
        all the same, and `resume(or_files_only=True)` then gives the snapshot's files.
        A call with the same `key` does nothing more.
        """
        id, digests = getattr(snapshot, "id", snapshot), digests_of(None, None, snapshot)
        self._adopt(answer := await self._call("Yard/Rollback", 0, key, snapshot=id, force=force, digests=digests))
        self._history.passed = 0
        if key is None:  # with a key it may have been done long ago
            self._history.note_start(answer["saved"]["digest"])

    # `hold` is off by default: BatchRequest.hold in api/yard.proto says why.
    async def pause(self, *, hold: bool = False, deadline: float | None = None) -> None:
        """Saves the sandbox and takes it off its host. Once paused by this, it does not expire.

        With `hold` only `resume` ends the pause. Calls that would resume it wait for that, however long.
        If it is not saved within `deadline` seconds, that is `Unavailable`.
        """
        with self._open_call():
            await self._client.pause(ids=[self.id], hold=hold, deadline=deadline)

    # `or_files_only` is off by default: BatchRequest.or_files_only in api/yard.proto says why.
    async def resume(
        self,
        *,
        host: str | None = None,
        queue: float | None = None,
        or_files_only: bool = False,
        salvaged: bool = False,
        services: Services | None = None,
    ) -> None:
        """Starts a paused sandbox, takes a lost one back to its last acknowledged state, and leaves a live one be.

        Whatever the pause could not keep as it was is reported as a `RuntimeWarning`. So is the loss of its
        processes, which `or_files_only` accepts if they cannot be restored. With `salvaged`, a lost one gets its
        files as they were when its host crashed, and no processes. `services` says where those of its own now are.
        """
        with self._open_call():
            await self._client.resume(
                ids=[self.id], host=host, queue=queue, or_files_only=or_files_only, salvaged=salvaged, services=services
            )

    async def wait_until_silent(self, timeout: float | None = None) -> bool:
        """Returns True once the sandbox's host has been silent for about two seconds. It may still come back.

        That ends no call. It returns False after `timeout` seconds, or once this client has destroyed or recovered it.
        """
        return not self._recovery.heir and await self._transport.silences().wait(self.id, timeout)

    async def recover(self, *, replay: bool = False, queue: float = QUEUE) -> AsyncSandbox:
        """Returns a new sandbox with this one's last acknowledged state, and destroys this one, live or lost.

        The new one has another id, so it waits for no lease, unless this one has a network, a service or a forwarded
        port. Its `lost_calls` are those of this handle that the state lacks, and an entry for whatever else it may
        lack. This handle's open calls then raise SandboxLost, and another `recover` returns the same sandbox.
        Leaving `async with` destroys that too.
        The keys of commands that had ended before the save stay behind, so a repeat in the new sandbox runs again.
        A save with a harmed background job is not replayed, and going back to it once more is Invalid, unless the
        sandbox is lost.

        Args:
            replay: Make the lost calls again, and raise Diverged if an exit code, an output or a read differs, or if
                this handle may not have them all. The last ones that got no answer are left for you to repeat. It is
                Invalid for a sandbox that has had a network, a service or a forwarded port.
            queue: Seconds to wait for capacity before raising Refused.
        """
        return await self._recovery.run(self, replay, queue)

    async def park(self) -> None:
        """Moves its memory to its host's disk until the next call. That is not a save."""
        with self._open_call():
            await self._client._batch("Park", [self.id], None, None)

    async def destroy(self) -> None:
        """Removes the sandbox, and succeeds if it is gone. Its snapshots stay."""
        # Nobody else knows the sandbox that a failed or cancelled recovery has made.
        await (self._client.destroy(ids=[self.id]) if self._recovery.is_handed_over else _destroy_with_heirs([self]))

    def _target(self, key: str | None = None) -> Message:
        self._history.note_call()
        return {"sandbox": self.id, "generation": self.generation, "key": key_or_new(key), "host": self.host}

    async def _call(
        self, method: str, slow: float = 0, key: str | None = None, /, *, generation: int = 0, **fields: Any
    ) -> Message:
        """A call that carries on earlier ones gives their `generation`, as a resume may have moved the handle's."""
        target = self._target(key) | {"generation": generation or self.generation}
        if changes_network := fields.get("network") is not None:
            self._history.network_changed = now()
        asked = dict(fields)
        call = self._history.begin(method, target, asked) if method in CHANGES else None
        target |= present(container=fields.pop("container", None))
        try:
            with self._noting_loss(target), self._counting_delay(method), self._open_call():
                answer = await self._transport.call(method, present(target=target, **fields), slow=slow)
        except BaseException as error:
            if call:
                call.end(error)
            if method in LOOKS and isinstance(error, READ_ERRORS):
                self._history.note_read(method, asked, target["generation"], type(error))
            raise
        finally:
            if changes_network:  # a save that began meanwhile may be from before the change
                self._history.network_changed = now()
        if call:
            self._history.note_answer(call, answer)
            call.end(None)
        generation = self._observe(answer)
        if method in LOOKS:
            self._history.note_read(method, asked, generation, summarize(answer))
        return answer

    def _observe(self, answer: Message) -> int:
        generation = int(answer.get("generation", 0))
        self.generation = self.generation or generation
        # Work accepts this state. A renewal, which is answered with the record, does not.
        if generation == self.generation and "state" not in answer:
            self._passed_loss = 0
        return generation

    def _adopt(self, answer: Message) -> None:
        self.generation, self._passed_loss = max(self.generation, int(answer.get("generation", 0))), 0
        self.host = answer.get("host", "")

    def _accept(self, answer: Message) -> None:
        """Adopts a resume that named this sandbox, unless it has news.

        Only a restore of etcd leaps so many generations. And a pause of a later one has not saved this handle's work.
        """
        leapt = int(answer.get("generation", 0)) > self.generation + 1000
        if leapt or self._paused_in > self.generation:
            self._offer(answer)
        else:
            self._adopt(answer)
            self._history.passed = 0

    def _offer(self, answer: Message) -> None:
        """Adopts a resume, but a loss that nobody has heard of is raised once first."""
        if self.generation in (0, self._lost):
            before = self.generation
            self._adopt(answer)
            self._pass_loss(before)
        else:
            self._offered, self.host = int(answer.get("generation", 0)), answer.get("host", "")

    def _pass_loss(self, lost: int) -> None:
        """Notes that the handle has left that generation, if it has, though nobody has resumed it by name."""
        self._passed_loss = lost if self.generation > lost else 0
        self._history.passed = self._history.passed or self._passed_loss

    def _note_pause(self, generation: int, began: int) -> None:
        self._paused_in = generation
        if generation == self.generation and not self._history.passed:
            self._history.note_pause(began)

    @contextmanager
    def _counting_delay(self, method: str) -> Iterator[None]:
        delays = self._transport.delays
        began = time.monotonic() - (delays.own if delays else 0)
        try:
            yield
        finally:
            if delays and method in _PROMPT_CALLS:
                delays.waited_since(began + delays.own)

    @contextmanager
    def _noting_loss(self, target: Message) -> Iterator[None]:
        try:
            yield
        except SandboxLost:
            if target["generation"] == self.generation:
                self._lost, self.generation = self.generation, max(self.generation, self._offered)
                self._pass_loss(self._lost)
            raise


def _unpickle_sandbox(client: AsyncClient, id: str, generation: int, host: str, paused_in: int = 0) -> AsyncSandbox:
    handle = client.sandbox(id, generation=generation)
    handle.host, handle._paused_in = host, max(handle._paused_in, paused_in)
    return handle


async def _destroy_with_heirs(boxes: list[AsyncSandbox]) -> None:
    """Each goes before its recovery is awaited, which ends one that waits for a hold."""
    while boxes:
        await boxes[0]._client.destroy(ids=[box.id for box in boxes])
        boxes = [heir for box in boxes if (heir := await box._recovery.settled())]


class AsyncGroup(list[AsyncSandbox]):
    """The children of one fork: a list. Leaving `async with` destroys them all."""

    async def __aenter__(self) -> AsyncGroup:
        return self

    async def __aexit__(self, *_: object) -> None:
        await _destroy_with_heirs(self)


class AsyncSnapshot(Uncopied):
    """A saved state. Leaving `async with` deletes it, which harms no descendant."""

    def __init__(self, client: AsyncClient, id: str, digest: str = "") -> None:
        self.id = id
        self._digest = digest  # for one with a key, which can give its id out again
        #: Its outside connections, if this handle has taken it.
        self._outside: list[str] = []
        self._client = client
        self._transport = client._transport

    def __repr__(self) -> str:
        return f"<Snapshot {self.id}>"

    def __reduce__(self) -> tuple[Any, ...]:
        return AsyncSnapshot, (self._client, self.id, self._digest)

    async def __aenter__(self) -> AsyncSnapshot:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.delete()

    async def fork(
        self,
        n: int = 1,
        *,
        key: str | None = None,
        files: Grafts | None = None,
        mounts: Grafts | None = None,
        container: str | None = None,
        labels: Strings | None = None,
        ttl: float | None = None,
        cpus: int | None = None,
        memory_mb: int | None = None,
        disk_mb: int | None = None,
        processes: int | None = None,
        cpu_weight: int | None = None,
        open_files: int | None = None,
        env: Strings | None = None,
        network: Egress | None = None,
        # Off unless inherited: Spec.still_between_calls in api/yard.proto says why.
        still_between_calls: bool | None = None,
        services: Services | None = None,
        # Off by default: Spec.save_every in api/yard.proto says why.
        save_every: float | None = None,
        host: str | None = None,
        queue: float | None = None,
        # Off by default: ForkRequest.or_files_only in api/yard.proto says why.
        or_files_only: bool = False,
    ) -> AsyncGroup:
        """Starts n sandboxes from exactly this state: all of them or none.

        Programs that are running share their random state, so siblings draw the same numbers until they are seeded
        again. /dev/urandom, and programs that start later, differ.

        They inherit whatever is not given; `AsyncClient.create` describes the arguments.
        `container` says whose paths `files` and `mounts` mean, where a snapshot has several.
        With `or_files_only`, they start with the files alone if the processes cannot be restored.
        """
        spec = present(
            limits=limits(cpus, memory_mb, disk_mb, processes, cpu_weight, open_files),
            env=env and dict(env),
            network=egress(network),
            stillBetweenCalls=still_between_calls,
            services=encode_services(services),
            saveEvery=duration(save_every),
        )
        source = present(
            snapshot=self.id, count=n, orFilesOnly=or_files_only or None, grafts=encode_grafts(files, mounts, container)
        ) | present(digests=digests_of(files, mounts, self))
        return await self._client._fork(source, spec, labels, ttl, host, queue, key)

    async def grade(
        self,
        command: str | Sequence[str],
        *,
        files: Grafts | None = None,
        mounts: Grafts | None = None,
        attempts: int = 3,
        max_lost: float | LossBound = GRADING_BOUND,
        timeout: float | None = None,
        stdin: bytes | str = b"",
        keep: tuple[int, int] | None = None,
        env: Strings | None = None,
        cwd: str | None = None,
        user: str | None = None,
        container: str | None = None,
        labels: Strings | None = None,
        network: Egress | None = None,
        services: Services | None = None,
        queue: float | None = None,
    ) -> Result:
        """Runs a command in a fresh fork, with a bound on the time that it may lose, and destroys the fork.

        After Interrupted or SandboxLost it tries again in another fork, and raises that once it has made `attempts`.
        By default an attempt may lose a second, or a tenth of its time if that is more.
        A source in `files` or `mounts` may also be a sandbox. It is snapshotted once, and that is deleted at the end.
        The other arguments are those of `fork` and `AsyncSandbox.exec`.
        """
        forking = {"labels": labels, "network": network, "services": services, "queue": queue, "container": container}
        setting: Message = {"timeout": timeout, "keep": keep, "env": env, "cwd": cwd, "user": user}
        _command(command, timeout, keep=keep)  # so that bad arguments are refused before anything is made
        if not encode_bound(max_lost):
            raise Invalid("a grade needs a bound on lost time; leave max_lost out for the usual one")
        if not isinstance(stdin, str | bytes):
            raise Invalid("a grader's stdin is text or bytes, as each attempt reads all of it")

        async def run(grader: AsyncSandbox) -> Result:
            return await grader.exec(command, max_lost=max_lost, stdin=stdin, container=container, **setting)

        return await _grading.grade(self, run, attempts, files, mounts, forking)

    async def info(self) -> SnapshotInfo:
        """Reads the snapshot's record."""
        answer = await self._transport.call("Yard/GetSnapshot", {"id": self.id})
        if self._digest not in ("", answer["digest"]):
            raise NotFound(f"the snapshot {self.id} is gone, and its key has given that id to another state")
        return decode(SnapshotInfo, answer)

    async def _own_id(self) -> str:
        """Is for the calls that take no digest."""
        if self._digest:
            await self.info()
        return self.id

    async def log(self) -> Log:
        """Returns the latest commands that led to this state."""
        return _wire.log(await self._transport.call("Yard/GetLog", {"id": await self._own_id()}))

    async def diff(self, later: AsyncSnapshot | str) -> list[Change]:
        """Lists the files that differ between this snapshot and another."""
        request, attempts = (
            {"from": await self._own_id(), "to": getattr(later, "id", later)},
            self._transport.attempts(),
        )
        while True:
            try:
                pages = self._transport.stream("Yard/Diff", request)
                return [decode(Change, change) async for page in pages for change in page.get("changes", ())]
            except Unavailable as error:
                await attempts.failed(error)

    async def publish(self, name: str) -> Image:
        """Makes it an image, processes and all, that `create(name)` starts. It keeps no network and no services."""
        request = {"name": name, "snapshot": await self._own_id(), "key": new_key()}
        return decode(Image, await self._transport.call("Yard/NameImage", request))

    async def delete(self) -> None:
        """Removes the snapshot, and succeeds if it is gone."""
        with suppress(NotFound):
            await self._transport.call("Yard/DeleteSnapshot", {"id": await self._own_id(), "key": new_key()})


def limits(
    cpus: int | None,
    memory_mb: int | None,
    disk_mb: int | None,
    processes: int | None,
    cpu_weight: int | None,
    open_files: int | None,
) -> Message | None:
    given = present(
        cpus=cpus, memoryMb=memory_mb, diskMb=disk_mb, processes=processes, cpuWeight=cpu_weight, openFiles=open_files
    )
    return given or None


def egress(network: Egress | None) -> Message | None:
    if isinstance(network, bool):
        return {"open": network}
    return None if network is None else {"allow": [network] if isinstance(network, str) else list(network)}


def _setting(env: Strings | None, cwd: str | None, user: str | None, container: str | None) -> Message:
    return present(env=env and dict(env), workdir=cwd, user=user, container=container)


def _command(
    command: str | Sequence[str],
    timeout: float | None = None,
    stdin: bytes = b"",
    key: str | None = None,
    keep: tuple[int, int] | None = None,
) -> Message:
    if timeout is not None and timeout <= 0:
        raise Invalid("a timeout must be positive; None means no timeout")
    what = {"script": command or ":"} if isinstance(command, str) else {"argv": list(command)}
    request = present(**what, timeout=duration(timeout), stdin=_wire.encode(stdin) or None, checkKey=bool(key) or None)
    match keep:
        case None:
            return request
        case int(head), int(tail) if min(head, tail) >= 0:
            return request | {"keep": {"head": head, "tail": tail}}
    raise Invalid("keep is two numbers of bytes: (head, tail)")
