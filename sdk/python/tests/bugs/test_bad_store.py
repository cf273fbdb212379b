"""A store that is slow, away or gives bad replies, while nothing in it is damaged."""

import os
import shutil
import time

import pytest

from forkyard import Client

from .bad_store import Endpoint, url
from .rig import ASK, answer, background, control, expect, keeper, outcome, until, verdict

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]


def cold_fork(yard, snapshot):
    (box,) = snapshot.fork()
    box.exec("echo work >/unsaved")
    yard.evict()
    return box


def saved_keeper(yard):
    with keeper(yard, 16, 16) as box:
        return box.exec(ASK).stdout.strip(), box.snapshot()


def test_short_replies_end_no_sandbox(cluster):
    store = Endpoint({})
    yard = cluster.start("--store", url(store))
    total, snapshot = saved_keeper(yard)
    box = cold_fork(yard, snapshot)
    fault = store.fail_for(3, "short")
    verdict(box.exec, ASK, timeout=60)
    fault.join()
    expect("if the keeper was held up, one command is told", verdict(box.exec, "echo on"), "on", "excused")
    expect("after 3 s of short replies", outcome(box.read, "/unsaved"), "done")
    assert verdict(box.exec, ASK, timeout=60) == total


def test_a_store_that_refuses_writes_is_a_problem(cluster):
    store = Endpoint({})
    yard = cluster.start("--store", url(store))
    box = yard.create("base")
    store.fault = "read-only"
    control(outcome(Client(patience=2).pause, [box.id]) == "done", False)
    time.sleep(12)  # for a probe
    problems, store.fault = yard.status().problems, None
    expect("status names", "a problem" if problems else "no problem", "a problem")
    until(lambda: "refuses" not in str(yard.status().problems), "the host to notice the cure", 30, 0.2)


def test_a_store_that_refuses_writes_is_a_problem_before_any_save(cluster):
    store = Endpoint({})
    yard = cluster.start("--store", url(store))
    yard.create("base")
    time.sleep(2)  # for the import's witness
    store.fault = "read-only"
    time.sleep(12)  # for a probe
    problems, store.fault = yard.status().problems, None
    expect("before any save", "a problem" if problems else "no problem", "a problem")


def test_one_endpoint_that_flips_bits_fails_no_fork(cluster):
    objects = {}
    bad = Endpoint(objects)
    yard = cluster.start("--store", url(bad, Endpoint(objects)))
    total, snapshot = saved_keeper(yard)

    def fork_and_ask():
        with snapshot.fork() as (child,):
            assert child.exec(ASK, timeout=60).stdout.strip() == total

    bad.fault = "flipped"
    for _ in range(10):
        yard.evict()
        if not (got := outcome(fork_and_ask)).startswith("Interrupted"):
            expect("beside a sound endpoint", got, "done")


def test_damage_to_one_snapshot_fails_no_other_sandbox(cluster):
    store = Endpoint({})
    yard = cluster.start("--store", url(store))
    box = keeper(yard, 4, 4)
    box.pause()
    before = set(store.objects)
    _, damaged = saved_keeper(yard)
    for name in store.objects.keys() - before:
        if "/packs/" in name:
            store.objects[name] = bytes(len(store.objects[name]))
    yard.evict()
    control(outcome(lambda: damaged.fork()[0].exec(ASK)).split(":")[0], "Corrupt")
    store.fail_for(3, "flipped")
    expect("after damage to another snapshot", outcome(box.exec, ASK, timeout=60), "done")


def test_a_lost_pack_interrupts_no_neighbour(cluster):
    store = Endpoint({})
    yard = cluster.start("--store", url(store))

    def task():
        before = set(store.objects)
        with yard.create("base") as box:
            box.exec("mkdir /d; for i in $(seq 50); do head -c 300K /dev/urandom >/d/$i; done; sha1sum /d/* >/sum")
            return cold_fork(yard, box.snapshot()), store.objects.keys() - before

    (victim, packs), (neighbour, _) = task(), task()
    del store.objects[max(packs, key=lambda name: len(store.objects.get(name, b"")))]
    store.fault = "distant"
    check = "shuf /sum | sha1sum --quiet -c"
    lost = background(outcome, victim.exec, check)
    got = outcome(neighbour.exec, check)
    control(answer(lost, 100) != "done", True)
    assert "bad replies" not in got, got


def test_bad_replies_for_a_neighbours_copy_of_a_file_are_not_scored(cluster):
    store = Endpoint({})
    yard = cluster.start("--store", url(store))
    with yard.create("base") as box:
        tools = "/bin/{sh,bash,cat,ls,timeout} /lib64 /etc/passwd $(ldd /bin/{bash,ls} | grep -o '/lib/[^ ]*')"
        box.exec(f"mkdir /d; head -c 24M /dev/urandom >/d/f; tar chf /a /d {tools}; cp /a /b; >/z; tar rf /b /z")
        for name in "ab":
            (cluster.top / name).write_bytes(box.read(f"/{name}"))
            yard.import_image(name, cluster.top / name)
    cluster.up.terminate()
    cluster.up.wait()
    shutil.rmtree(cluster.dir / "hosts")
    # With a larger cache the host fetches both images by itself, about a second after its start.
    yard = cluster.start("--store", url(store), "--host-cache", "64MiB")
    boxes = [yard.create(name) for name in "ab"]
    for box in boxes:
        box.exec("timeout 2 cat /dev/null; ls -l /d")
    store.fault = "flipped"
    reading = background(verdict, boxes[0].exec, "timeout 2 cat /d/f >/dev/null")
    until(lambda: store.flipped_bytes > 1 << 16, "the command to reach the store")
    store.fail_for(3.5, "flipped")
    expect("a timeout during bad replies", answer(reading, 120), "excused")


def test_a_write_with_the_etag_of_other_bytes_is_not_acknowledged(cluster):
    store = Endpoint({})
    yard = cluster.start("--store", url(store))
    with keeper(yard, 16, 16) as box:
        total = box.exec(ASK).stdout.strip()
        fault = store.fail_for(3, "damaging")
        snapshot = box.snapshot()
        fault.join()
    yard.evict()

    def fork_and_ask():
        with snapshot.fork() as (child,):
            assert child.exec(ASK, timeout=60).stdout.strip() == total

    expect("after writes that were damaged", outcome(fork_and_ask), "done")


def test_a_slow_store_is_not_scored(cluster):
    store = Endpoint({})
    yard = cluster.start("--store", url(store))

    def read_cold_file(fault, prefix="", timeout=None):
        with yard.create("base") as parent:
            parent.exec("head -c 40M /dev/urandom >/data")
            snapshot = parent.snapshot()
        box = cold_fork(yard, snapshot)
        store.fault = fault
        return verdict(box.exec, f"{prefix} cat /data >/dev/null && echo read", timeout=timeout)

    control(read_cold_file(None, timeout=8), "read")
    expect("at 20 Mbit/s", read_cold_file("slow", timeout=8), "read", "excused")
    expect("under its own timeout", read_cold_file("slow", "timeout 8"), "read", "excused")
    expect("under one that is far off", read_cold_file("slow", "timeout 1000"), "read")
    expect(
        "beside a poll, from afar", read_cold_file("distant", "(while sleep 0.1; do :; done &>/dev/null &);"), "read"
    )


def test_children_do_not_expire_before_their_fork_is_answered(cluster):
    store = Endpoint({})
    yard = cluster.start("--store", url(store))
    _, snapshot = saved_keeper(yard)
    yard.evict()
    store.fail_for(40, "away")
    expect("across an outage", outcome(lambda: snapshot.fork(ttl=15)[0].exec("true")), "done")


@pytest.mark.parametrize("fault", [None, "away but for HEAD"])
def test_a_fork_after_a_restore_of_etcd_does_not_go_back_in_silence(cluster, fault):
    """`up` starts no role until the store has answered HEAD. A role that outlives the restore needs no such answer."""

    def stop():
        cluster.up.terminate()
        cluster.up.wait(120)

    store, etcd, backup = Endpoint({}), cluster.dir / "etcd", cluster.top / "backup"
    box = cluster.start("--store", url(store)).create("base")
    flags = "--store", url(store), "--listen", os.environ["FORKYARD_URL"].removeprefix("http://")
    box.write("/step", "step 1")
    box.snapshot()  # which keeps this state's packs
    box.pause()
    stop()
    shutil.copytree(etcd, backup)
    cluster.start(*flags)
    box.write("/step", "step 2")
    box.pause()
    stop()
    shutil.rmtree(etcd)
    backup.rename(etcd)
    store.fail_for(15, fault)
    starting = background(cluster.start, *flags)
    fork = cluster.cli("fork", box.id)
    yard = starting.result()
    if "restored from a backup" not in fork.stderr:
        control(fork.returncode, 0)
        expect("a fork after the restore", verdict(yard.sandbox(fork.stdout.strip()).exec, "cat /step"), "step 2")
