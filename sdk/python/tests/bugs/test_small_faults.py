"""Faults that destroy nothing, and so must cost no rollout."""

import contextlib
import os
import signal
import socket
import threading
from pathlib import Path

import pytest

from forkyard import Invalid, SandboxLost, Unavailable

from .rig import background, control, expect, stopped, until, verdict

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]


def enrolled(cluster):
    return len(list((cluster.dir / "store").glob("*/term/*/enrolled-*")))


def add_host_that_can_be_cut_off(cluster):
    """Starts host1. Its bytes reach etcd only while the event that is returned is set."""
    args = Path(f"/proc/{cluster.pid('host0')}/cmdline").read_text().split("\0")
    address, _, port = args[args.index("--etcd") + 1].rpartition(":")
    listener = cluster.cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))
    connected = threading.Event()
    connected.set()

    def carry(source, sink):
        with sink, contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                connected.wait()
                sink.sendall(data)

    def relay():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(port)))
            background(carry, near, far)
            background(carry, far, near)

    background(relay)
    swap = 'old=$0 new=$1; shift; exec "${@/#"$old"/$new}"'  # a second --etcd would add to the first
    cluster.add_host(wrapper=["bash", "-c", swap, f"{address}:{port}", f"{address}:{listener.getsockname()[1]}"])
    return connected


def test_an_outage_of_etcd_interrupts_no_command(cluster):
    box = cluster.start(memory="1GiB").create("base")
    control(verdict(box.exec, "while sleep 0.2; do :; done >&- 2>&- &"), "")
    until(lambda: enrolled(cluster), "the host's enrolment")
    with stopped(cluster.up.pid):
        expect("a command that spans the term", verdict(box.exec, "sleep 8; echo through"), "through")
        expect("one that begins after it", verdict(box.exec, "echo again"), "again")
    box.snapshot()
    expect("one after the outage", verdict(box.exec, "echo after"), "after")


def test_a_host_that_returns_before_its_fence_keeps_its_sandboxes(cluster):
    yard = cluster.start(memory="1GiB")
    connected = add_host_that_can_be_cut_off(cluster)
    box = yard.create("base", host="host1")
    control(verdict(box.exec, "echo unsaved >/note"), "")

    connected.clear()
    until(lambda: cluster.log("janitor").count("a member is dead"), "the host to be given up", 60)
    with stopped(cluster.pid("janitor")):  # so that a slow machine has as long as it needs
        connected.set()
        expect("its sandbox", verdict(box.exec, "cat /note"), "unsaved")
    box.pause()
    expect("after a save", (verdict(box.exec, "cat /note"), box.generation), ("unsaved", 1))
    until(lambda: not list((cluster.dir / "store").glob("*/term/*/revoked-*")), "the revocation to be cleared", 90)


def test_a_pause_with_a_deadline_says_what_it_has_saved(cluster):
    yard = cluster.start(memory="1GiB")
    connected = add_host_that_can_be_cut_off(cluster)
    run = {"run": "preempted"}
    near, far = (yard.create("base", host=host, labels=run) for host in ("host0", "host1"))
    far.write("/note", "unsaved")
    near.pause()  # so that no machine is too slow to save it
    with pytest.raises(Invalid):
        yard.pause(labels=run, deadline=0)

    with stopped(cluster.pid("janitor")):
        connected.clear()
        for chosen in {"labels": run}, {"ids": [near.id, far.id]}:
            with pytest.raises(Unavailable) as raised:
                yard.pause(**chosen, hold=True, deadline=3)
            assert [outcome.id for outcome in raised.value.outcomes] == [near.id]
            assert list(raised.value.failures) == [far.id]
        connected.set()
        far.resume()  # its commit was on its way, and may land with the hold
        assert far.read("/note") == b"unsaved"
        assert len(yard.pause(labels=run, deadline=120)) == 2

    with stopped(cluster.pid("gateway")), pytest.raises(Unavailable) as raised:
        far.pause(deadline=0.5)
    assert list(raised.value.failures) == [far.id]


BEFORE = """mkdir -p /w/{dir/sub,gone,hidden}; cd /w
for f in kept edited renamed moded removed dir/sub/f gone/f hidden/f
do echo $f >$f; done; head -c 3M /dev/urandom >large"""
AFTER = """cd /w; echo more >>edited; mv renamed dir/moved; chmod 600 moded; rm -r removed gone hidden; mkdir hidden
mv dir/sub sub; echo new >new; ln new twin; ln -s new link; echo x | dd of=large bs=1 seek=2000000 conv=notrunc"""
DESCRIBE = """cd /w; find . -type d | sort; find . ! -type d -printf '%p %y %m %n %s %T@ %l\\n' | sort
find . -type f | sort | xargs sha1sum"""


@pytest.mark.parametrize("part", ["daemon", "lazyfs"])
def test_files_can_be_had_as_they_were_after_a_crash(cluster, part):
    yard = cluster.start(memory="1GiB")
    with yard.create("base") as parent:
        control(parent.exec(BEFORE + "; echo old >/linked; ln /linked /too").exit_code, 0)
        task = parent.snapshot()
    taken, plain, linked, parked = boxes = task.fork(4)
    saved = plain.exec(DESCRIBE).stdout
    for box in boxes:
        control(box.exec(AFTER).exit_code, 0)
    linked.exec("echo new >>/linked")
    want = {box: box.exec(DESCRIBE).stdout for box in (taken, linked, parked)}
    control(cluster.cli("park", parked.id).returncode, 0)

    os.kill(cluster.part("host0", part), signal.SIGKILL)
    for box in boxes:
        with pytest.raises(SandboxLost) as raised:
            box.exec("sleep 60")
        assert raised.value.saved.snapshot == task.id
        assert raised.value.salvaged, cluster.log("host0")
    plain.resume()
    assert plain.exec(DESCRIBE).stdout == saved
    task.delete()
    yard.gc()
    for box, files in want.items():
        with pytest.warns(RuntimeWarning, match="no processes"):
            box.resume(salvaged=True)
        assert (box.exec(DESCRIBE).stdout, box.generation) == (files, 2)
    assert linked.exec("cat /too; stat -c %h /too").stdout == "old\nnew\n2\n"
    assert cluster.cli("fsck").returncode == 0


def test_a_first_write_that_a_crash_cuts_short_leaves_no_torn_file(cluster):
    yard = cluster.start(memory="1GiB")
    with yard.create("base") as parent:
        make = "mkdir /w; for i in $(seq 8); do head -c 8M /dev/urandom >/w/$i; done"
        describe = "for f in /w/*; do head -c 8M $f | sha1sum; done"
        want = parent.exec(f"{make}; {describe}").stdout
        (box,) = parent.snapshot().fork(1)
    yard.evict()
    lazyfs = cluster.part("host0", "lazyfs")
    box.exec("for f in /w/*; do chmod 600 $f; echo >>$f; touch /begun; done >&- 2>&- & until [ -e /begun ]; do :; done")
    os.kill(lazyfs, signal.SIGKILL)
    with pytest.raises(SandboxLost):
        box.exec("sleep 60")
    with pytest.warns(RuntimeWarning):
        box.resume(salvaged=True)
    print(box.exec("ls -l /w").stdout)
    assert box.exec(describe).stdout == want


def test_an_upload_after_a_salvage_follows_no_link_of_the_sandboxs(cluster, tmp_path):
    """GD-9."""
    box = cluster.start(memory="1GiB").create("base")
    plant = "mkdir /task /out; echo wrong >/out/answer; ln -s /out /task/expected; sleep 0.1"
    control(box.exec(plant).exit_code, 0)
    os.kill(cluster.part("host0", "daemon"), signal.SIGKILL)
    with pytest.raises(SandboxLost):
        box.exec("sleep 60")
    with pytest.warns(RuntimeWarning):
        box.resume(salvaged=True)
    (tmp_path / "expected").mkdir()
    (tmp_path / "expected/answer").write_text("right\n")
    box.upload(tmp_path, "/task")
    assert box.exec("cat /out/answer /task/expected/answer").stdout == "wrong\nright\n"
