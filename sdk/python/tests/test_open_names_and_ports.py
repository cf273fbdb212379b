"""Open bugs of the connectors."""

import http.client

import e2b
import pytest
from test_docker import docker_host  # noqa: F401
from test_docker_ports import fetch, proxy  # noqa: F401

from forkyard import Client

# ruff: noqa: F811
pytestmark = pytest.mark.known

SERVER = """
import http.server, subprocess
class Handler(http.server.SimpleHTTPRequestHandler):
    def do_POST(self):
        code = subprocess.run(["python3", "-c", "b'x' * (2200 << 20)"]).returncode
        self.send_response(200, str(code))
        self.end_headers()
http.server.HTTPServer(("", 8000), Handler).serve_forever()
"""


@pytest.mark.bug("CLI-2", "DID NOT RAISE")
def test_a_kill_at_a_default_limit_reaches_a_published_port(proxy):
    made = proxy.containers.run("base", ["python3", "-c", SERVER], ports={"8000/tcp": None}, detach=True)
    try:
        made.reload()
        fetch(port := int(made.ports["8000/tcp"][0]["HostPort"]))
        connection = http.client.HTTPConnection("127.0.0.1", port)
        connection.request("POST", "/")
        with pytest.raises(ConnectionError):
            connection.getresponse()
    finally:
        made.remove(force=True)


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
