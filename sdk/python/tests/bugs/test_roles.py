"""Hosts that freeze and janitors that restart."""

import contextlib
import json
import os
import signal
import time
from pathlib import Path

import pytest

from .rig import begin, control, expect, outcome, until

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]


def add_machine(cluster):
    """Starts host1, warden and all, in a cgroup that stands for its machine."""
    groups = json.loads((cluster.dir / "hosts/host0/cgroups").read_text())
    group = Path(groups.get("freezer") or groups.popitem()[1]).with_name(cluster.top.name)
    group.mkdir()
    cluster.cleanup.callback(group.rmdir)
    cluster.add_host(wrapper=["sh", "-ec", 'echo $$ >"$0"; exec "$@"', group / "cgroup.procs"])
    return group


@contextlib.contextmanager
def frozen(group):
    file, on, off = group / "freezer.state", "FROZEN", "THAWED"
    if not file.exists():
        file, on, off = group / "cgroup.freeze", "1", "0"
    file.write_text(on)
    try:
        yield
    finally:
        file.write_text(off)


def name_of(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/comm").read_text()


@pytest.mark.bug("CHK-7", "the stale copy ran", sometimes=True)
def test_a_stale_copy_does_not_run_when_its_host_wakes(cluster):
    program = """midway()
while True: libc.prctl(15, b"beat %d" % (time.monotonic_ns() % 10**9), 0, 0, 0)"""
    yard = cluster.start()
    group = add_machine(cluster)
    boxes = [yard.create("base", memory_mb=128, host="host1") for _ in range(4)]
    for box in boxes:
        begin(box, program)
        box.write("/go", "")
    time.sleep(1)
    with frozen(group):
        for box in boxes:
            until(lambda box=box: box.info().state == "lost", "the loss", every=0.2)
            box.resume(host="host0")
        pids = [pid for path in group.rglob("cgroup.procs") for pid in path.read_text().split()]
        before = {pid: name for pid in pids if (name := name_of(pid) or "").startswith("beat")}
        control(len(before), len(boxes))
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline:
        for pid, name in before.items():
            assert name_of(pid) in (name, None), "the stale copy ran, after its successor had begun"


def test_a_sandbox_expires_though_janitors_keep_restarting(cluster):
    box = cluster.start().create("base", ttl=10)
    for _ in range(8):
        with contextlib.suppress(ProcessLookupError):
            os.kill(cluster.pid("janitor"), signal.SIGKILL)
        time.sleep(5)
    expect("after four times its life", outcome(box.info).partition(":")[0], "NotFound")
