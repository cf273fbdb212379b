"""Background jobs on a host that its sandboxes overfill."""

import time

import pytest

from .rig import background, control, expect, verdict

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]

# It is never idle for long enough to be parked unnoticed, and rewrites what an offload takes.
TICKER = """python3 -Sc '
import os, time
noise = os.urandom(1 << 20)
heap = bytearray(noise * 90)
open("/ready", "w")
while True:
    for at in range(0, len(heap), 4096): heap[at] ^= 1
    time.sleep(0.1)
' >/dev/null 2>&1 & until [ -e /ready ]; do sleep 0.05; done"""


@pytest.mark.bug("XHO-3", "on an overfull host: .*excused")
def test_a_job_that_waits_for_its_turn_voids_no_command(cluster):
    yard = cluster.start(memory="1GiB")

    def ask(count):
        boxes = [yard.create("base", queue=120) for _ in range(count)]
        for started in [background(verdict, box.exec, TICKER) for box in boxes]:
            started.result()
        seen = set()
        for _ in range(3):
            time.sleep(5)
            seen |= {each.result() for each in [background(verdict, box.exec, "echo right") for box in boxes]}
        for box in boxes:
            box.destroy()
        return seen

    control(ask(2), {"right"})
    expect("on an overfull host", ask(8), {"right"})
