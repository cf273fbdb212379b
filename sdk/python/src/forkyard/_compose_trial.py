"""The frameworks' tasks that have a compose file. Whatever a file asks for is done, or refused by name."""

from __future__ import annotations

import asyncio
import json
import shlex
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import replace
from pathlib import Path

from . import _compose
from ._container import LIFE, QUEUE, Container, NotReady, Trial, Unsupported, build_image
from ._health import Healthcheck
from ._wire import Message, decode, present
from .client import AsyncClient
from .errors import Invalid
from .sandbox import egress, limits
from .types import HealthTimes

_UNSUPPORTED = str(Unsupported(""))
#: A service without these is an ordinary sandbox, if it is the only one.
_NEEDS_CONTAINER = ("mounts", "hostname", "extraHosts", "aliases", "restart")


async def read_services(
    files: Sequence[Path], directory: Path, variables: Mapping[str, str], beneath: Message | None = None
) -> list[Message]:
    """`beneath` is a compose file that is on no disk, and that the others are laid over."""
    name = str(directory.absolute() / "(the framework's own compose file)")
    paths, texts = ([name, *map(str, files)], {name: json.dumps(beneath).encode()}) if beneath else (files, {})
    async with AsyncClient() as yard:
        try:
            return await _compose.read(yard._transport, paths, variables, directory=directory, texts=texts)
        except Invalid as error:
            raise _refusal(error) from error


def _refusal(error: Invalid) -> Unsupported:
    what = str(error).removeprefix(_UNSUPPORTED)
    return Unsupported(f"this compose file: {error}" if what == str(error) else what)


def reaches_out(service: Message) -> bool:
    return not (service["container"].get("noNetwork") or service["container"].get("noEgress"))


def trial_of(services: Sequence[Message], main: str, base: Container, labels: Mapping[str, str]) -> Trial:
    """`base` has what the framework asks of the service `main`. The file's limits and the framework's variables win."""
    (service,) = (service for service in services if _compose.name_of(service) == main)
    own = service["container"]
    base = replace(
        base,
        env={**own.get("env", {}), **base.env},
        cpus=service.get("cpus", base.cpus),
        memory_mb=int(service.get("memoryMb", 0)) or base.memory_mb,
        network=base.network if any(map(reaches_out, services)) else False,
    )
    if len(services) == 1 and not any(name in own for name in _NEEDS_CONTAINER) and _has_test_or_no_check(service):
        return Trial(_as_container(service, base), labels)
    whole = service | present(cpus=base.cpus, memoryMb=base.memory_mb) | {"container": own | {"env": base.env}}
    return ComposeTrial([whole if other is service else other for other in services], main, base, labels)


def _has_test_or_no_check(service: Message) -> bool:
    return "healthCheck" not in service or "test" in service["healthCheck"]


def _as_container(service: Message, base: Container) -> Container:
    own = service["container"]
    entrypoint, command = (
        service[key].get("words", []) if key in service else None for key in ("entrypoint", "command")
    )
    return replace(
        _with_source(service, base),
        entrypoint=entrypoint,
        command=command,
        user=own.get("user"),
        workdir=own.get("workdir"),
        healthcheck=_healthcheck(service["healthCheck"]) if "healthCheck" in service else None,
        tty=own.get("tty", False),
        stdin_open=own.get("stdinOpen", False),
    )


def _with_source(service: Message, base: Container) -> Container:
    if not (build := service.get("build")):
        return replace(base, image=service["container"]["image"], context=None, dockerfile=None)
    context, dockerfile = Path(build["context"]), Path(build["dockerfile"])
    args, target = build.get("args", {}), build.get("target")
    return replace(base, image=None, context=context, dockerfile=dockerfile, args=args, target=target)


def _healthcheck(check: Message) -> Healthcheck:
    kind, *words = check["test"]
    timeout, patience = (float(check.get(name, "0s").removesuffix("s")) for name in ("timeout", "patience"))
    script = words[0] if kind == "CMD-SHELL" and words else shlex.join(words)
    return Healthcheck(script, timeout, patience, times=decode(HealthTimes, check.get("times", {})))


class ComposeTrial(Trial):
    """A trial whose sandbox has a container for each service. `container` describes the main one, and the whole.

    As for one container, a service starts before the snapshot only if something says when it is ready.
    """

    def __init__(self, services: Sequence[Message], main: str, container: Container, labels: Mapping[str, str]) -> None:
        super().__init__(container, labels)
        self.main, self._services = main, services

    def _settings(self) -> object:
        return self.container, self._services

    def _fork_limits(self) -> Message:
        return {"disk_mb": self.container.disk_mb}  # the others are those of all services together

    async def _build(self, task: str, no_cache: bool) -> tuple[str, str]:
        """Returns the images' names and their digests, each separated by spaces."""

        async def build(service: Message) -> tuple[str, str]:
            async with _compose.naming(service):
                return await build_image(self.yard, task, _with_source(service, Container()), no_cache)

        builds = [asyncio.create_task(build(service)) for service in self._services]
        try:
            names, digests = zip(*await asyncio.gather(*builds), strict=True)
        finally:
            for one in builds:
                one.cancel()
        return " ".join(names), " ".join(digests)

    async def _prepare(self, image: tuple[str, str], prepare: Callable[[], Awaitable[None]] | None) -> None:
        c, services = self.container, list(map(_compose.with_image, self._services, image[0].split()))
        try:
            spec = await self.yard._transport.call("Compose/Resolve", {"services": services})
        except Invalid as error:
            raise _refusal(error) from error
        asked = present(network=egress(c.network), limits=limits(None, None, c.disk_mb, None, None, None))
        spec = _compose.laid_over(spec, asked)
        (self.box,) = await self.yard._fork({"count": 1}, spec, self._labels, LIFE, None, QUEUE)
        if prepare:
            await prepare()
        await self._up(only_checked=not c.task_healthcheck)
        if c.task_healthcheck:
            await self._await_health(c.task_healthcheck)

    async def _up(self, *, only_checked: bool = False) -> None:
        try:
            await _compose.up(self.box, only_checked=only_checked)
        except Invalid as error:
            raise NotReady(str(error)) from error

    async def _start_rest(self) -> bool:
        await self._note_start()
        if not (waiting := {status.name for status in await self.box.containers() if status.state == "waiting"}):
            return False
        await self._up()
        running = [command for command in await self.box.commands() if command.container in waiting]
        await asyncio.gather(*(self._give_head_start(one.command, one.pid, one.container) for one in running))
        for status in await self.box.containers():
            if status.state == "exited" and status.exit_code != 0:
                raise NotReady(f"the service {status.name} has exited with {status.exit_code}:\n{status.output}")
        return True

    async def stop_container(self, name: str) -> None:
        """Kills all its processes, by no program that an agent could have replaced."""
        async with self.guarded() as box:
            await box._call("Guest/Signal", container=name, endsContainer=True)
