"""Large inherited files are cloned, so their disks depend on the image server and on the store."""

import os
import signal
import time
from pathlib import Path

import pytest

from forkyard import Corrupt, SandboxLost

from .bad_store import Endpoint, url
from .rig import alive, background, children, control, expect, stopped, until, verdict

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]

WRITE = "dd if=/dev/urandom of=/large bs=4k count=1 seek={} conv=notrunc status=none"
SUM = "md5sum </large"


def task_with(yard, mib, **limits):
    with yard.create("base", **limits) as parent:
        control(parent.exec(f"head -c {mib}M /dev/urandom >/large").exit_code, 0)
        return parent.snapshot()


def image_server(cluster):
    daemon = cluster.part("host0", "daemon")
    return next(p for p in children(daemon) if Path(f"/proc/{p}/cmdline").read_text().startswith("forkyard-images"))


def traffic(yard):
    loads = [host.load for host in yard.status().hosts]
    return sum(load.store_read_bytes for load in loads), sum(load.store_written_bytes for load in loads)


def test_a_cold_child_fetches_and_stores_what_it_touches(cluster):
    yard = cluster.start()
    task = task_with(yard, 128)
    yard.evict()
    with yard.create("base") as box:
        box.exec("dd if=/dev/urandom of=/small count=1")  # the base image is warm
    before = traffic(yard)
    (child,) = task.fork(1)
    control(child.exec(WRITE.format(40000)).exit_code, 0)
    saved = child.snapshot()
    fetched, stored = (now - then for now, then in zip(traffic(yard), before, strict=True))
    assert fetched < 3 << 20 and stored < 3 << 20
    task.delete()
    want = child.exec(SUM).stdout
    child.destroy()
    yard.gc()
    yard.evict()
    assert saved.fork(1)[0].exec(SUM).stdout == want


@pytest.mark.parametrize("part", ["daemon", "lazyfs"])
def test_clones_are_salvaged_after_a_crash(cluster, part):
    yard = cluster.start(memory="1GiB")
    dirty, written = boxes = task_with(yard, 24).fork(2)
    dirty.exec(WRITE.format(5) + "; mv /large /moved; ln /moved /large")
    written.exec(WRITE.format(77) + " oflag=direct; truncate -s 20000001 /large")
    want = [box.exec(SUM).stdout for box in boxes]
    for box in boxes:
        box.exec("dd if=/large iflag=nocache count=0")
    server = image_server(cluster)

    os.kill(cluster.part("host0", part), signal.SIGKILL)
    for box, digest in zip(boxes, want, strict=True):
        with pytest.raises(SandboxLost) as raised:
            box.exec("sleep 60")
        assert raised.value.salvaged, cluster.log("host0")
        with pytest.warns(RuntimeWarning, match="no processes"):
            box.resume(salvaged=True)
        assert box.exec(SUM).stdout == digest
    until(lambda: not alive(server), "the old image server to end")


def test_the_end_of_the_image_server_is_an_explicit_loss(cluster):
    yard = cluster.start(memory="1GiB")
    task, bystander = task_with(yard, 24), yard.create("base")
    (box,) = task.fork(1)
    want = box.exec(SUM).stdout
    box.exec(WRITE.format(5))
    server = image_server(cluster)
    os.kill(server, signal.SIGKILL)
    until(lambda: not alive(server), "the image server to end")
    with pytest.raises(SandboxLost):
        box.exec(SUM)
    assert bystander.exec("echo well").stdout == "well\n"
    box.resume()
    assert box.exec(": 1<>/large; " + SUM).stdout == want


def test_the_end_of_the_image_server_fails_no_command_that_is_scored(cluster):
    steps = {
        "a read": "dd if=/large of=/dev/null bs=1M iflag=nocache",
        "a direct read": "dd if=/large of=/dev/null bs=4k count=1 iflag=direct",
        "a direct write": "dd if=/dev/zero of=/new bs=4k count=1 oflag=direct",
    }
    boxes = dict(zip(steps, task_with(cluster.start(memory="1GiB"), 24).fork(len(steps)), strict=True))
    loop = ": 1<>/large; touch /ready; while {} status=none; do :; done; echo failed"
    running = {name: background(verdict, box.exec, loop.format(steps[name])) for name, box in boxes.items()}
    for box in boxes.values():
        box.exec("until [ -e /ready ]; do sleep 0.01; done")
    os.kill(image_server(cluster), signal.SIGKILL)
    for name, command in running.items():
        expect(name, command.result(120), "excused")


def test_a_stopped_image_server_is_not_scored(cluster):
    (box,) = task_with(cluster.start(memory="1GiB"), 24).fork(1)
    box.exec(WRITE.format(5))
    with stopped(image_server(cluster)):
        reading = background(verdict, box.exec, "timeout 8 cat /large >/dev/null && echo read")
        time.sleep(12)
    expect("while it is stopped", reading.result(60), "read", "excused")


def test_a_stopped_image_server_is_not_scored_while_others_use_the_disk(cluster):
    (box,) = task_with(cluster.start(memory="1GiB"), 24).fork(1)
    box.exec(WRITE.format(5))
    with stopped(image_server(cluster)), open(cluster.dir / "neighbour", "wb", 0) as neighbour:
        reading = background(verdict, box.exec, "timeout 8 cat /large >/dev/null && echo read")
        end = time.monotonic() + 12
        while time.monotonic() < end:  # faster than the least speed, so the disk is neither silent nor slow
            os.pwrite(neighbour.fileno(), bytes(1 << 20), 0)
            os.fdatasync(neighbour.fileno())
            time.sleep(0.01)
    expect("while it is stopped", reading.result(60), "read", "excused")


@pytest.mark.parametrize("flags", ["", "iflag=direct"])
def test_a_clone_that_waits_for_a_slow_store_is_not_scored(cluster, flags):
    store = Endpoint({})
    yard = cluster.start("--store", url(store))
    task = task_with(yard, 40)
    yard.evict()
    (box,) = task.fork(1)
    box.exec(WRITE.format(5) + "; timeout 8 true")
    store.fault = "slow"
    read = f"timeout 8 dd if=/large of=/dev/null bs=1M status=none {flags} && echo read"
    expect("at 20 Mbit/s", verdict(box.exec, read), "read", "excused")


@pytest.mark.parametrize("read", [SUM, "dd if=/large iflag=direct bs=1M | md5sum"])
def test_a_clone_whose_original_is_lost_ends_its_sandbox(cluster, read):
    yard = cluster.start(memory="1GiB")
    others = set((cluster.dir / "store").rglob("*"))
    task = task_with(yard, 48)
    largest = max(set((cluster.dir / "store").rglob("*")) - others, key=lambda pack: pack.stat().st_size)
    with open(largest, "r+b") as pack:
        pack.seek(largest.stat().st_size * 3 // 4)
        pack.write(bytes(1 << 16))
    yard.evict()
    box, sibling = task.fork(2)
    for each in box, sibling:
        control(each.exec(WRITE.format(5)).exit_code, 0)
    with pytest.raises(Corrupt):
        box.exec(read)
    assert sibling.exec(WRITE.format(6) + "; echo well").stdout == "well\n"
    box.destroy()
    until(lambda: sum(host.load.resident for host in yard.status().hosts) == 1, "the sandbox to be freed", every=0.2)


def test_clones_are_read_and_written_back_at_the_hosts_memory_limit(cluster):
    yard = cluster.start(memory="1GiB")
    boxes = task_with(yard, 300).fork(4)
    script = """set -o pipefail; : 1<>/large
        for _ in 1 2; do md5sum </large & yes | head -c 300M >/new; wait; done; md5sum </new"""
    want = boxes[0].exec(f"{SUM}; {SUM}; yes | head -c 300M | md5sum").stdout
    for running in [background(box.exec, script) for box in boxes]:
        assert running.result(300).stdout == want
