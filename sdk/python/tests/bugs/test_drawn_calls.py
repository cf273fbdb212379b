"""Seeded sequences of calls, late tries, rollbacks, losses and changes of labels, held to a model.

FORKYARD_SEED draws another sequence than CI's.
"""

import contextlib
import dataclasses
import os
import random
import signal

import pytest

from forkyard import AsyncClient, AsyncSandbox, NotFound, SandboxLost

from .drawn_bounds import Bounds
from .late import held_requests
from .rig import Cluster, until

STEPS, MOST_BOXES = 300, 6


@dataclasses.dataclass
class Box:
    handle: AsyncSandbox
    labels: dict
    #: What its one file holds, now and in its last save. None is no file.
    text: str | None
    saved: str | None
    state: str = "live"
    generation: int = 1


class Play:
    #: The container that has the file, and what a sandbox is created from.
    container = compose = None

    def __init__(self, cluster, onlooker, yard, seed):
        self.cluster, self.onlooker, self.yard, self.random = cluster, onlooker, yard, random.Random(seed)
        self.boxes, self.snapshots, self.sent = [], [], []

    def labels(self):
        return {"team": self.random.choice("ab")}

    async def on_one(self, call):
        """Calls a sandbox by its handle or its id alone. Returns it, with the answer, unless it is lost."""
        box = self.random.choice(self.boxes)
        handle = self.random.choice([box.handle, AsyncSandbox(self.yard, box.handle.id)])
        if box.state == "lost":
            with pytest.raises(SandboxLost):
                await call(handle, box)
            return None, None
        box.state = "live"
        return box, await call(handle, box)

    def some(self):
        """Returns a batch's arguments, and its sandboxes."""
        if self.random.random() < 0.5:
            labels = self.labels()
            return {"labels": labels}, [box for box in self.boxes if box.labels == labels]
        box = self.random.choice(self.boxes)
        return {"ids": [box.handle.id]}, [box]

    async def create(self):
        labels = self.labels()
        if len(self.boxes) >= MOST_BOXES:
            return
        if not self.snapshots:
            self.boxes.append(
                Box(await self.yard.create(compose=self.compose, labels=labels, queue=60), labels, None, None)
            )
            return
        snapshot, text = self.random.choice(self.snapshots)
        self.boxes += [Box(child, labels, text, text) for child in await snapshot.fork(2, labels=labels, queue=60)]

    async def write(self):
        text = f"{self.random.random()};"
        box, _ = await self.on_one(lambda handle, _: handle.write("/f", text, container=self.container))
        if box:
            box.text = text

    async def append(self):
        box, _ = await self.on_one(lambda handle, _: handle.exec("printf + >>/f", container=self.container))
        if box:
            box.text = (box.text or "") + "+"

    async def remove(self):
        async def call(handle, box):
            with pytest.raises(NotFound) if box.text is None else contextlib.nullcontext():
                await handle.remove("/f", container=self.container)
            box.text = None

        await self.on_one(call)

    async def snapshot(self):
        box, snapshot = await self.on_one(lambda handle, _: handle.snapshot())
        if box:
            box.saved = box.text
            self.snapshots.append((snapshot, box.text))

    async def delete(self):
        if self.snapshots:
            await self.snapshots.pop(self.random.randrange(len(self.snapshots)))[0].delete()

    async def rollback(self):
        if not self.snapshots:
            return
        snapshot, text = self.random.choice(self.snapshots)
        box, _ = await self.on_one(lambda handle, _: handle.rollback(snapshot))
        if box:
            box.text, box.saved, box.generation = text, text, box.generation + 1
            await self.catch_up(box)

    async def catch_up(self, box):
        """A handle that has not itself taken its sandbox back must hear of that."""
        if box.handle.generation != box.generation:
            with pytest.raises(SandboxLost):
                await box.handle.write("/f", "stale")
            await box.handle.resume()

    async def relabel(self):
        box, labels = self.random.choice(self.boxes), self.labels()
        with pytest.raises(SandboxLost) if box.state == "lost" else contextlib.nullcontext():
            await self.random.choice([box.handle, AsyncSandbox(self.yard, box.handle.id)]).update(labels=labels)
            box.labels = labels

    async def pause(self, chosen=None):
        which, boxes = chosen or self.some()
        with pytest.raises(SandboxLost) if any(box.state == "lost" for box in boxes) else contextlib.nullcontext():
            await self.yard.pause(**which)
        for box in boxes:
            if box.state == "live":
                box.state, box.saved = "paused", box.text

    async def hold(self):
        """A resume may call it off before or after its saves. Then a pause makes it known what is saved."""
        which, boxes = self.some()
        with pytest.raises(SandboxLost) if any(box.state == "lost" for box in boxes) else contextlib.nullcontext():
            await self.yard.hold(**which)
        if self.random.random() < 0.5:
            await self.resume((which, boxes))
            await self.compare()
        await self.pause((which, boxes))
        await self.resume((which, boxes))

    async def resume(self, chosen=None):
        which, boxes = chosen or self.some()
        await self.yard.resume(**which, queue=60)
        for box in boxes:
            if box.state == "lost":
                box.text, box.generation = box.saved, box.generation + 1
            box.state = "live"
            await self.catch_up(box)

    async def destroy(self):
        which, boxes = self.some()
        await self.yard.destroy(**which)
        self.boxes = [box for box in self.boxes if box not in boxes]

    async def crash(self):
        witness = await self.yard.create(queue=60)
        os.kill(self.cluster.part("host0", "daemon"), signal.SIGKILL)
        until(lambda: all(info.state != "live" for info in self.onlooker.sandboxes()), "the loss", every=0.05)
        await witness.resume(queue=60)  # the host is back
        await witness.destroy()
        for box in self.boxes:
            if box.state == "live":
                box.state = "lost"

    async def repeat(self):
        """Sends some requests again that have been answered. Whatever they are told, they must change nothing."""
        calls = self.sent[-60:]
        for attempts in self.random.sample(calls, min(len(calls), 12)):
            for request in attempts:
                await request.much_later().deliver()
                await request.deliver()

    async def compare(self):
        found = {info.id: (info.state, info.generation, info.labels) for info in await self.yard.sandboxes()}
        assert found == {box.handle.id: (box.state, box.generation, box.labels) for box in self.boxes}
        kept = {info.id for info in await self.yard.snapshots() if "team" in info.labels}
        assert kept == {snapshot.id for snapshot, _ in self.snapshots}
        for box in self.boxes:
            if box.state == "live":
                with pytest.raises(NotFound) if box.text is None else contextlib.nullcontext():
                    assert (await box.handle.read("/f", container=self.container)).decode() == box.text

    @contextlib.contextmanager
    def recording(self):
        calls = {}  # a client's own repeats must not change what is drawn
        with held_requests(self.yard._transport) as held:
            yield
        for request in held:
            if b"awaitJobsUs" in request.body:  # nor a replay's waits, whose number depends on timing
                continue
            calls.setdefault(request.call, []).append(request)
        self.sent += calls.values()


WEIGHTS = {
    "create": 6, "write": 8, "append": 8, "remove": 8, "snapshot": 5, "delete": 2, "rollback": 6,
    "relabel": 6, "pause": 5, "resume": 12, "destroy": 2, "crash": 1, "repeat": 12,
}  # fmt: skip


@pytest.mark.known
@pytest.mark.parametrize("seed", [int(os.environ.get("FORKYARD_SEED", "1"))])
@pytest.mark.timeout(900)
async def test_drawn_calls_do_as_the_model_does(seed):
    await draw(seed, WEIGHTS, STEPS)


@pytest.mark.known
@pytest.mark.parametrize("seed", [int(os.environ.get("FORKYARD_SEED", "1"))])
@pytest.mark.timeout(900)
async def test_drawn_calls_with_holds_do_as_the_model_does(seed):
    await draw(seed, WEIGHTS | {"hold": 15}, STEPS // 3)


SIDECAR = """
services:
  main: {image: base}
  side:
    image: base
    command: python3 -m http.server
    healthcheck: {test: curl -s localhost:8000, interval: 1s, retries: 200}
"""


class PlayInSidecar(Play):
    container = "side"

    async def compare(self):
        await super().compare()
        for box in self.boxes:
            if box.state == "live":
                served = await box.handle.exec("[ ! -e /f ] && curl -sf side:8000/f")
                assert (served.exit_code, served.stdout) == ((22, "") if box.text is None else (0, box.text))


@pytest.mark.known
@pytest.mark.parametrize("seed", [int(os.environ.get("FORKYARD_SEED", "1"))])
@pytest.mark.timeout(900)
async def test_drawn_calls_to_a_sidecar_do_as_the_model_does(seed, tmp_path, monkeypatch):
    (tmp_path / "compose.yaml").write_text(SIDECAR)
    monkeypatch.setattr(PlayInSidecar, "compose", tmp_path / "compose.yaml")
    await draw(seed, WEIGHTS | {"crash": 2}, STEPS // 3, PlayInSidecar)


async def draw(seed, weights, steps, kind=Play):
    with contextlib.closing(Cluster()) as cluster:
        onlooker = cluster.start()
        async with AsyncClient() as yard:
            play = kind(cluster, onlooker, yard, seed)
            bounds = Bounds(play, seed)
            for step in range(steps):
                name = play.random.choices(list(weights), list(weights.values()))[0] if play.boxes else "create"
                print(step, name)
                with contextlib.nullcontext() if name == "repeat" else play.recording():
                    await getattr(play, name)()
                await play.compare()
                await bounds.step()
