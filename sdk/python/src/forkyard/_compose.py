"""A client's part in making one sandbox of a compose file. api/compose.proto has the steps."""

from __future__ import annotations

import asyncio
import contextlib
import os
import re
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from . import _wire
from ._grading import clean_up
from ._transport import Transport, new_key
from ._wire import Message
from .errors import ForkyardError, Invalid, Unavailable

if TYPE_CHECKING:
    from .client import AsyncClient
    from .sandbox import AsyncSandbox

#: A compose file, or several of which each is laid over those before it.
ComposeFiles = str | os.PathLike[str] | Sequence[str | os.PathLike[str]]
#: A sandbox that is made with a key has this label until `up` has first succeeded.
STARTING = "forkyard.starting"
#: The cluster removes an image whose name begins with this after a day.
_TEMPORARY = "compose/forkyard.temporary/"


async def read(
    transport: Transport,
    files: ComposeFiles,
    variables: Mapping[str, str],
    *,
    directory: Path | None = None,
    texts: Mapping[str, bytes] | None = None,
) -> list[Message]:
    """Returns the ComposeServices. `texts` has files that are on no disk. Only variables that a file names are sent."""
    paths = [os.path.abspath(path) for path in ([files] if isinstance(files, str | os.PathLike) else files)]
    request: Message = {"paths": paths, "files": {}, "missing": [], "variables": {}}
    request |= _wire.present(directory=directory and os.path.abspath(directory))
    wanted, words = paths, {"COMPOSE_PROFILES", "COMPOSE_PROJECT_NAME"}
    while True:
        for path in wanted:
            text = texts[path] if texts and path in texts else await asyncio.to_thread(_contents, path)
            if text is None:
                request["missing"].append(path)
            else:
                request["files"][path] = _wire.encode(text)
                for name in r"\w+", r"\w[\w.-]*":  # `environment` may name one with dots or dashes
                    words.update(re.findall(name, text.decode(errors="replace"), re.ASCII))
        request["variables"] = {name: variables[name] for name in words if name in variables}
        answer = await transport.call("Compose/Read", request)
        if not (wanted := answer.get("wanted", [])):
            return list(answer["services"])


def _contents(path: str) -> bytes | None:
    try:
        return Path(path).read_bytes()
    except FileNotFoundError:
        return None
    except OSError as error:
        raise Invalid(str(error)) from error


def name_of(service: Message) -> str:
    return str(service["container"]["name"])


def with_image(service: Message, image: str) -> Message:
    return service | {"container": service["container"] | {"image": image}}


@contextlib.asynccontextmanager
async def naming(service: Message) -> AsyncIterator[None]:
    """Says in an error which service it is about."""
    try:
        yield
    except OSError as error:
        raise Invalid(f"the service {name_of(service)}: {error}") from error
    except ForkyardError as error:
        error.args = (f"the service {name_of(service)}: {error}",)
        raise


@contextlib.asynccontextmanager
async def resolved(yard: AsyncClient, services: Sequence[Message]) -> AsyncIterator[Message]:
    """Builds and pulls the images, and gives the Spec. A built one has a name only meanwhile; its steps stay cached."""
    names = {
        name_of(service): f"{_TEMPORARY}{name_of(service)}:{new_key()}" for service in services if "build" in service
    }

    async def build(service: Message) -> Message:
        if not (how := service.get("build")):
            return service
        async with naming(service):
            text = _wire.path_text(await asyncio.to_thread(Path(how["dockerfile"]).read_bytes))
            name = names[name_of(service)]
            await yard.build_image(
                name, how["context"], dockerfile=text, args=how.get("args"), target=how.get("target")
            )
        return with_image(service, name)

    builds = [asyncio.create_task(build(service)) for service in services]
    try:
        yield await yard._transport.call("Compose/Resolve", {"services": await asyncio.gather(*builds)})
    finally:
        for task in builds:
            task.cancel()

        async def delete() -> None:
            await asyncio.gather(*builds, return_exceptions=True)
            await asyncio.gather(*map(yard.delete_image, names.values()))

        await clean_up(yard._transport, delete())


def laid_over(resolved_spec: Message, asked: Message) -> Message:
    """Returns the Spec for a fork, in which the caller's settings replace the file's."""
    return resolved_spec | asked | {"limits": resolved_spec["limits"] | asked.get("limits", {})}


async def up(box: AsyncSandbox, *, only_checked: bool = False, save: bool = False) -> None:
    request = {"target": box._target(), "onlyChecked": only_checked, "save": save}
    attempts = box._transport.attempts()
    while True:
        try:
            async for _ in box._transport.stream("Compose/Up", request):
                pass
            return
        except Unavailable as error:
            await attempts.failed(error)


async def up_once(box: AsyncSandbox) -> None:
    """Is for a sandbox that an earlier call may have started, and that may hold work since."""
    if STARTING not in (await box.info()).labels:
        return
    try:
        await up(box, save=True)
        await box.update(labels={STARTING: None})
    except Unavailable:  # whoever has the key may ask again
        raise
    except ForkyardError:
        await clean_up(box._transport, _destroy_if_starting(box))
        raise


async def _destroy_if_starting(box: AsyncSandbox) -> None:
    """Another caller may have finished the start meanwhile, and be using it."""
    if STARTING in (await box.info()).labels:
        await box.destroy()
