"""Time that a resume or a park takes from a job is neither scored nor called a fault."""

import time

import pytest

from .bad_store import Endpoint, url
from .rig import background, control, expect, verdict

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]

# It ticks, and reads all of a heap of its own when it is asked.
SERVER = """mkfifo /in /out; python3 -Sc '
import os, select, zlib
heap, asked = os.urandom(4 << 20), os.open("/in", os.O_RDWR)
while True:
    if select.select([asked], [], [], 2)[0]:
        os.read(asked, 99)
        zlib.crc32(heap)
        open("/out", "w").write("right")
' >/dev/null 2>&1 &"""
ASK = "echo >/in; cat /out"


@pytest.mark.bug("LIM-7", "from a busy store: .*excused")
def test_sandboxes_that_calls_resume_from_a_busy_store_are_not_harmed(cluster):
    store = Endpoint({})
    yard = cluster.start("--store", url(store))
    boxes = [yard.create("base") for _ in range(12)]
    for box in boxes:
        box.exec(SERVER)

    def resume_by_calls(fault):
        for box in boxes:
            box.exec(ASK)
        yard.pause([box.id for box in boxes])
        yard.evict()
        store.fault = fault
        first = [each.result() for each in [background(verdict, box.exec, ASK) for box in boxes]]
        store.fault = None
        time.sleep(3)
        return {*first, *(verdict(box.exec, ASK) for box in boxes)}

    control(resume_by_calls(None), {"right"})
    expect("from a busy store", resume_by_calls("slow"), {"right"})


def test_a_timeout_stops_while_a_still_sandbox_is_parked(cluster):
    """COR-5."""
    yard = cluster.start()

    def run(park):
        with yard.create("base", still_between_calls=True) as box:
            job = box.start("for i in $(seq 20); do sleep .1; done; echo done", timeout=6)
            if park:
                box.park()
            time.sleep(8)
            return verdict(job.wait)

    control(run(False), "done")
    expect("after a park", run(True), "done")
