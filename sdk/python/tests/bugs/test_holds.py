"""Once `hold` has returned, or a run has lapsed, nothing expires or removes its sandboxes before they are paused."""

import os
import signal
import threading
import time

import pytest

from forkyard import Client, NotFound

from .bad_store import Endpoint, url
from .rig import answer, background, begin, control, expect, outcome, stopped, until

JOB = {"run": "job"}
#: It cannot be captured until /go exists.
TRACES = """
child = subprocess.Popen(["sleep", "999"], preexec_fn=lambda: libc.ptrace(0, 0, 0, 0))
midway(); os.kill(child.pid, 9)"""


class Objects(dict):
    """A store's, whose packs wait while `takes_packs` is clear."""

    def __init__(self):
        self.takes_packs = threading.Event()
        self.takes_packs.set()

    def __setitem__(self, name, data):
        if "/packs/" in name:
            self.takes_packs.wait()
        super().__setitem__(name, data)


@pytest.fixture
def takes_packs():
    objects = Objects()
    objects.takes_packs.store = url(Endpoint(objects))
    yield objects.takes_packs
    objects.takes_packs.set()


def states(yard, labels):
    return [(info.state, info.on_hold) for info in yard.sandboxes(labels=labels)]


def test_a_run_that_is_left_keeps_what_any_client_has_held(cluster, takes_packs):
    """LEA-1, PLN-4."""
    yard = cluster.start("--store", takes_packs.store)
    for name in ("by label", "by id", "resumed"):
        with Client() as trainer, trainer.run(name) as run:
            box = trainer.create("base")
            box.write("/work", name)
            box.snapshot()
            takes_packs.clear()
            for _ in range(2):  # as two ranks do
                which = {"ids": [box.id]} if name == "by id" else {"labels": run.labels}
                expect("a hold", answer(background(lambda w=which: len(yard.hold(**w))), 30), 1)
            if name == "resumed":
                takes_packs.set()
                yard.resume([box.id])
        takes_packs.set()
        if name == "resumed":
            expect(name, (yard.sandboxes(labels=run.labels), yard.snapshots(labels=run.labels)), ([], []))
        else:
            expect(name, (len(yard.resume(labels=run.labels)), len(yard.snapshots(labels=run.labels))), (1, 1))
            expect(name, yard.sandbox(box.id).read("/work"), name.encode())


def test_a_recovery_waits_for_the_resume_of_a_hold_whose_host_has_died(cluster, takes_packs):
    """LEA-6, REC-5. A sandbox that is made after the hold is not held."""
    yard = cluster.start("--store", takes_packs.store, hosts=2)
    held = yard.create("base", labels=JOB, host="host0")
    takes_packs.clear()
    yard.hold(labels=JOB)
    os.kill(cluster.pid("host0"), signal.SIGQUIT)
    later = yard.create("base", labels=JOB, host="host1")
    recovering = background(held.recover)
    expect("a later sandbox's recovery", answer(background(lambda: later.recover().id != later.id), 60), True)
    expect("a held sandbox's recovery", answer(recovering, 3), "no answer")
    takes_packs.set()
    yard.resume(labels=JOB, queue=60)
    until(recovering.done, "the recovery")


def test_a_hold_outlasts_state_that_cannot_be_captured(cluster):
    """LED-7."""
    yard = cluster.start()
    box = yard.create("base", labels=JOB)
    begin(box, TRACES)
    yard.hold(labels=JOB)
    box.update(ttl=1)
    until(lambda: "cannot be paused for its hold" in cluster.log("host0"), "the first try to fail")
    time.sleep(4)
    expect("after its time to live", states(yard, JOB), [("live", False)])
    box.write("/go", "")
    until(lambda: states(yard, JOB) != [("live", False)], "the pause")
    expect("once it can be captured", states(yard, JOB), [("paused", True)])


def test_nothing_expires_in_a_lapsed_run_that_waits_for_its_pause(cluster, takes_packs):
    """PLN-1, PLN-6. The first run's pause does not end, and the second's sandbox cannot be captured."""
    yard = cluster.start("--store", takes_packs.store)
    boxes = {name: yard.create("base", labels={"run": name}) for name in ("first", "second", "third")}
    begin(boxes["second"], TRACES)
    takes_packs.clear()
    for name in ("first", "second"):
        with pytest.raises(ZeroDivisionError), Client() as trainer, trainer.run(name):
            raise ZeroDivisionError
        boxes[name].update(ttl=1)
        time.sleep(2)
    boxes["third"].update(ttl=1)
    until(lambda: not states(yard, {"run": "third"}), "a sandbox outside the runs to expire")
    time.sleep(8)  # for the second one's pause to fail
    expect("in the lapsed runs", [len(states(yard, {"run": name})) for name in ("first", "second")], [1, 1])
    expect("runs that are being paused", cluster.log("janitor").count("pausing a run"), 2)
    takes_packs.set()
    with Client() as trainer, trainer.run("second") as run:
        control(len(trainer.resume(labels=run.labels)), 1)
        until(lambda: not states(yard, run.labels), "it to expire once its trainer is back")
    with pytest.raises(NotFound):
        boxes["second"].info()


def test_a_pause_by_label_takes_in_a_sandbox_that_is_recovered_meanwhile(cluster):
    """LEA-7. The recovery comes after the pause's last listing, while that waits for the dead host's lease."""
    yard = cluster.start("--host-lease", "10s", hosts=2)
    hit = yard.create("base", labels=JOB, host="host0")
    yard.create("base", labels=JOB, host="host1")
    with stopped(cluster.pid("host0")), stopped(cluster.part("host0", "daemon")), Client() as trainer:
        pausing = background(outcome, trainer.pause, labels=JOB, hold=True)
        until(lambda: yard.status(quick=True).hosts[0].state == "dead", "host0 to be suspected", every=0.1)
        time.sleep(1)
        recovering = background(outcome, hit.recover)  # it waits if the pause gets to its new sandbox first
        if not pausing.result().startswith("SandboxLost"):
            expect("after the pause", states(yard, JOB), [("paused", True)] * 2)
        outcome(yard.resume, labels=JOB, queue=60)
        expect("the recovery", recovering.result(), "done")


def test_a_pause_with_a_deadline_saves_one_family_after_another(cluster, monkeypatch):
    """LEA-9. Each family is a group of its own, and all packs share a link of 8 MiB/s."""
    link, store, sent = threading.Lock(), Objects.__setitem__, []

    def store_slowly(self, name, data):
        for _ in range(len(data) >> 18):
            with link:
                time.sleep(1 / 32)
                sent.append(time.time())
            time.sleep(0.001)  # for the others to get the link
        store(self, name, data)

    yard = cluster.start("--store", url(Endpoint(Objects())), memory="3GiB")
    with yard.create("base") as parent:
        task = parent.snapshot()
    for family in "abc":
        for box in task.fork(17, labels=JOB | {"family": family}, queue=120):
            box.exec("head -c 2M /dev/urandom >/work")
    monkeypatch.setattr(Objects, "__setitem__", store_slowly)
    yard.pause(labels=JOB, deadline=150)
    whole = min(max(info.saved.at for info in yard.sandboxes(labels={"family": family})) for family in "abc")
    share = sum(at < whole.timestamp() for at in sent) / len(sent)
    expect(f"with {share:.0%} of all bytes sent, the first family was whole early", share < 0.6, True)


def test_a_pause_that_finds_a_recovered_sandbox_leaves_those_that_were_resumed(cluster):
    """XPL-6."""
    yard = cluster.start("--host-lease", "10s", hosts=2)
    hit, healthy = (yard.create("base", labels=JOB, host=host) for host in ("host0", "host1"))
    with stopped(cluster.pid("host0")), stopped(cluster.part("host0", "daemon")), Client() as trainer:
        pausing = background(outcome, trainer.pause, labels=JOB, hold=True)
        until(lambda: healthy.info().on_hold, "the healthy sandbox's pause", every=0.1)
        healthy.resume()
        until(lambda: yard.status(quick=True).hosts[0].state == "dead", "host0 to be suspected", every=0.1)
        recovering = background(outcome, hit.recover)  # it waits if the pause gets to its new sandbox first
        pausing.result()
        expect("after the pause", healthy.info().state, "live")
        outcome(yard.resume, labels=JOB, queue=60)
        expect("the recovery", recovering.result(), "done")
