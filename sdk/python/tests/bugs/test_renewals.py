"""Renewals that wait for a slow save."""

import contextlib
import queue
import socket
import time
from pathlib import Path

import pytest

from .bad_store import Endpoint, url
from .rig import answer, background, control, expect, outcome, repeating, verdict

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]


def carry(source, sink, delay):
    pieces = queue.Queue()

    def deliver():
        with sink, contextlib.suppress(OSError):
            for due, data in iter(pieces.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)

    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    background(deliver)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            pieces.put((time.monotonic() + delay, data))
    pieces.put(None)


def add_distant_host(cluster, store, delay):
    """Starts host1, whose bytes take that many seconds to etcd, and as many back."""
    args = Path(f"/proc/{cluster.pid('host0')}/cmdline").read_text().split("\0")
    address, _, port = args[args.index("--etcd") + 1].rpartition(":")
    listener = cluster.cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))

    def relay():
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(port)))
            background(carry, near, far, delay)
            background(carry, far, near, delay)

    background(relay)
    # A second --etcd would add to the first, so the wrapper replaces the first.
    swap = 'old=$0 new=$1; shift; exec "${@/#"$old"/$new}"'
    wrapper = ["bash", "-c", swap, f"{address}:{port}", f"{address}:{listener.getsockname()[1]}"]
    cluster.add_host("--store", url(store), wrapper=wrapper)


def test_a_slow_pause_ends_though_renewals_overlap(cluster):
    store = Endpoint({})
    yard = cluster.start("--store", url(store), memory="1GiB")
    add_distant_host(cluster, store, 0.15)

    def run(gap):
        store.fault = None
        box = yard.create("base", ttl=500, host="host1")
        control(verdict(box.exec, "head -c 3M /dev/urandom >/data"), "")
        store.fault, store.put_delay = "slow to write", 8

        def renew():
            time.sleep(gap)
            background(box.update, ttl=500)

        with repeating(renew):
            pause = background(outcome, box.pause)
            got = answer(pause, 40)
        control(answer(pause, 60), "done")  # once they have stopped
        return got

    control(run(3), "done")
    expect("a pause among overlapping renewals", run(0.25), "done")
