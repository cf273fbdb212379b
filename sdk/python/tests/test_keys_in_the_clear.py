"""No key crosses a network in the clear, and no daemon takes strangers, unless that is asked for by name.

Nothing here listens or connects: each is refused before that.
"""

import os
import subprocess
from pathlib import Path

import pytest
from conftest import BINARY

from forkyard import Client, Invalid

DEPLOY = Path(__file__).parents[3] / "deploy"


def test_a_client(monkeypatch):
    for urls in "http://192.0.2.1:7780", "http://127.0.0.1:1,http://gateway.invalid", "http://localhost.invalid":
        with pytest.raises(Invalid, match="FORKYARD_PLAIN_HTTP"):
            Client(urls)
        Client(urls, plain_http=True)
        Client(urls, api_key="")
    for urls in "https://gateway.invalid", "http://[::1]:1", "http://localhost:1":
        Client(urls)
    monkeypatch.setenv("FORKYARD_PLAIN_HTTP", "1")
    Client("http://192.0.2.1:7780")


def refusal(*argv):
    """It runs in an empty network, in case it is not refused."""
    env = {name: value for name, value in os.environ.items() if name not in ("KEYS", "CLUSTER_KEYS", "INSECURE")}
    done = subprocess.run(["unshare", "--net", *argv], env=env, capture_output=True, text=True, timeout=120)
    assert done.returncode != 0
    return done.stderr


@pytest.mark.parametrize("address", ["0.0.0.0:0", ":0"])
def test_up(tmp_path, address):
    assert "--plain-http" in refusal(BINARY, "up", "--dir", tmp_path / "yard", "--listen", address)
    assert not (tmp_path / "yard").exists()


def test_the_scripts(tmp_path):
    (machines := tmp_path / "machines").write_text("192.0.2.1 etcd storage gateway janitor host\n")
    assert "CLUSTER_KEYS, or set INSECURE=1" in refusal(DEPLOY / "cluster.sh", machines, tmp_path, "up")
    for script in "etcd.sh", "ceph.sh", "forkyard.sh":
        assert "INSECURE=1" in refusal(DEPLOY / script, tmp_path, "start")
