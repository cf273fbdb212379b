"""A fork resets the connections that programs have made to the outside, so no trial or retry starts from one."""

import os
import subprocess
import sys
import time

import pytest
from preemption import TIMED, preempting

from forkyard import AsyncSandbox, Interrupted
from forkyard._container import IDLE, Container, Trial
from forkyard._health import Healthcheck

from .outside import SERVER, Outside

#: It answers on port 7000 with what it gets from the outside, over one lasting connection.
SERVICE = f"""
import socket
database = socket.create_connection(("{SERVER}", 80))
server = socket.create_server(("127.0.0.1", 7000))
open("/up", "w").close()
while True:
    client, _ = server.accept()
    database.sendall(b"42")
    client.sendall(database.recv(100))
"""
START = ["sh", "-c", 'setsid python3 -c "$0" >/dev/null 2>&1 & until [ -e /up ]; do sleep 0.05; done', SERVICE]
ASK = """python3 -c 'import socket; assert socket.create_connection(("127.0.0.1", 7000)).recv(100) == b"42"'"""
#: E2B's threads would stay in this test's network namespace, so it has a process of its own.
THROUGH_E2B = """
import sys, e2b, forkyard, pytest
server, timeout, *start = sys.argv[1:]
theirs = e2b.Sandbox.create(network={"allow_out": [server]})
with forkyard.Client() as yard:
    box = yard.sandbox(theirs.sandbox_id)
    box.exec(start)
    box.pause()
    box.resume()
with pytest.raises(e2b.SandboxException, match="was interrupted") as caught:
    theirs.commands.run("sleep 600", timeout=float(timeout))
assert not isinstance(caught.value, e2b.TimeoutException)
"""


@pytest.fixture
def yard(cluster):
    def echo(connection):
        while data := connection.recv(100):
            connection.sendall(data)

    Outside(cluster).serve(echo)
    return cluster.start()


async def test_a_task_that_keeps_a_connection_is_prepared_for_each_trial(yard):
    """CON-5."""
    ready = Healthcheck("until [ -e /up ]; do sleep 0.05; done", 60, 60, waits=False)
    container = Container(image="base", entrypoint=["python3", "-c", SERVICE], task_healthcheck=ready, network=True)
    job = time.time()
    for _ in range(2):
        trial = Trial(container, {})
        try:
            await trial.start("keeps-a-connection", job)
            assert (await trial.exec(ASK)).exit_code == 0
        finally:
            await trial.stop()
    assert (yard.sandboxes(), [one for one in yard.snapshots() if "forkyard.prepared" in one.labels]) == ([], [])


async def test_a_grader_is_not_retried_in_a_fork_that_lacks_a_connection(yard):
    """CON-1."""
    trial = Trial(Container(image="base", command=IDLE, network=True), {})
    try:
        await trial.start("retried", time.time())
        await trial.exec(START)
        with preempting(1), pytest.raises(Interrupted):
            await trial.exec(f"{TIMED} && {ASK}", grading=True)
    finally:
        await trial.stop()


def test_a_snapshot_names_its_outside_connections_and_is_still_graded(yard):
    """XCL-9."""
    box = yard.create("base", network=True)
    box.exec(["python3", "-c", f"import socket; socket.create_connection(('{SERVER}', 80)).close()"])
    assert box.snapshot().info().outside_connections == []
    box.exec(START)
    taken = box.snapshot()
    assert taken.info().outside_connections == [f"{SERVER}:80"]
    assert taken.grade("exit 3").exit_code == 3


def test_a_grade_that_needs_an_outside_connection_is_not_a_failure(yard):
    """CON-1."""
    box = yard.create("base", network=True)
    box.exec(START)
    taken = box.snapshot()
    with pytest.raises(Interrupted, match="connection to the outside"):
        taken.grade(ASK, max_lost=600)
    assert box.exec(ASK, max_lost=600).exit_code == 0

    for move in "park", "pause":
        idle, needing, met, told = taken.fork(4)
        needs = met.start(ASK)
        while met.commands():
            time.sleep(0.02)
        assert told.exec(ASK).exit_code == 1
        for fork in idle, needing, met, told:
            getattr(fork, move)()
        assert [fork.exec("exit 3", max_lost=600).exit_code for fork in (idle, told)] == [3, 3]
        for fork, command in (needing, ASK), (met, "true"):
            with pytest.raises(Interrupted, match="connection to the outside"):
                fork.exec(command, max_lost=600)
        assert needs.wait().exit_code == 1


@pytest.mark.known
@pytest.mark.bug("CON-1", "had reset")
def test_a_program_that_waits_on_a_connection_voids_no_grade(yard):
    box = yard.create("base", network=True)
    box.exec(f"(read <&3) 3<>/dev/tcp/{SERVER}/80 >/waits 2>&- & until [ -e /waits ]; do sleep 0.05; done")
    assert box.snapshot().grade("sleep 1; exit 3").exit_code == 3


@pytest.mark.parametrize("timeout", [4, 2.4])
def test_a_wait_for_a_harmed_job_is_no_timeout(yard, timeout):
    """CLI-1, and CL-13 for a timeout under 2.5 s."""
    assert os.environ["E2B_API_URL"].startswith("http://127.0.0.1:")
    subprocess.run([sys.executable, "-c", THROUGH_E2B, SERVER, str(timeout), *START], check=True, timeout=300)


async def test_a_fault_before_a_tasks_snapshot_voids_no_trial(yard, monkeypatch):
    snapshot = AsyncSandbox.snapshot

    async def after_a_pause(box, **options):
        monkeypatch.setattr(AsyncSandbox, "snapshot", snapshot)
        await box.exec(START)
        await box.pause()  # which resets that job's connection
        return await snapshot(box, **options)

    monkeypatch.setattr(AsyncSandbox, "snapshot", after_a_pause)
    job = time.time()
    for _ in range(2):
        trial = Trial(Container(image="base", command=IDLE, network=True), {})
        try:
            await trial.start("harmed", job)
            assert (await trial.exec("true")).exit_code == 0
        finally:
            await trial.stop()
