"""Requests to services, across parks, pauses, forks and faults. The cluster has a network of its own."""

import contextlib
import hashlib
import json
import os
import queue
import re
import select
import socket
import struct
import subprocess
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from bugs.rig import Cluster, background, until

from forkyard import Interrupted, Invalid, Service

ADDRESS, PORTS, CLOSED_PORT = "192.0.2.10", (8000, 8001), 8002
OLD, NEW = (f"http://{ADDRESS}:{port}" for port in PORTS)
SECRET = "a-secret-7f3a9c"
ASK = "curl -sS -d question http://model/v1"
ASK_WITHOUT_TIMER = "import urllib.request as r; print(r.urlopen('http://model').read().decode())"


@pytest.fixture(scope="module")
def cluster():
    with contextlib.closing(Cluster()) as own:
        own.own_network(ADDRESS)
        own.start("--allow", ",".join(f"{ADDRESS}:{port}" for port in PORTS), hosts=2)
        yield own


@pytest.fixture
def yard(cluster):
    yield cluster.yard
    if ids := [info.id for info in cluster.yard.sandboxes()]:
        cluster.yard.destroy(ids)


class Call(BaseHTTPRequestHandler):
    """Sends the first half of an answer, and then does what the test says. /echo answers by itself."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.ids = self.headers["Forkyard-Sandbox-Id"], self.headers["Forkyard-Request-Id"]
        self.rest = queue.Queue()
        with contextlib.suppress(OSError):
            self.send_response_only(200)
            self.send_header("Transfer-Encoding", "chunked")
            if self.path == "/events":
                self.send_header("Content-Type", "text/event-stream; charset=utf-8")
                self.send_header("X-Port", str(self.server.server_port))
            self.end_headers()
            if self.path == "/echo":
                self.server.echoed.append((self.ids[1], hashlib.sha1(self.body).digest()))
                self.rest.put(self.body)
            else:
                self.chunk(f"{self.server.server_port} ".encode())
                self.server.calls.put(self)
            if (rest := self.rest.get()) is None:
                self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                return
            self.chunk(rest)
            self.chunk(b"")

    do_GET = do_TRACE = do_POST

    def chunk(self, data):
        self.wfile.write(b"%x\r\n%s\r\n" % (len(data), data))

    def is_cut(self):
        return bool(select.select([self.connection], [], [], 0)[0])


class Model(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, port):
        super().__init__((ADDRESS, port), Call)
        self.calls, self.echoed = queue.Queue(), []
        background(self.serve_forever, 0.02)

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def next(self):
        return self.calls.get(timeout=120)


@pytest.fixture
def model(cluster):
    with Model(PORTS[0]) as server:
        yield server


@pytest.fixture
def moved(cluster):
    with Model(PORTS[1]) as server:
        yield server


def test_a_pause_in_the_midst_of_an_answer_is_hidden(cluster, yard, model, moved):
    box = yard.create(services={"model": Service(OLD + "/api", headers={"X-Key": SECRET})}, host="host0")
    asking = background(box.exec, ASK + "?q=1 -H 'Forkyard-Sandbox-Id: forged' -H 'X-Key: own'")
    first = model.next()
    assert (first.path, first.body, first.ids[0]) == ("/api/v1?q=1", b"question", box.id)
    box.pause(hold=True)
    until(first.is_cut, "the model to be spared the rest")
    assert cluster.cli("resume", box.id, "--host", "host1", "--service", f"model={NEW}").returncode == 0
    again = moved.next()
    assert (again.ids, again.body, again.headers.get_all("X-Key")) == (first.ids, first.body, [SECRET])
    again.rest.put(b"answer")
    assert asking.result().stdout == "8001 answer"
    assert model.calls.empty() and moved.calls.empty(), "a trial has sent something"


@pytest.mark.parametrize("parked", [False, True])
def test_each_child_gets_a_sample_of_its_own(yard, model, parked):
    box = yard.create(services={"model": OLD}, still_between_calls=True)
    command = box.start(ASK)
    first = model.next()
    if parked:  # its answer has come, and waits for the next call
        box.park()
        first.rest.put(box.id.encode())
    children = box.snapshot().fork(3)
    calls = [first] + [model.next() for _ in children]
    assert len({call.ids[1] for call in calls}) == 4
    for call in calls:
        call.rest.put(call.ids[0].encode())
    for one in [box, *children]:
        assert one.command(command.id).wait().stdout == f"8000 {one.id}"
    assert model.calls.empty()


def test_a_timeout_stops_once_a_still_sandbox_has_an_answer_to_read(yard, model):
    """COR-5."""
    box = yard.create(services={"model": OLD}, still_between_calls=True)
    command = box.start(["python3", "-c", ASK_WITHOUT_TIMER], timeout=12)
    call = model.next()
    box.park()
    call.rest.put(b"in time")
    time.sleep(13)
    assert command.wait().stdout == "8000 in time\n"


def test_it_stays_parked_while_the_model_thinks(yard, model):
    box = yard.create(services={"model": OLD})
    twice = "from urllib.request import urlopen as ask; print(ask('http://model', ask('http://model').read()).read())"
    command = box.start(["python3", "-c", twice])
    first, waiting = model.next(), background(command.wait)

    def stays_parked():
        box.park()
        time.sleep(1)
        return box.info().usage.parked

    until(stays_parked, "it to stay parked", every=0.5)
    first.rest.put(b"one")
    second = model.next()  # the answer has woken it
    assert second.body == b"8000 one" and second.ids != first.ids
    second.rest.put(b"two")
    assert waiting.result().stdout == "b'8000 two'\n"


def test_a_model_that_dies_is_waited_for(yard, moved):
    box = yard.create(services={"model": OLD}, labels={"run": "r"})
    grader = yard.create(labels={"run": "r"})
    with Model(PORTS[0]) as model:
        command = box.start(ASK)
        first = model.next()
    first.rest.put(None)
    until(lambda: "connection refused" in str(box.info().usage.warnings), "the reason to show", every=0.05)
    yard.resume(labels={"run": "r"}, services={"model": NEW})  # though neither is paused
    again = moved.next()
    again.rest.put(b"answer")
    assert (again.ids, command.wait().stdout) == (first.ids, "8001 answer")
    assert (box.info().spec.services, grader.info().spec.services) == ({"model": {"url": NEW}}, {})


# Like Claude Code, it always waits for some time on the wall clock that is less than a second away.
WALL_CLOCK = """
import ctypes, http.client, os, select, sys, time
libc = ctypes.CDLL(None)
for ahead in range(300):
    libc.timerfd_settime(libc.timerfd_create(0, 0), 1, (ctypes.c_long * 4)(0, 0, int(time.time()) + ahead, 0), None)
model = http.client.HTTPConnection("model"); model.request("GET", "/")
while not select.select([model.sock], [], [], 0.05)[0]:
    if sys.argv[1] == "gives up" and os.path.exists("/paused"):
        model.close(); time.sleep(999)
print(model.getresponse().read().decode())
"""


@pytest.mark.parametrize("then", ["waits on", "gives up"])
def test_the_wall_clocks_leap_is_a_slow_answer(yard, model, then):
    box = yard.create(services={"model": OLD})
    command = box.start(["python3", "-c", WALL_CLOCK, then])
    model.next()
    box.pause()
    time.sleep(2)
    box.resume()
    again = model.next()
    box.write("/paused", "")
    if then == "waits on":
        again.rest.put(b"answer")
        assert command.wait().stdout == "8000 answer\n"
    else:
        until(again.is_cut, "the program to give up")
        command.kill()
        with pytest.raises(Interrupted, match="gave up a request"):
            command.wait()


def test_a_deadline_stops_for_the_time_that_a_pause_has_wasted(yard, model):
    box = yard.create(services={"model": OLD})
    command = box.start(ASK)
    model.next()
    time.sleep(3)
    (child,) = box.snapshot().fork()
    again = model.next()
    time.sleep(3)
    again.rest.put(b"answer")
    assert child.command(command.id).wait().stalled_by["pause"] > 2


def test_giving_up_a_request_that_we_have_delayed_is_not_scored(yard, model):
    box = yard.create(services={"model": OLD, "away": NEW})
    for url in "http://away", "http://model":  # the second's first bytes are held back
        command = box.start(f"curl {url}")
        until(lambda: box.info().usage.warnings or not model.calls.empty(), "a try", every=0.05)
        time.sleep(3)
        command.kill()
        with pytest.raises(Interrupted, match="gave up a request"):
            command.wait()
        with contextlib.suppress(Interrupted):
            box.exec("true")


@pytest.mark.known
@pytest.mark.bug("SV-1", "gave up a request")
def test_a_program_cannot_earn_an_excuse_by_giving_up(yard, model):
    asking = yard.create(services={"model": OLD}).start(ASK)
    call = model.next()
    time.sleep(4)
    asking.kill()
    until(call.is_cut, "the model to be spared the rest")
    asking.wait()


def test_a_stream_that_is_held_back_is_kept_alive(yard, model):
    box = yard.create(services={"model": OLD})
    command = box.start("curl -sSN -o /got http://model/events && cat /got")

    def stream_until_heard(call, beats):
        while box.exec(f"[ $(grep -c ^$ /got) -ge {2 * beats} ]").exit_code:
            call.chunk(b"x")

    stream_until_heard(model.next(), 2)
    box.pause()
    box.resume()
    again = model.next()
    stream_until_heard(again, 5)
    again.rest.put(b"answer")
    assert re.fullmatch(r"(\n\n)+8000 x*answer", command.wait().stdout)


ECHOES = """
import http.client, os, random, threading, time
def ask():
    while not os.path.exists("/stop"):
        body = os.urandom(random.choice([1, 1000, 100_000, 5_000_000]))
        def slowly():
            yield body[:1]; time.sleep(random.random() / 20); yield body[1:] or b"!"
        model = http.client.HTTPConnection("model")
        model.request("POST", "/echo", slowly(), {"Expect": "100-continue"} if random.random() < 0.5 else {})
        answer = model.getresponse()
        start = answer.read(1); time.sleep(random.random() / 10)
        assert start + answer.read() == body[:1] + (body[1:] or b"!")
    print("right")
for _ in range(4): threading.Thread(target=ask).start()
"""


def test_no_byte_is_lost_or_doubled_wherever_a_capture_falls(yard, model):
    box = yard.create(services={"model": OLD})
    command = box.start(["python3", "-c", ECHOES])
    until(lambda: model.echoed, "a request")

    def finish(one):
        one.write("/stop", "")
        result = one.command(command.id).wait()
        assert (result.stdout.count("right"), result.stderr) == (4, "")

    for _ in range(int(os.environ.get("ROUNDS", 4))):
        box.park()
        box.exec("sleep 0.05")
        box.pause()
        box.exec("sleep 0.05")
        with box.snapshot() as snapshot, snapshot.fork() as (child,):
            finish(child)
    finish(box)
    assert len(dict(model.echoed)) == len(set(model.echoed)), "one id has had two bodies"


def test_a_secret_stays_out_of_the_sandbox_and_its_snapshots(cluster, yard, model, monkeypatch):
    monkeypatch.setenv("MODEL_KEY", SECRET)
    created = cluster.cli("create", "--service", f"model={OLD}", "--service-header", "model:X-Key=MODEL_KEY")
    box = yard.sandbox(created.stdout.strip())
    command = box.start(ASK)
    assert model.next().headers["X-Key"] == SECRET
    assert "no TRACE" in box.exec("curl -s -X TRACE http://model").stdout
    snapshot = box.snapshot()
    shown = [box.info(), snapshot.info(), snapshot.publish("asking"), yard.sandboxes(), yard.snapshots()]
    assert "X-Key" in str(shown) and SECRET not in str(shown)
    with pytest.raises(Invalid, match="give the service again"):
        snapshot.fork()
    assert "has no service" in yard.create("asking").command(command.id).wait().stdout  # an image passes on none
    snapshot.fork(services={"model": OLD})
    assert "X-Key" not in model.next().headers
    (without,) = snapshot.fork(services={"model": None})
    assert "has no service" in without.command(command.id).wait().stdout


def test_the_clusters_own_addresses_stay_out_of_reach(yard):
    with Model(CLOSED_PORT) as own:
        box = yard.create(services={"model": f"http://{ADDRESS}:{CLOSED_PORT}"})
        with pytest.raises(Interrupted, match="--allow") as refused:
            box.exec("curl -s -o /dev/null -w '%{http_code}' http://model")
        assert refused.value.result.stdout == "502" and own.calls.empty()


@pytest.mark.parametrize(
    "services",
    [
        {"model": f"{ADDRESS}:8000"},
        {"model": "http://127.0.0.1:8000"},
        {"model": f"http://user:{SECRET}@{ADDRESS}"},
        {"model": f"http://{ADDRESS}:99999"},
        {"a b\n": OLD},
        {"localhost": OLD},
        {"model": Service(OLD, headers={"X-Key": SECRET + "\r\nHost: other"})},
        {f"s{i}": OLD for i in range(17)},
    ],
)
def test_bad_services_are_invalid(yard, services):
    for call in yard.create, lambda **given: yard.resume(labels={"run": "none"}, **given):
        with pytest.raises(Invalid) as refused:
            call(services=services)
        assert SECRET not in str(refused.value)


def test_bad_requests_are_the_programs_own(yard, model):
    with yard.create() as plain:
        (box,) = plain.snapshot().fork(services={"model": OLD + "/api"})

    def status(arguments):
        return json.loads(box.exec(f"curl -s -o /dev/null -w '%{{http_code}}' {arguments}").stdout)

    box.exec("truncate -s 65M /large; python3 -m http.server 80 &>/dev/null & until curl localhost; do sleep .1; done")
    assert status("--path-as-is http://model/%2e%2e/admin") == 400
    assert status("-H 'Host: other' http://model") == 421
    assert status("-H 'Upgrade: websocket' http://model") == 426
    assert status('-H "Long: $(printf %070000d 0)" http://model') == 400
    assert status("-T /large http://model") == 413
    assert model.calls.empty()
    asking = box.start("curl http://model/events")
    call = model.next()
    asking.kill()
    until(call.is_cut, "the model to be spared the rest")


def test_example(yard):
    sdk = Path(__file__).parents[1]
    offline = os.environ | {"PIP_NO_INDEX": "1", "PIP_FIND_LINKS": str(Path(sys.prefix, "wheels"))}
    command = [sys.executable, sdk / "examples" / "agent_inside.py", ADDRESS, *map(str, PORTS)]
    assert subprocess.run(command, env=offline, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines() == [
        "4 forks of one call have made 4 requests",
        "4 have come again under the same ids",
        "4 agents have each got one whole answer of their own",
    ]


def test_a_fence_cuts_a_request_and_it_is_sent_again(cluster, yard, model):
    box = yard.create(services={"model": OLD})
    command = box.start("exec 3<>/dev/tcp/model/80; printf 'GET / HTTP/1.0\r\nHost: model\r\n\r\n' >&3; cat <&3")
    first = model.next()
    cluster.fence(box.host, 0.15)
    again = model.next()
    assert first.is_cut() and again.ids == first.ids
    again.rest.put(b"answer")
    try:
        result = command.wait()
    except Interrupted as frozen_for_long:
        result = frozen_for_long.result
    assert result.stdout.endswith("\r\n\r\n8000 answer")


@pytest.mark.known
def test_a_stream_has_no_header_of_an_earlier_try(yard, model, moved):
    """SD-11."""
    box = yard.create(services={"model": OLD})
    command = box.start("curl -sSNi -o /got http://model/events && cat /got")
    first = model.next()
    while box.exec("grep -q '^$' /got").exit_code:
        first.chunk(b"x")
    box.pause()
    box.resume(services={"model": NEW})
    moved.next().rest.put(b"answer")
    assert "X-Port: 8000" not in command.wait().stdout


@pytest.mark.known
def test_the_repeat_of_a_read_is_interrupted_too(yard, model, monkeypatch):
    box = yard.create(services={"model": OLD})
    give_up = "until [ -e /enough ]; do sleep 0.05; done; kill $!"
    box.exec(f"({ASK} & {give_up}; wait $! || echo failed) >/verdict 2>/dev/null &")
    model.next()
    time.sleep(3)
    box.pause()
    box.resume()
    again = model.next()
    box.write("/enough", "")
    until(again.is_cut, "the job to give up")
    time.sleep(0.5)
    monkeypatch.setattr("forkyard._keys.new_key", lambda: "both tries")
    with pytest.raises(Interrupted):
        box.read("/verdict")
    with contextlib.suppress(Interrupted):
        raise AssertionError(box.read("/verdict"))
