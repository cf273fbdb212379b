"""Ways in which an agent can turn its score into an error."""

import contextlib
import os

import docker
import pytest

from .rig import expect

pytestmark = pytest.mark.known


@pytest.mark.bug("CN-6", "the container: dead")
def test_an_exec_cannot_kill_a_containers_server(yard):
    with contextlib.closing(docker.DockerClient(os.environ["FORKYARD_DOCKER_HOST"])) as engine:
        container = engine.containers.run("base", "python3 -m http.server", detach=True)
        container.exec_run("sh -c 'pkill -9 python3; sleep 2'")
        container.reload()
        expect("the container", container.status, "running")
