"""The janitor removes nothing that its owner tries to keep, keeps room for pauses, and says truly what is stored."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import e2b
import pytest

from forkyard import Client

from .bad_store import Endpoint, url
from .rig import alive, background, children, control, expect, outcome, repeating, sh, until, verdict

pytestmark = [pytest.mark.known, pytest.mark.timeout(900)]

TTL = 20


def renewing(box):
    def renew():
        outcome(box.update, ttl=TTL)
        time.sleep(3)

    return repeating(renew)


def test_a_paused_sandbox_does_not_expire_while_its_resume_waits_for_the_store(cluster):
    store = Endpoint({})
    yard = cluster.start("--store", url(store))

    def run(fault):
        box = yard.create("base", ttl=TTL)
        box.write("/work", "kept")
        box.pause()
        cure = store.fail_for(2 * TTL, fault)
        with renewing(box):
            outcome(box.resume)
            cure.join()
            time.sleep(2)  # for the janitor
        return verdict(box.exec, "cat /work")

    control(run(None), "kept")
    expect("after an outage of the store", run("away"), "kept")


@pytest.mark.parametrize("save", ["snapshot", "drain"])
def test_a_sandbox_can_be_renewed_while_its_save_waits_for_the_store(cluster, save):
    store = Endpoint({})
    yard = cluster.start("--store", url(store), hosts=2, memory="1GiB")
    idle, box = (yard.create("base", ttl=TTL, host=host) for host in ("host1", "host0"))
    for each in idle, box:
        each.write("/work", "kept")
    with renewing(idle), renewing(box):
        cure = store.fail_for(2 * TTL, "away")
        outcome(box.snapshot) if save == "snapshot" else cluster.cli("drain", "host0")
        cure.join()
        time.sleep(2)  # for the janitor
        control(outcome(idle.read, "/work"), "done")
        expect("after an outage of the store", outcome(box.read, "/work"), "done")


def test_a_pause_that_is_asked_for_just_in_time_outlasts_an_outage_of_the_store(cluster):
    store = Endpoint({})
    yard = cluster.start("--store", url(store))

    def run(fault):
        box = yard.create("base")
        box.update(ttl=5)
        cure = store.fail_for(TTL, fault)
        outcome(box.pause)
        cure.join()
        return outcome(box.resume)

    control(run(None), "done")
    expect("after an outage of the store", run("away"), "done")


def test_a_loop_that_renews_sandboxes_in_turn_loses_none_in_a_slow_drain(cluster):
    store = Endpoint({})
    yard = cluster.start("--store", url(store), hosts=2, memory="1GiB")
    idle = yard.create("base", ttl=TTL, host="host1")
    lives = [(yard.create("base", ttl=ttl, host="host0"), ttl) for ttl in [600] * 5 + [TTL]]
    for box, _ in lives:
        box.write("/work", "kept")

    def renew():
        for box, ttl in lives:
            outcome(box.update, ttl=ttl)
        time.sleep(3)

    with renewing(idle), repeating(renew):
        time.sleep(1)
        store.fail_for(45, "slow to write")
        cluster.cli("drain", "host0")
        store.fault = None
        time.sleep(3)  # for the janitor
        control(outcome(idle.info), "done")
        expect("after a slow drain", outcome(lives[-1][0].info), "done")


def test_a_sandbox_that_is_renewed_during_a_snapshot_is_not_paused_on_expiry(cluster):
    store = Endpoint({})
    yard = cluster.start("--store", url(store))

    def run(fault):
        sandbox = e2b.Sandbox.create(timeout=10, lifecycle={"on_timeout": "pause"})
        box = yard.sandbox(sandbox.sandbox_id)
        box.write("/work", "kept")
        cure = store.fail_for(14, fault)
        saving = background(box.snapshot)
        time.sleep(2)
        sandbox.set_timeout(300)
        saving.result(), cure.join()
        time.sleep(3)  # for the janitor
        return box.info().state

    control(run(None), "live")
    expect("after a slow snapshot", run("slow to write"), "live")


def test_a_drained_sandbox_is_kept_for_a_day_past_its_time(cluster):
    yard = cluster.start(hosts=2, memory="1GiB")
    drained, live = (yard.create("base", host=host) for host in ("host0", "host1"))
    drained.write("/work", "kept")
    control(cluster.cli("drain", "host0").returncode, 0)
    for box in drained, live:
        box.update(ttl=1)
    until(lambda: outcome(live.info).startswith("NotFound"), "the other to expire", every=0.2)
    until(lambda: drained.info().expires.timestamp() > time.time() + 23 * 3600, "a day more", every=0.2)
    drained.update(ttl=600)
    assert drained.info().expires.timestamp() < time.time() + 601
    assert drained.read("/work") == b"kept"


def test_a_sandbox_expires_while_the_janitor_cannot_reach_the_store(cluster):
    objects = {}
    janitors, hosts = Endpoint(objects), Endpoint(objects)
    yard = cluster.start("--store", url(janitors), memory="1GiB")
    cluster.add_host("--store", url(hosts))
    control(cluster.cli("drain", "host0").returncode, 0)

    def run():
        box = yard.create("base", ttl=5, host="host1")
        time.sleep(TTL)
        return outcome(box.exec, "true").split(":")[0]

    control(run(), "NotFound")
    janitors.fault = "away"
    until(lambda: "no janitor can reach" in str(yard.status(quick=True).problems), "the janitor to notice", every=1)
    expect("long after its time to live", run(), "NotFound")


def saved_on_a_second_host(cluster):
    """Returns a sandbox with 30 s to live, and its host's pid."""
    yard = cluster.start(memory="1GiB")
    others = set(children(os.getpid()))
    cluster.add_host()
    (host,) = set(children(os.getpid())) - others
    box = yard.create("base", ttl=30, host="host1")
    box.write("/work", "kept")
    box.snapshot()
    box.update(ttl=30)
    return box, host


@pytest.mark.parametrize("left", [28, 6])
def test_a_sandbox_does_not_expire_while_its_renewal_waits_for_a_failover(cluster, left):
    box, host = saved_on_a_second_host(cluster)
    time.sleep(30 - left)
    daemon = next(p for p in children(host) if Path(f"/proc/{p}/cmdline").read_text().endswith("--part\0daemon\0"))
    os.kill(host, signal.SIGKILL)
    until(lambda: not alive(daemon), "the daemon to die with it")  # or else it could still answer the resume
    outcome(box.update, ttl=30)
    expect("after its host's death", outcome(box.resume), "done")
    assert box.read("/work") == b"kept"


def test_a_lost_sandbox_does_not_expire_while_the_cluster_has_no_host(cluster):
    box, host = saved_on_a_second_host(cluster)
    control(cluster.cli("drain", "host0").returncode, 0)
    os.kill(host, signal.SIGKILL)
    with renewing(box):
        time.sleep(40)
        os.kill(cluster.pid("host0"), signal.SIGTERM)  # it is started again, and takes sandboxes
        expect("once there is a host again", outcome(box.resume, queue=30), "done")
    assert box.read("/work") == b"kept"


@pytest.mark.parametrize("mib", [10, 840])
def test_an_import_leaves_the_room_that_is_reserved_for_pauses(cluster, mib):
    cluster.volume("store", 1100)
    box = cluster.start("--capacity", "900MiB").create("base")
    control(verdict(box.exec, "head -c 150M /dev/urandom >/data"), "")
    time.sleep(6)  # for its reservation
    sh('cd "$1"; head -c "$2"M /dev/urandom >data; tar -cf image.tar data; rm data', cluster.top, mib)
    cluster.cli("image", "import", cluster.top / "image.tar", "large")  # it may be refused
    with Client(patience=20) as client:
        expect("after an import, a pause", outcome(client.pause, [box.id]), "done")


def test_the_first_image_keeps_to_the_capacity(cluster):
    flags = "--hosts", "1", "--host-memory", "1GiB", "--listen", "127.0.0.1:0", "--capacity", "50MiB"
    up = cluster.cli("up", "--dir", cluster.dir, *flags, timeout=600)
    assert up.returncode and "larger than the store's capacity" in up.stderr, up.stderr
    stored = sum(path.stat().st_size for path in (cluster.dir / "store").rglob("*") if path.is_file()) >> 20
    assert stored <= 50, f"the first image has stored {stored} MiB, for a capacity of 50"


@pytest.mark.parametrize("removed", ["none", "[0369]"])
def test_a_compaction_stays_within_the_capacity(cluster, removed):
    volume, capacity, used = cluster.volume("store", 1400), 1330 << 20, []
    box = cluster.start("--capacity", str(capacity)).create("base")
    for i in range(6):
        write = f"mkdir /d{i}; for n in $(seq 600); do head -c 256K /dev/urandom >/d{i}/$n; done"
        control(verdict(box.exec, write), "")
        box.pause()
        time.sleep(7)  # for the janitor to measure it
    control(verdict(box.exec, f"rm -f /d?/*{removed}"), "")
    box.pause()

    def measure():
        used.append(shutil.disk_usage(volume.at).used)
        time.sleep(0.01)

    with repeating(measure), Client(patience=5) as client:
        collected = outcome(client.gc)
    expect("during a collection", "past its capacity" if max(used) > capacity else collected, "done")


@contextlib.contextmanager
def second_janitor(cluster, store):
    args = Path(f"/proc/{cluster.pid('janitor')}/cmdline").read_text().rstrip("\0").split("\0")
    janitor = subprocess.Popen([*args, "--name", "second", "--store", cluster.dir / store])
    try:
        until(lambda: "second" in cluster.cli("status").stdout, "the second janitor", every=0.2)
        time.sleep(3)  # for the first to see it
        yield
    finally:
        janitor.terminate()
        janitor.wait(60)


def test_fsck_does_not_believe_a_janitor_that_has_the_wrong_store(cluster):
    """Work is dealt out from 4 GiB on. A gateway asks either janitor, and the wrong one says that it is wrong."""

    def complaints(store):
        with second_janitor(cluster, store):
            said = set()
            for _ in range(20):
                said.add(cluster.cli("fsck", "--quick").stderr)
                time.sleep(0.3)
        return [text for text in said if text and "--store" not in text]

    yard = cluster.start()
    for _ in range(17):
        with yard.create("base") as box:
            control(verdict(box.exec, "head -c 245M /dev/urandom >/data"), "")
            box.snapshot()
    control(complaints("store"), [])
    expect("beside a janitor with the wrong store", complaints("stroe"), [])
