"""The fenced blocks of the README and of the guides in docs/, run as they are written."""

import os
import random
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from prepared import prepared

ROOT = Path(__file__).parents[3]

# Ends the shell's background jobs, the latest first, as a host needs the other roles to stop.
PRELUDE = """
set -eo pipefail
stop() { for job in $(jobs -p | tac); do kill $job || true; wait $job || true; done; }
trap 'status=$?; ((status == 0)) || tail -n 20 *.log; stop; exit $status' EXIT
"""


def blocks(page, language, *headings):
    """Returns a page's blocks in that language, or only those in the sections whose headings begin so."""
    sections = re.split(r"^## ", (ROOT / page).read_text(), flags=re.MULTILINE)
    text = "".join(section for section in sections if section.startswith(headings or ""))
    found = re.findall(rf"^```{language}\n(.*?)^```", text, re.DOTALL | re.MULTILINE)
    assert found, (page, headings)
    return "".join(found)


def bash(script, directory, env=os.environ):
    env = {**env, "PATH": f"{ROOT / 'bin'}:{os.environ['PATH']}"}
    argv = ["timeout", "800", "bash", "-c", PRELUDE + script]
    done = subprocess.run(argv, cwd=directory, env=env, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    assert done.returncode == 0, done.stdout
    return done.stdout


@pytest.fixture
def directory():
    """Has a short path, as a host's sockets lie beneath it."""
    with tempfile.TemporaryDirectory(prefix="forkyard-manual-", dir="/var/tmp") as name:
        yield name


@pytest.fixture
def elsewhere():
    """An environment that does not name the tests' shared cluster."""
    assert (ROOT / "bin" / "etcdutl").exists(), "run `deploy/etcd.sh build`"
    ours = ("FORKYARD_HOST_LEASE", "FORKYARD_CACHE")
    return {name: value for name, value in os.environ.items() if name in ours or not name.startswith("FORKYARD_")}


@pytest.mark.parametrize(
    ("page", "cleanup", "expected"),
    [
        ("README.md", "Client().destroy(labels={'run': 'r1'}, snapshots=True)", "hello\n"),
        ("docs/training.md", "", "Rewards: [1, 0, 0, 0]\n"),
        ("docs/scoring.md", "", "exit 0 -> 1\nexit 1 -> 0\nsleep 600 -> 0\nNot scored, with exit code 0\n"),
    ],
    ids=["readme", "training", "scoring"],
)
def test_python(page, cleanup, expected):
    argv = [sys.executable, "-c", blocks(page, "python") + cleanup]
    assert expected in subprocess.run(argv, stdout=subprocess.PIPE, text=True, check=True).stdout


@pytest.mark.parametrize(
    ("page", "expected"), [("training", "prepared\nprepared\n"), ("preemption", "still running\n")]
)
def test_command_line(page, expected, tmp_path):
    assert expected in bash(blocks(f"docs/{page}.md", "sh"), tmp_path)


@pytest.mark.timeout(900)
def test_deploy_back_up_restore_and_upgrade(elsewhere, directory):
    # The guide's ports are fixed, so this cluster has an address of loopback to itself.
    address = f"127.80.{random.randrange(256)}.{random.randrange(1, 255)}"
    settings = {
        "GATEWAY_NAMES": address,
        "GATEWAY_URLS": f"http://{address}:7780",
        "ETCD_NAMES": address,
        "ETCD_MEMBERS": f"node1=https://{address}:2380",
        "FORKYARD_ETCD": f"https://{address}:2379",
        "FORKYARD_STORE": f"{directory}/store",
        "NAME": "node1",
        "ADDRESS": address,
        "DATA": f"{directory}/data",
        "MEMORY": "3GiB",
        "BACKUP": f"{directory}/backup",
    }
    restore_etcd, take_over = blocks("docs/backup.md", "sh", "Restore a backup").split("forkyard ", 1)
    script = f"""
        {blocks("docs/deploy.md", "sh")}
        forkyard exec $box -- 'sleep 1d &>/dev/null & echo $! >/pid'
        forkyard pause $box
        {blocks("docs/backup.md", "sh", "Make a backup")}
        stop
        rm -r "$DATA" "$FORKYARD_STORE"
        {restore_etcd}
        cp -al "$BACKUP/store/." "$FORKYARD_STORE"
        {blocks("docs/deploy.md", "sh", "4.", "5.")}
        forkyard {take_over}
        {blocks("docs/deploy.md", "sh", "6.")}
        forkyard resume $box --queue 5m
        forkyard exec $box -- 'kill -0 $(cat /pid) && echo restored: $(cat /note)'
        {blocks("docs/upgrade.md", "sh")}
        forkyard ls
    """
    output = bash(script, directory, elsewhere | settings)
    assert "restored: it works\n" in output and "paused" in output.splitlines()[-1]


@pytest.mark.timeout(900)
def test_back_up_and_restore_one_machine(elsewhere, directory):
    back_up, restore = blocks("docs/backup.md", "sh", "With `forkyard up`").split("\n", 1)
    script = f"""
        forkyard up --dir old --hosts 1 --host-memory 3GiB --listen 127.0.0.1:0 &>>old.log &
        until [ -e old/env ]; do kill -0 $!; sleep 0.1; done; . old/env
        box=$(forkyard create base)
        forkyard exec $box -- 'sleep 1d &>/dev/null & echo $! >/pid'
        forkyard pause $box
        {back_up}
        stop
        {restore}
        forkyard resume $box --queue 5m
        forkyard exec $box -- 'kill -0 $(cat /pid) && echo restored'
    """
    os.mkdir(f"{directory}/old")
    with prepared(f"{directory}/old"):
        output = bash(script, directory, elsewhere | {"BACKUP": f"{directory}/backup", "DIR": f"{directory}/new"})
    assert output.endswith("restored\n")
