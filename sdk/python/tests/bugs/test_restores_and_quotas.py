"""A restore of etcd, a quota or a slip in a flag removes nothing that is wanted. etcd is a process of its own here."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time
from concurrent import futures
from pathlib import Path

import pytest
from ports import reserve_address

from forkyard import Client

from .bad_store import Endpoint, Handler, url
from .rig import BINARY, control, expect, outcome, sh, until, verdict

pytestmark = [pytest.mark.known, pytest.mark.timeout(900)]

DATA = "head -c {} /dev/urandom >/data; sha1sum /data >/sum"
CHECK, SOUND = "sha1sum -c /sum", "/data: OK"


class Etcd:
    def __init__(self, cluster, quota=8 << 30):
        sh('"$1"/deploy/etcd.sh build', BINARY.parents[1])
        self.dir, self.backup = cluster.top / "etcd", cluster.top / "backup"
        self.url, peer = f"http://{reserve_address()}", f"http://{reserve_address()}"
        self.flags = f"""--data-dir {self.dir} --quota-backend-bytes {quota} --log-level error
            --listen-client-urls {self.url} --advertise-client-urls {self.url} --initial-cluster default={peer}
            --listen-peer-urls {peer} --initial-advertise-peer-urls {peer}""".split()
        self.start()
        cluster.cleanup.callback(self.stop)

    def start(self):
        self.process = subprocess.Popen([BINARY.with_name("etcd"), *self.flags])

    def stop(self):
        self.process.kill()
        self.process.wait()

    def back_up(self):
        self.stop()
        shutil.copytree(self.dir, self.backup)
        self.start()

    def restore(self, yard):
        """Does as failures.md says. The roles run on."""
        self.stop()
        shutil.rmtree(self.dir)
        self.backup.rename(self.dir)
        time.sleep(11)
        self.start()
        until(lambda: "restored" in "".join(yard.status(quick=True).problems), "the restore to be noticed", every=0.5)


def packs(store):
    return {path for path in store.rglob("*") if "packs" in path.parts and path.is_file()}


def fork_and_check(snapshot):
    with snapshot.fork(queue=60)[0] as child:
        return child.exec(CHECK)


@pytest.mark.parametrize("count", [100, 8100])
def test_packs_that_an_operator_has_put_back_are_kept(cluster, count):
    """A store is large from 8,000 packs on."""
    etcd, store, saved = Etcd(cluster), cluster.dir / "store", cluster.top / "saved"
    yard = cluster.start("--etcd", etcd.url)

    def fill(_):
        with yard.create("base") as box:
            for step in range(count // 4):
                box.write("/step", os.urandom(8) + bytes([step % 256]))
                box.snapshot()

    def await_turn():
        """Each turn of collection raises the store's mark."""

        def mark():
            return max((int(path.name) for path in store.glob("*/mark/*") if path.name.isdigit()), default=0)

        was = mark()
        until(lambda: mark() > was, "a turn of collection", 300, 0.5)

    with futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(fill, range(4)))
    before = packs(store)
    with yard.create("base") as box:
        box.exec(DATA.format("1M"))
        snapshot = box.snapshot()
    own = packs(store) - before
    etcd.back_up()
    sh('cp -al "$1" "$2"', store, saved)

    control(cluster.cli("status", "--measure").returncode, 0)  # the janitor lists the whole store
    await_turn()
    snapshot.delete()
    until(lambda: not any(path.exists() for path in own), "a collection", 300, 0.5)
    time.sleep(1)
    etcd.restore(yard)
    control("restore these objects" in cluster.cli("fsck").stderr, True)
    turns = cluster.log("janitor").count("janitor: collection")
    until(lambda: cluster.log("janitor").count("janitor: collection") > turns, "the janitor to rest", 300, 0.2)
    for path in packs(saved):
        with contextlib.suppress(FileExistsError):
            os.link(path, store / path.relative_to(saved))
    control(cluster.cli("fsck").returncode, 0)
    await_turn()
    print(*(line for line in cluster.log("janitor").splitlines() if "still listed" in line), sep="\n")
    yard.evict()
    expect("after a clean fsck", verdict(fork_and_check, snapshot), SOUND)


class SlowToDelete(Handler):
    def do_DELETE(self):
        if "/packs/" in self.path:
            with self.server.deleting:
                time.sleep(0.5)
        self.serve()


@pytest.mark.parametrize("collection", ["none", "under way"])
def test_a_restore_of_etcd_stops_a_collection(cluster, collection):
    etcd, store = Etcd(cluster), Endpoint({})
    store.RequestHandlerClass, store.deleting = SlowToDelete, threading.Semaphore(4)
    yard = cluster.start("--etcd", etcd.url, "--store", url(store))

    def stored():
        return {name for name in store.objects.copy() if "/packs/" in name}

    snapshots = []
    with yard.create("base") as box:
        for _ in range(500):
            box.exec(DATA.format("4K"))
            snapshots.append(box.snapshot())
    etcd.back_up()
    yard.create("base").snapshot()  # which is garbage to the restored etcd
    if collection == "under way":
        whole = stored()
        for snapshot in snapshots:
            snapshot.delete()
        until(lambda: whole - stored(), "a collection", 120)
    etcd.restore(yard)
    time.sleep(10)  # for the deletions that had been sent
    left = stored()
    time.sleep(20)
    expect("after the restore", f"{len(left - stored())} packs were deleted", "0 packs were deleted")


@pytest.mark.parametrize("quota_mib", [8192, 48])
def test_a_sandbox_does_not_expire_while_its_renewals_are_refused(cluster, quota_mib):
    """Large records and a small quota stand in for many records."""
    yard = cluster.start("--etcd", Etcd(cluster, quota_mib << 20).url)
    boxes = [yard.create("base", ttl=20, env={"TASK": os.urandom(15000).hex()}) for _ in range(10)]
    said, began = set(), time.monotonic()
    while time.monotonic() - began < 60:
        said.update(outcome(box.update, ttl=20).split(":")[0] for box in boxes)
        time.sleep(0.1)
    control("Refused" in said, quota_mib == 48)
    expect("renewed all the time", sorted({verdict(box.exec, "echo alive") for box in boxes}), ["alive"])


@pytest.mark.parametrize("store", ["store", "stroe"])
def test_a_janitor_with_the_wrong_store_does_not_lift_the_capacity(cluster, store):
    """The janitor whose name comes first does the periodic tasks."""
    yard = cluster.start("--capacity", "700MiB")
    args = Path(f"/proc/{cluster.pid('janitor')}/cmdline").read_text().rstrip("\0").split("\0")
    janitor = subprocess.Popen([*args, "--name", "another", "--store", cluster.dir / store])
    cluster.cleanup.callback(janitor.wait)
    cluster.cleanup.callback(janitor.kill)

    def save(client):
        with client.create("base") as box:
            box.exec(DATA.format("100M"))
            box.snapshot()

    with Client(patience=5) as client:
        for _ in range(10):
            if outcome(save, client) != "done":
                break
            time.sleep(9)  # for the host to report it, and a janitor to measure it
    print(yard.status(quick=True).problems)
    stored = sum(path.stat().st_size for path in packs(cluster.dir / "store")) >> 20
    assert stored <= 700, f"{stored} MiB are stored, for a capacity of 700"


@pytest.mark.parametrize("data", ["kept", "replaced"])
def test_fsck_after_a_restore_misses_nothing_of_a_sound_sandbox(cluster, data):
    etcd = Etcd(cluster)
    yard = cluster.start("--etcd", etcd.url)
    box = yard.create("base")
    box.exec(DATA.format("40M"))
    box.pause()
    if data == "replaced":
        box.exec(DATA.format("40M"))
    snapshot = box.snapshot()
    etcd.back_up()
    box.pause()
    yard.gc()
    etcd.restore(yard)
    report = cluster.cli("fsck")
    yard.evict()
    control(verdict(fork_and_check, snapshot), SOUND)
    expect("fsck", report.returncode and (report.stdout + report.stderr).replace("\n", " "), 0)


@pytest.mark.parametrize("call", ["update", "rollback"])
def test_calls_to_one_sandbox_leave_etcd_room_for_pauses(cluster, call):
    """A large record and a small quota stand in for many records."""
    yard = cluster.start("--etcd", Etcd(cluster, 16 << 20).url, patience=10)
    cluster.cleanup.callback(os.kill, cluster.pid("host0"), signal.SIGQUIT)  # or else it waits for etcd, to save
    neighbour, box = yard.create("base"), yard.create("base", env={"TASK": os.urandom(15000).hex()})
    snapshot = box.snapshot()
    step = {"update": lambda: box.update(ttl=3600), "rollback": lambda: box.rollback(snapshot)}[call]
    until(lambda: outcome(step) != "done", "a call to fail", 200)
    alarm = " with NOSPACE" if "NOSPACE" in "".join(yard.status().problems) else ""
    expect(f"a neighbour's pause{alarm}", outcome(neighbour.pause), "done")
