"""Open bugs of the connectors."""

import asyncio
import contextlib
import http.client
import os
import socket
import time
import uuid
from urllib.parse import urlsplit

import e2b
import pytest
from bugs.rig import stopped
from hosts import daemon_of
from test_docker import docker_host  # noqa: F401
from test_docker_ports import fetch, proxy  # noqa: F401

from forkyard import AsyncClient, Client, OutOfMemory

# ruff: noqa: F811
pytestmark = pytest.mark.known

SERVER = """
import http.server, subprocess
class Handler(http.server.SimpleHTTPRequestHandler):
    def do_POST(self):
        code = subprocess.run(["bash", "-c", self.headers["Script"] + "; exit $?"]).returncode
        self.send_response(200, str(code))
        self.end_headers()
http.server.HTTPServer(("", 8000), Handler).serve_forever()
"""
GROW = "python3 -c 'b\"x\" * (2200 << 20)'"
WAIT = "touch /tmp/began; until [ -e /tmp/go ]; do sleep 0.02; done"


@contextlib.contextmanager
def serving(proxy, **options):
    made = proxy.containers.run("base", ["python3", "-c", SERVER], ports={"8000/tcp": None}, detach=True, **options)
    try:
        made.reload()
        fetch(port := int(made.ports["8000/tcp"][0]["HostPort"]))
        yield made, port
    finally:
        made.remove(force=True)


def post(port, script, **headers):
    connection = http.client.HTTPConnection("127.0.0.1", port)
    connection.request("POST", "/", headers={"Script": script, **headers})
    return connection


def stall(cluster, id):
    """Stops the daemon for two seconds under WAIT, and then lets that end."""
    with Client() as yard:
        box = yard.sandbox(id)
        daemon = daemon_of(cluster, box.info().host)
        box.exec("until [ -e /tmp/began ]; do sleep 0.02; done")
        with stopped(daemon):
            time.sleep(2)
        box.write("/tmp/go", "")


async def move(id, method, **how):
    async with AsyncClient() as yard:
        async for page in yard._transport.stream(f"Yard/{method}", {"ids": [id], "key": uuid.uuid4().hex, **how}):
            assert not any("failure" in outcome for outcome in page.get("outcomes", ())), page


def test_a_kill_at_a_default_limit_reaches_a_published_port(proxy):
    """CLI-2."""
    with serving(proxy) as (_, port):
        with pytest.raises(ConnectionError):
            post(port, GROW).getresponse()
        assert post(port, "true").getresponse().reason == "0"
    with serving(proxy, mem_limit="100m") as (_, port):
        assert post(port, GROW).getresponse().reason == "137"


def test_the_end_of_an_idle_connection_uses_up_no_verdict(proxy):
    """VCL-3."""
    with serving(proxy) as (made, port), Client() as yard:
        with socket.create_connection(("127.0.0.1", port)) as idle:
            with contextlib.suppress(OutOfMemory):
                yard.sandbox(made.id).exec(GROW)
            idle.shutdown(socket.SHUT_WR)  # so the server closes it
            with contextlib.suppress(ConnectionError):
                idle.recv(1)
        with pytest.raises(ConnectionError):
            post(port, "true").getresponse()


def test_a_fault_reaches_a_published_port(cluster, proxy):
    """CLI-2."""
    with serving(proxy) as (made, port):
        connection = post(port, WAIT)
        stall(cluster, made.id)
        with pytest.raises(ConnectionError):
            connection.getresponse()
        fetch(port)


def test_a_fault_reaches_a_port_through_e2b(cluster):
    """CLI-2."""
    with e2b.Sandbox.create() as box:
        box.files.write("/tmp/server.py", SERVER)
        box.commands.run("python3 /tmp/server.py >&- 2>/dev/null & until curl -s localhost:8000; do sleep 0.05; done")
        headers = {"Host": box.get_host(8000), "E2b-Traffic-Access-Token": box.traffic_access_token}
        port = urlsplit(os.environ["E2B_SANDBOX_URL"]).port
        for method, how in ("Park", {"offload": True}), ("Park", {}), ("Pause", {}):  # none of which is a fault
            asyncio.run(move(box.sandbox_id, method, **how))
            box.connect()
            assert post(port, "true", **headers).getresponse().status == 200
        connection = post(port, WAIT, **headers)
        stall(cluster, box.sandbox_id)
        answer = connection.getresponse()
        assert answer.status == 503 and b"was interrupted" in answer.read()


def test_a_fork_runs_commands_as_its_parents_user():
    """CLI-4."""
    with Client() as yard, yard.create("base") as box:
        box.exec("userdel -r user")
        box.snapshot().publish("no-user")
    with e2b.Sandbox.create("no-user") as parent:
        parent.commands.run("useradd -m user")
        with parent.fork(count=1)[0] as fork:
            assert [one.commands.run("whoami; pwd").stdout for one in (parent, fork)] == ["root\n/root\n"] * 2
        with e2b.Sandbox.create(parent.create_snapshot().snapshot_id) as later:
            assert later.commands.run("whoami").stdout == "root\n"
            assert later.commands.run("whoami", user="user").stdout == "user\n"


@pytest.mark.bug("CLI-5", "127.0.0.12")
def test_a_removed_services_name_is_gone():
    with Client() as yard, yard.create("base", services={"mirror": "http://192.0.2.10:8000"}) as box:
        (fork,) = box.snapshot().fork(services={"mirror": None})
        with fork:
            hosts = fork.exec("cat /etc/hosts").stdout
    assert "mirror" not in hosts, hosts
