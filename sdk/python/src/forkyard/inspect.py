"""Forkyard as an Inspect sandbox: `inspect eval --sandbox forkyard`. See docs/inspect.md."""

from __future__ import annotations

import errno
import json
import math
import os
import traceback
import uuid
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal, overload

import anyio
from inspect_ai._sentinel._scope import current_origin, solving
from inspect_ai.log import transcript
from inspect_ai.util import (
    ComposeConfig,
    ExecResult,
    OutputLimitExceededError,
    SandboxConnection,
    SandboxEnvironment,
    SandboxEnvironmentConfigType,
    SandboxEnvironmentLimits,
    is_dockerfile,
    sandboxenv,
)
from inspect_ai.util._sandbox._cli import SANDBOX_CLI

from ._compose import name_of
from ._compose_trial import read_services, trial_of
from ._container import IDLE, Container, Trial, Unsupported
from .client import AsyncClient
from .errors import CommandTimeout, ForkyardError, LimitExceeded
from .types import Result

#: Tells this process's sandboxes and prepared snapshots from those of other runs.
_RUN = uuid.uuid4().hex[:12]
#: Tells each configuration's evaluation from earlier ones in this process, as its files may have changed since.
_evaluations: dict[str, str] = {}
_PROVIDER = {"inspect.provider": "forkyard"}
#: Files are moved by commands, so that the user's permissions apply. The image's own PATH has no say in which.
_FILE_ENV = {"PATH": "/usr/bin:/bin", "LC_ALL": "C"}
_WRITE = 'mkdir -p -- "$(dirname -- "$0")" && cat >"$0"'
_FILE_ERRORS = (errno.EACCES, errno.EISDIR, errno.ENOENT, errno.ENOTDIR)


@sandboxenv(name="forkyard")
class ForkyardSandboxEnvironment(SandboxEnvironment):
    """Builds and prepares each configuration once, and forks it for each sample.

    A fault of the cluster is raised as a ForkyardError. Inspect shows no such error to the model, and fails the sample.
    """

    def __init__(self, trial: Trial, container: str | None = None) -> None:
        super().__init__()
        self._trial, self._container = trial, container
        #: By pid, when the callers of `exec_remote` stop waiting.
        self._deadlines: dict[int, float] = {}

    @classmethod
    def config_files(cls) -> list[str]:
        return ["compose.yaml", "compose.yml", "docker-compose.yaml", "docker-compose.yml", "Dockerfile"]

    @classmethod
    async def task_init(cls, task_name: str, config: SandboxEnvironmentConfigType | None) -> None:
        _evaluations[repr(config)] = uuid.uuid4().hex

    @classmethod
    async def sample_init(
        cls, task_name: str, config: SandboxEnvironmentConfigType | None, metadata: dict[str, str]
    ) -> dict[str, SandboxEnvironment]:
        if _skips_cleanup():
            raise Unsupported(
                "--no-sandbox-cleanup, under which a fault of the cluster could be scored. "
                "Set FORKYARD_KEEP_SANDBOXES=1 to have each sample's sandbox paused and kept"
            )
        variables = {f"SAMPLE_METADATA_{key.replace(' ', '_').upper()}": str(value) for key, value in metadata.items()}
        labels = {**_PROVIDER, "inspect.run": _RUN, "inspect.task": task_name}
        trial, names = await _new_trial(config, {**os.environ, **variables}, labels)
        try:
            await trial.start(task_name, _evaluations.get(repr(config), _RUN))
        except BaseException:
            await _stop(trial)
            raise
        return {name: cls(trial, trial.main and name) for name in names}

    @classmethod
    async def sample_cleanup(
        cls,
        task_name: str,
        config: SandboxEnvironmentConfigType | None,
        environments: dict[str, SandboxEnvironment],
        interrupted: bool,
    ) -> None:
        for trial in {environment.as_type(cls)._trial for environment in environments.values()}:
            try:
                if not interrupted:
                    await _fail_unless_fair(trial)
            finally:
                await _stop(trial, keep=os.environ.get("FORKYARD_KEEP_SANDBOXES") == "1")

    @classmethod
    async def cli_cleanup(cls, id: str | None) -> None:
        async with AsyncClient() as yard:
            await (yard.destroy([id]) if id else yard.destroy(labels=_PROVIDER))

    async def connection(self, *, user: str | None = None) -> SandboxConnection:
        id = self._trial.box.id
        command = f"forkyard shell {id}" + (f" --user {user}" if user else "")
        command += f" --container {self._container}" if self._container else ""
        return SandboxConnection(type="forkyard", command=command, container=id)

    async def exec(
        self,
        cmd: list[str],
        input: str | bytes | None = None,
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        user: str | None = None,
        timeout: int | None = None,
        timeout_retry: bool = True,
        concurrency: bool = True,
    ) -> ExecResult[str]:
        if current_origin() == "scorer" and not solving():
            _note_time_limit(self._trial)
        is_remote = cmd == [SANDBOX_CLI, "exec"]
        if is_remote and input:
            self._notice_timeout(json.loads(input))
        # `timeout_retry=False` says that a command must not act twice, and a fork undoes nothing outside its sandbox.
        repeatable = not is_remote and (timeout_retry or not self._trial.container.network)
        try:
            result = await self._trial.exec(
                cmd,
                stdin=_bytes(input),
                cwd=cwd,
                env=env,
                user=user,
                timeout=timeout,
                grading=current_origin() == "scorer",
                repeatable=repeatable,
                container=self._container,
            )
        except CommandTimeout as error:
            raise TimeoutError(f"the command timed out after {timeout} seconds") from error
        finally:
            if solving():  # a solver may ask for a score
                self._trial.count_grading_delay()
        if result.stderr == f"cannot run {cmd[0]}: permission denied\n":
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), cmd[0])
        kept = SandboxEnvironmentLimits.MAX_EXEC_OUTPUT_SIZE
        stdout, stderr = (data[-kept:].decode(errors="replace") for data in (result.stdout_bytes, result.stderr_bytes))
        return ExecResult(result.exit_code == 0, result.exit_code, stdout, stderr)

    def _notice_timeout(self, request: dict[str, Any]) -> None:
        """Inspect times `exec_remote` itself. A provider sees only polls, and then a kill after their deadline."""
        if request["method"] == "exec_remote_poll":
            self._deadlines[request["params"]["pid"]] = anyio.current_effective_deadline()
        elif request["method"] == "exec_remote_kill":
            deadline = self._deadlines.pop(request["params"].get("pid"), math.inf)
            if deadline <= anyio.current_time():
                self._trial.note_timeout()

    async def write_file(self, file: str, contents: str | bytes, *, user: str | None = None) -> None:
        command, cwd = ["/bin/sh", "-c", _WRITE, file], _cwd_for(file)
        result = await self._trial.exec(
            command, stdin=_bytes(contents), env=_FILE_ENV, cwd=cwd, user=user, container=self._container
        )
        _check_file(result, file)

    @overload
    async def read_file(self, file: str, text: Literal[True] = True, *, user: str | None = None) -> str: ...

    @overload
    async def read_file(self, file: str, text: Literal[False], *, user: str | None = None) -> bytes: ...

    async def read_file(self, file: str, text: bool = True, *, user: str | None = None) -> str | bytes:
        limit, cwd = SandboxEnvironmentLimits.MAX_READ_FILE_SIZE, _cwd_for(file)
        try:
            result = await self._trial.exec(
                ["cat", "--", file], env=_FILE_ENV, cwd=cwd, user=user, max_output=limit, container=self._container
            )
        except LimitExceeded as error:
            raise OutputLimitExceededError(SandboxEnvironmentLimits.MAX_READ_FILE_SIZE_STR, None) from error
        _check_file(result, file)
        return result.stdout_bytes.decode() if text else result.stdout_bytes


def _skips_cleanup() -> bool:
    """Inspect tells a provider only after its logs are written, so this looks at the caller that decides it."""
    callers = (frame for frame, _ in traceback.walk_stack(None))
    return any(f.f_code.co_name == "sandboxenv_context" and f.f_locals.get("cleanup") is False for f in callers)


def _note_time_limit(trial: Trial) -> None:
    if any(event.event == "sample_limit" and event.type in ("time", "working") for event in transcript().events):
        trial.note_agents_timeout()


async def _fail_unless_fair(trial: Trial) -> None:
    """A scorer need not call the sandbox. So it falls to this to raise a fault, or a time limit that we used up."""
    kinds = {event.event for event in transcript().events}
    if "sample_init" not in kinds:  # there is no sample to fail
        return
    _note_time_limit(trial)
    try:
        await trial.check_fair()
    except ForkyardError:
        # Inspect would count the scores of a sample that fails this late. NaN is its word for "not scored".
        for event in transcript().history.resident_events:  # `events` may be copies
            if event.event == "score":
                event.score.value = math.nan
        if "error" not in kinds:  # or it has failed already
            raise


async def _stop(trial: Trial, *, keep: bool = False) -> None:
    with anyio.move_on_after(60, shield=True):  # the sample may have been cancelled
        await trial.stop(keep=keep)


async def _new_trial(
    config: SandboxEnvironmentConfigType | None, variables: Mapping[str, str], labels: Mapping[str, str]
) -> tuple[Trial, list[str]]:
    """Also returns the names of its sandboxes, the default one first.

    As with Inspect's Docker provider, only a compose file opens the network or runs the image's CMD.
    """
    if config is None:
        return Trial(Container(image="base", command=IDLE), labels), ["default"]
    if isinstance(config, ComposeConfig):
        services = await read_services([], Path.cwd(), variables, config.model_dump(by_alias=True, exclude_none=True))
    elif not isinstance(config, str):
        raise Unsupported(f"a configuration of type {type(config).__name__}")
    elif is_dockerfile(config):
        path = Path(config).resolve()
        return Trial(Container(dockerfile=path, context=path.parent, command=IDLE), labels), ["default"]
    else:
        services = await read_services([Path(config)], Path(config).resolve().parent, variables)
    by_name = {name_of(service): service for service in services}
    marked = [name for name, service in by_name.items() if service.get("markedDefault") or len(services) == 1]
    if (main := marked[-1] if marked else "default") not in by_name:
        raise Unsupported("several services of which none is called `default` or has `x-default: true`")
    # A compose file cannot limit the disk, so the default one counts as set with its memory.
    base = Container(network=True, disk_mb=0 if "memoryMb" in by_name[main] else None)
    trial = trial_of(services, main, base, labels)
    return trial, [main, *(name for name in by_name if name != main)] if trial.main else ["default"]


def _bytes(data: str | bytes | None) -> bytes:
    return data.encode() if isinstance(data, str) else data or b""


def _cwd_for(file: str) -> str | None:
    """The working directory may be gone, or closed to the user."""
    return "/" if file.startswith("/") else None


def _check_file(result: Result, file: str) -> None:
    if result.exit_code == 0:
        return
    for number in _FILE_ERRORS:
        if result.stderr.rstrip().endswith(os.strerror(number)):
            raise OSError(number, os.strerror(number), file)
    raise OSError(f"{file}: {result.stderr.strip()}")
