"""What the frameworks' providers share: a sandbox in place of a task's Docker container.

A task is built and prepared once, kept as a snapshot, and forked for each trial.

Invariants:
- A trial starts only from a snapshot that was prepared, for its own job, from the same image and settings.
- An ENTRYPOINT runs before the snapshot only if a health check says when it is ready. A fork cuts connections with
  the outside, so one that was caught in the middle of a download would fail in every trial.
- No trial, retry or recovery starts from a snapshot of ours that holds such a connection.
- After one fault of the cluster, every call on that trial raises it. An agent that catches it cannot get a score.
- A limit that the task has not set is ours, so meeting it is such a fault. One that a task cannot set goes with
  its limit on memory, or an agent could always escape its score.
- A grader's command has a bound on lost time, and an agent's has none.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import hashlib
import math
import re
import time
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from datetime import datetime, timedelta, timezone
from pathlib import Path

from . import _wire, types
from ._grading import clean_up, log, temporary_snapshot
from ._health import Healthcheck, laid_over
from ._retries import Call, GraderRetries
from ._transport import Delays
from ._trial_recovery import TrialRecovery
from .client import AsyncClient
from .command import AsyncCommand
from .errors import (
    AlreadyExists,
    CommandTimeout,
    ForkyardError,
    Interrupted,
    Invalid,
    LimitExceeded,
    NotFound,
    OutOfMemory,
    Unavailable,
)
from .sandbox import AsyncSandbox, AsyncSnapshot, Egress, _command
from .types import GRADING_BOUND, Result, SandboxInfo

#: Frameworks replace an image's CMD with a command that only keeps its container alive. A sandbox needs none.
IDLE = ("sh", "-c", "sleep infinity")
_IDLING = re.compile(r"((/bin/)?(ba)?sh -c )?(sleep infinity|tail -f /dev/null)")
#: Docker Compose takes about this many seconds to return, and tasks without a health check depend on that.
_HEAD_START = 2

_LABEL_PREPARED = "forkyard.prepared"
_LABEL_SOURCE = "forkyard.prepared.sandbox"
#: A job that dies leaves its sandboxes and snapshots for this many seconds.
LIFE = 24 * 3600
#: A process forks a snapshot for this long before it checks the task's files and image again.
_REMEMBERED = 600
QUEUE = 600
#: The errors that a sandbox can bring on itself. All others are faults of the cluster.
_OWN_ERRORS = (AlreadyExists, CommandTimeout, Invalid, LimitExceeded, NotFound, OutOfMemory)
KILLED, _CANNOT_RUN, _NO_PROGRAM = 137, 126, 127
#: A file system refuses writes a little before its last block is used.
_FULL = 0.99
_VERIFIERS_DISK_MB = 1024
_JOB_BEGAN_NS = time.time_ns()
#: Times that are a millisecond apart still differ, and a day takes under a tenth of a second.
_PRESSED = 1_000_000

#: Snapshots' ids, each with the time until which it may be used. A task that cannot be forked has None.
_prepared: dict[str, tuple[str | None, float]] = {}
_preparing: weakref.WeakValueDictionary[tuple[object, str], asyncio.Lock] = weakref.WeakValueDictionary()


class Unsupported(ValueError):
    """The task asks for something that a sandbox does not have."""

    def __init__(self, what: str) -> None:
        super().__init__(f"Forkyard does not support {what}")


class NotReady(RuntimeError):
    """The task's own preparation has failed."""


@dataclass(frozen=True)
class Container:
    """What Docker would be asked to run. None leaves a setting to the image."""

    image: str | None = None
    dockerfile: Path | None = None
    context: Path | None = None
    args: Mapping[str, str] = field(default_factory=dict)
    target: str | None = None
    entrypoint: Sequence[str] | None = None
    command: Sequence[str] | None = None
    env: Mapping[str, str] = field(default_factory=dict)
    user: str | None = None
    workdir: str | None = None
    cpus: int | None = None
    memory_mb: int | None = None
    disk_mb: int | None = None
    network: Egress = False
    services: Mapping[str, str] = field(default_factory=dict)
    tty: bool = False
    stdin_open: bool = False
    #: This takes the place of the image's, and turns that off if it has no script. The task's comes after either.
    healthcheck: Healthcheck | None = None
    task_healthcheck: Healthcheck | None = None


def is_fault(error: ForkyardError) -> bool:
    return not isinstance(error, _OWN_ERRORS)


def _unasked(limit: str, what: object) -> ForkyardError:
    return ForkyardError(f"the trial has met Forkyard's limit on {limit}, where its task sets none: {what}")


def _time_had(result: Result) -> float:
    return max(0, result.seconds - result.stalled)


def _digest(*parts: object) -> str:
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:32]


class Trial:
    """One trial's sandbox."""

    box: AsyncSandbox
    #: The container that its commands go to, if its sandbox has any.
    main: str | None = None

    def __init__(self, container: Container, labels: Mapping[str, str]) -> None:
        self.container = container
        #: The first fault of the cluster that it met.
        self.fault: ForkyardError | None = None
        self.yard = AsyncClient()
        self._labels = {name: value[:200] for name, value in labels.items()}
        self._delays = Delays()
        self._timed_from = time.monotonic()
        #: How long its start took.
        self._start_seconds = 0.0
        self._timed_out: set[object] = set()
        self._was_cancelled = False
        self._first_epoch = 0
        self._was_paused_before_fork = False
        #: How many calls have begun, and how many of those are open.
        self.calls, self.open_calls = 0, 0
        self._retries, self._recovery = GraderRetries(), TrialRecovery()
        #: Where its commands start, once it has.
        self.workdir = ""
        #: When all its files had been made, in nanoseconds.
        self._made_ns = 0

    async def start(
        self,
        task: str,
        identity: object,
        prepare: Callable[[], Awaitable[None]] | None = None,
        *,
        no_cache: bool = False,
        shared: bool = True,
    ) -> None:
        """Starts the sandbox.

        Args:
            identity: Names the job, and all that decides what `prepare` does.
            prepare: Runs in `box` before the ENTRYPOINT, in one of the trials only unless `shared` is false.
        """
        key = _digest(task, identity, self._settings(), no_cache)
        is_fork = shared and await self._fork(task, key, prepare, no_cache)
        if not is_fork:
            await self._prepare(await self._build(task, no_cache and not shared), prepare)
        if await self._start_rest() or not is_fork:
            await self._recovery.save_start(self)
        self._begin_timing()

    def _settings(self) -> object:
        return self.container

    async def _start_rest(self) -> bool:
        """Starts what must not run before the snapshot, and says whether there was any."""
        argv, checks = await self._startup()
        if argv and not checks:
            command = await self._run_entrypoint(argv)
            if await self._give_head_start(command.id, command.pid) and (await command.wait()).exit_code != 0:
                raise NotReady(f"the container's command has failed:\n{await self.box.log()}")
        return bool(argv and not checks)

    async def restore(self, snapshot: str) -> None:
        """Starts the sandbox as a fork of that snapshot."""
        await self._fork_from(snapshot)
        await self._startup()
        self._begin_timing()

    def _begin_timing(self) -> None:
        self._delays = self.yard._transport.delays = Delays()  # an agent's time limit has not run so far
        now = time.monotonic()
        self._start_seconds, self._timed_from = now - self._timed_from, now

    def begin_step(self) -> None:
        """Says that an agent's time limit begins now, so that no earlier wait excuses it."""
        if not self._was_cancelled:  # or else an earlier one has yet to be judged
            self._begin_timing()

    def count_start(self) -> None:
        """Says that a time limit of the framework was already running while the sandbox started."""
        self._delays.routine += self._start_seconds
        self._timed_from -= self._start_seconds
        self._start_seconds = 0.0

    async def stop(self, *, keep: bool = False) -> None:
        """Destroys the sandbox, or pauses it for a later look."""
        try:
            if hasattr(self, "box"):
                await (self.box.pause() if keep else self.box.destroy())
        finally:
            await self.yard.close()

    async def _fork(self, task: str, key: str, prepare: Callable[[], Awaitable[None]] | None, no_cache: bool) -> bool:
        """Returns False, with no sandbox, for a task that each trial must prepare by itself."""
        async with _preparing.setdefault((asyncio.get_running_loop(), key), asyncio.Lock()):
            snapshot, until = _prepared.get(key, (None, 0))
            if until < time.monotonic():
                image = await self._build(task, no_cache and not until)
                snapshot = await self._find_or_prepare(key, image, prepare)
                _prepared[key] = snapshot, time.monotonic() + _REMEMBERED
        if snapshot is None:
            return False
        try:
            await self._fork_from(snapshot)
        except NotFound:
            _prepared.pop(key, None)
            raise
        return True

    async def _fork_from(self, snapshot: str) -> None:
        c, labels = self.container, {**self._labels, _LABEL_PREPARED: "", _LABEL_SOURCE: ""}
        (self.box,) = await self.yard.snapshot(snapshot).fork(
            labels=labels, ttl=LIFE, queue=QUEUE, services=c.services, **self._fork_limits()
        )

    def _fork_limits(self) -> _wire.Message:
        return {"cpus": self.container.cpus, "memory_mb": self.container.memory_mb, "disk_mb": self.container.disk_mb}

    async def _build(self, task: str, no_cache: bool) -> tuple[str, str]:
        return await build_image(self.yard, task, self.container, no_cache)

    async def _find_or_prepare(
        self, key: str, image: tuple[str, str], prepare: Callable[[], Awaitable[None]] | None
    ) -> str | None:
        label = {_LABEL_PREPARED: _digest(key, image)}
        needed_until = datetime.now(timezone.utc) + timedelta(seconds=2 * (_REMEMBERED + QUEUE))
        for found in await self.yard.snapshots(labels=label):
            # Somebody may have forked it to look at it, and what they saved has inherited the label.
            if found.labels.get(_LABEL_SOURCE) == found.sandbox and found.expires and found.expires > needed_until:
                return None if found.outside_connections else found.id
        await self._prepare(image, prepare)
        snapshot = await self.box.snapshot(labels={**label, _LABEL_SOURCE: self.box.id}, ttl=LIFE)
        flaw = f"a fork would lose connections to {snapshot._outside}" if snapshot._outside else ""
        try:
            await self.box.stat("/", container=self.main)
        except Interrupted as error:  # and so would every fork be
            flaw = str(error)
        await self.box.destroy()
        if flaw:
            log.warning("each trial is prepared by itself, as %s", flaw)
            await snapshot.delete()
            return None
        return snapshot.id

    async def _prepare(self, image: tuple[str, str], prepare: Callable[[], Awaitable[None]] | None) -> None:
        c = self.container
        self.box = await self.yard.create(
            image[0],
            labels=self._labels,
            ttl=LIFE,
            queue=QUEUE,
            cpus=c.cpus,
            memory_mb=c.memory_mb,
            disk_mb=c.disk_mb,
            user=c.user,
            cwd=c.workdir,
            network=c.network,
            services=c.services,
        )
        if c.workdir:
            await self.box.mkdir(c.workdir)
        if prepare:
            await prepare()
        argv, checks = await self._startup()
        if checks:
            if argv:
                await self._run_entrypoint(argv)
            for check in checks:
                await self._await_health(check)

    async def _note_start(self) -> SandboxInfo:
        info = await self.box.info()
        self._first_epoch, self.workdir = info.epoch, info.spec.workdir
        self._made_ns = int(info.saved.at.timestamp() * 1e9) if info.saved.at else 0
        return info

    async def _startup(self) -> tuple[list[str], list[Healthcheck]]:
        """Returns what the container runs, unless that only idles, and the checks that say when it is ready."""
        c, image = self.container, (await self._note_start()).spec.startup
        if c.entrypoint is None:
            argv = [*image.entrypoint, *(image.cmd if c.command is None else c.command)]
        else:
            argv = [*c.entrypoint, *(c.command or ())]
        checks = [check for check in (laid_over(c.healthcheck, image), c.task_healthcheck) if check and check.script]
        if not argv or _IDLING.fullmatch(" ".join(argv)):
            return [], [replace(check, waits=False) for check in checks]  # nothing is starting
        return argv, checks

    async def _run_entrypoint(self, argv: list[str]) -> AsyncCommand:
        """Docker has no limit on a container's log. Only the end of it is kept."""
        c = self.container
        request = _command(argv) | {"env": dict(c.env), "maxOutput": 1 << 62, "keepStdin": c.stdin_open}
        return await self.box._start(request | ({"pty": {}} if c.tty else {}))

    async def _give_head_start(self, command: str, pid: int | None, container: str | None = None) -> bool:
        """Gives a command the head start that it has under Docker, unless it idles sooner. True if it has ended."""
        given, look = 0.0, f'tr "\\0" " " </proc/{pid}/cmdline'
        while given < _HEAD_START:  # not by our clock, which runs through a pause
            now = Result(_CANNOT_RUN, b"", b"")
            with contextlib.suppress(Invalid):  # its image has no shell, or its container has ended
                now = await self.box.exec(look, user="0", container=container, logged=False)
            if _IDLING.fullmatch(now.stdout.strip()):
                break
            if all(running.command != command for running in await self.box.commands()):
                return True
            await asyncio.sleep(0.1)
            given += 0.1 + _time_had(now)
        return False

    async def _await_health(self, check: Healthcheck) -> None:
        """An earlier or further check could pass on a server that an entrypoint runs only to prepare its data."""
        given, due = 0.0, check.interval_at(0) if check.waits else 0
        while True:
            while given < due:  # not by our clock, which runs through a pause
                await asyncio.sleep(step := min(due - given, 0.5))
                await self.box.commands()
                given += step
            took = check.timeout
            with contextlib.suppress(CommandTimeout):
                result = await self.box.exec(
                    check.script,
                    timeout=check.timeout,
                    cwd=check.cwd,
                    env=self.container.env,
                    container=self.main,
                    logged=False,
                )
                if result.exit_code == 0:
                    return
                took = _time_had(result)
            if given >= check.patience:
                raise NotReady(f"the health check {check.script!r} did not pass. So far:\n{await self.box.log()}")
            given += took
            due = given + check.interval_at(given)

    @contextlib.asynccontextmanager
    async def guarded(self, max_output: int | None = None) -> AsyncIterator[AsyncSandbox]:
        """Raises an earlier fault, and remembers a new one. `max_output` is the caller's own limit, if it has one."""
        if self.fault:
            raise self.fault
        self.calls += 1
        self.open_calls += 1
        try:
            try:
                await self._recovery.catch_up(self)
                if self._was_cancelled:
                    await self._check_timeout()
                yield self.box
            except NotFound as error:
                await self._check_exists(error)
                raise
            except CommandTimeout as error:
                await self._check_default_limits(_wire.result(error._exit or {}, b"", b""))
                raise
            except OutOfMemory as error:
                if self.container.memory_mb is None:
                    raise _unasked("memory", error) from error
                raise
            except LimitExceeded as error:
                if "no space left" in str(error) and self.container.disk_mb is None:
                    raise _unasked("disk", error) from error
                if self.container.memory_mb is not None:
                    raise
                if "bytes of output" in str(error) and not max_output:
                    raise _unasked("output", error) from error
                if "processes" in str(error):
                    raise _unasked("processes", error) from error
                raise
            except asyncio.CancelledError:
                self._was_cancelled = True
                raise
        except ForkyardError as error:
            self._count(error._exit or {})
            if is_fault(error):
                self.fault = self.fault or error
            raise
        finally:
            self.open_calls -= 1

    async def default_user(self) -> str:
        return (await self._defaults()).user

    async def default_workdir(self) -> str:
        return (await self._defaults()).workdir

    async def _defaults(self) -> types.Spec | types.Container:
        spec = (await self.box.info()).spec
        return next((container for container in spec.containers if container.name == self.main), spec)

    def after_image(self, ns: int) -> int:
        """Returns the time for an upload of a file that was modified then.

        A verifier's image may be built after the agent's edits, which must not look older than what it was built with.
        So this job's times from before then are pressed into the moment after it, in their order.
        """
        return self._made_ns + (ns - _JOB_BEGAN_NS) // _PRESSED if _JOB_BEGAN_NS <= ns < self._made_ns else ns

    def note_timeout(self) -> None:
        """Says that a time limit of the framework has passed. The next call checks whose fault that was."""
        self._was_cancelled = True

    def note_agents_timeout(self, whose: object = None) -> None:
        """Is `note_timeout`, but only the first time. It comes before a grader, whose waits are too late to count."""
        if whose not in self._timed_out:
            self._timed_out.add(whose)
            self.note_timeout()

    async def kill_overdue(self, command: str) -> None:
        """Kills a command whose call has been cancelled, once it is known whose fault that was."""
        async with self.guarded() as box:
            await box.command(command).kill()

    async def snapshot(self, ttl: float) -> str:
        """A sandbox can make its own snapshot slow, so the wait counts as routine, however long it is."""
        asked = time.monotonic()
        try:
            return self.note_save(await self.box.snapshot(ttl=ttl)).id
        finally:
            self._delays.routine += time.monotonic() - asked

    def note_save(self, snapshot: AsyncSnapshot) -> AsyncSnapshot:
        """Is for each snapshot of `box`, as a recovery starts from the last."""
        self._recovery.is_possible = not snapshot._outside
        return snapshot

    async def _check_exists(self, error: NotFound) -> None:
        try:
            await self.box.info()
        except NotFound:
            raise Unavailable(f"sandbox {self.box.id} has expired or was destroyed") from error

    async def _check_timeout(self) -> None:
        """A framework's own time limit does not stop for us, so it says nothing about a trial that we have held up."""
        asked = time.monotonic()
        info, abandoned = await self.box.info(), self._delays.abandoned
        self._delays.waited_since(asked)  # the gateway gives a host that it cannot reach just over a second
        was_paused = self._was_paused(info)
        while abandoned and not was_paused:
            await self._count_abandoned(abandoned.pop())
        # Routine waits count only from a tenth of the time on. Otherwise no long trial would ever time out.
        routine = self._delays.routine if self._delays.routine > (time.monotonic() - self._timed_from) / 10 else 0
        if was_paused or self._delays.seconds + routine > 1:
            raise Unavailable("the trial ran out of time after the cluster had paused it or held it up")
        self._check_usage(info)
        self._was_cancelled = False

    def _was_paused(self, info: SandboxInfo) -> bool:
        is_unmoved = info.state == "live" and info.saved.snapshot and info.epoch == self._first_epoch
        return self._was_paused_before_fork or not is_unmoved

    async def _count_abandoned(self, command: str) -> None:
        request = {"target": self.box._target(), "command": command, "fromNow": True}
        with contextlib.suppress(NotFound):  # it ended long ago
            async with contextlib.aclosing(self.yard._transport.stream("Guest/Attach", request)) as events:
                async for event in events:
                    if "started" in event:
                        self._count(event["started"])
                        return

    def _count(self, report: _wire.Message) -> None:
        """Adds what an Exit or a Started says that its command has lost."""
        if report.get("stalled", {}).get("interrupted"):  # a reset or a harmed job takes none of its time
            self._delays.seconds = math.inf
        else:
            self._count_result(_wire.result(report, b"", b""))

    def _count_result(self, result: Result) -> None:
        sharing = sum(result.stalled_by.get(cause, 0) for cause in ("cpu", "store", "host"))
        self._delays.routine += sharing
        self._delays.seconds += result.stalled - sharing - result.stalled_by.get("own", 0)

    async def exec(
        self,
        command: str | Sequence[str],
        *,
        stdin: bytes = b"",
        env: Mapping[str, str] | None = None,
        cwd: str | None = None,
        user: str | None = None,
        timeout: float | None = None,
        max_output: int | None = None,
        key: str | None = None,
        grading: bool = False,
        repeatable: bool = True,
        container: str | None = None,
    ) -> Result:
        """Runs a command as `docker exec` would: a program that is killed or cannot start has an exit code.

        It raises faults, CommandTimeout, and LimitExceeded if `max_output` is given.
        With `grading` it has a bound on lost time. If it is also `repeatable`, `box` may be another one afterwards.
        """
        container = container or self.main
        call: Call = functools.partial(
            AsyncSandbox.exec,
            command=command,
            stdin=stdin,
            key=key,
            env={**self.container.env, **(env or {})} if container == self.main else env,
            container=container,
            cwd=cwd,
            user=user,
            timeout=timeout,
            max_output=max_output,
            max_lost=GRADING_BOUND if grading else None,
        )
        if grading and repeatable:
            call = self._retries.around(self, call)
        if repeatable:
            call = self._recovery.around(self, call, grading)
        return await self.as_docker(call, max_output, grading=grading)

    async def review_before_fork(self) -> SandboxInfo:
        """Notes what a fork of the sandbox would not remember: the limits that it has met, and its pauses."""
        info = await self.box.info()
        self._check_usage(info)
        self._was_paused_before_fork = self._was_paused(info)
        return info

    async def go_on_in_fork(self, snapshot: str) -> None:
        """Replaces `box` with a fork of that snapshot."""
        old = self.box
        try:
            await self._fork_from(snapshot)
        except ForkyardError as error:  # which must not pass for the command's own
            raise Unavailable(f"a grader was interrupted, and there is no fork for a retry: {error}") from error
        await clean_up(self.yard._transport, old.destroy())
        self._first_epoch = (await self.box.info()).epoch

    async def enlarge_disk(self) -> bool:
        """Goes on in a fork with room for a verifier's files, unless a fork would lack something."""
        async with self.guarded() as box, contextlib.AsyncExitStack() as cleanup:
            limit = (await self.review_before_fork()).spec.limits.disk_mb
            snapshot = self.note_save(await temporary_snapshot(box, cleanup))
            if not snapshot._outside:
                self.container = replace(self.container, disk_mb=limit + _VERIFIERS_DISK_MB)
                await self.go_on_in_fork(snapshot.id)
        return not snapshot._outside

    def go_on_in(self, heir: AsyncSandbox, seconds: float) -> None:
        """Replaces `box` with what a recovery has given, which took that long."""
        self.box, self._first_epoch = heir, 1
        self._delays.seconds += seconds

    def count_grading_delay(self) -> None:
        """Says that a time limit of the framework has been running while the trial was graded."""
        self._delays.seconds += self._retries.delay
        self._retries.delay = 0.0

    async def as_docker(self, call: Call, max_output: int | None = None, *, grading: bool = False) -> Result:
        """Is `exec` for any call that gives a command's result."""
        try:
            async with self.guarded(max_output) as box:
                result = await call(box)
                await self._check_default_limits(result)
        except asyncio.CancelledError:
            if grading:
                self.count_grading_delay()
            raise
        except (OutOfMemory, LimitExceeded) as error:
            if max_output and isinstance(error, LimitExceeded):
                raise
            return Result(KILLED, error.stdout.encode(), f"{error.stderr}{error}\n".encode())
        except (Invalid, NotFound) as error:
            missing = str(error).startswith("cannot run") and "no such file" in str(error)
            return Result(_NO_PROGRAM if missing else _CANNOT_RUN, b"", f"{error}\n".encode())
        self._count_result(result)
        if result.output_cut:
            return replace(result, stderr_bytes=result.stderr_bytes + f"{result.hint}\n".encode())
        return result

    async def _check_default_limits(self, result: Result) -> None:
        """Docker has none, so what a trial gives after it has met one says nothing about it."""
        if result.oom_kills and self.container.memory_mb is None:
            raise _unasked("memory", "a process was killed")
        if "processes and threads" in result.hint and self.container.memory_mb is None:
            raise _unasked("processes", "a fork was refused")
        if self._has_default_limits():
            asked = time.monotonic()
            try:
                self._check_usage(await self.box.info())
            finally:
                self._delays.waited_since(asked)  # for etcd, which a command does not need

    def _has_default_limits(self) -> bool:
        return self.container.memory_mb is None or self.container.disk_mb is None

    def _check_usage(self, info: SandboxInfo) -> None:
        """This also sees what has happened between commands, or in one whose end nobody has heard."""
        if not (usage := info.usage):
            return
        if usage.oom_kills and self.container.memory_mb is None:
            raise _unasked("memory", "a process was killed")
        if usage.refused_forks and self.container.memory_mb is None:
            raise _unasked("processes", "a fork was refused")
        peak = max(usage.disk_bytes, usage.peak_disk_bytes)
        if peak >= _FULL * (info.spec.limits.disk_mb << 20) and self.container.disk_mb is None:
            raise _unasked("disk", "it has been full")

    async def check_fair(self) -> None:
        """Is for the end of a trial, whose scorer need not have called the sandbox."""
        async with self.guarded() as box:
            info = None
            if self._has_default_limits():
                with contextlib.suppress(ForkyardError):  # a fault that comes only now has changed nothing
                    info = await box.info()
            if info:
                self._check_usage(info)


async def build_image(yard: AsyncClient, task: str, c: Container, no_cache: bool) -> tuple[str, str]:
    """Returns the image's name, and what identifies its content."""
    text = _wire.path_text(c.dockerfile.read_bytes()) if c.dockerfile else f"FROM {c.image}"
    files = await asyncio.to_thread(_describe_files, c.context)
    name = f"task/{re.sub(r'[^A-Za-z0-9_.-]', '-', task)[:100]}:{_digest(text, files, c.args, c.target)}"
    image = await yard.build_image(name, c.context, dockerfile=text, args=c.args, target=c.target, no_cache=no_cache)
    return name, image.digest


def _describe_files(directory: Path | None) -> str:
    """Tells build contexts apart, so that two builds under one name give the same image."""
    digest = hashlib.sha256()
    for path in sorted(directory.rglob("*")) if directory else ():
        digest.update(repr((str(path.relative_to(directory or "")), path.lstat().st_mode)).encode())
        if path.is_symlink():
            digest.update(bytes(path.readlink()))
        elif path.is_file():
            with path.open("rb") as file:
                while data := file.read(1 << 20):
                    digest.update(data)
    return digest.hexdigest()
