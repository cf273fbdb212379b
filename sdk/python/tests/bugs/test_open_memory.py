"""Open bugs in which sandboxes take more of their host's memory than they should."""

import os
import signal
import time
from pathlib import Path

import pytest

import forkyard

from .rig import begin, children, control, expect, stopped

pytestmark = pytest.mark.known


@pytest.mark.bug("HO-7", "after an offload")
def test_the_first_workers_that_are_forked_after_an_offload_share_their_memory(cluster):
    program = """import zlib
heap = os.urandom(64 << 20)
midway()
read, reading = os.pipe()
for _ in range(3): os.fork() or (zlib.crc32(heap), os.close(reading), signal.pause())
os.close(reading); os.read(read, 1); open("/read", "w"); signal.pause()"""
    yard = cluster.start(memory="4GiB")

    def heaps(offload):
        with yard.create("base", memory_mb=512) as box:
            begin(box, program)
            if offload:
                forkyard.sync._run(yard._inner._batch("Park", [box.id], None, None, {"offload": True}))
            box.exec("touch /go; until [ -e /read ]; do sleep 0.05; done")
            return box.info().usage.private_bytes >> 26

    control(heaps(offload=False), 1)
    expect("after an offload, the copies of the heap", heaps(offload=True), 0, 1)


def descendants(pid):
    return [each for child in children(pid) for each in (child, *descendants(child))]


@pytest.mark.bug("MEM-15", "above the ceiling")
def test_sandboxes_keep_within_the_ceiling_while_their_daemon_gets_no_core(cluster):
    most_mib = 544  # a host of 1 GiB has a ceiling of 512 MiB, and allows for a sixteenth more
    program = """signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
open("/ready", "w"); signal.sigwait([signal.SIGUSR1]); heap = b"x" * (90 << 20); signal.pause()"""
    yard = cluster.start(memory="1GiB")
    boxes = [yard.create("base", memory_mb=128) for _ in range(7)]
    for box in boxes:
        begin(box, program)
        box.start("sleep 1h")  # so that none is parked
    daemon = cluster.part("host0", "daemon")
    fillers = [pid for pid in descendants(daemon) if Path(f"/proc/{pid}/comm").read_text() == "python3\n"]
    control(len(fillers), len(boxes))

    def held_mib():
        statms = (Path(f"/proc/{pid}/statm").read_text().split() for pid in fillers)
        return sum(int(resident) - int(shared) for _, resident, shared, *_ in statms) >> 8

    with stopped(daemon):
        for pid in fillers:
            os.kill(pid, signal.SIGUSR1)
        time.sleep(3)
        held = held_mib()
    assert held <= most_mib, f"they hold {held} MiB, which is above the ceiling"
