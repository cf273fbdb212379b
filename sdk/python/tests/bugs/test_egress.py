"""Connections and lookups that a sandbox may make, and that fail as if by its program's fault."""

import socket
import sys
import threading
import time

import pytest

from .outside import SERVER, Outside
from .rig import PYTHON, begin, control, expect, finish, outcome, sh, verdict

pytestmark = pytest.mark.known

NAME = "a.example.org"
LOOK_UP = f"""
try: print(len(socket.gethostbyname_ex({NAME!r})[2]))
except OSError as error: print(error.strerror)
"""


@pytest.fixture
def outside(cluster):
    return Outside(cluster)


@pytest.fixture
def yard(cluster, outside):
    return cluster.start()


def run(box, program):
    return verdict(box.exec, ["python3", "-c", PYTHON + program])


def echo(conn):
    with conn:
        conn.sendall(conn.recv(9))


def test_an_allowed_names_address_is_allowed_after_a_pause(yard, outside):
    outside.resolve()
    outside.serve(echo)
    program = f"""
address = socket.gethostbyname({NAME!r})
midway()
print(error_of(lambda: socket.create_connection((address, 80)) and "connected"))
"""
    alone, box = (yard.create("base", network=["*.example.org"]) for _ in range(2))
    control(finish(alone, begin(alone, program)), "connected")
    command = begin(box, program)
    box.pause()
    box.resume()
    expect("after a pause", finish(box, command), "connected")


def test_an_address_that_no_process_keeps_is_allowed_after_a_pause(yard, outside):
    """EA-8."""
    outside.resolve()
    outside.serve(echo)
    box = yard.create("base", network=["*.example.org"])
    control(run(box, LOOK_UP), "1")
    box.pause()
    expect("after a pause", run(box, f"print(socket.socket().connect_ex(({SERVER!r}, 80)))"), "0")


def test_a_servers_early_answer_to_an_upload_arrives(yard, outside):
    outside.serve(lambda conn: (conn.recv(1000, socket.MSG_WAITALL), conn.sendall(b"413"), conn.close()))
    program = f"""
def upload():
    with socket.create_connection(({SERVER!r}, 80)) as s:
        error_of(lambda: s.sendall(bytes(2_000_000)))
        return error_of(lambda: s.recv(9))
print(set(upload() for _ in range(300)))
"""
    control(sh('"$1" -c "$2"', sys.executable, PYTHON + program), "{b'413'}")
    expect("the answers", run(yard.create("base", network=True), program), "{b'413'}")


def test_a_closed_connection_does_not_count(yard, outside):
    outside.serve(lambda conn: None)
    program = f"print(sum(socket.socket().connect_ex(({SERVER!r}, 80)) == 0 for _ in range(400)))"
    expect("made, one at a time", run(yard.create("base", network=True), program), "400")


@pytest.mark.parametrize(("network", "seconds", "count"), [(True, 2.5, 1), ([NAME], 0, 38)], ids=["slow", "long"])
def test_a_name_resolves_as_on_the_host(yard, outside, network, seconds, count):
    outside.resolve(lambda: time.sleep(seconds) or [f"198.51.100.{2 + i}" for i in range(count)])
    control(sh('"$1" -c "$2"', sys.executable, PYTHON + LOOK_UP), str(count))
    expect("the lookup", run(yard.create("base", network=network), LOOK_UP), str(count))


def test_narrowing_keeps_a_connection_with_a_listed_name(cluster, yard, outside):
    outside.resolve()
    outside.serve(echo)
    program = f"""
s = socket.create_connection(({NAME!r}, 80))
midway()
print(error_of(lambda: s.send(b"hi") and s.recv(9).decode()))
"""

    def narrowed_to(allowed):
        box = yard.create("base", network=True)
        command = begin(box, program)
        control(cluster.cli("update", box.id, "--network", allowed).returncode, 0)
        return finish(box, command)

    control(narrowed_to(SERVER), "hi")
    expect("narrowed to its name", narrowed_to(NAME), "hi")


def test_a_sandbox_with_egress_can_listen_on_port_53(yard):
    bound = run(yard.create("base", network=True), "print(error_of(lambda: socket.create_server(('', 53)) and 'done'))")
    closed = yard.create("base")
    begin(closed, "server = socket.create_server(('', 53)); midway()")
    forked = outcome(lambda: closed.snapshot().fork(1, network=True)[0].exec("true"))
    expect("a bind and a fork with egress", (bound, forked), ("done", "done"))


def test_a_pause_drops_no_lookup_in_silence(yard, outside):
    asked, paused = threading.Event(), threading.Event()

    def addresses():
        asked.set()
        paused.wait(1.5)  # a pause may wait for the answer
        return [SERVER]

    outside.resolve(addresses)
    box, argv = yard.create("base", network=True), ["timeout", "4", "python3", "-Sc", "import socket" + LOOK_UP]
    control(verdict(box.exec, argv), "1")
    asked.clear()
    command = box.start(argv)
    control(asked.wait(30), True)
    box.pause()
    paused.set()
    box.resume()
    expect("across a pause", verdict(command.wait), "1", "excused")


def test_a_hosts_shortage_of_connections_is_not_scored(yard, outside):
    outside.serve(lambda conn: None)
    program = f"""
held = [socket.socket() for _ in range(%d)]
print(sum(s.connect_ex(({SERVER!r}, 80)) == 0 for s in held))
"""
    for _ in range(8):
        begin(yard.create("base", network=True), program % 192 + "midway()")  # together, all that they may have
    expect("a bystander's 15 connections", run(yard.create("base", network=True), program % 15), "15", "excused")


@pytest.mark.bug("CX-7", "UDP's port 53: EADDRINUSE")
def test_a_sandbox_with_egress_can_bind_the_resolvers_udp_port(yard):
    program = "print(error_of(lambda: socket.socket(type=socket.SOCK_DGRAM).bind(('', 53))))"
    expect("UDP's port 53", run(yard.create("base", network=True), program), "None")
