"""Copies of files and directories, which run no program of the sandbox's."""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
import errno
import functools
import itertools
import os
import posixpath
import stat
import tarfile
import tempfile
from collections.abc import Awaitable, Callable, Iterable, Iterator
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import IO, TYPE_CHECKING, Literal, TypeVar

from . import _wire
from .errors import Invalid, NotFound

if TYPE_CHECKING:
    from .sandbox import AsyncSandbox
    from .types import FileInfo

T = TypeVar("T")
_PARALLEL = 8
_PIECE = 4 << 20
_ENTRIES_AT_ONCE = 1024
_NOT_UTF8 = "\ufffd"
_Names = tuple[str, ...]  # a path beneath the top of a copy
_Entry = tuple[tarfile.TarInfo, bytes]
_EPOCH = datetime.fromtimestamp(0, timezone.utc)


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
    links: Literal["FOLLOW", "REPLACE"] | None = None,
    owner: str | None = None,
    public: bool = False,
    retime: Callable[[int], int] = int,
    container: str | None = None,
) -> None:
    """WriteArchiveRequest in api/yard.proto says what `links` does. `retime` changes times, which are in nanoseconds.

    With `public`, everybody may read and run what its owner may.
    """

    def describe(name: str, found: os.stat_result) -> tarfile.TarInfo:
        entry, mode = tarfile.TarInfo(name), stat.S_IMODE(found.st_mode)
        entry.mode = mode | (mode & 0o500) >> 3 | (mode & 0o500) >> 6 if public else mode
        entry.pax_headers = {"mtime": f"{Decimal(retime(found.st_mtime_ns)).scaleb(-9):f}"}
        return entry

    pieces = _pieces(_entries(source, describe))
    path = _wire.encode(_wire.path_bytes(destination))
    generation = 0
    while piece := await asyncio.to_thread(lambda: _wire.encode(next(pieces, b""))):
        sent = box._call(
            "Guest/WriteArchive",
            generation=generation,
            path=path,
            tar=piece,
            user=owner,
            links=links,
            container=container,
        )
        generation = box._observe(await sent)


def _entries(source: Path, describe: Callable[[str, os.stat_result], tarfile.TarInfo]) -> Iterator[_Entry]:
    """Yields a large file in parts. Directories come again at the end, as filling one changes its time."""
    if not source.is_dir():
        yield from _file_entries(source, describe(".", source.stat()))
        return
    top = describe(".", source.stat())
    top.type, top.mode = tarfile.DIRTYPE, 0o755  # which changes no destination that exists
    directories, tree = [top], list(_tree(source))
    first_names: dict[tuple[int, int], str] = {}  # by device and inode
    yield top, b""
    for local in tree:
        found = local.lstat()
        entry = describe(_wire.path_text(os.fsencode("/".join(local.parts[len(source.parts) :]))), found)
        first = first_names.setdefault((found.st_dev, found.st_ino), entry.name) if found.st_nlink > 1 else entry.name
        if stat.S_ISREG(found.st_mode) and first != entry.name:
            entry.type, entry.linkname = tarfile.LNKTYPE, first
            yield entry, b""
        elif stat.S_ISREG(found.st_mode):
            yield from _file_entries(local, entry)
        elif stat.S_ISLNK(found.st_mode):
            entry.type, entry.linkname = tarfile.SYMTYPE, _wire.path_text(os.readlink(bytes(local)))
            yield entry, b""
        elif stat.S_ISDIR(found.st_mode):
            entry.type = tarfile.DIRTYPE
            directories.append(entry)
            yield entry, b""
    for entry in reversed(directories):
        yield entry, b""


def _file_entries(source: Path, entry: tarfile.TarInfo) -> Iterator[_Entry]:
    with source.open("rb") as file:
        for offset in itertools.count(0, _PIECE):
            data = file.read(_PIECE)
            if offset:
                entry.pax_headers = {**entry.pax_headers, "FORKYARD.offset": str(offset)}
            entry.size = len(data)
            yield entry, data
            if len(data) < _PIECE:
                return


def _pieces(entries: Iterable[_Entry]) -> Iterator[bytes]:
    """Yields whole archives that each fit one call."""
    piece, count = bytearray(), 0
    for entry, data in entries:
        if count == _ENTRIES_AT_ONCE or piece and len(piece) + len(data) > _PIECE:
            yield bytes(piece)
            piece, count = bytearray(), 0
        piece += entry.tobuf(tarfile.PAX_FORMAT, "utf-8") + data + bytes(-len(data) % tarfile.BLOCKSIZE)
        count += 1
    yield bytes(piece)


async def download(box: AsyncSandbox, source: str, destination: Path, container: str | None = None) -> list[str]:
    """Trusts nothing in the sandbox: it writes only beneath destination, and leaves no link that leads out of it."""
    info = await box.stat(source, container=container)
    if stat.S_ISLNK(info.mode):
        try:
            info = await box.stat(source + "/.", container=container)
        except Invalid:  # it leads to a file
            info = dataclasses.replace(info, mode=stat.S_IFREG | 0o644, modified=None)
    if not stat.S_ISDIR(info.mode):

        def create() -> IO[bytes]:
            destination.parent.mkdir(parents=True, exist_ok=True)
            return destination.open("wb")

        await _download_file(box, container, source, create, info)
        return []
    destination.mkdir(parents=True, exist_ok=True)
    top = os.open(destination, os.O_RDONLY | os.O_DIRECTORY)
    try:
        return await _Download(box, container, source, top).run(info)
    finally:
        os.close(top)


class _Download:
    """One copy of a directory.

    Two of the sandbox's names may be one here, where the file system ignores case, and an earlier or a concurrent copy
    may have left links. So every path is walked a name at a time from the top's descriptor, and follows no link.
    """

    def __init__(self, box: AsyncSandbox, container: str | None, source: str, top: int) -> None:
        self._box, self._container, self._source, self._top = box, container, source, top
        self._stat = functools.partial(box.stat, container=container)
        self._left_out: list[str] = []
        self._made: set[tuple[int, int]] = set()  # by device and inode

    async def run(self, top: FileInfo) -> list[str]:
        files: dict[object, list[tuple[_Names, FileInfo]]] = {}  # each under all its names
        made: list[tuple[_Names, FileInfo]] = [((), top)]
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
                        made.append((path, entry))
                    elif stat.S_ISREG(entry.mode):
                        files.setdefault(entry.identity or path, []).append((path, entry))
                    elif stat.S_ISLNK(entry.mode) and _stays_inside(entry.link, len(parent)):
                        with self._replacing(path) as directory:
                            os.symlink(entry.link, entry.name, dir_fd=directory)
                            _keep_time(entry, entry.name, dir_fd=directory, follow_symlinks=False)
                    else:
                        self._left_out.append(self._remote(path))
        await _each(files.values(), self._copy_names)
        for path, info in made:  # only now, as filling a directory changes its time
            with self._opened(path) as directory:
                _keep_time(info, directory)
                if path:
                    with contextlib.suppress(PermissionError):  # it was there already, and is somebody else's
                        os.fchmod(directory, info.mode & 0o755 | 0o700)
        if self._left_out:  # it may be the whole directory that has gone, or the sandbox
            await self._stat(self._source)
        return self._left_out

    def _remote(self, path: _Names) -> str:
        return posixpath.join(self._source, *path)

    async def _list_on_disk(self, parent: _Names) -> list[FileInfo]:
        """In a copy of the root, the directories that are not on the disk are empty, but for /dev/shm, which is."""
        try:
            return await self._box.listdir(self._remote(parent), container=self._container)
        except Invalid:
            if parent not in (("dev",), ("proc",), ("sys",)):
                raise
        if parent != ("dev",):
            return []
        return [dataclasses.replace(await self._stat(self._remote(("dev", "shm"))), name="shm")]

    async def _list(self, parent: _Names) -> list[FileInfo]:
        """An older host lists U+FFFD for bytes that are not UTF-8. Only a file that is so called can be asked for."""
        entries: dict[str, FileInfo] = {}
        for entry in await self._list_on_disk(parent):
            name = entry.name
            remote = self._remote((*parent, name))
            if name in entries or name in ("", ".", "..") or "/" in name:
                self._left_out.append(remote)
                continue
            try:
                entries[name] = await self._stat(remote) if _NOT_UTF8 in name else entry
            except NotFound:
                self._left_out.append(remote)
        return list(entries.values())

    @contextlib.contextmanager
    def _or_leave_out(self, path: _Names) -> Iterator[None]:
        try:
            yield
        except (FileExistsError, NotFound):
            self._left_out.append(self._remote(path))
        except OSError as error:
            if error.errno != errno.EILSEQ:  # as from a file system whose names must be UTF-8
                raise
            self._left_out.append(self._remote(path))

    @contextlib.contextmanager
    def _opened(self, path: _Names) -> Iterator[int]:
        directory = os.dup(self._top)
        try:
            for name in path:
                below = os.open(name, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=directory)
                os.close(directory)
                directory = below
            yield directory
        finally:
            os.close(directory)

    @contextlib.contextmanager
    def _replacing(self, path: _Names, *, keep_directory: bool = False) -> Iterator[int]:
        """Yields the parent's descriptor, with the name free. FileExistsError says that this copy has used the name."""
        name = path[-1]
        with self._opened(path[:-1]) as directory:
            with contextlib.suppress(FileNotFoundError):
                old = os.lstat(name, dir_fd=directory)
                if (old.st_dev, old.st_ino) in self._made:
                    raise FileExistsError(name)
                if not (keep_directory and stat.S_ISDIR(old.st_mode)):
                    os.unlink(name, dir_fd=directory)
            yield directory
            new = os.lstat(name, dir_fd=directory)
            self._made.add((new.st_dev, new.st_ino))

    def _make_directory(self, path: _Names) -> None:
        with self._replacing(path, keep_directory=True) as directory, contextlib.suppress(FileExistsError):
            os.mkdir(path[-1], dir_fd=directory)

    async def _copy_names(self, names: list[tuple[_Names, FileInfo]]) -> None:
        copied: _Names = ()
        for path, info in names:
            with self._or_leave_out(path):
                if not (copied and self._link(copied, path)):
                    await self._copy_file(path, info)
                    copied = path

    def _link(self, first: _Names, path: _Names) -> bool:
        """Returns false if this file system has no hard links, or no more."""
        try:
            with self._opened(first[:-1]) as source, self._replacing(path) as directory:
                os.link(first[-1], path[-1], src_dir_fd=source, dst_dir_fd=directory, follow_symlinks=False)
        except OSError as error:
            if error.errno not in (errno.EPERM, errno.EMLINK, errno.EXDEV, errno.ENOTSUP):
                raise
            return False
        return True

    async def _copy_file(self, path: _Names, info: FileInfo) -> None:
        def create() -> IO[bytes]:
            with self._replacing(path) as directory:
                return open(os.open(path[-1], os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600, dir_fd=directory), "wb")

        await _download_file(self._box, self._container, self._remote(path), create, info)


async def real_path(box: AsyncSandbox, path: str) -> str:
    """Follows a path's links, up to the 40 that Linux would."""
    done, rest, links = "/", path.split("/"), 0
    while rest and links < 40:
        parent, done = done, posixpath.normpath(posixpath.join(done, rest.pop(0)))
        with contextlib.suppress(NotFound):
            if len(done) > len(parent) and done != "/dev" and (link := (await box.stat(done)).link):
                done, rest, links = "/" if link.startswith("/") else parent, link.split("/") + rest, links + 1
    return posixpath.join(done, *rest)


def _stays_inside(target: str, depth: int) -> bool:
    """A link that first goes up, and then only down, cannot be led out by another link that does the same."""
    parts = [part for part in target.split("/") if part not in ("", ".")]
    ups = parts.count("..")
    return not target.startswith("/") and _NOT_UTF8 not in target and ups <= depth and parts[:ups] == [".."] * ups


async def _download_file(
    box: AsyncSandbox, container: str | None, source: str, create: Callable[[], IO[bytes]], info: FileInfo
) -> None:
    async with contextlib.aclosing(box._read_pieces(source, container=container)) as pieces:
        data = await anext(pieces, None)  # first, so that a missing file leaves nothing here
        with create() as file:
            while data is not None:
                # A hole costs the sandbox nothing, so it must not fill this disk.
                if 0 < len(data) == data.count(0) and stat.S_ISREG(os.fstat(file.fileno()).st_mode):
                    file.truncate(file.seek(len(data), os.SEEK_CUR))
                else:
                    await asyncio.to_thread(file.write, data)
                data = await anext(pieces, None)
            os.fchmod(file.fileno(), info.mode & 0o755 | 0o600)
            file.flush()
            _keep_time(info, file.fileno())


def _keep_time(info: FileInfo, local: int | str, *, dir_fd: int | None = None, follow_symlinks: bool = True) -> None:
    if info.modified:
        ns = (info.modified - _EPOCH) // timedelta(microseconds=1) * 1000
        with contextlib.suppress(PermissionError):  # it is somebody else's, as /tmp is
            os.utime(local, ns=(ns, ns), dir_fd=dir_fd, follow_symlinks=follow_symlinks)
