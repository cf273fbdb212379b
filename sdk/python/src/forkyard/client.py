"""The client of a cluster."""

from __future__ import annotations

import asyncio
import math
import os
import time
import weakref
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterable
from contextlib import aclosing
from pathlib import Path
from typing import IO, Any

from . import _compose, _copy, _wire
from ._checksum import compile_ignored
from ._compose import ComposeFiles
from ._grading import clean_up
from ._history import Surplus, now
from ._keys import derived_key, key_or_new
from ._shared import shared_transport
from ._transport import VERY_SLOW, Settings, Transport, new_key, warn
from ._wire import Message, decode, duration, present
from .errors import ForkyardError, Invalid, NotFound, SandboxLost, Unavailable
from .grafts import Grafts, digests_of, encode_grafts
from .prefetch import AsyncPrefetch, Login, pull
from .run import AsyncRun
from .sandbox import AsyncGroup, AsyncSandbox, AsyncSnapshot, Egress, Strings, Uncopied, egress, limits
from .services import Services, encode_services
from .types import Collected, Image, Log, Outcome, SandboxInfo, SnapshotInfo, Status

#: Called with how many sandboxes are done, and how many there are.
OnProgress = Callable[[int, int], object]


class AsyncClient(Uncopied):
    """A cluster, named by FORKYARD_URL (gateways, separated by commas), FORKYARD_API_KEY and FORKYARD_CA.

    Every call that changes something carries a key. While the cluster is unavailable the call is repeated with
    that key, for `patience` seconds, so nothing ever happens twice. Calls share one connection with each gateway.
    Those that cannot, such as large writes, take one each; the process's soft limit on open files is raised to fit
    `max_connections`, and further ones wait their turn.

    By default `patience` is 90, and up to ten minutes without etcd do not count.

    The key is not sent to an `http://` URL beyond this machine, unless `plain_http` or FORKYARD_PLAIN_HTTP=1 says so.

    A replay by `recover` compares the output of commands that have ended without what the regular expression
    `replay_ignores`, or FORKYARD_REPLAY_IGNORES, matches in each line. TIMES_AND_ADDRESSES suits test runners.

    Leaving `async with` closes the connections, and leaves sandboxes as they are.

    A client and its handles can be pickled, without the key. Where they are loaded they use that of a client of
    the same gateways, or else FORKYARD_API_KEY, and need no closing.
    """

    def __init__(
        self,
        url: str | None = None,
        api_key: str | None = None,
        *,
        ca: str | None = None,
        # Off, as anybody on the way could read the key. Turn it on where the network itself is encrypted.
        plain_http: bool = False,
        patience: float | None = None,
        max_connections: int = 8192,
        # Off, as only a trainer knows which differences are harmless. It lets rollouts that have run their tests be
        # replayed, and costs a search of all output. Turn it on if you use `recover`. See journal/recover.md.
        replay_ignores: str | None = None,
    ) -> None:
        url = url or os.environ.get("FORKYARD_URL", "")
        api_key = os.environ.get("FORKYARD_API_KEY", "") if api_key is None else api_key
        plain_http = plain_http or os.environ.get("FORKYARD_PLAIN_HTTP") == "1"
        ignored = compile_ignored(
            os.environ.get("FORKYARD_REPLAY_IGNORES") if replay_ignores is None else replay_ignores
        )
        settings = Settings(url, ca or os.environ.get("FORKYARD_CA"), plain_http, patience, max_connections, ignored)
        self._use(Transport(settings, api_key))

    def _use(self, transport: Transport) -> None:
        self._transport = transport
        self._run_labels: dict[str, str] = {}
        self._surplus = Surplus()
        # One handle for each sandbox, so that a resume reaches everyone who holds it.
        self._sandboxes: weakref.WeakValueDictionary[str, AsyncSandbox] = weakref.WeakValueDictionary()

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickle, (self._transport.settings, self._run_labels)

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Closes the connections."""
        await self._transport.close()

    def sandbox(self, id: str, *, generation: int = 0) -> AsyncSandbox:
        """Returns a handle, with no call.

        An id alone accepts whatever state the sandbox is in at the first call, even if that has gone back meanwhile.
        So give a worker the handle itself, or its `generation` too. Calls then raise SandboxLost in any other state.
        """
        handle = self._sandboxes.setdefault(id, AsyncSandbox(self, id))
        if generation and handle.generation not in (0, generation):
            return _over(self._transport, self._run_labels).sandbox(id, generation=generation)
        handle.generation = handle.generation or generation
        return handle

    def snapshot(self, id: str) -> AsyncSnapshot:
        """Returns a handle, with no call."""
        return AsyncSnapshot(self, id)

    def run(self, name: str, *, lease: float = 600, keep: float | None = None) -> AsyncRun:
        """Returns a context in which all that this client creates or forks has the label `run=NAME`.

        Leaving it destroys every sandbox and snapshot with that label. They are kept for a trainer that enters it
        again if an exception is raised, if a client has paused one of them, or if this process is silent for
        `lease` seconds. The cluster then pauses them all, and removes them after `keep` seconds, a week by default.
        """
        return AsyncRun(self, name, lease, keep)

    async def create(
        self,
        image: str | None = None,
        *,
        compose: ComposeFiles | None = None,
        key: str | None = None,
        files: Grafts | None = None,
        mounts: Grafts | None = None,
        labels: Strings | None = None,
        ttl: float | None = None,
        cpus: int | None = None,
        memory_mb: int | None = None,
        disk_mb: int | None = None,
        processes: int | None = None,
        cpu_weight: int | None = None,
        open_files: int | None = None,
        env: Strings | None = None,
        user: str | None = None,
        cwd: str | None = None,
        network: Egress | None = None,
        # Off by default: Spec.still_between_calls in api/yard.proto says why.
        still_between_calls: bool | None = None,
        services: Services | None = None,
        # Off by default: Spec.save_every in api/yard.proto says why.
        save_every: float | None = None,
        host: str | None = None,
        queue: float | None = None,
        auth: Login | None = None,
    ) -> AsyncSandbox:
        """Starts a sandbox from an image, `base` by default. One that names its registry is pulled if need be.

        Args:
            compose: In place of an image, a compose file. Each service is a container of the one sandbox, and the call
                returns once their health checks have passed. `env`, `user` and `cwd` are the default container's.
            key: A call with the same key, source, grafts and labels returns the same sandboxes, from any process.
            files: By path, a snapshot whose file or directory at that path replaces this one's. If it has none
                there, neither has the sandbox. Nothing is copied, and writes are the sandbox's own.
            mounts: By path, a snapshot or an `Image` whose whole tree is put there in the same way.
                Both take `(source, path)` for another part of the source.
            labels: Inherited by its snapshots and their children.
            ttl: Seconds until it is destroyed, unless it is paused.
            cpus: The processors that its programs are shown, 2 by default. It may use more while they are idle.
            memory_mb, disk_mb, processes: Ceilings, not reservations: 2,048, 10,240 and 4,096 by default.
            cpu_weight: Its share of a busy host, from 1 to 10,000; 100 by default.
            open_files: Each process's limit on open files, 4,096 by default.
            env, user, cwd: Defaults for its commands.
            network: True opens egress, and a list opens those addresses, ranges and host names.
                It is closed by default.
            still_between_calls: Allow its processes to be suspended between calls, so that it can always be parked.
            services: URLs, or `Service`s, by name. Each is `http://NAME` inside, whatever the network. An open
                request outlives a pause or a fork, by being sent again; its answer arrives once it is whole.
            save_every: Save it between calls once it has changed and its last save is that many seconds old.
            host: Overrides placement.
            queue: Seconds to wait for capacity before raising Refused.
            auth: A user name and a password to pull with, in place of the cluster's.
        """
        if compose is not None and (image or files or mounts):
            raise Invalid("a sandbox from a compose file takes no image, files or mounts")
        image = "base" if image is None else image
        if auth and compose is None:
            await pull(self._transport, image, auth)
        spec = present(
            limits=limits(cpus, memory_mb, disk_mb, processes, cpu_weight, open_files),
            env=env and dict(env),
            user=user,
            workdir=cwd,
            network=egress(network),
            stillBetweenCalls=still_between_calls,
            services=encode_services(services),
            saveEvery=duration(save_every),
        )
        if compose is not None:
            if auth:
                raise Invalid("`auth` is for one registry; give it to `prefetch` with the compose file's images first")
            return await self._create_containers(compose, spec, labels, ttl, host, queue, key)
        source = present(image=image, count=1, grafts=encode_grafts(files, mounts), digests=digests_of(files, mounts))
        return (await self._fork(source, spec, labels, ttl, host, queue, key))[0]

    async def _create_containers(
        self,
        compose: ComposeFiles,
        spec: Message,
        labels: Strings | None,
        ttl: float | None,
        host: str | None,
        queue: float | None,
        key: str | None,
    ) -> AsyncSandbox:
        services, box = await _compose.read(self._transport, compose, os.environ), None
        scoped, mark = (None, None) if key is None else (derived_key(key_or_new(key), services), _compose.STARTING)
        try:
            async with _compose.resolved(self, services) as resolved:
                spec = _compose.laid_over(resolved, spec)
                (box,) = await self._fork({"count": 1}, spec, labels, ttl, host, queue, scoped, mark)
            await (_compose.up(box, save=True) if key is None else _compose.up_once(box))
        except BaseException:
            if box and key is None:
                await clean_up(self._transport, box.destroy())
            raise
        return box

    async def pause(
        self,
        ids: Iterable[str] | None = None,
        *,
        labels: Strings | None = None,
        # Off by default: BatchRequest.hold in api/yard.proto says why.
        hold: bool = False,
        deadline: float | None = None,
        on_progress: OnProgress | None = None,
    ) -> list[Outcome]:
        """Saves the sandboxes with these ids, or with all these labels, and returns once all are acknowledged.

        With `hold` only `resume` ends the pause. Calls that would resume a sandbox wait for that, however long.
        One failure stops no other. At the end the first is raised, with all of them in its `failures`.
        With a `deadline` it saves as many as it can in that many seconds. The others fail as `Unavailable`,
        and the error's `outcomes` has those that are saved.
        """
        if deadline is not None and not 0 < deadline < math.inf:
            raise Invalid("a pause's deadline must be a number of seconds over zero")
        return await self._batch("Pause", ids, labels, on_progress, {"hold": hold}, deadline)

    async def hold(
        self, ids: Iterable[str] | None = None, *, labels: Strings | None = None, on_progress: OnProgress | None = None
    ) -> list[Outcome]:
        """Begins `pause(hold=True)`, and returns once the hosts have taken that on, which waits for no save.

        They finish it even if this process ends, unless `resume` calls it off. Until its turn a sandbox runs on, and is
        not saved. To follow the saves, call `pause` for the same sandboxes.
        """
        return await self._batch("Hold", ids, labels, on_progress)

    async def resume(
        self,
        ids: Iterable[str] | None = None,
        *,
        labels: Strings | None = None,
        host: str | None = None,
        # Off by default: BatchRequest.or_elsewhere in api/yard.proto says why.
        or_elsewhere: bool = False,
        avoid: Iterable[str] = (),
        # Off by default: BatchRequest.or_files_only in api/yard.proto says why.
        or_files_only: bool = False,
        # Off by default: BatchRequest.salvaged in api/yard.proto says why.
        salvaged: bool = False,
        services: Services | None = None,
        queue: float | None = None,
        on_progress: OnProgress | None = None,
    ) -> list[Outcome]:
        """Starts those that are paused, and takes lost ones back to their last acknowledged state.

        This client's handles accept that state, and show it by a higher `generation`. By `labels`, one that has
        not yet raised SandboxLost does so once first, as does any after a restore of etcd, which can undo a save.
        Failures are as in `pause`. Whatever a pause could not keep as it was is reported as a `RuntimeWarning`.
        With `or_elsewhere`, any host but those in `avoid` may stand in for a `host` that refuses or is gone.
        With `or_files_only`, one whose processes cannot be restored goes on with its files alone, and a warning.
        With `salvaged`, a lost one gets its files as they were when its host crashed, and no processes.
        One that another call has recovered first, in the other way, is SandboxLost. A plain resume then accepts it.
        `services` says where these now are, for the sandboxes that have them, and open requests go there.
        """
        where = present(host=host, orElsewhere=or_elsewhere, avoid=list(avoid), queue=duration(queue))
        what = present(orFilesOnly=or_files_only, salvaged=salvaged or None, services=encode_services(services))
        return await self._batch("Resume", ids, labels, on_progress, where | what)

    async def destroy(
        self,
        ids: Iterable[str] | None = None,
        *,
        labels: Strings | None = None,
        # Off, as a task's snapshot usually outlives its rollouts. Turn it on to clear up after a whole run.
        snapshots: bool = False,
        on_progress: OnProgress | None = None,
    ) -> list[Outcome]:
        """Removes sandboxes, and with `snapshots` those that have the labels too. Failures are as in `pause`."""
        if snapshots and not labels:
            raise Invalid("snapshots are deleted with their sandboxes only by labels")
        outcomes, more = await self._batch("Destroy", ids, labels, on_progress), snapshots
        while more and labels:
            request = {"labels": dict(labels), "key": new_key()}
            more = "more" in await self._transport.call("Yard/DeleteSnapshots", request)
        return outcomes

    async def logs(self, *, labels: Strings | None = None, limit: int = 20) -> dict[str, Log]:
        """Returns, by id and latest first, the logs of up to 200 destroyed sandboxes that had all these labels."""
        answer = await self._transport.call("Yard/ListLogs", {"labels": dict(labels or {}), "limit": limit})
        return {past["sandbox"]: _wire.log(past.get("log", {})) for past in answer.get("logs", ())}

    async def sandboxes(self, *, labels: Strings | None = None) -> list[SandboxInfo]:
        """Lists the sandboxes that have all these labels."""
        return [decode(SandboxInfo, item) async for item in self._list("Sandboxes", labels)]

    async def snapshots(self, *, labels: Strings | None = None) -> list[SnapshotInfo]:
        """Lists the snapshots that have all these labels."""
        return [decode(SnapshotInfo, item) async for item in self._list("Snapshots", labels)]

    async def images(self) -> list[Image]:
        """Lists the images."""
        return [decode(Image, item) for item in (await self._transport.call("Yard/ListImages", {})).get("images", ())]

    async def prefetch(
        self, references: Iterable[str], *, auth: Login | None = None, on_progress: OnProgress | None = None
    ) -> AsyncPrefetch:
        """Has the cluster pull those of these images that it lacks, and returns at once.

        This client works through the list. If it is stopped, the same call carries on where it was.
        """
        unique = [references] if isinstance(references, str) else list(dict.fromkeys(references))
        return AsyncPrefetch(self._transport, unique, auth, on_progress)

    async def import_image(self, name: str, tar: str | os.PathLike[str], *, env: Strings | None = None) -> Image:
        """Makes an image of an uncompressed tar of a root file system. `forkyard image import` reads other forms."""
        with await asyncio.to_thread(lambda: open(tar, "rb")) as file:  # noqa: SIM115
            return await self._send_tar("Yard/ImportImage", {"name": name, "spec": {"env": dict(env or {})}}, file)

    async def build_image(
        self,
        name: str,
        context: str | os.PathLike[str] | None = None,
        *,
        dockerfile: str | None = None,
        args: Strings | None = None,
        target: str | None = None,
        # Off by default: BuildImageRequest.no_cache in api/yard.proto says why.
        no_cache: bool = False,
        network: Egress | None = None,
    ) -> Image:
        """Builds a Dockerfile, as `forkyard image build` does. Steps whose inputs have not changed are not run again.

        Args:
            context: The directory that COPY and ADD read.
            dockerfile: The Dockerfile's text; by default that of the one in `context`.
            network: What RUN may reach. It is open by default.
        """
        if dockerfile is None:
            dockerfile = _wire.path_text(await asyncio.to_thread(Path(context or ".", "Dockerfile").read_bytes))
        first = present(name=name, args=dict(args or {}), target=target, network=egress(network))
        first |= _wire.paths(dockerfile=dockerfile)
        with await asyncio.to_thread(_copy.archive, context) as file:
            file.seek(0)
            return await self._send_tar("Yard/BuildImage", first | {"noCache": no_cache}, file)

    async def _send_tar(self, method: str, first: Message, file: IO[bytes]) -> Image:
        key = new_key()

        async def messages() -> AsyncIterator[Message]:
            yield first | {"key": key}
            while data := await asyncio.to_thread(file.read, 1 << 20):
                yield {"tar": _wire.encode(data)}

        attempts = self._transport.attempts()
        while True:
            try:
                answers = [answer async for answer in self._transport.stream(method, messages(), slow=VERY_SLOW)]
                return decode(Image, answers[0])
            except Unavailable as error:
                if not file.seekable():
                    raise
                await attempts.failed(error)
                file.seek(0)
                first = first | {"repeat": True}

    async def delete_image(self, name: str) -> None:
        """Removes an image. Sandboxes and snapshots that came from it are unharmed."""
        await self._transport.call("Yard/DeleteImage", {"id": name, "key": new_key()})

    # Off by default: StatusRequest.quick in api/yard.proto says why.
    async def status(self, *, quick: bool = False) -> Status:
        """Describes the cluster. A quick one uses what hosts last reported, and does not measure the store."""
        return decode(
            Status, await self._transport.call("Yard/Status", {"quick": quick}, slow=0 if quick else VERY_SLOW)
        )

    async def gc(self) -> Collected:
        """Runs one whole cycle of expiry, compaction and garbage collection."""
        return decode(Collected, await self._transport.call("Yard/Collect", {}, slow=VERY_SLOW))

    async def evict(self, id: str | None = None, *, host: str | None = None) -> None:
        """Empties the caches of one host or of all, or drops one sandbox's saved state. This is for benchmarks."""
        await self._transport.call("Yard/Evict", present(sandbox=id, host=host), slow=VERY_SLOW)

    async def _list(self, what: str, labels: Strings | None) -> AsyncIterator[Message]:
        page = ""
        while True:
            answer = await self._transport.call(f"Yard/List{what}", {"labels": dict(labels or {}), "page": page})
            for item in answer.get(what.lower(), ()):
                yield item
            if not (page := answer.get("nextPage", "")):
                return

    async def _fork(
        self,
        source: Message,
        spec: Message,
        labels: Strings | None,
        ttl: float | None,
        host: str | None,
        queue: float | None,
        key: str | None = None,
        mark: str | None = None,
    ) -> AsyncGroup:
        """`mark` names a label of the client's own, which has no part in what the key stands for."""
        if not 0 < source["count"] < 1 << 32:
            raise Invalid(f"cannot fork {source['count']} ways")
        labels = {**self._run_labels, **(labels or {})}
        # A fork's key is the whole cluster's, and two runs may well both choose "step-1".
        scope = [source.get(field) for field in ("snapshot", "image", "grafts")], labels
        request = present(
            **source,
            key=new_key() if key is None else derived_key(key_or_new(key), scope),
            ownKey=key is not None or None,
            spec=spec,
            labels=labels | {mark: "true"} if mark else labels,
            ttl=duration(ttl),
            host=host,
            queue=duration(queue),
        )
        undo = "Yard/AbandonFork" if key is None else ""  # whoever has the key may ask again
        answer = await self._transport.call("Yard/Fork", request, slow=queue or 0, undo=undo)
        group = AsyncGroup()
        for child in answer["sandboxes"]:
            group.append(self.sandbox(child["id"]))
            group[-1]._adopt(child)
            if key is None or answer.get("made"):  # a key may have found sandboxes that others have used
                group[-1]._history.note_start(child["saved"]["digest"])
        return group

    def _to_recover(self, ids: list[str] | None, salvaged: bool) -> dict[str, int]:
        """The generations whose losses a resume is to end. For any other sandbox, any state will do."""
        handles = list(self._sandboxes.values()) if ids is None else filter(None, map(self._sandboxes.get, ids))
        return {
            handle.id: (handle._passed_loss if salvaged and ids else 0) or handle.generation
            for handle in handles
            if (salvaged and ids) or handle.generation in (handle._lost, handle._lost_to_batch)
            if handle.generation and (salvaged or handle._overtaken != handle.generation)
        }

    async def _batch(
        self,
        method: str,
        ids: Iterable[str] | None,
        labels: Strings | None,
        on_progress: OnProgress | None,
        options: Message | None = None,
        deadline: float | None = None,
    ) -> list[Outcome]:
        if (ids is None) == (not labels):
            raise Invalid("name the sandboxes either by ids or by labels")
        request = {"key": new_key(), **(options or {})}
        chosen: Message = (
            {"labels": dict(labels)} if labels else {"ids": [ids] if isinstance(ids, str) else list(ids or ())}
        )
        if method == "Resume":
            request["generations"] = self._to_recover(chosen.get("ids"), "salvaged" in request)
        done: dict[str, Outcome] = {}
        failures: dict[str, ForkyardError] = {}
        attempts, total, began = self._transport.attempts(), 0, now()
        due, out_of_time = time.monotonic() + (deadline or math.inf), False
        vanished = False
        while any(chosen.values()):
            if deadline:
                request["deadline"] = duration(max(due - time.monotonic(), 0.001))
            stream = self._transport.stream(f"Yard/{method}", request | chosen)
            request["repeat"] = True
            try:
                async with aclosing(_until(due + _DEADLINE_GRACE, stream) if deadline else stream) as pages:
                    async for page in pages:
                        out_of_time |= page.get("outOfTime", False)
                        for outcome in page.get("outcomes", ()):
                            id = outcome["id"]
                            if "failure" in outcome:
                                if id not in done:
                                    failures[id] = _wire.failure(outcome["failure"])
                                    if labels and isinstance(failures[id], NotFound):  # labels name only what exists
                                        del failures[id]
                                        vanished = method in ("Pause", "Hold")
                                continue
                            if id not in done:
                                attempts.progressed()
                            done[id] = decode(Outcome, outcome)
                            failures.pop(id, None)
                            if method == "Resume" and (handle := self._sandboxes.get(id)):
                                (handle._offer if labels else handle._accept)(outcome)
                            if method == "Destroy":
                                self._transport.silences().forget(id)
                            if method == "Pause" and (handle := self._sandboxes.get(id)):
                                handle._note_pause(done[id].generation, began)
                        total = max(total, int(page.get("total", 0)))
                        if on_progress and page:
                            on_progress(len(done), total)
            except Unavailable as error:
                if not out_of_time and await _rested(attempts.failed(error), due):
                    continue
                error.failures, error.outcomes = dict(failures), list(done.values())
                if "ids" not in chosen:  # nobody knows which the others are
                    raise
                failures = {id: error for id in chosen["ids"] if id not in done} | failures
                break
            # The stream was whole, so only the undecided need be asked about again.
            undecided = {id: error for id, error in failures.items() if isinstance(error, Unavailable)}
            chosen = {"ids": list(undecided)}
            if labels and vanished and not undecided:
                # It may have been recovered, and the key's selection does not have the sandbox that took its place.
                listed = [box["id"] async for box in self._list("Sandboxes", labels)]
                chosen, vanished = {"ids": [id for id in listed if id not in done and id not in failures]}, False
            try:
                if out_of_time or (
                    undecided and not await _rested(attempts.failed(next(iter(undecided.values()))), due)
                ):
                    break
            except Unavailable:
                break
        for id, failure in failures.items():
            if isinstance(failure, SandboxLost) and (handle := self._sandboxes.get(id)):
                handle._lost_to_batch, handle._passed_loss = handle.generation, 0
                if method == "Resume":
                    handle._overtaken = handle.generation
        warn((id, text) for id, outcome in done.items() for text in outcome.warnings)
        if failures:
            id, first = next(iter(failures.items()))
            summary = f"{len(failures)} of {total} sandboxes failed; {id}: {first}" if total > 1 else str(first)
            whole = type(first)(summary)
            vars(whole).update(vars(first))
            whole.failures, whole.outcomes = failures, list(done.values())
            raise whole
        return list(done.values())


#: How long after a pause's deadline its gateway's answer may arrive.
_DEADLINE_GRACE = 1.0


async def _until(end: float, pages: AsyncGenerator[Message, None]) -> AsyncGenerator[Message, None]:
    """Passes pages on, and fails if they have not ended by that time."""
    queue: asyncio.Queue[Message | None] = asyncio.Queue()

    async def read() -> None:
        async with aclosing(pages):
            async for page in pages:
                queue.put_nowait(page)

    reading = asyncio.ensure_future(asyncio.wait_for(read(), end - time.monotonic()))
    reading.add_done_callback(lambda _: queue.put_nowait(None))
    try:
        while (page := await queue.get()) is not None:
            yield page
        await reading
    except asyncio.TimeoutError:
        raise Unavailable("no gateway answered by the pause's deadline") from None
    finally:
        reading.cancel()


async def _rested(rest: Awaitable[None], due: float) -> bool:
    """Waits before another try, and returns whether there is time for one."""
    try:
        await asyncio.wait_for(rest, None if due == math.inf else due - time.monotonic())
    except asyncio.TimeoutError:
        return False
    return True


def _over(transport: Transport, run_labels: dict[str, str]) -> AsyncClient:
    """Returns a client with handles of its own, on another's connections."""
    client = AsyncClient.__new__(AsyncClient)
    client._use(transport)
    client._run_labels = run_labels
    return client


def _unpickle(settings: Settings, run_labels: dict[str, str] | None = None) -> AsyncClient:
    return _over(shared_transport(settings), run_labels or {})
