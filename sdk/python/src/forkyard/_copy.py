"""Copies of files and directories, by the file calls. Only links and unusual directory modes need a shell."""

from __future__ import annotations

import asyncio
import os
import posixpath
import shlex
import stat
import tarfile
import tempfile
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import IO, TYPE_CHECKING, TypeVar

from . import _wire
from .errors import Invalid

if TYPE_CHECKING:
    from .sandbox import AsyncSandbox

T = TypeVar("T")
_PARALLEL = 8
_PIECE = 4 << 20
_COMMANDS_AT_ONCE = 100


def archive(directory: str | os.PathLike[str] | None) -> IO[bytes]:
    """Returns a temporary file with a tar of what is in a directory."""
    file = tempfile.TemporaryFile()  # noqa: SIM115
    with tarfile.open(fileobj=file, mode="w") as tar:
        if directory is not None:
            tar.add(Path(directory).resolve(), ".")
    return file


async def _each(items: Iterable[T], do: Callable[[T], Awaitable[None]]) -> None:
    """Calls do for every item, several at a time, until one fails."""
    remaining = iter(items)

    async def work() -> None:
        for item in remaining:
            await do(item)

    workers = [asyncio.create_task(work()) for _ in range(_PARALLEL)]
    try:
        await asyncio.gather(*workers)
    finally:
        for worker in workers:
            worker.cancel()


async def upload(box: AsyncSandbox, source: Path, destination: str) -> None:
    if not source.is_dir():
        return await _upload_file(box, source, destination)
    await box.mkdir(destination)
    files, commands = [], []
    for local in await asyncio.to_thread(lambda: sorted(source.rglob("*"))):
        remote, mode = posixpath.join(destination, local.relative_to(source).as_posix()), local.lstat().st_mode
        if stat.S_ISREG(mode):
            files.append((local, remote))
        elif stat.S_ISLNK(mode):
            commands.append(shlex.join(["ln", "-sfn", "--", os.readlink(local), remote]))
        elif stat.S_ISDIR(mode):
            await box.mkdir(remote)
            if stat.S_IMODE(mode) != 0o755:
                commands.append(shlex.join(["chmod", "--", f"{stat.S_IMODE(mode):o}", remote]))
    await _each(files, lambda pair: _upload_file(box, *pair))
    for at in range(0, len(commands), _COMMANDS_AT_ONCE):
        result = await box.exec(" && ".join(commands[at : at + _COMMANDS_AT_ONCE]), user="0", logged=False)
        if result.exit_code != 0:
            raise Invalid(f"copying {source}: {result.stderr.strip()}")


async def _upload_file(box: AsyncSandbox, source: Path, destination: str) -> None:
    mode, offset = stat.S_IMODE(source.stat().st_mode), 0
    with source.open("rb") as file:
        while (data := await asyncio.to_thread(file.read, _PIECE)) or offset == 0:
            piece = _wire.encode(data)
            await box._call("Guest/WriteFile", path=destination, data=piece, offset=offset, keep=offset > 0, mode=mode)
            if len(data) < _PIECE:
                break
            offset += len(data)


async def download(box: AsyncSandbox, source: str, destination: Path) -> list[str]:
    """Trusts nothing in the sandbox: it writes only beneath destination, and leaves no link that leads out of it."""
    info = await box.stat(source)
    if stat.S_ISLNK(info.mode):
        try:
            info = await box.stat(source + "/.")
        except Invalid:  # it leads to a file
            await _download_file(box, source, destination, 0o644)
            return []
    if not stat.S_ISDIR(info.mode):
        await _download_file(box, source, destination, info.mode)
        return []

    files, left_out, directories = [], [], [(source, destination, 0)]
    while directories:
        remote_dir, local_dir, depth = directories.pop()
        local_dir.mkdir(parents=True, exist_ok=True)
        for entry in await box.listdir(remote_dir):
            remote, local = posixpath.join(remote_dir, entry.name), local_dir / entry.name
            if local.is_symlink():
                local.unlink()
            if stat.S_ISDIR(entry.mode):
                directories.append((remote, local, depth + 1))
            elif stat.S_ISREG(entry.mode):
                files.append((remote, local, entry.mode))
            elif stat.S_ISLNK(entry.mode) and _stays_inside(entry.link, depth):
                local.unlink(missing_ok=True)
                local.symlink_to(entry.link)
            else:
                left_out.append(remote)
    await _each(files, lambda file: _download_file(box, *file))
    return left_out


def _stays_inside(target: str, depth: int) -> bool:
    """A link that first goes up, and then only down, cannot be led out by another link that does the same."""
    parts = target.split("/")
    ups = parts.count("..")
    return not target.startswith("/") and ups <= depth and parts[:ups] == [".."] * ups


async def _download_file(box: AsyncSandbox, source: str, destination: Path, mode: int) -> None:
    data = await box.read(source, length=_PIECE)  # first, so that a missing file leaves nothing here
    destination.parent.mkdir(parents=True, exist_ok=True)
    with destination.open("wb") as file:
        while await asyncio.to_thread(file.write, data) == _PIECE:
            data = await box.read(source, offset=file.tell(), length=_PIECE)
    destination.chmod(mode & 0o755 | 0o600)
