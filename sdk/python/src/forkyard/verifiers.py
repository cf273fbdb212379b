"""A runtime backend for verifiers, and so prime-rl, that forks each rollout from a snapshot. See docs/verifiers.md."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import math
import posixpath
import re
import shlex
import uuid
import weakref
from collections.abc import AsyncIterator, Callable, Iterator
from contextvars import ContextVar
from typing import Any, ClassVar
from urllib.parse import urlsplit

from pydantic import PositiveFloat, model_validator
from verifiers.v1.configs.agent import AgentConfig
from verifiers.v1.errors import SandboxError
from verifiers.v1.interception.relay import RELAY_ROOT, RELAY_SOURCE, Relay
from verifiers.v1.restore import LIVE
from verifiers.v1.rollout import Rollout
from verifiers.v1.runtimes import (
    CustomRuntimeConfig,
    CustomRuntimeInfo,
    NetworkPolicyConfig,
    Program,
    ProgramResult,
    Runtime,
    RuntimeBackend,
    RuntimeProcess,
    Snapshot,
)
from verifiers.v1.task import Task
from verifiers.v1.trace import Trace
from verifiers.v1.utils.aio import run_shielded
from verifiers.v1.utils.loaders import load_harness

from ._container import IDLE, LIFE, Container, NotReady, Trial, Unsupported
from ._follower import START_IS_GONE
from ._health import Healthcheck
from ._transport import new_key
from .client import AsyncClient
from .command import AsyncCommand
from .errors import ForkyardError, LimitExceeded, NotFound, Unavailable
from .sandbox import AsyncSandbox
from .sync import Client
from .types import GRADING_BOUND, Result

_THIS_JOB = uuid.uuid4().hex
#: A host name, an address or a range.
_RULE = re.compile(r"\*|(\*\.)?[\w.-]+|[\d.]+/\d+")
#: The rollout that this task last made a sandbox for. Its tools and its grader may have sandboxes of their own.
_latest: ContextVar[weakref.WeakSet[Rollout]] = ContextVar("forkyard_rollout")
#: While a task's rewards, metrics and judges run, the sandboxes that they have called.
_scoring: ContextVar[set[ForkyardBackend] | None] = ContextVar("forkyard_scoring", default=None)
#: While a rollout closes, how the cluster has held up its graders. Their starts and retries share one time limit.
_excuses: ContextVar[list[ForkyardError] | None] = ContextVar("forkyard_excuses", default=None)
#: For how many seconds a checkpoint waits for a relay's open tool calls. The relay sends no new request meanwhile.
_DRAIN = 2
_unwatched_score, _unwatched_close = Task.score, Rollout.close


def _isolated(called: set[ForkyardBackend]) -> list[ForkyardBackend]:
    """A rollout's own sandbox fails that rollout itself. An isolated grader's belongs to none."""
    return [one for one in called if one._has_started and not one._rollouts and not one._is_gone]


@functools.wraps(_unwatched_score)
async def _watched_score(task: Task[Any], trace: Trace[Any], *args: Any, **options: Any) -> None:
    """Replaces `Task.score`, through which all scoring passes, as verifiers tells a runtime nothing of that."""
    called: set[ForkyardBackend] = set()
    token = _scoring.set(called)
    try:
        await _unwatched_score(task, trace, *args, **options)
    except asyncio.CancelledError:  # as at the time limit
        for grader in _isolated(called):
            await run_shielded(grader._check_scoring_timeout())
        if trace.is_timeout:  # already, so that it will not say so of this one
            for own in (one for one in called if one._rollouts):
                own._trial.count_grading_delay()
                own._trial.note_timeout()
        raise
    finally:
        _scoring.reset(token)
        faults = [grader._trial.fault for grader in _isolated(called) if grader._trial.fault]
        if (excuses := _excuses.get()) is not None:
            excuses += faults
    if faults:  # which a reward has caught
        raise _sandbox_error(faults[0])


@functools.wraps(_unwatched_close)
async def _watched_close(rollout: Rollout) -> Trace[Any]:
    """Replaces `Rollout.close`, after which a trace is handed on. By then a grader's sandbox has gone."""
    if rollout.closed:
        return await _unwatched_close(rollout)
    excuses: list[ForkyardError] = []
    token = _excuses.set(excuses)
    try:
        trace = await _unwatched_close(rollout)
    finally:
        _excuses.reset(token)
    if excuses and trace.stop_condition == "scoring_timeout":
        _fail(rollout, excuses[0])
    own = rollout.runtime.backend if rollout.runtime else None
    if isinstance(own, ForkyardBackend):
        if rollout._borrowed_runtime and not own._is_gone:  # it has had no teardown
            await own._fail_unless_fair(rollout)
        if own._trial.fault and rollout.failure:  # an isolated grader may have scored it since it failed
            trace.rewards.clear()
    return trace


def _fail(rollout: Rollout, fault: ForkyardError | None) -> None:
    if fault and not rollout.failure:
        rollout.fail(_sandbox_error(fault))
        rollout.trace.rewards.clear()


Task.score = _watched_score  # type: ignore[method-assign,assignment]
Rollout.close = _watched_close  # type: ignore[method-assign,assignment]


class ForkyardConfig(CustomRuntimeConfig, NetworkPolicyConfig):
    import_path: str = "forkyard.verifiers.ForkyardBackend"
    image: str = "base"
    #: By default the task's, the image's, or /app.
    workdir: str | None = None
    cpu: PositiveFloat | None = None
    #: These two are in GiB.
    memory: PositiveFloat | None = None
    disk: PositiveFloat | None = None
    gpu: str | None = None
    #: A script that runs once, before the snapshot. Every rollout has its files, and the processes that it left.
    setup: str | None = None
    #: As in the agent's config. That harness is then installed once, and not in each rollout.
    harness: dict[str, Any] | None = None
    #: Processes with the same job share their snapshots, for a day. By default each has its own.
    job: str | None = None
    #: Forks this snapshot, in place of `image`, `setup` and `harness`.
    snapshot: str | None = None
    #: As in `AsyncClient.create`.
    services: dict[str, str] = {}
    labels: dict[str, str] = {}

    @model_validator(mode="after")
    def _refuse_other_rules(self) -> ForkyardConfig:
        if self.block not in ([], ["*"]):
            raise Unsupported("a list of destinations to block; list those to allow")
        for rule in self.allow:
            if not _RULE.fullmatch(rule):
                raise Unsupported(f"the network rule {rule!r}; give a host name, an address or a range")
        return self


def _sandbox_error(error: Exception) -> SandboxError:
    return SandboxError(f"{type(error).__name__}: {error}")


@contextlib.contextmanager
def _as_sandbox_errors() -> Iterator[None]:
    try:
        yield
    except (ForkyardError, NotReady, Unsupported) as error:
        raise _sandbox_error(error) from error


def _program_result(result: Result) -> ProgramResult:
    return ProgramResult(result.exit_code, result.stdout, result.stderr)


class ForkyardBackend(RuntimeBackend):
    """One rollout's sandbox. After a fault of the cluster every call raises SandboxError, so it is never scored."""

    config_class: ClassVar[type[CustomRuntimeConfig]] = ForkyardConfig
    SUPPORTS_TASK_IMAGES = SUPPORTS_USER_SWITCHING = SUPPORTS_STOP_CONFIRMATION = True
    SUPPORTS_MEMORY_LIMIT = SUPPORTS_DISK_LIMIT = SUPPORTS_MEMORY_SNAPSHOTS = True

    def __init__(self, config: ForkyardConfig, name: str | None = None) -> None:
        super().__init__(name)
        self.config = config
        self.info = CustomRuntimeInfo(**config.model_dump())
        container = Container(
            image=config.image,
            entrypoint=IDLE,
            healthcheck=Healthcheck("", 0, 0),
            workdir=config.workdir,
            cpus=math.ceil(config.cpu) if config.cpu else None,
            memory_mb=math.ceil(config.memory * 1024) if config.memory else None,
            disk_mb=math.ceil(config.disk * 1024) if config.disk else None,
            network=True,  # until `prepare_execution`
            services=config.services,
        )
        self._trial = Trial(container, {**config.labels, "verifiers.rollout": self.name})
        self._has_started, self._is_gone = False, False
        self._may_be_held = bool(config.snapshot)
        #: Those that run in it, and the one on whose behalf it was made.
        self._rollouts: weakref.WeakSet[Rollout] = weakref.WeakSet()
        self._served = weakref.WeakSet(one for one in _latest.get(self._rollouts) if not one.trace.is_completed)
        #: Those of the rollout that it was made to grade, if any.
        self._excuses = _excuses.get()
        if not self._served and self._excuses is None:
            _latest.set(self._rollouts)

    def _find_rollouts(self) -> None:
        self._rollouts.update(one for one in list(LIVE) if one.runtime and one.runtime.backend is self)

    def _fail_rollouts(self) -> None:
        """verifiers drops the errors of a call that it has cancelled, and a reward need make no other."""
        self._find_rollouts()
        for rollout in self._rollouts or self._served:
            if not rollout.trace.is_completed:
                _fail(rollout, self._trial.fault)

    async def start(self) -> None:
        c = self.config
        try:
            with _as_sandbox_errors():
                if c.gpu:
                    raise Unsupported("GPUs")
                if c.snapshot:
                    await self._trial.restore(c.snapshot)
                else:
                    identity = c.job or _THIS_JOB, c.setup, c.harness, c.labels, RELAY_SOURCE
                    await self._trial.start(c.image, identity, self._prepare)
        except (SandboxError, asyncio.CancelledError):
            if self._excuses is not None:
                self._excuses.append(Unavailable("a grader's sandbox did not start in time"))
            raise
        self._find_rollouts()
        self.info.id, self._has_started = self._trial.box.id, True
        self.config = c.model_copy(update={"workdir": c.workdir or self._trial.workdir or "/app"})

    async def _prepare(self) -> None:
        box, runtime = self._trial.box, self.bind(env={})  # the task's variables are this rollout's alone
        self.config = self.config.model_copy(update={"workdir": (await box.info()).spec.workdir or "/app"})
        await box.mkdir(self._path("."))
        if self.config.setup:
            result = await self._trial.exec(self.config.setup, cwd=self.config.workdir)
            if result.exit_code != 0:
                raise NotReady(f"the runtime's setup has failed:\n{await box.log()}")
        await runtime.prepare_uv_script(RELAY_SOURCE, activate=False)
        if harness := AgentConfig.model_validate({"harness": self.config.harness}).harness:
            await load_harness(harness).setup(runtime)

    async def teardown(self) -> None:
        if self._is_gone:
            return
        if self._has_started:
            await self._review()
        with contextlib.suppress(ForkyardError):  # or else it expires
            await self._trial.stop()
            self._is_gone = True

    async def _review(self) -> None:
        """Is the last look at the sandbox. verifiers says only later whether a grader's time was up."""
        for rollout in list(self._rollouts):
            if not rollout._borrowed_runtime:
                await self._fail_unless_fair(rollout)
        if self._rollouts:
            return
        if self._excuses is None:  # it has run their tools
            for rollout in [one for one in self._served if one.trace.is_timeout and not one.trace.is_completed]:
                await self._fail_unless_fair(rollout)
            return
        self._trial.count_start()
        await self._check_scoring_timeout()
        self._excuses += [self._trial.fault] if self._trial.fault else []
        self._has_started = False  # what has been found matters only if the time was up

    async def _fail_unless_fair(self, rollout: Rollout) -> None:
        """A timeout may pass between two calls."""
        if rollout.failure:
            return
        if rollout.trace.stop_condition == "setup_timeout":
            self._trial.count_start()
        if rollout.trace.stop_condition == "scoring_timeout":
            self._trial.count_grading_delay()
            self._trial.note_timeout()
        elif rollout.trace.is_timeout:
            self._trial.note_agents_timeout(rollout.trace.id)
        with contextlib.suppress(ForkyardError):  # the trial remembers a fault
            await self._trial.check_fair()
        _fail(rollout, self._trial.fault)

    async def _check_scoring_timeout(self) -> None:
        self._trial.count_grading_delay()
        self._trial.note_timeout()
        with contextlib.suppress(ForkyardError):  # the trial remembers a fault
            await self._trial.check_fair()

    def cleanup(self) -> None:
        if hasattr(self._trial, "box") and not self._is_gone:
            with Client(patience=5) as yard:
                yard.destroy([self._trial.box.id])
            self._is_gone = True

    async def verify_stopped(self) -> None:
        with _as_sandbox_errors():
            await asyncio.to_thread(self.cleanup)

    def _setting(self, runtime: Runtime, env: dict[str, str]) -> dict[str, Any]:
        self._find_rollouts()  # one that borrows the runtime shows only by its commands
        self._note_call()
        return {"env": runtime.process_env(env), "cwd": self.config.workdir, "user": runtime.user}

    def _note_call(self) -> None:
        if (called := _scoring.get()) is not None:
            called.add(self)
            for trace in (one.trace for one in self._rollouts):
                if trace.is_timeout and trace.stop_condition != "setup_timeout":
                    self._trial.note_agents_timeout(trace.id)

    def _is_grading(self) -> bool:
        """A scorer may start a sandbox, whose preparation is no part of the grade."""
        return _scoring.get() is not None and self._has_started

    def _path(self, path: str) -> str:
        return posixpath.join(self.config.workdir or "/", path)

    @contextlib.asynccontextmanager
    async def _box(self) -> AsyncIterator[AsyncSandbox]:
        self._note_call()
        with _as_sandbox_errors():
            async with self._trial.guarded() as box:
                yield box

    @contextlib.asynccontextmanager
    async def _killed_if_cancelled(self, command: str) -> AsyncIterator[None]:
        try:
            with _as_sandbox_errors():
                yield
        except asyncio.CancelledError:
            await run_shielded(self._kill_overdue(command))
            raise

    async def _kill_overdue(self, command: str) -> None:
        with contextlib.suppress(ForkyardError):  # the trial remembers a fault
            await self._trial.kill_overdue(command)
        if self._trial.fault:
            self._fail_rollouts()

    async def run(
        self, runtime: Runtime, argv: list[str], env: dict[str, str], *, program: Program | None = None
    ) -> ProgramResult:
        setting, key = self._setting(runtime, env), new_key()
        if program:
            await self._release_restored_relays()

        async def run_program(box: AsyncSandbox) -> Result:
            assert program
            return await _await_program(await box.start(argv, key=key, logged=False, **setting), program)

        async with self._killed_if_cancelled(key):
            if program:
                return _program_result(await self._trial.as_docker(run_program))
            try:
                return _program_result(await self._trial.exec(argv, key=key, grading=self._is_grading(), **setting))
            finally:
                self.info.id = self._trial.box.id  # a grader's retry goes on in a fork

    async def attach(self, runtime: Runtime, job: dict[str, Any], *, program: Program | None = None) -> ProgramResult:
        async with self._killed_if_cancelled(job["command"]):
            await self._release_restored_relays()
            command = self._trial.box.command(job["command"])
            return _program_result(await self._trial.as_docker(lambda _: _await_program(command, program or Program())))

    async def exec(self, runtime: Runtime, argv: list[str], env: dict[str, str]) -> RuntimeProcess:
        setting, bound = self._setting(runtime, env), GRADING_BOUND if self._is_grading() else None
        async with self._box() as box:
            command = await box.start(argv, keep_stdin=True, logged=False, max_lost=bound, **setting)
        return _Process(self, command)

    async def run_background(self, runtime: Runtime, argv: list[str], env: dict[str, str], log: str) -> None:
        if log.startswith(RELAY_ROOT) and "--pid" in argv and "--hold" not in argv:  # for `snapshot`
            argv = [*argv, "--hold", f"{posixpath.dirname(log)}/hold", "--drained", f"{posixpath.dirname(log)}/drained"]
        async with self._box() as box:
            script = f'exec "$@" >{shlex.quote(log)} 2>&1'
            await box.start(["sh", "-c", script, "sh", *argv], **self._setting(runtime, env))

    async def read(self, runtime: Runtime, path: str, max_bytes: int | None = None) -> bytes:
        """A command reads it, so that the user's rights hold, and /proc and /dev/shm can be read."""
        argv = ["cat"] if max_bytes is None else ["head", "-c", str(max_bytes)]
        return await self._copy(runtime, [*argv, self._path(path)], b"")

    async def write(self, runtime: Runtime, path: str, data: bytes) -> None:
        script = 'mkdir -p "${1%/*}/" && cat >"$1"'
        await self._copy(runtime, ["sh", "-c", script, "write", self._path(path)], data)

    async def _copy(self, runtime: Runtime, argv: list[str], stdin: bytes) -> bytes:
        async with self._box() as box:
            result = await box.exec(argv, stdin=stdin, user=runtime.user, cwd="/", max_output=1 << 62, logged=False)
        if result.exit_code != 0:
            raise SandboxError(result.stderr.strip()[-500:])
        return result.stdout_bytes

    async def prepare_execution(self, routes: list[str] | None, network: NetworkPolicyConfig | None = None) -> None:
        rules = ["*"] if routes is None else (network or self.config).allow
        # Even an open network reaches a trainer's private address only if that is named.
        hosts = {urlsplit(route).hostname or "" for route in routes or ()}
        allow = sorted({*rules, *hosts} - {"*", "", "localhost", "127.0.0.1", *self.config.services})
        async with self._box() as box:
            await box._call("Yard/Update", network={"open": "*" in rules, "allow": allow})

    async def snapshot(self, taken: Callable[[Snapshot], None] | None = None) -> Snapshot:
        """Holds the relays to the model. In a fork one would send its old token, whose refusal ends the harness."""
        async with contextlib.AsyncExitStack() as releases:
            for relay in self._relays():
                try:
                    await relay.hold(_DRAIN)
                except BaseException:  # a relay whose files an agent has removed must not hold the rollout up
                    await run_shielded(relay.release(attempts=1))
                    raise
                releases.push_async_callback(_release, relay)
            async with self._box():
                snapshot = Snapshot(id=await self._trial.snapshot(7 * LIFE))
            if taken:
                taken(snapshot)
        return snapshot

    def _relays(self) -> list[Relay]:
        self._find_rollouts()
        return [one._relay for one in self._rollouts if one._relay and one._relay.upstream and not one.closed]

    async def _release_restored_relays(self) -> None:
        """Comes before the harness is run or awaited, and so after verifiers has given the relays their new tokens."""
        if self._may_be_held:
            self._may_be_held = False
            for relay in self._relays():
                await _release(relay)

    async def wait_snapshot(self, snapshot: Snapshot) -> int | None:
        """A snapshot can be restored as soon as it has been taken."""
        return None

    @classmethod
    async def discard(cls, snapshots: list[Snapshot]) -> list[str]:
        freed = []
        async with AsyncClient() as yard:
            for snapshot in snapshots:
                with contextlib.suppress(ForkyardError):
                    await yard.snapshot(snapshot.id).delete()
                    freed.append(snapshot.id)
        return freed

    @classmethod
    def restore_config(cls, config: ForkyardConfig, snapshot: Snapshot) -> ForkyardConfig:
        return ForkyardConfig(**config.model_dump() | {"snapshot": snapshot.id})


async def _release(relay: Relay) -> None:
    await run_shielded(relay.release())


async def _await_program(command: AsyncCommand, program: Program) -> Result:
    program.job = {"command": command.id}
    try:
        return await command.wait()
    except LimitExceeded as error:  # a fork has only the end of its output
        if error.result is None or START_IS_GONE not in str(error):
            raise
        return error.result
    except NotFound as error:
        raise ForkyardError(f"the harness's program is gone: {error}") from error
    finally:
        program.job = None


class _Process(RuntimeProcess):
    def __init__(self, backend: ForkyardBackend, command: AsyncCommand) -> None:
        self._backend, self._command = backend, command
        self._pieces: dict[str, asyncio.Queue[bytes]] = {"stdout": asyncio.Queue(), "stderr": asyncio.Queue()}
        self.stdout, self.stderr = self._read("stdout"), self._read("stderr")
        self._ended = asyncio.ensure_future(backend._trial.as_docker(self._follow, grading=backend._is_grading()))
        self._ended.add_done_callback(self._end_streams)

    async def _follow(self, _: AsyncSandbox) -> Result:
        async for piece in self._command:
            self._pieces[piece.stream].put_nowait(piece.data)
        return await self._command.wait()

    def _end_streams(self, ended: asyncio.Future[Result]) -> None:
        if not ended.cancelled():
            ended.exception()  # nobody need ask how one has ended that went with its sandbox
        for pieces in self._pieces.values():
            pieces.put_nowait(b"")

    async def _read(self, stream: str) -> AsyncIterator[bytes]:
        while piece := await self._pieces[stream].get():
            yield piece
        await self.wait()  # a fault must not look like the end of the output

    async def write(self, data: bytes) -> None:
        async with self._backend._box():
            await self._command.send(data)

    async def wait(self) -> int:
        try:
            with _as_sandbox_errors():
                return (await asyncio.shield(self._ended)).exit_code
        except asyncio.CancelledError:
            self._backend._trial.note_timeout()
            raise

    async def poll(self) -> int | None:
        return await self.wait() if self._ended.done() else None

    async def terminate(self) -> None:
        await self._signal(15)

    async def kill(self) -> None:
        await self._signal(9)

    async def _signal(self, number: int) -> None:
        if not self._ended.done():
            try:
                async with self._backend._box():
                    await self._command.kill(number)
            except SandboxError:
                self._backend._fail_rollouts()
                raise
