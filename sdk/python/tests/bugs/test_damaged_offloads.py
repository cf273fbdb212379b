"""What is left of WO-7."""

import pytest

import forkyard

from .rig import ASK, expect, keeper, outcome
from .test_files import damage_memory


@pytest.mark.known
@pytest.mark.bug("WO-7", "with its offloaded pages damaged: (Corrupt|SandboxLost)")
def test_offloaded_memory_is_read_from_the_snapshot_that_has_it(cluster):
    yard = cluster.start(patience=10)
    box = keeper(yard, 32, 0)
    forkyard.sync._run(yard._inner._batch("Park", [box.id], None, None, {"offload": True}))
    box.snapshot()
    damage_memory(cluster, whole=False)
    expect("with its offloaded pages damaged", outcome(box.exec, ASK), "done")
