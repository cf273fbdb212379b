"""Forkyard as a Harbor environment: `harbor run -e forkyard.harbor:ForkyardEnvironment`. See docs/harbor.md."""

from __future__ import annotations

import asyncio
import contextlib
import math
import os
import re
import traceback
from collections.abc import AsyncIterator, Generator, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

from harbor.environments.base import BaseEnvironment, ExecResult, HealthcheckError, SandboxBuildFailedError
from harbor.environments.capabilities import EnvironmentCapabilities, EnvironmentResourceCapabilities
from harbor.environments.definition import require_agent_environment_definition, should_use_prebuilt_docker_image
from harbor.environments.options import EnvironmentOptions
from harbor.models.task.config import HealthcheckConfig, NetworkMode, NetworkPolicy
from pydantic import Field

from . import _copy
from ._compose_trial import ComposeTrial, read_services, trial_of
from ._container import IDLE, KILLED, Container, NotReady, Trial, Unsupported, is_fault
from ._health import Healthcheck
from .errors import CommandTimeout, ForkyardError, Invalid, LimitExceeded, NotFound
from .sandbox import AsyncSandbox, Egress
from .types import Result

_MAIN = "main"
#: The faults that trials have met, by their ids. A separate verifier must not score what such a trial has left.
_faults: dict[object, ForkyardError] = {}
#: The functions in which Harbor sets up or runs an agent. Any other phase counts as a verifier's, so that a release
#: which renames one bounds too many commands, and not too few.
_AGENT_PHASES = frozenset({"_prepare", "_prepare_step", "_run_agent_phase", "teardown"})
#: Harbor's own commands before the tests. They have no timer and give no reward, so they need no bound.
_HOUSEKEEPING = re.compile(r"rm -f -- /logs/verifier/reward\.txt /logs/verifier/reward\.json|chmod \+x [\w./-]+")
_REWARDS = "/logs/verifier/reward.txt", "/logs/verifier/reward.json"
_REMOVE_REWARDS = f"rm -f -- {' '.join(_REWARDS)}"
#: Under Docker that directory is a mount, which an agent cannot remove.
_REMAKE_LOGS = "[ -d /logs/verifier ] || { rm -f /logs/verifier; mkdir -p -m 777 /logs/verifier; }; "
#: At the limit on processes, these are in the error of a command that cannot start, and in the hint of one that can.
_NO_PROCESS, _REFUSED_FORK = "as many processes as it may", "processes and threads"


class RuntimeRequestError(RuntimeError):
    """A fault of the cluster.

    Harbor goes by an exception's name. It scores a trial after one that it does not know, and never after this one.
    """


class ForkyardOptions(EnvironmentOptions):
    # Off, as only the user knows what a task needs. Set it when every trial repeats the same setup, which is then
    # done once. This option's own gain was not measured; journal/providers.md has that of forking.
    prepare: str | None = Field(
        default=None, description="A script that root runs once for each task, before its trials are forked."
    )
    fork: bool = Field(
        default=True, description="False prepares each trial by itself, for a task whose ENTRYPOINT draws a secret."
    )


class ForkyardEnvironment(BaseEnvironment):
    """Builds and prepares a task once, and forks it for each trial."""

    options_model = ForkyardOptions
    options: ForkyardOptions
    _trial: Trial | None = None
    _timeout_noted = False
    _is_verifying = False
    #: Whether a command of the present verifier, or of an earlier one, has met the trial's own limit on processes.
    _verifier_is_at_limit = _was_at_limit = False

    @staticmethod
    def type() -> str:
        return "forkyard"

    @property
    def capabilities(self) -> EnvironmentCapabilities:
        return EnvironmentCapabilities(
            disable_internet=True,
            docker_compose=True,
            dynamic_network_policy=True,
            network_allowlist=True,
            network_allowlist_hostnames=True,
            network_allowlist_wildcard_hostnames=True,
            network_allowlist_ipv4_addresses=True,
            network_allowlist_ipv4_cidrs=True,
        )

    @classmethod
    def resource_capabilities(cls) -> EnvironmentResourceCapabilities:
        # Programs are shown their processors, but idle cores are never withheld, and nothing is reserved.
        return EnvironmentResourceCapabilities(memory_limit=True, fractional_cpus=True)

    @classmethod
    def preflight(cls, kwargs: dict[str, Any] | None = None) -> None:
        super().preflight(kwargs)
        if not os.environ.get("FORKYARD_URL"):
            raise SystemExit("FORKYARD_URL is not set: run `forkyard up`, and source the env file that it writes")

    def _validate_definition(self) -> None:
        require_agent_environment_definition(
            self.environment_dir,
            docker_image=self.task_env_config.docker_image,
            extra_docker_compose_paths=self.extra_docker_compose_paths,
        )

    async def _new_trial(self, force_build: bool, labels: dict[str, str]) -> Trial:
        config, directory = self.task_env_config, self.environment_dir
        if self._host_mounts:
            raise Unsupported("mounts from the machine that runs Harbor")
        container = Container(
            command=IDLE,
            env=self._startup_env(),
            cpus=math.ceil(self._effective_cpus or 0) or None,
            memory_mb=self._effective_memory_mb,
            disk_mb=self._effective_storage_mb,
            network=_egress(self.network_policy),
            task_healthcheck=_healthcheck(config.healthcheck, config.workdir) if config.healthcheck else None,
        )
        if should_use_prebuilt_docker_image(directory, docker_image=config.docker_image, force_build=force_build):
            container = replace(container, image=config.docker_image)
        else:
            container = replace(container, context=directory, dockerfile=directory / "Dockerfile")
        files = [
            path for path in (directory / "docker-compose.yaml", *self.extra_docker_compose_paths) if path.exists()
        ]
        if not files:
            return Trial(container, labels)
        # This is Harbor's own file, beneath the task's.
        main: dict[str, object] = {"command": IDLE}
        if container.image:
            main["image"] = "${PREBUILT_IMAGE_NAME}"
        elif container.dockerfile and container.dockerfile.exists():
            main["build"] = "${CONTEXT_DIR}"
        variables = {**os.environ, **container.env, "CONTEXT_DIR": str(directory.resolve())}
        variables |= {"PREBUILT_IMAGE_NAME": container.image} if container.image else {}
        services = await read_services(files, directory, variables, {"services": {_MAIN: main}})
        return trial_of(services, _MAIN, container, labels)

    async def start(self, force_build: bool) -> None:
        self._note_timeout()  # a separate verifier's sandbox has no part in it
        job = self.trial_paths.trial_dir.resolve().parent
        labels = {"harbor.job": job.name, "harbor.task": self.environment_name, "harbor.trial": self.session_id}
        identity = [
            *(str(job), self.environment_id, self.options.prepare, self.task_env_config.workdir),
            *(self._mount_targets(writable_only=True), self._enable_environment_dir_upload),
        ]
        try:
            with self._translating():
                self._trial = await self._new_trial(force_build, labels)
                await self._trial.start(
                    self.environment_name, identity, self._prepare, no_cache=force_build, shared=self.options.fork
                )
        except NotReady as error:
            raise HealthcheckError(str(error)) from error
        except (Unsupported, ForkyardError, OSError) as error:
            raise SandboxBuildFailedError(str(error)) from error

    async def _prepare(self) -> None:
        await self._upload_environment_dir_after_start()
        async with self._sandbox() as box:
            if workdir := self.task_env_config.workdir:
                await box.mkdir(workdir)
        await self.ensure_dirs(self._mount_targets(writable_only=True))
        if self.options.prepare:
            result = await self.exec(self.options.prepare, user="root")
            if result.return_code != 0:
                raise Invalid(f"`prepare` ended with exit code {result.return_code}: {(result.stderr or '')[-2000:]}")

    async def stop(self, delete: bool) -> None:
        self._note_timeout()
        trial, self._trial = self._trial, None
        if trial is None:
            return
        try:
            if hasattr(trial, "box"):
                with contextlib.suppress(ForkyardError):  # a fault is remembered, for a separate verifier
                    async with trial.guarded():
                        pass
            if trial.fault and self.context_id:
                _faults[self.context_id] = trial.fault
            with contextlib.suppress(ForkyardError, OSError):  # it is only an aid
                if hasattr(trial, "box"):
                    name = self.session_id.rpartition("__")[2]
                    log = f"Sandbox {trial.box.id}\n{await trial.box.log()}\n"
                    (self.trial_paths.trial_dir / f"forkyard-{name}.log").write_text(log)
        finally:
            await trial.stop(keep=not delete)
        # Harbor leaves a step that has failed out of the mean. Only an error from here is the whole trial's.
        if (fault := trial.fault or _faults.get(self.context_id)) and self.trial_paths.steps_dir.exists():
            raise RuntimeRequestError(f"{fault.__class__.__name__}: {fault}") from fault

    @contextlib.contextmanager
    def with_default_user(self, user: str | int | None) -> Generator[None, None, None]:
        """Harbor runs an agent or a verifier within this. Nothing else tells us which, or of a step's timeout."""
        was_verifying = self._is_verifying
        phases = _callers_in("harbor.trial.")
        self._is_verifying |= bool(phases) and _AGENT_PHASES.isdisjoint(phases)
        if self._trial and "_run_agent_phase" in phases:
            self._trial.begin_step()
        try:
            with super().with_default_user(user):
                yield
        except asyncio.TimeoutError:
            if self._trial:
                self._trial.note_timeout()
            raise
        finally:
            self._is_verifying = was_verifying

    def _is_grading(self, command: str) -> bool:
        """Harbor's helpers for directories and files also run commands while it verifies."""
        is_verifying = self._is_verifying or bool(_callers_in("harbor.verifier."))
        return is_verifying and not (_HOUSEKEEPING.fullmatch(command) or _callers_in("harbor.environments."))

    def _note_timeout(self) -> None:
        """An agent may run out of time between our calls. Harbor then writes that down before it verifies."""
        record = self.trial_paths.exception_message_path
        if not self._timeout_noted and record.exists() and "AgentTimeoutError" in record.read_text(errors="replace"):
            self._timeout_noted = True
            if self._trial:
                self._trial.note_timeout()

    @contextlib.contextmanager
    def _translating(self) -> Iterator[None]:
        """Gives a fault of the cluster the name that Harbor knows."""
        self._note_timeout()
        try:
            if fault := _faults.get(self.context_id):
                raise fault
            yield
        except ForkyardError as error:
            if is_fault(error):
                raise RuntimeRequestError(f"{error.__class__.__name__}: {error}") from error
            raise

    @property
    def _started(self) -> Trial:
        if self._trial is None or not hasattr(self._trial, "box"):
            raise RuntimeRequestError("the environment is not running")
        return self._trial

    @contextlib.asynccontextmanager
    async def _sandbox(self) -> AsyncIterator[AsyncSandbox]:
        with self._translating():
            async with self._started.guarded() as box:
                yield box

    async def exec(
        self,
        command: str,
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        timeout_sec: int | None = None,
        user: str | int | None = None,
    ) -> ExecResult:
        cwd = cwd or self.task_env_config.workdir
        return await self._exec(None, command, cwd, self._merge_env(env), timeout_sec, self._resolve_user(user))

    async def service_exec(
        self,
        command: str,
        *,
        service: str | None = None,
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        timeout_sec: int | None = None,
        user: str | int | None = None,
    ) -> ExecResult:
        if self.is_main_service(service):
            return await self.exec(command, cwd, env, timeout_sec, user)
        return await self._exec(service, command, cwd, env, timeout_sec, user)

    async def _exec(
        self,
        service: str | None,
        command: str,
        cwd: str | None,
        env: dict[str, str] | None,
        timeout_sec: int | None,
        user: str | int | None,
    ) -> ExecResult:
        grading = self._is_grading(command)
        try:
            with self._translating():
                result = await self._started.exec(
                    _REMAKE_LOGS + command if command == _REMOVE_REWARDS else command,
                    cwd=cwd,
                    env=env,
                    timeout=timeout_sec or None,
                    user=None if user is None else str(user),
                    grading=grading,
                    container=service,
                )
                result = await self._review_limit(command, result, grading)
        except CommandTimeout as error:
            raise RuntimeError(f"Command timed out after {timeout_sec} seconds") from error
        if callback := self._output_callback():
            if result.stdout:
                await callback(result.stdout, "stdout")
            if result.stderr:
                await callback(result.stderr, "stderr")
        return ExecResult(stdout=result.stdout, stderr=result.stderr, return_code=result.exit_code)

    async def _review_limit(self, command: str, result: Result, grading: bool) -> Result:
        """Gives a reward of 0 if the agent's programs leave the verifier too few processes to write one."""
        has_no_process = result.exit_code == KILLED and _NO_PROCESS in result.stderr
        is_housekeeping = _HOUSEKEEPING.fullmatch(command)
        if is_housekeeping and has_no_process:
            self._verifier_is_at_limit = True
            if command == _REMOVE_REWARDS:
                await self._remove_rewards()
            return Result(0, b"", b"")
        # A later step that cannot be set up would be left out of the mean.
        is_next_step = self._was_at_limit and has_no_process and "_prepare_step" in _callers_in("harbor.trial.")
        if is_next_step or (is_housekeeping and result.exit_code == KILLED):
            raise self._cannot_verify(result.stderr.strip())
        if grading and (self._verifier_is_at_limit or has_no_process or _REFUSED_FORK in result.hint):
            self._verifier_is_at_limit, self._was_at_limit = False, True
            await self._default_to_zero()
        return result

    async def _remove_rewards(self) -> None:
        async with self._started.guarded() as box:
            for path in _REWARDS:
                with contextlib.suppress(NotFound):
                    await box.remove(path)

    async def _default_to_zero(self) -> None:
        async with self._started.guarded() as box:
            for path in _REWARDS:
                with contextlib.suppress(NotFound):
                    if (await box.stat(path)).size:
                        return
            await box.write(_REWARDS[0], "0")

    async def upload_file(self, source_path: Path | str, target_path: str) -> None:
        async with self._sandbox() as box:
            await self._upload(box, source_path, target_path)

    async def upload_dir(self, source_dir: Path | str, target_dir: str) -> None:
        if target_dir.rstrip("/") != "/tests":
            return await self.upload_file(source_dir, target_dir)
        try:
            await self._upload_tests(source_dir, target_dir)
        except LimitExceeded as error:  # the agent has filled the disk that its task gives it
            with self._translating():
                if "no space left" not in str(error) or not await self._started.enlarge_disk():
                    raise self._cannot_verify(error) from error
            await self._upload_tests(source_dir, target_dir)

    def _cannot_verify(self, why: object) -> ForkyardError:
        """Fails the whole trial. Harbor would only leave this step out of the mean, which rewards the agent."""
        trial = self._started
        trial.fault = trial.fault or ForkyardError(f"the verifier cannot start at the trial's own limit: {why}")
        return trial.fault

    async def _upload_tests(self, source_dir: Path | str, target_dir: str) -> None:
        async with self._sandbox() as box:
            # The agent may have left a link to its answer there. It must not own them, yet the verifier must read them.
            verifier = self._resolve_user(None)
            if verifier is None:
                verifier = await self._started.default_user()
            is_root = str(verifier).partition(":")[0] in ("", "0", "root")
            await _copy.upload(box, Path(source_dir), target_dir, links="REPLACE", owner="0", public=not is_root)

    async def _upload(self, box: AsyncSandbox, source: Path | str, target: str) -> None:
        """Follows the links in `target`, as Docker does: an agent that made an upload fail would escape its score."""
        retime = self._trial.after_image if self._trial else int
        if os.path.isdir(source):  # beneath it, only the image's are followed
            whole = target if target.startswith("/") else f"{await self._started.default_workdir()}/{target}"
            await _copy.upload(box, Path(source), await _copy.real_path(box, whole), retime=retime)
        else:
            await _copy.upload(box, Path(source), target, links="FOLLOW", retime=retime)

    async def download_file(self, source_path: str, target_path: Path | str) -> None:
        await self.service_download_file(source_path, target_path)

    async def service_download_file(
        self, source_path: str, target_path: Path | str, *, service: str | None = None
    ) -> None:
        try:
            async with self._sandbox() as box:
                container = None if self.is_main_service(service) else service
                left_out = await box.download(source_path, target_path, container=container)
        except NotFound as error:
            raise FileNotFoundError(str(error)) from error
        if left_out:
            self.logger.debug(f"Left out of the download: {left_out[:20]}")

    async def download_dir(self, source_dir: str, target_dir: Path | str) -> None:
        await self.download_file(source_dir, target_dir)

    async def service_download_dir(
        self, source_dir: str, target_dir: Path | str, *, service: str | None = None
    ) -> None:
        await self.service_download_file(source_dir, target_dir, service=service)

    async def stop_service(self, service: str) -> None:
        trial = self._started
        if not isinstance(trial, ComposeTrial):
            return await super().stop_service(service)
        with self._translating():
            await trial.stop_container(service)

    async def _apply_network_policy(self, network_policy: NetworkPolicy) -> None:
        async with self._sandbox() as box:
            await box.update(network=_egress(network_policy))


def _callers_in(package: str) -> list[str]:
    """Returns the names of that package's functions that are on the stack."""
    frames = (frame for frame, _ in traceback.walk_stack(None))
    return [frame.f_code.co_name for frame in frames if frame.f_globals.get("__name__", "").startswith(package)]


def _egress(policy: NetworkPolicy) -> Egress:
    if policy.network_mode == NetworkMode.ALLOWLIST:
        return list(policy.allowed_hosts)
    return policy.network_mode == NetworkMode.PUBLIC


def _healthcheck(config: HealthcheckConfig, cwd: str | None) -> Healthcheck:
    patience = config.start_period_sec + config.retries * config.interval_sec
    times = config.interval_sec, config.start_period_sec, config.start_interval_sec
    return Healthcheck(config.command, config.timeout_sec, patience, cwd, *times)
