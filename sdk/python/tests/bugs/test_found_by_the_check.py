"""What `make promises` has met once, brought about on purpose."""

import json
import os
import signal
import urllib.request

import pytest

from .rig import ASK, control, expect, keeper, outcome, until
from .test_files import damage_scratch

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]


def test_a_repeated_rollback_hides_no_later_loss(cluster):
    yard = cluster.start()
    box = yard.create("base")
    body = {"target": {"sandbox": box.id, "generation": 1, "key": "the-same-key"}, "snapshot": box.snapshot().id}
    request = urllib.request.Request(
        os.environ["FORKYARD_URL"] + "/forkyard.v1.Yard/Rollback",
        json.dumps(body).encode(),
        {"Content-Type": "application/json", "Authorization": "Bearer " + os.environ["FORKYARD_API_KEY"]},
    )

    def roll_back():
        with urllib.request.urlopen(request, timeout=60) as reply:
            return f"generation {json.load(reply)['generation']}"

    control((roll_back(), roll_back()), ("generation 2", "generation 2"))
    os.kill(cluster.part("host0", "daemon"), signal.SIGKILL)
    until(lambda: "lost" in str(box.info().state).lower(), "the loss", every=0.2)
    box.resume(queue=30)
    expect("repeated after a loss", roll_back(), "generation 2")


@pytest.mark.parametrize("parked", [False, True])
def test_damaged_scratch_fails_no_snapshot_of_memory_that_is_in_the_store(cluster, parked):
    yard = cluster.start(patience=10)
    box = keeper(yard, 32, 1)
    want = box.exec(ASK).stdout
    if parked:
        box.park()
    box.exec("true")
    box.snapshot()
    packs = cluster.dir / "hosts/host0/scratch"
    until(lambda: sum(path.stat().st_size for path in packs.iterdir()) >= 32 << 20, "staged packs to reach the disk")
    damage_scratch(cluster)
    box.exec("true")
    expect("with its scratch damaged", outcome(box.snapshot), "done")
    expect("with its scratch damaged", outcome(box.exec, ASK), "done")
    assert box.exec(ASK).stdout == want
