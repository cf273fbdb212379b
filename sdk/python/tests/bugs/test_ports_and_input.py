"""Bugs of ports, of input and of lists, in the Python SDK and through E2B."""

import http.client
import os
import signal
import socket
import urllib.parse
import urllib.request

import e2b
import pytest

from forkyard import Client

from .rig import background, begin, control, expect, outcome, until, verdict

#: A server that answers with the target of its request.
ECHO = """
import socket
server = socket.create_server(("127.0.0.1", 8000)); open("/tmp/listening", "w")
while True:
    with server.accept()[0] as c: c.sendall(b"HTTP/1.0 200 OK\\r\\n\\r\\n" + c.recv(65536).split()[1])
"""


def serve(box):
    box.write("/tmp/echo.py", ECHO)
    box.exec("python3 /tmp/echo.py &>/dev/null & until [ -e /tmp/listening ]; do sleep 0.05; done")
    return box


def fetch(url):
    try:
        with urllib.request.urlopen(url, timeout=30) as response:
            return response.read().decode()
    except OSError:
        return "no answer"


@pytest.mark.timeout(400)
@pytest.mark.known
def test_input_that_waits_for_its_reader_is_no_outage(shared):
    def feed(seconds):
        command = shared.create("base").start(f"sleep {seconds}; wc -c", keep_stdin=True)
        for piece in range(3):
            if (sent := outcome(command.send, bytes(4 << 20), close=piece == 2)) != "done":
                return sent
        return verdict(command.wait)

    late = background(feed, 240)
    control(feed(20), str(12 << 20))
    expect("with a reader that begins after 240 s", late.result(), str(12 << 20))


def test_a_forwarded_port_outlives_one_gateway(yard):
    box, gateway = serve(yard.create("base")), os.environ["FORKYARD_URL"]

    def answers(urls):
        with Client(urls) as client:
            control({verdict(client.sandbox(box.id).exec, "echo ran") for _ in range(4)}, {"ran"})
        with Client(urls) as client, client.sandbox(box.id).forward(8000) as port:
            return [fetch(port.url) for _ in range(4)]

    control(answers(gateway), ["/"] * 4)
    with socket.socket() as down:  # it does not listen
        down.bind(("127.0.0.1", 0))
        both = f"{gateway},http://127.0.0.1:{down.getsockname()[1]}"
        expect("with one of two gateways down", answers(both), ["/"] * 4)


@pytest.mark.parametrize("target", ["/run?z=1&cmd=ls;pwd&a=2", "/find?z=1&like=100%&a=2"])
def test_a_query_reaches_a_port_unchanged_through_e2b(yard, target):
    sandbox = e2b.Sandbox.create()
    box = serve(yard.sandbox(sandbox.sandbox_id))

    def through_e2b(target):
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(os.environ["E2B_API_URL"]).netloc, timeout=30)
        headers = {"Host": sandbox.get_host(8000), "e2b-traffic-access-token": sandbox.traffic_access_token}
        connection.request("GET", target, headers=headers)
        return connection.getresponse().read().decode()

    with box.forward(8000) as port:
        control(fetch(port.url + target), target)
    control(through_e2b("/run?z=1&a=2"), "/run?z=1&a=2")
    expect("through E2B, the server gets", through_e2b(target), target)


@pytest.mark.known
def test_every_call_tells_of_a_loss_only_once_after_a_resume_by_labels(cluster, labels):
    yard = cluster.start()
    saved = serve(yard.create("base")).snapshot()
    runs, lists, forwards = saved.fork(3, labels=labels)
    os.kill(cluster.part("host0", "daemon"), signal.SIGKILL)
    until(lambda: all(info.state == "lost" for info in yard.sandboxes(labels=labels)), "the loss", every=0.2)
    until(lambda: outcome(yard.resume, labels=labels) == "done", "the resume", every=0.5)

    def tries(call, *args):
        return [outcome(call, *args).partition(":")[0] for _ in range(3)]

    def connect():
        with forwards.forward(8000) as port:
            if fetch(port.url) != "/":
                raise port.error

    once = ["SandboxLost", "done", "done"]
    control(tries(runs.exec, "true"), once)
    expect("three tries of commands", tries(lists.commands), once)
    expect("three tries of forward", tries(connect), once)
    expect("then three tries of exec", tries(forwards.exec, "true"), once)  # nobody need read a forward's error


@pytest.mark.timeout(400)
@pytest.mark.known
def test_a_long_list_through_e2b_has_every_sandbox_that_nobody_removed(yard, labels):
    """E2B's lists are sorted in runs of 1,000 records."""
    with yard.create("base") as box:
        saved = box.snapshot()
    for _ in range(26):
        yard.pause([child.id for _ in range(10) for child in saved.fork(5, labels=labels)])
    ids = {info.id for info in yard.sandboxes(labels=labels)}

    def missed(each_page):
        pages, seen = e2b.Sandbox.list(e2b.SandboxQuery(metadata=labels)), set()
        while pages.has_next:
            seen.update(page := [info.sandbox_id for info in pages.next_items()])
            each_page(page)
        return len(ids - seen)

    control((len(ids), missed(lambda _: None)), (1300, 0))
    expect("while others are destroyed, the list lacks", missed(yard.destroy), 0)


@pytest.mark.known
def test_a_forwarded_upload_waits_for_a_busy_server(yard):
    def upload(seconds):
        box = yard.create("base")
        program = f"""
server = socket.create_server(("127.0.0.1", 8000)); open("/ready", "w")
with server.accept()[0] as c: time.sleep({seconds}); c.sendall(b"%d" % len(c.makefile("rb").read()))
"""
        begin(box, program)
        with box.forward(8000) as port, socket.create_connection(("127.0.0.1", port.port)) as connection:
            try:
                connection.sendall(bytes(100 << 20))
                connection.shutdown(socket.SHUT_WR)
                return int(connection.recv(99))
            except OSError as error:
                return type(error).__name__

    control(upload(5), 100 << 20)
    expect("with a server that reads after 30 s", upload(30), 100 << 20)


@pytest.mark.known
def test_a_client_closes_beside_an_upload_that_nobody_reads(yard):
    box = yard.create("base")
    begin(box, 'server = socket.create_server(("127.0.0.1", 8000)); open("/ready", "w"); time.sleep(999)')
    client = Client()
    port = client.sandbox(box.id).forward(8000)
    with socket.create_connection(("127.0.0.1", port.port), timeout=3) as connection, pytest.raises(TimeoutError):
        connection.sendall(bytes(100 << 20))
    background(client.close).result(timeout=60)
