"""Copies of files and directories, by the file calls. Only links and unusual directory modes need a shell."""

from __future__ import annotations

import asyncio
import contextlib
import os
import posixpath
import shlex
import stat
import tarfile
import tempfile
from collections.abc import Awaitable, Callable, Iterable, Iterator
from pathlib import Path
from typing import IO, TYPE_CHECKING, TypeVar

from . import _wire
from .errors import Invalid, NotFound

if TYPE_CHECKING:
    from .sandbox import AsyncSandbox
    from .types import FileInfo

T = TypeVar("T")
_PARALLEL = 8
_PIECE = 4 << 20
_COMMANDS_AT_ONCE = 100
_NOT_UTF8 = "\ufffd"
_Names = tuple[str, ...]  # a path beneath the top of a copy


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
        await asyncio.wait(workers)  # none may outlive the descriptors that it uses


def _tree(directory: Path) -> Iterator[Path]:
    """Unlike rglob, it fails for a directory that it cannot read."""
    for path in sorted(directory.iterdir()):
        yield path
        if stat.S_ISDIR(path.lstat().st_mode):
            yield from _tree(path)


async def upload(
    box: AsyncSandbox,
    source: Path,
    destination: str,
    *,
    trusts_links: bool = True,
    owner: str | None = None,
    public: bool = False,
) -> None:
    """A link in the place of a directory is followed, as /bin must be, or else replaced.

    With `public`, everybody may read and run what its owner may.
    """

    def permissions(path: Path) -> int:
        mode = stat.S_IMODE(path.stat().st_mode)
        return mode | (mode & 0o500) >> 3 | (mode & 0o500) >> 6 if public else mode

    if not source.is_dir():
        return await _upload_file(box, source, destination, permissions(source), owner)
    if not trusts_links:
        await _free_name(box, destination)
    await box._call("Guest/MakeDir", path=destination, user=owner)
    files, commands = [], []
    for local in await asyncio.to_thread(lambda: list(_tree(source))):
        remote, mode = posixpath.join(destination, local.relative_to(source).as_posix()), local.lstat().st_mode
        if stat.S_ISREG(mode):
            files.append((local, remote, permissions(local)))
        elif stat.S_ISLNK(mode):
            commands.append(shlex.join(["ln", "-sfnT", "--", os.readlink(local), remote]))
        elif stat.S_ISDIR(mode):
            if not trusts_links:
                await _free_name(box, remote)
            await box._call("Guest/MakeDir", path=remote, user=owner)
            if permissions(local) != 0o755:
                commands.append(shlex.join(["chmod", "--", f"{permissions(local):o}", remote]))
    await _each(files, lambda file: _replace_file(box, *file, owner))
    for at in range(0, len(commands), _COMMANDS_AT_ONCE):
        result = await box.exec(" && ".join(commands[at : at + _COMMANDS_AT_ONCE]), user="0", logged=False)
        if result.exit_code != 0:
            raise Invalid(f"copying {source}: {result.stderr.strip()}")


async def _free_name(box: AsyncSandbox, path: str) -> None:
    """Removes anything but a directory. A write would go through a link, which the sandbox may have put there."""
    with contextlib.suppress(NotFound):
        if not stat.S_ISDIR((await box.stat(path)).mode):
            await box.remove(path)


async def _replace_file(box: AsyncSandbox, source: Path, destination: str, mode: int, owner: str | None) -> None:
    await _free_name(box, destination)
    await _upload_file(box, source, destination, mode, owner)


async def _upload_file(box: AsyncSandbox, source: Path, destination: str, mode: int, owner: str | None) -> None:
    offset = 0
    with source.open("rb") as file:
        while (data := await asyncio.to_thread(file.read, _PIECE)) or offset == 0:
            piece = _wire.encode(data)
            await box._call(
                "Guest/WriteFile", path=destination, data=piece, offset=offset, keep=offset > 0, mode=mode, user=owner
            )
            if len(data) < _PIECE:
                break
            offset += len(data)
    if mode == 0:  # to WriteFile that means the default
        result = await box.exec(["chmod", "--", "0", destination], user="0", logged=False)
        if result.exit_code != 0:
            raise Invalid(f"copying {source}: {result.stderr.strip()}")


async def download(box: AsyncSandbox, source: str, destination: Path) -> list[str]:
    """Trusts nothing in the sandbox: it writes only beneath destination, and leaves no link that leads out of it."""
    mode = (await box.stat(source)).mode
    if stat.S_ISLNK(mode):
        try:
            mode = (await box.stat(source + "/.")).mode
        except Invalid:  # it leads to a file
            mode = stat.S_IFREG | 0o644
    if not stat.S_ISDIR(mode):

        def create() -> IO[bytes]:
            destination.parent.mkdir(parents=True, exist_ok=True)
            return destination.open("wb")

        await _download_file(box, source, create, mode)
        return []
    destination.mkdir(parents=True, exist_ok=True)
    top = os.open(destination, os.O_RDONLY | os.O_DIRECTORY)
    try:
        return await _Download(box, source, top).run()
    finally:
        os.close(top)


class _Download:
    """One copy of a directory.

    Two of the sandbox's names may be one here, where the file system ignores case, and an earlier or a concurrent copy
    may have left links. So every path is walked a name at a time from the top's descriptor, and follows no link.
    """

    def __init__(self, box: AsyncSandbox, source: str, top: int) -> None:
        self._box, self._source, self._top = box, source, top
        self._left_out: list[str] = []
        self._made: set[tuple[int, int]] = set()  # by device and inode

    async def run(self) -> list[str]:
        files: list[tuple[_Names, int]] = []
        directories: list[_Names] = [()]
        while directories:
            parent = directories.pop()
            entries = []
            with self._or_leave_out(parent):
                entries = await self._list(parent)
            for entry in entries:
                path = (*parent, entry.name)
                with self._or_leave_out(path):
                    if stat.S_ISDIR(entry.mode):
                        self._make_directory(path)
                        directories.append(path)
                    elif stat.S_ISREG(entry.mode):
                        files.append((path, entry.mode))
                    elif stat.S_ISLNK(entry.mode) and _stays_inside(entry.link, len(parent)):
                        with self._replacing(path) as directory:
                            os.symlink(entry.link, entry.name, dir_fd=directory)
                    else:
                        self._left_out.append(self._remote(path))
        await _each(files, lambda file: self._copy_file(*file))
        if self._left_out:  # it may be the whole directory that has gone, or the sandbox
            await self._box.stat(self._source)
        return self._left_out

    def _remote(self, path: _Names) -> str:
        return posixpath.join(self._source, *path)

    async def _list(self, parent: _Names) -> list[FileInfo]:
        """A listing has U+FFFD for bytes that are not UTF-8. Only a file that is really called so can be asked for."""
        entries: dict[str, FileInfo] = {}
        for entry in await self._box.listdir(self._remote(parent)):
            name = entry.name
            remote = self._remote((*parent, name))
            if name in entries or name in ("", ".", "..") or "/" in name:
                self._left_out.append(remote)
                continue
            try:
                entries[name] = await self._box.stat(remote) if _NOT_UTF8 in name else entry
            except NotFound:
                self._left_out.append(remote)
        return list(entries.values())

    @contextlib.contextmanager
    def _or_leave_out(self, path: _Names) -> Iterator[None]:
        try:
            yield
        except (FileExistsError, NotFound):
            self._left_out.append(self._remote(path))

    @contextlib.contextmanager
    def _replacing(self, path: _Names, *, keep_directory: bool = False) -> Iterator[int]:
        """Yields the parent's descriptor, with the name free. FileExistsError says that this copy has used the name."""
        directory, name = os.dup(self._top), path[-1]
        try:
            for above in path[:-1]:
                below = os.open(above, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=directory)
                os.close(directory)
                directory = below
            with contextlib.suppress(FileNotFoundError):
                old = os.lstat(name, dir_fd=directory)
                if (old.st_dev, old.st_ino) in self._made:
                    raise FileExistsError(name)
                if not (keep_directory and stat.S_ISDIR(old.st_mode)):
                    os.unlink(name, dir_fd=directory)
            yield directory
            new = os.lstat(name, dir_fd=directory)
            self._made.add((new.st_dev, new.st_ino))
        finally:
            os.close(directory)

    def _make_directory(self, path: _Names) -> None:
        with self._replacing(path, keep_directory=True) as directory, contextlib.suppress(FileExistsError):
            os.mkdir(path[-1], dir_fd=directory)

    async def _copy_file(self, path: _Names, mode: int) -> None:
        def create() -> IO[bytes]:
            with self._replacing(path) as directory:
                return open(os.open(path[-1], os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600, dir_fd=directory), "wb")

        with self._or_leave_out(path):
            await _download_file(self._box, self._remote(path), create, mode)


def _stays_inside(target: str, depth: int) -> bool:
    """A link that first goes up, and then only down, cannot be led out by another link that does the same."""
    parts = target.split("/")
    ups = parts.count("..")
    return not target.startswith("/") and _NOT_UTF8 not in target and ups <= depth and parts[:ups] == [".."] * ups


async def _download_file(box: AsyncSandbox, source: str, create: Callable[[], IO[bytes]], mode: int) -> None:
    async with contextlib.aclosing(box._read_pieces(source)) as pieces:
        data = await anext(pieces, None)  # first, so that a missing file leaves nothing here
        with create() as file:
            while data is not None:
                # A hole costs the sandbox nothing, so it must not fill this disk.
                if 0 < len(data) == data.count(0) and stat.S_ISREG(os.fstat(file.fileno()).st_mode):
                    file.truncate(file.seek(len(data), os.SEEK_CUR))
                else:
                    await asyncio.to_thread(file.write, data)
                data = await anext(pieces, None)
            os.fchmod(file.fileno(), mode & 0o755 | 0o600)
