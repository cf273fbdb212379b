"""Memory that one system call takes, which no freeze can stop."""

import pytest

from .rig import background, expect, outcome

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]


@pytest.mark.bug("UCO-5", "siblings within their limits: .*out of memory", sometimes=True)
def test_siblings_that_each_allocate_a_large_memfd_take_turns(cluster):
    with cluster.start(memory="1536MiB").create("base", memory_mb=256) as box:
        box.exec("true")
        snapshot = box.snapshot()
    load = "import os, time; os.posix_fallocate(os.memfd_create('x'), 0, 200 << 20); time.sleep(2)"
    calls = [background(outcome, sibling.exec, ["python3", "-Sc", load]) for sibling in snapshot.fork(16, queue=60)]
    lost = [got for call in calls if (got := call.result()).startswith("SandboxLost")]
    expect("siblings within their limits", lost[:1], [])
