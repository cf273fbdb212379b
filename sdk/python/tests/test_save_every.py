"""Periodic saves, on a cluster whose host is then killed."""

import contextlib
import os
import signal
import time
from datetime import datetime, timezone

import pytest
from bugs.rig import ASK, PYTHON, Cluster, background, keeper, until

from forkyard import Invalid, SandboxLost


@pytest.fixture(scope="module")
def cluster():
    with contextlib.closing(Cluster()) as own:
        own.start(hosts=2)
        yield own


def await_save(box):
    now = datetime.now(timezone.utc)
    until(lambda: box.info().saved.at > now, "a save", every=0.1)


def test_only_a_sandbox_that_has_changed_is_saved_and_only_between_calls(cluster):
    box = cluster.yard.create(save_every=1)
    busy = cluster.yard.create(save_every=1)
    (off,) = busy.snapshot().fork(save_every=0)
    off.exec("touch /changed")
    busy.exec("while sleep 0.3; do date >/now; done &>/dev/null &")
    calling = background(box.exec, "sleep 999")
    until(box.commands, "the call")
    called = datetime.now(timezone.utc)
    for _ in range(3):
        await_save(busy)
    assert box.info().saved.at < called and off.info().saved.snapshot
    called = datetime.now(timezone.utc)
    box.command(box.commands()[0].command).kill()
    calling.result()
    until(lambda: box.info().saved.at > called, "a save", every=0.1)

    def is_left_alone():
        before = box.info().saved
        for _ in range(3):
            await_save(busy)
        return box.info().saved == before

    until(is_left_alone, "the saves to end")
    cluster.yard.destroy([box.id, busy.id, off.id])


def test_a_save_that_fails_says_why_and_harms_nothing(cluster):
    with cluster.yard.create(save_every=1) as box:
        command = box.start(["python3", "-c", PYTHON + "traced_child(); midway(); print('well')"])
        until(lambda: "periodic save failed" in str(box.info().usage.warnings), "the reason", every=0.1)
        box.write("/go", "")
        assert command.wait().stdout == "well\n"
    for seconds in -1, 0.5:
        with pytest.raises(Invalid, match="save_every"):
            cluster.yard.create(save_every=seconds)


def test_a_loss_goes_back_only_to_the_last_save(cluster):
    yard = cluster.yard
    with keeper(yard, 8, 2, save_every=1) as task, task.snapshot() as prepared:
        (box,) = prepared.fork(host="host0")
    for step in range(12):  # these take the box from a save that is under way
        box.exec(f"echo {step} >>/data")
        time.sleep(0.3)
        (box.resume, box.park, box.resume)[step % 3]()
    before = datetime.now(timezone.utc)
    sums = box.exec(ASK).stdout
    until(lambda: box.info().saved.at > before, "a save", every=0.1)
    yard.gc()
    os.kill(cluster.part("host0", "daemon"), signal.SIGKILL)
    with pytest.raises(SandboxLost, match="its state of") as lost:
        box.exec("true")
    assert lost.value.saved.at > before
    box.resume(host="host1")
    assert box.exec(ASK).stdout == sums
    assert cluster.cli("fsck").returncode == 0


@pytest.mark.parametrize("how", ["attached", "overtaken"])
def test_a_caller_that_only_follows_output_keeps_no_save_away(cluster, how):
    """CO-2. E2B's background commands are ordinary calls, which later ones overtake."""
    with cluster.yard.create(save_every=1) as box:
        if how == "attached":
            output = iter(box.start("echo ready; sleep 999"))
            next(output)
        else:
            background(box.exec, "sleep 999")
            until(box.commands, "the call")
        box.exec("touch /step")
        await_save(box)
