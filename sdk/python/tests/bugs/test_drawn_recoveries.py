"""The seeded calls of test_drawn_calls.py, with recoveries among them."""

import contextlib
import os

import pytest

from forkyard import AsyncClient, SandboxLost

from .rig import Cluster
from .test_drawn_calls import WEIGHTS, Play

STEPS = 150


class PlayWithRecoveries(Play):
    async def on_one(self, call):
        """A replay needs all changes to have come through one handle."""
        box = self.random.choice(self.boxes)
        if box.state == "lost":
            with pytest.raises(SandboxLost):
                await call(box.handle, box)
            return None, None
        box.state = "live"
        return box, await call(box.handle, box)

    async def recover(self):
        box, replay = self.random.choice(self.boxes), self.random.random() < 0.7
        old, box.handle = box.handle, await box.handle.recover(replay=replay)
        assert box.handle.id != old.id
        assert box.text == box.saved or box.handle.lost_calls
        box.text, box.state, box.generation = box.text if replay else box.saved, "live", 1

    async def park(self):
        if (box := self.random.choice(self.boxes)).state == "live":
            await box.handle.park()


@pytest.mark.known
@pytest.mark.parametrize("seed", [int(os.environ.get("FORKYARD_SEED", "1"))])
@pytest.mark.timeout(900)
async def test_drawn_recoveries_do_as_the_model_does(seed):
    weights = WEIGHTS | {"recover": 12, "park": 2, "crash": 2}
    with contextlib.closing(Cluster()) as cluster:
        onlooker = cluster.start()
        async with AsyncClient() as yard:
            play = PlayWithRecoveries(cluster, onlooker, yard, seed)
            for step in range(STEPS):
                name = play.random.choices(list(weights), list(weights.values()))[0] if play.boxes else "create"
                print(step, name)
                with contextlib.nullcontext() if name == "repeat" else play.recording():
                    await getattr(play, name)()
                await play.compare()
