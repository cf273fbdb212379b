"""A sandbox that cannot be captured costs only itself."""

import os
import signal
import time

import pytest

from .rig import alive, background, begin, compile_c, control, expect, outcome, until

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


@pytest.mark.known
def test_a_stopping_host_outlasts_state_that_cannot_be_captured_for_a_while(cluster):
    """LED-6."""
    yard = cluster.start(hosts=2)
    box, host = yard.create("base", host="host0"), cluster.pid("host0")
    begin(box, "traced_child(); open('/ready', 'w').close(); time.sleep(50)")
    os.kill(host, signal.SIGTERM)
    until(lambda: not alive(host), "the host to stop", 150, 0.1)
    expect("after the shutdown", outcome(box.exec, "true"), "done")
