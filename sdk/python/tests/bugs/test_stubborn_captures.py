"""A sandbox that cannot be captured costs only itself."""

import time

import pytest

from .rig import background, begin, compile_c, control, expect, outcome

BLOCKED_VFORK = '#include <unistd.h>\nint main() { if (!vfork()) { creat("/ready", 0); pause(); } }'


@pytest.mark.parametrize("obstacle", ["a traced child", "a blocked vfork"])
def test_sandboxes_that_cannot_be_captured_hold_up_no_other_pause(cluster, obstacle):
    """DSN-2. The host has four turns at a capture and three at a group, and each of these would keep one of each."""
    cluster.on_two_cores()
    yard = cluster.start()
    *stubborn, neighbour = (yard.create("base") for _ in range(6))
    for box in stubborn:
        if obstacle == "a traced child":
            begin(box, "traced_child(); midway()")
        else:
            compile_c(box, "blocked", BLOCKED_VFORK)
            box.exec("/blocked &>/dev/null & until [ -e /ready ]; do sleep 0.05; done")
    refusals = [background(outcome, box.pause) for box in stubborn]
    time.sleep(0.5)
    neighbour.pause()
    expect("pauses that ended before the neighbour's", sum(refusal.done() for refusal in refusals), 0)
    control({refusal.result().partition(":")[0] for refusal in refusals}, {"Uncapturable"})
