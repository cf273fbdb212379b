"""A container that has ended is started again, through any gateway."""

import os
from concurrent.futures import ThreadPoolExecutor

import docker
import pytest
from docker.errors import APIError
from test_docker import cli, container, docker_host, engine  # noqa: F401
from test_docker_options import inside

from forkyard import Client

# ruff: noqa: F811

COUNTS = "echo >>/starts; echo start $(wc -l </starts)"


def test_a_container_keeps_its_files_and_log_but_no_process(engine):
    """Its daemon runs as another user, whom this root cannot kill, and holds a lock that the next start needs."""
    main = f"{COUNTS}; exec sleep 1h"
    made = engine.containers.run("base", ["sh", "-c", main], detach=True, cap_drop=["KILL"])

    def paused_and_stopped():
        made.stop(timeout=0)
        with Client() as yard:
            yard.pause([made.id])

    ends = [made.stop, made.kill, lambda: cli("stop", made.id), paused_and_stopped, made.restart]
    ends += [lambda: cli("restart", "-t0", made.id), lambda: (made.pause(), made.restart())]
    for number, end in enumerate(ends, 1):
        inside(made, f"until [ $(cat /starts | wc -l) = {number} ]; do sleep 0.02; done; pgrep -x sleep || sleep 0.2")
        daemon = "exec 3>/tmp/lock; flock -n 3 && echo locked; setsid tail -f /dev/null >&- 2>&- &"
        assert inside(made, daemon, user="nobody") == "locked"
        inside(made, "until pgrep -x sleep; do sleep 0.02; done")
        end()
        made.start()
        made.reload()
        assert (made.status, made.attrs["State"]["ExitCode"]) == ("running", 0)
    inside(made, "until pgrep -x sleep; do sleep 0.02; done")
    assert made.logs().decode() == "".join(f"start {number}\n" for number in range(1, len(ends) + 2))
    inside(made, "pkill sleep")  # the signals of earlier stops do not count
    assert inside(made, "echo on") == "on"
    made.kill()
    assert made.wait() == {"StatusCode": 143}


def test_the_cli_gets_each_runs_own_output_and_code():
    made = cli("create", "-i", "base", "sh", "-c", f"{COUNTS}; cat; exit $(wc -l </starts)")
    for number in range(1, 4):
        assert cli("start", "-ai", made, stdin=b"given\n", code=number) == f"start {number}\ngiven"
        assert cli("wait", made) == str(number)
    assert cli("logs", made).count("given") == 3


def test_clients_of_two_gateways_start_it_once_and_end_no_later_run(engine, second_gateway):
    made = engine.containers.run("base", ["sh", "-c", f"{COUNTS}; exec sleep 1h"], detach=True)
    address = second_gateway.replace("http", "tcp") + "/docker/" + os.environ["DOCKER_HOST"].rpartition("/")[2]
    other = docker.DockerClient(address).containers.get(made.id)
    with ThreadPoolExecutor(4) as threads:
        for number in range(1, 6):
            assert inside(other, "until pgrep -x sleep >/dev/null; do sleep 0.02; done; wc -l </starts") == str(number)
            made.kill()
            list(threads.map(lambda call: call(), [made.start, other.start, other.reload, other.start]))
    for _ in range(60):  # until the log has dropped the earlier runs
        assert other.exec_run(["echo", "x" * 500]).exit_code == 0
    assert other.logs().decode().split()[1::2] == list("123456")


def test_a_restart_does_not_remove_a_container_that_removes_itself():
    made = cli("run", "-d", "--rm", "base", "sleep", "1h")
    cli("restart", made)
    assert cli("exec", made, "echo", "here") == "here"
    cli("stop", made)
    assert "No such container" in cli("start", made, code=1)


def test_a_wait_hears_of_the_end_that_a_restart_brings(engine, container):
    """It has begun once its answer has, which docker-py's `wait` does not show."""
    url = engine.api._url("/containers/{0}/wait", container.id)
    waiting = engine.api.post(url, params={"condition": "next-exit"}, stream=True)
    container.restart()
    assert waiting.json() == {"StatusCode": 143}


def test_a_lost_container_is_not_started_again(container):
    container.stop()
    with Client() as yard:
        box = yard.sandbox(container.id)
        box.rollback(box.snapshot())
    for call in container.start, container.restart:
        with pytest.raises(APIError, match="SANDBOX_LOST"):
            call()
