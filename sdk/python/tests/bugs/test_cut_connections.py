"""Connections into a sandbox that we cut."""

import contextlib
import os
import signal
import socket
import time
import urllib.error
import urllib.request

import e2b
import pytest

from .rig import background, begin, control, expect, stopped, verdict

pytestmark = pytest.mark.known

SERVER = """
server = socket.create_server(("", 9000)); open("/ready", "w")
peer = server.accept()[0]
"""


def test_a_destroy_resets_a_forwarded_connection(cluster):
    """SD-14."""
    box = cluster.start().create("base")
    begin(box, SERVER + "peer.sendall(b'half'); time.sleep(600)")
    snapshot, end, clean = box.snapshot(), time.monotonic() + 60, []

    def tries():
        while time.monotonic() < end and not clean:
            (child,) = snapshot.fork(queue=30)
            with child.forward(9000) as port, socket.create_connection(("127.0.0.1", port.port), 30) as connection:
                connection.recv(99)
                child.destroy()
                with contextlib.suppress(ConnectionError):
                    clean.append(connection.recv(99))

    for worker in [background(tries) for _ in range(4)]:
        worker.result()
    assert not clean, "half an answer ended cleanly"


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_a_connection_that_dies_with_its_gateway_is_not_scored(cluster, how):
    """SD-19."""
    box = cluster.start().create("base")
    command = begin(box, SERVER + "peer.sendall(b'hello'); assert peer.recv(9)")
    with box.forward(9000) as port, socket.create_connection(("127.0.0.1", port.port), 30) as connection:
        connection.recv(9)
        os.kill(cluster.pid("gateway"), how)
        expect("after its gateway's death", verdict(box.command(command).wait), "excused")


def test_a_connection_that_a_pause_has_cut_is_not_scored(cluster):
    """SD-19."""
    box = cluster.start().create("base")
    command = begin(box, SERVER + "peer.sendall(b'hello'); assert peer.recv(9)")
    with box.forward(9000) as port, socket.create_connection(("127.0.0.1", port.port), 30) as connection:
        connection.recv(9)
        box.pause()
        expect("after a pause", verdict(box.command(command).wait), "excused")


def test_a_request_that_a_drain_cuts_is_not_blamed_on_the_port(cluster):
    yard = cluster.start(hosts=2, memory="1GiB")
    made = e2b.Sandbox.create()
    box = yard.sandbox(made.sandbox_id)
    begin(box, SERVER + r"peer.recv(9999); open('/asked', 'w'); time.sleep(9); peer.send(b'HTTP/1.0 200 OK\r\n\r\n')")
    to = {"E2b-Sandbox-Id": box.id, "E2b-Sandbox-Port": "9000", "e2b-traffic-access-token": made.traffic_access_token}

    def ask():
        try:
            return urllib.request.urlopen(urllib.request.Request(os.environ["FORKYARD_URL"], headers=to)).read()
        except urllib.error.HTTPError as error:
            return error.read()

    asking = background(ask)
    box.exec("until [ -e /asked ]; do sleep 0.1; done", timeout=30)
    control(cluster.cli("drain", box.info().host).returncode, 0)
    assert b"port is not open" not in asking.result(60)


def test_a_connection_that_its_gateway_holds_up_is_not_scored(cluster):
    """CW-6."""
    box = cluster.start().create("base")
    command = begin(box, SERVER + "peer.sendall(b'hello'); peer.settimeout(4); peer.recv(9)")
    with box.forward(9000) as port, socket.create_connection(("127.0.0.1", port.port), 30) as connection:
        connection.recv(9)
        os.kill(cluster.pid("gateway"), signal.SIGSTOP)
        time.sleep(0.5)
        connection.sendall(b"in time")
        time.sleep(6)
        os.kill(cluster.pid("gateway"), signal.SIGCONT)
        expect("after a stall", verdict(box.command(command).wait), "excused")


def test_an_idle_connection_loses_nothing_by_a_silent_gateway(cluster):
    """CW-6."""
    box = cluster.start().create("base")
    command = begin(box, SERVER + "print(peer.recv(9).decode())")
    with box.forward(9000) as port, socket.create_connection(("127.0.0.1", port.port), 30) as connection:
        box.exec("until grep -q ':2328 [^ ]* 01 ' /proc/net/tcp; do sleep 0.05; done; sleep 1", timeout=30)
        with stopped(cluster.pid("gateway")):
            time.sleep(2)
        time.sleep(4)
        connection.sendall(b"on time")
        expect("after a stall", verdict(box.command(command).wait), "on time")


@pytest.mark.bug("CI-15", "connections that worked: 256")
def test_a_closed_forward_does_not_count(cluster):
    box = cluster.start().create("base")
    begin(box, SERVER + "peers = []\nwhile True: peer.sendall(b'hello'); peers.append(peer); peer = server.accept()[0]")
    worked = 0
    with box.forward(9000) as port:
        for _ in range(400):
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port.port), 30) as connection:
                worked += bool(connection.recv(9))
    assert worked == 400, f"connections that worked: {worked}"
