"""The same API without `await`.

Each method runs its asynchronous twin on one background thread, so any number of threads may share a Client.
Callbacks run on that thread, and must not make calls of their own.
"""

from __future__ import annotations

import asyncio
import functools
import os
import threading
import weakref
from collections.abc import Callable, Coroutine, Iterator
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from .client import AsyncClient
from .command import AsyncCommand
from .ports import AsyncForward
from .prefetch import AsyncPrefetch
from .run import AsyncRun
from .sandbox import AsyncSandbox, AsyncSnapshot, Strings, Uncopied, _destroy_with_heirs
from .shell import AsyncShell
from .types import Change, LostCall, Output

P = ParamSpec("P")
T = TypeVar("T")
U = TypeVar("U")
_THREAD = "forkyard"
#: By process, as a forked one may inherit a lock that is held.
_starting: dict[int, threading.Lock] = {}


@functools.cache
def _loop(pid: int) -> asyncio.AbstractEventLoop:
    """Starts the background thread, anew in a forked process."""
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, name=_THREAD, daemon=True).start()
    return loop


def _run(coroutine: Coroutine[Any, Any, T]) -> T:
    if threading.current_thread().name == _THREAD:
        coroutine.close()
        raise RuntimeError("a callback cannot make Forkyard calls; iterate over a command from `start` instead")
    with _starting.setdefault(os.getpid(), threading.Lock()):
        loop = _loop(os.getpid())
    future = asyncio.run_coroutine_threadsafe(coroutine, loop)
    try:
        return future.result()
    finally:
        future.cancel()  # after Ctrl-C


class _Twin(Uncopied, Generic[T]):
    _inner: T

    def __repr__(self) -> str:
        return repr(self._inner)


def _wrapping(
    method: Callable[Concatenate[Any, P], Coroutine[Any, Any, T]], wrap: Callable[[Any, T], U]
) -> Callable[Concatenate[Any, P], U]:
    """Returns the blocking twin of method, with its signature and its documentation."""

    @functools.wraps(method)
    def twin(self: Any, /, *args: P.args, **kwargs: P.kwargs) -> U:
        return wrap(self, _run(method(self._inner, *args, **kwargs)))

    return twin


def _blocking(method: Callable[Concatenate[Any, P], Coroutine[Any, Any, T]]) -> Callable[Concatenate[Any, P], T]:
    return _wrapping(method, lambda _, result: result)


class Command(_Twin[AsyncCommand]):
    """A command in a sandbox. `for piece in command` yields its output as it comes."""

    def __init__(self, client: Client, inner: AsyncCommand) -> None:
        self._client, self._inner, self.id = client, inner, inner.id

    @property
    def pid(self) -> int | None:
        return self._inner.pid

    def __iter__(self) -> Iterator[Output]:
        pieces = aiter(self._inner)

        async def step() -> Output | None:
            return await anext(pieces, None)

        while piece := _run(step()):
            yield piece

    wait = _blocking(AsyncCommand.wait)
    send = _blocking(AsyncCommand.send)
    kill = _blocking(AsyncCommand.kill)
    resize = _blocking(AsyncCommand.resize)


class Forward(_Twin[AsyncForward]):
    """A local port that leads to one in a sandbox; see AsyncForward. Leaving `with` closes it."""

    def __init__(self, inner: AsyncForward) -> None:
        self._inner, self.port, self.url = inner, inner.port, inner.url

    def __enter__(self) -> Forward:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def error(self) -> Exception | None:
        return self._inner.error

    close = _blocking(AsyncForward.close)


class Prefetch(_Twin[AsyncPrefetch]):
    """Images that are being pulled; see AsyncPrefetch."""

    def __init__(self, inner: AsyncPrefetch) -> None:
        self._inner, self.progress = inner, inner.progress

    wait = _blocking(AsyncPrefetch.wait)
    cancel = _blocking(AsyncPrefetch.cancel)


class Shell(_Twin[AsyncShell]):
    """A shell that keeps its state; see AsyncShell."""

    def __init__(self, client: Client, inner: AsyncShell) -> None:
        self._client, self._inner, self.name = client, inner, inner.name

    run = _blocking(AsyncShell.run)


class Run(_Twin[AsyncRun]):
    """All sandboxes and snapshots with the label `run=NAME`; see `AsyncClient.run`."""

    def __init__(self, client: Client, inner: AsyncRun) -> None:
        self._client, self._inner, self.name, self.labels = client, inner, inner.name, inner.labels

    def __enter__(self) -> Run:
        _run(self._inner.__aenter__())
        return self

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        _run(self._inner.__aexit__(failure))


class Group(list["Sandbox"]):
    """The children of one fork: a list. Leaving `with` destroys them all."""

    def __enter__(self) -> Group:
        return self

    def __exit__(self, *_: object) -> None:
        _run(_destroy_with_heirs([child._inner for child in self]))


class Snapshot(_Twin[AsyncSnapshot]):
    """A saved state. Leaving `with` deletes it, which harms no descendant."""

    def __init__(self, client: Client, inner: AsyncSnapshot) -> None:
        self._client, self._inner, self.id = client, inner, inner.id

    def __enter__(self) -> Snapshot:
        return self

    def __exit__(self, *_: object) -> None:
        self.delete()

    def diff(self, later: Snapshot | str) -> list[Change]:
        """Lists the files that differ between this snapshot and another."""
        return _run(self._inner.diff(later if isinstance(later, str) else later.id))

    fork = _wrapping(AsyncSnapshot.fork, lambda self, group: Group(Sandbox(self._client, child) for child in group))
    grade = _blocking(AsyncSnapshot.grade)
    info = _blocking(AsyncSnapshot.info)
    log = _blocking(AsyncSnapshot.log)
    publish = _blocking(AsyncSnapshot.publish)
    delete = _blocking(AsyncSnapshot.delete)


class Sandbox(_Twin[AsyncSandbox]):
    """A sandbox; see AsyncSandbox. Leaving `with` destroys it."""

    def __init__(self, client: Client, inner: AsyncSandbox) -> None:
        self._client, self._inner, self.id = client, inner, inner.id

    def __enter__(self) -> Sandbox:
        return self

    def __exit__(self, *_: object) -> None:
        _run(self._inner.__aexit__())

    @property
    def generation(self) -> int:
        return self._inner.generation

    @property
    def host(self) -> str:
        return self._inner.host

    @property
    def lost_calls(self) -> list[LostCall]:
        return self._inner.lost_calls

    def command(self, id: str) -> Command:
        """Returns a handle on a command that was started before, with no call."""
        return Command(self._client, self._inner.command(id))

    def shell(
        self,
        name: str = "default",
        *,
        env: Strings | None = None,
        cwd: str | None = None,
        user: str | None = None,
        container: str | None = None,
    ) -> Shell:
        """Returns a user's shell of that name, with no call. It begins with `env` and `cwd` if it is new."""
        return Shell(self._client, self._inner.shell(name, env=env, cwd=cwd, user=user, container=container))

    def rollback(self, snapshot: Snapshot | str, *, force: bool = False, key: str | None = None) -> None:
        """Replaces the sandbox's state with a snapshot's. It keeps its id. See `AsyncSandbox.rollback`."""
        _run(self._inner.rollback(snapshot if isinstance(snapshot, str) else snapshot._inner, force=force, key=key))

    start = _wrapping(AsyncSandbox.start, lambda self, command: Command(self._client, command))
    snapshot = _wrapping(AsyncSandbox.snapshot, lambda self, snapshot: Snapshot(self._client, snapshot))
    exec = _blocking(AsyncSandbox.exec)
    commands = _blocking(AsyncSandbox.commands)
    containers = _blocking(AsyncSandbox.containers)
    log = _blocking(AsyncSandbox.log)
    forward = _wrapping(AsyncSandbox.forward, lambda _, forward: Forward(forward))
    upload = _blocking(AsyncSandbox.upload)
    download = _blocking(AsyncSandbox.download)
    read = _blocking(AsyncSandbox.read)
    write = _blocking(AsyncSandbox.write)
    stat = _blocking(AsyncSandbox.stat)
    listdir = _blocking(AsyncSandbox.listdir)
    mkdir = _blocking(AsyncSandbox.mkdir)
    remove = _blocking(AsyncSandbox.remove)
    move = _blocking(AsyncSandbox.move)
    info = _blocking(AsyncSandbox.info)
    update = _blocking(AsyncSandbox.update)
    pause = _blocking(AsyncSandbox.pause)
    resume = _blocking(AsyncSandbox.resume)
    wait_until_silent = _blocking(AsyncSandbox.wait_until_silent)
    recover = _wrapping(AsyncSandbox.recover, lambda self, heir: Sandbox(self._client, heir))
    park = _blocking(AsyncSandbox.park)
    destroy = _blocking(AsyncSandbox.destroy)


class Client(_Twin[AsyncClient]):
    """A cluster; see AsyncClient. Leaving `with` closes the connections, and leaves sandboxes as they are."""

    def __init__(
        self,
        url: str | None = None,
        api_key: str | None = None,
        *,
        ca: str | None = None,
        plain_http: bool = False,
        patience: float | None = None,
        max_connections: int = 8192,
        replay_ignores: str | None = None,
    ) -> None:
        self._inner = AsyncClient(
            url,
            api_key,
            ca=ca,
            plain_http=plain_http,
            patience=patience,
            max_connections=max_connections,
            replay_ignores=replay_ignores,
        )
        weakref.finalize(self, _abandon, self._inner, os.getpid())

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def sandbox(self, id: str, *, generation: int = 0) -> Sandbox:
        """Returns a handle, with no call; see AsyncClient.sandbox."""
        return Sandbox(self, self._inner.sandbox(id, generation=generation))

    def snapshot(self, id: str) -> Snapshot:
        """Returns a handle, with no call."""
        return Snapshot(self, self._inner.snapshot(id))

    def run(self, name: str, *, lease: float = 600, keep: float | None = None) -> Run:
        """Returns a context that cleans up after this trainer, even if it dies; see AsyncClient.run."""
        return Run(self, self._inner.run(name, lease=lease, keep=keep))

    create = _wrapping(AsyncClient.create, lambda self, sandbox: Sandbox(self, sandbox))
    close = _blocking(AsyncClient.close)
    pause = _blocking(AsyncClient.pause)
    hold = _blocking(AsyncClient.hold)
    resume = _blocking(AsyncClient.resume)
    destroy = _blocking(AsyncClient.destroy)
    sandboxes = _blocking(AsyncClient.sandboxes)
    snapshots = _blocking(AsyncClient.snapshots)
    logs = _blocking(AsyncClient.logs)
    images = _blocking(AsyncClient.images)
    prefetch = _wrapping(AsyncClient.prefetch, lambda _, job: Prefetch(job))
    import_image = _blocking(AsyncClient.import_image)
    build_image = _blocking(AsyncClient.build_image)
    delete_image = _blocking(AsyncClient.delete_image)
    status = _blocking(AsyncClient.status)
    gc = _blocking(AsyncClient.gc)
    evict = _blocking(AsyncClient.evict)


def _abandon(client: AsyncClient, pid: int) -> None:
    """Closes a client that nobody closed. The collector may call this on any thread."""
    if client._transport._sessions and pid == os.getpid():
        closed = asyncio.run_coroutine_threadsafe(client.close(), _loop(pid))
        if threading.current_thread().name != _THREAD:
            closed.result(5)
