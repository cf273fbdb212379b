"""Faults that destroy nothing, and so must cost no rollout."""

import contextlib
import socket
import threading
from pathlib import Path

import pytest

from forkyard import Invalid, Unavailable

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
