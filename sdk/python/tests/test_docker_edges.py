"""Docker's clients with other workers, slow readers, pauses and full logs."""

import json
import os
import signal
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from urllib.request import Request, urlopen

import pytest
from docker import DockerClient
from docker.errors import APIError, NotFound
from hosts import pid_listening_at
from test_docker import cli, container, docker_host, engine  # noqa: F401

from forkyard import Client

# ruff: noqa: F811


@pytest.fixture
def yard():
    with Client() as client:
        yield client


def await_file(container, path):
    assert container.exec_run(["sh", "-c", f"until [ -e {path} ]; do sleep 0.05; done"]).exit_code == 0


def test_two_commits_of_one_state_are_two_images(engine, container):
    """CY-4."""
    container.pause()
    name = uuid.uuid4().hex
    kept, other = container.commit().id, container.commit(name).id
    cli("rmi", name)
    assert engine.containers.run(kept, "echo here") == b"here\n"
    assert kept != other


def test_an_image_shows_once_with_all_its_tags(engine, container):
    """CY-7."""
    name = uuid.uuid4().hex
    image = container.commit(name, "a")
    engine.api.images()
    image.tag(name, "b")
    tags = [f"{name}:a", f"{name}:b"]
    assert engine.images.get(image.id).tags == engine.images.get(tags[1]).tags == tags
    assert [one.tags for one in engine.images.list() if one.id == image.id] == [tags]


def test_an_id_means_one_image_while_its_tag_moves(engine):
    """CY-22."""
    shared = uuid.uuid4().hex

    def work(worker):
        made = engine.containers.run("base", "sleep 1h", environment={"WORKER": worker}, detach=True)
        image = made.commit().id
        for _ in range(15):
            engine.api.tag(image, f"z{shared}")
            engine.api.images(f"z{shared}")
            engine.api.tag(image, shared, worker)
            assert engine.api.inspect_image(f"{shared}:{worker}")["Id"] == image
            engine.api.tag(image, f"z{shared}")
            engine.api.images(f"z{shared}")
            assert engine.containers.run(image, "printenv WORKER", remove=True).decode().strip() == worker

    with ThreadPoolExecutor() as pool:
        list(pool.map(work, "abcd"))


@pytest.mark.parametrize("wrapper", ["", "timeout 1h"])
def test_a_commits_main_process_never_runs_again(engine, wrapper):
    """CY-6. It acts once it finds itself in another sandbox."""
    spin = "import os\nown = open('/proc/sys/kernel/domainname').read()\nopen('/up', 'w')\n"
    spin += "while open('/proc/sys/kernel/domainname').read() == own: pass\nopen('/ran', 'w')"
    first = engine.containers.run("base", ["sh", "-c", f'{wrapper} python3 -c "$0"; true', spin], detach=True)
    await_file(first, "/up")
    image = first.commit()
    first.kill()
    for _ in range(5):
        assert engine.containers.run(image, ["sh", "-c", "ls /ran /up 2>&-; true"]) == b"/up\n"


@pytest.mark.parametrize("hold", [False, True])
def test_the_commit_of_an_exited_container_has_no_processes(engine, yard, hold):
    """CY-29."""
    made = engine.containers.create("base", ["sh", "-c", "setsid -f sleep 1h >/dev/null 2>&1"])
    made.start()
    box = yard.sandbox(made.id)
    box.command(f"docker-{made.id}").wait()
    box.pause(hold=hold)
    child = engine.containers.run(made.commit(), "tail -f /dev/null", detach=True)
    assert child.exec_run("pgrep -r S,R,D sleep").exit_code == 1
    assert box.info().on_hold == hold


def test_a_full_log_changes_no_exit_code(engine):
    """CY-3."""
    made = engine.containers.run("base", ["sh", "-c", "until [ -e /go ]; do sleep 0.05; done; exit 3"], detach=True)
    for _ in range(40):
        made.exec_run(["sh", "-c", "seq 999; seq 999 >&2; sleep 1h"], detach=True)
    made.exec_run("touch /go", detach=True)
    assert [made.wait()["StatusCode"] for _ in range(2)] == [3, 3]
    assert cli("inspect", "-f", "{{.State.Status}} {{.State.ExitCode}}", made.id) == "exited 3"


def test_a_preemption_uses_up_no_grace(engine, yard):
    """CY-2."""
    main = "trap '>/asked' TERM; >/up; until [ -e /go ]; do sleep 0.05; done; sleep 2"
    made = engine.containers.run("base", ["sh", "-c", main], detach=True)
    await_file(made, "/up")
    box = yard.sandbox(made.id)
    with ThreadPoolExecutor() as pool:
        stopping = pool.submit(made.stop, timeout=15)
        await_file(made, "/asked")
        box.pause(hold=True)
        time.sleep(16)
        box.resume()
        box.write("/go", "")
        stopping.result()
    assert made.wait() == {"StatusCode": 0}


def test_a_stop_kills_after_its_grace(engine):
    made = engine.containers.run("base", ["sh", "-c", "trap '' TERM; >/up; sleep 1h"], detach=True)
    await_file(made, "/up")
    made.stop(timeout=1)
    assert made.wait() == {"StatusCode": 137}


@pytest.mark.parametrize("by", ["commit", "build"])
def test_a_stop_sends_the_images_signal(engine, yard, by):
    """CY-16."""
    name = uuid.uuid4().hex
    if by == "commit":
        engine.containers.create("base", "true", stop_signal="SIGUSR1").commit(name)
    else:
        yard.build_image(name, None, dockerfile="FROM base\nSTOPSIGNAL SIGUSR1")
    made = engine.containers.run(name, "sleep 1h", detach=True)
    made.stop()
    assert made.wait() == {"StatusCode": 138}


def test_only_a_running_container_can_be_paused(engine):
    """CY-8."""
    made = engine.containers.create("base", "echo done")
    assert "not running" in cli("pause", made.id, code=1)
    made.start()
    made.wait()
    assert "not running" in cli("pause", made.id, code=1)
    assert (made.wait(), made.logs()) == ({"StatusCode": 0}, b"done\n")


def test_the_cli_attaches(engine):
    """CY-17."""
    made = engine.containers.run("base", ["sh", "-c", "read a; echo $a; exit 4"], stdin_open=True, detach=True)
    done = subprocess.run(["docker", "attach", made.id], input=b"typed\n", capture_output=True, timeout=60)
    assert (done.returncode, done.stdout) == (4, b"typed\n")


def test_an_attach_has_all_that_follows_its_answer(engine, yard):
    """CY-15."""
    made = engine.containers.run("base", "cat", stdin_open=True, detach=True)
    for _ in range(100):
        with made.attach_socket(params={"stdin": 1, "stdout": 1, "stream": 1}) as stream:
            stream._sock.settimeout(30)
            stream._sock.sendall(b"x")
            got = b""
            while len(got) < 9:
                got += stream._sock.recv(9) or b"the end!!"
            assert got[8:] == b"x"
            stream._response.close()


@pytest.mark.parametrize(
    ("script", "limit", "named"),
    [
        ("fallocate -l 11G /large", {"mem_limit": "1g"}, "filled its disk"),
        (
            "python3 -c 'import _thread, time\nwhile 1: _thread.start_new_thread(time.sleep, (999,))'",
            {"pids_limit": 50},
            "limit of processes",
        ),
    ],
)
def test_a_limit_that_docker_lacks_is_no_exit_code(engine, container, script, limit, named):
    """CY-11."""
    with pytest.raises((APIError, ConnectionError)):
        container.exec_run(["sh", "-c", script])
    container.remove(force=True)
    made = engine.containers.run("base", ["sh", "-c", script], detach=True)
    with pytest.raises(APIError, match=named):
        made.wait()
    made.remove()
    assert engine.containers.run("base", ["sh", "-c", script], detach=True, **limit).wait() == {"StatusCode": 1}


def test_a_container_that_is_removed_first_gives_its_reader_all(engine, yard):
    """CW-1. These are the steps of `containers.run(remove=True)`. Buffers take up to 12 MB, and the host 32 MiB."""
    name, size = uuid.uuid4().hex, 24_000_000
    script = f"until [ -e /go ]; do sleep 0.05; done; head -c {size} /dev/zero"
    made = engine.containers.run("base", ["sh", "-c", script], name=name, detach=True)
    pieces = made.logs(stream=True, follow=True)
    box = yard.sandbox(made.id)
    box.write("/go", "")  # an exec would race with the container's end
    assert made.wait()["StatusCode"] == 0
    made.remove()
    for gone in made.reload, made.remove, lambda: engine.containers.get(name):
        with pytest.raises(NotFound):
            gone()
    assert made.id not in [one["Id"] for one in engine.api.containers(all=True)]
    assert sum(map(len, pieces)) == size
    assert all(left.expires for left in yard.sandboxes() if left.id == box.id)
    box.destroy()


def test_a_missing_name_removes_no_stranger(engine):
    """CI-16. An id has more letters than Docker's, so a word can begin one."""
    while not (made := engine.containers.create("base", "true")).id[:5].strip("0123456789abcdef"):
        made.remove()
    with pytest.raises(NotFound):
        engine.api.remove_container(made.id[:5], force=True)
    engine.api.remove_container(made.id[:8], force=True)


def await_no_reader(container):
    """The SDK does not show whether a command is being followed."""
    url = os.environ["FORKYARD_URL"] + "/forkyard.v1.Guest/ListCommands"
    headers = {"X-Api-Key": os.environ["FORKYARD_API_KEY"], "Content-Type": "application/json"}
    while True:
        with urlopen(Request(url, json.dumps({"sandbox": container.id}).encode(), headers)) as answer:
            if json.load(answer)["commands"][0].get("abandoned"):
                return
        time.sleep(0.02)


def test_a_wait_fails_if_the_gateway_with_the_log_has_died(engine, yard, second_gateway):
    """CW-8. These are the calls of `containers.run`, as a balancer may spread them."""
    main = "echo first; until [ -e /go ]; do sleep 0.05; done; echo second"
    address = second_gateway.replace("http", "tcp") + "/docker/" + os.environ["DOCKER_HOST"].rpartition("/")[2]
    closed, cut = (engine.containers.run("base", ["sh", "-c", main], detach=True) for _ in range(2))
    logs = [DockerClient(address).api.logs(made.id, stream=True, follow=True) for made in (closed, cut)]
    assert [next(log) for log in logs] == [b"first\n"] * 2
    logs[0].close()
    await_no_reader(closed)
    os.kill(pid_listening_at(second_gateway), signal.SIGKILL)
    await_no_reader(cut)
    for made in closed, cut:
        yard.sandbox(made.id).write("/go", "")
    assert closed.wait() == {"StatusCode": 0}
    assert list(logs[1]) == []
    with pytest.raises(APIError, match="may be cut"):
        cut.wait()
    assert cut.logs() == b"first\nsecond\n"
