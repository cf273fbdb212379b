"""Docker's CLI with a reader that is behind, and after a drain."""

import os
import signal
import subprocess
import time

import pytest

from .rig import control, until

pytestmark = pytest.mark.known
SIZE = 24 << 20


@pytest.fixture
def yard(cluster):
    return cluster.start(hosts=2)


@pytest.fixture
def docker(yard, tmp_path):
    return ["docker", "--config", tmp_path, "--host", os.environ["FORKYARD_DOCKER_HOST"]]


def run_unread(cluster, yard, docker, *flags):
    """Returns a `docker run` whose container has ended, and whose output nobody has read."""
    main = f"echo; until [ -e /go ]; do sleep 0.05; done; head -c {SIZE} /dev/zero"
    run = subprocess.Popen([*docker, "run", *flags, "base", "sh", "-c", main], stdout=subprocess.PIPE)
    cluster.cleanup.enter_context(run)
    cluster.cleanup.callback(run.kill)
    run.stdout.readline()
    box = yard.sandbox(yard.sandboxes(labels={"forkyard.docker": "1"})[0].id)
    box.write("/go", "")
    until(lambda: not box.commands(), "the container's end")
    return run


def test_a_container_that_removes_itself_waits_for_its_reader(cluster, yard, docker):
    """CY-14."""
    run = run_unread(cluster, yard, docker, "--rm")
    time.sleep(70)
    assert (len(run.stdout.read()), run.wait()) == (SIZE, 0)


def test_a_run_whose_output_is_cut_fails(cluster, yard, docker):
    """CY-23."""
    run = run_unread(cluster, yard, docker)
    time.sleep(3)  # in which an early exit code would arrive
    os.kill(cluster.pid("gateway"), signal.SIGKILL)
    assert len(run.stdout.read()) < SIZE
    assert run.wait() != 0


def test_a_container_that_is_only_listed_ends_after_a_drain(cluster, yard, docker):
    """CY-31."""
    id = subprocess.check_output([*docker, "run", "-d", "base", "sleep", "8"], text=True).strip()
    control(cluster.cli("drain", yard.sandbox(id).info().host).returncode, 0)
    until(lambda: not subprocess.check_output([*docker, "ps", "-q"]), "the container's end")
