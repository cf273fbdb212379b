"""Docker's own clients, and a trainer's, with nothing changed but DOCKER_HOST."""

import base64
import hashlib
import io
import os
import socket
import subprocess
import tarfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import docker
import pytest
from conftest import BINARY
from docker.errors import APIError, ContainerError, ImageNotFound, NotFound
from ports import reserve_address

from forkyard import Client


@pytest.fixture(autouse=True)
def docker_host(monkeypatch, tmp_path):
    monkeypatch.setenv("DOCKER_HOST", os.environ["FORKYARD_DOCKER_HOST"])
    monkeypatch.setenv("DOCKER_CONFIG", str(tmp_path / "config"))
    yield
    with Client() as yard:
        yard.destroy(labels={"forkyard.docker": "1"})


@pytest.fixture
def engine():
    client = docker.from_env(timeout=300)
    yield client
    client.close()


@pytest.fixture
def container(engine):
    return engine.containers.run("base", "sleep 1h", detach=True)


def cli(*args, code=0, stdin=b""):
    done = subprocess.run(["docker", *args], input=stdin, capture_output=True, timeout=300)
    assert done.returncode == code, done
    return (done.stdout + done.stderr).decode().strip()


def test_the_cli_runs_a_command_to_its_end():
    name = uuid.uuid4().hex
    for _ in range(2):  # the name is free again at once
        script = "cat; echo $A $PWD $(id -un); echo oh >&2; exit 3"
        flags = ["--rm", "-i", "--name", name, "-e", "A=b=c", "-w", "/new/place", "-u", "nobody"]
        assert cli("run", *flags, "base", "sh", "-c", script, stdin=b"in\n", code=3) == "in\nb=c /new/place nobody\noh"
    assert cli("ps", "-aq") == ""
    assert "no-such-program" in cli("run", "--rm", "base", "no-such-program", code=127)


def test_the_cli_takes_a_container_through_its_life():
    name = uuid.uuid4().hex
    full = cli("run", "-d", "--name", name, "base", "sh", "-c", "echo up; >/up; exec sleep 1h")
    assert "already in use" in cli("run", "-d", "--name", name, "base", "true", code=125)
    assert cli("ps", "--format", "{{.ID}} {{.Names}} {{.State}}") == f"{full[:12]} {name} running"
    data = os.urandom(12 << 20)
    assert cli("exec", "-i", full[:12], "sha256sum", stdin=data).split()[0] == hashlib.sha256(data).hexdigest()
    cli("exec", name, "sh", "-c", "until [ -e /up ]; do sleep 0.1; done; exit 7", code=7)
    assert "no-such-program" in cli("exec", name, "no-such-program", code=127)
    assert cli("logs", name) == "up"
    cli("pause", name)
    assert cli("inspect", "-f", "{{.State.Status}}", name) == "paused"
    cli("unpause", name)
    assert "is running" in cli("rm", name, code=1)
    cli("stop", name)
    assert cli("wait", name) == "143"
    assert "is not running" in cli("exec", name, "true", code=1)
    assert cli("logs", name) == "up"
    cli("rm", name)
    assert "No such container" in cli("exec", full, "true", code=1)


def test_the_cli_copies_as_docker_does(container, tmp_path):
    tree = tmp_path / "tree"
    (tree / "empty").mkdir(parents=True)
    (tree / "naïve file").write_bytes(os.urandom(9 << 20))
    (tree / "naïve file").chmod(0o751)
    (tree / "link").symlink_to("naïve file")
    (tree / "twin").hardlink_to(tree / "naïve file")
    cli("cp", tree, f"{container.id}:/srv")
    cli("cp", f"{tree}/.", f"{container.id}:/renamed")
    cli("cp", tree / "twin", f"{container.id}:/bin/one")  # /bin is a link
    cli("cp", tree / "empty", f"{container.id}:/dev/shm/")
    for i, source in enumerate(["/srv/tree", "renamed/."]):
        cli("cp", f"{container.id}:{source}", back := tmp_path / str(i))
        subprocess.run(["diff", "-r", "--no-dereference", tree, back], check=True)
        assert (back / "twin").stat().st_mode & 0o777 == 0o751
    cli("cp", f"{container.id}:/renamed/link", tmp_path)
    assert os.readlink(tmp_path / "link") == "naïve file"
    for source in ["/renamed/link", "/usr/bin/one"]:
        cli("cp", "-L", f"{container.id}:{source}", tmp_path / "followed")
        assert (tmp_path / "followed").read_bytes() == (tree / "twin").read_bytes()
        (tmp_path / "followed").unlink()
    cli("cp", f"{container.id}:/missing", tmp_path, code=1)


def test_a_commit_keeps_files_and_background_processes(engine, container):
    counter = "mkfifo /ask /answer; n=0; while read </ask; do echo $((++n)) >/answer; done"
    ask = ["sh", "-c", "until [ -p /answer ]; do sleep 0.1; done; echo >/ask; cat /answer"]
    container.exec_run(["bash", "-c", counter], detach=True)
    assert container.exec_run(ask).output == b"1\n"
    name = f"task/{uuid.uuid4().hex}"
    cli("commit", container.id, name)
    container.pause()
    for image in [name, container.commit().id]:
        child = engine.containers.run(image, detach=True)
        assert child.exec_run(ask).output == b"2\n"
        assert child.exec_run(["sh", "-c", "grep -x sleep /proc/*/comm -h"]).output == b"sleep\n"
    assert [image.tags for image in engine.images.list(name)] == [[f"{name}:latest"]]
    cli("rmi", name)
    with pytest.raises(ImageNotFound):
        engine.images.get(name)


def test_docker_py_runs_execs_and_copies(engine):
    assert engine.containers.run("base", "echo hello", remove=True) == b"hello\n"
    with pytest.raises(ContainerError, match="status 2: b'no"):
        engine.containers.run("base", ["sh", "-c", "echo no >&2; exit 2"])
    container = engine.containers.create("base", "bash -l", tty=True, stdin_open=True)
    with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w:gz") as archive:
        entry = tarfile.TarInfo("deep/patch.diff")
        entry.size = 4
        archive.addfile(entry, io.BytesIO(b"text"))
    assert container.put_archive("/tmp", packed.getvalue())
    container.start()
    got = container.exec_run(["sh", "-c", "cat patch.diff; echo e >&2; exit 5"], workdir="/tmp/deep", demux=True)
    assert got == (5, (b"text", b"e\n"))
    assert container.exec_run(["echo", "-n", "é" * 50_000]).output.decode() == "é" * 50_000
    assert container.exec_run("tty", tty=True).output.startswith(b"/dev/pts/")
    container.kill()
    assert container.wait() == {"StatusCode": 137}
    container.remove()
    with pytest.raises(NotFound):
        container.reload()


def test_a_slow_docker_py_loses_no_output_with_the_headers(container, monkeypatch):
    read = socket.SocketIO.readinto
    monkeypatch.setattr(socket.SocketIO, "readinto", lambda *args: time.sleep(0.3) or read(*args))
    assert container.exec_run("echo quick").output == b"quick\n"
    assert container.exec_run("echo quick", tty=True).output == b"quick\r\n"


def test_an_exec_cannot_end_its_container(container):
    container.exec_run(["sh", "-c", "kill -9 -1"])
    for _ in range(60):  # until the log has dropped the main command
        assert container.exec_run(["echo", "-n", "x" * 500]) == (0, b"x" * 500)
    container.reload()
    assert container.status == "running"
    container.stop()
    assert container.wait() == {"StatusCode": 137}


def test_a_commit_passes_on_no_low_limits(engine):
    image = engine.containers.run("base", "sleep 1h", detach=True, pids_limit=20, mem_limit="64m").commit()
    script = "for i in $(seq 40); do sleep 1h >&- 2>&- & done; python3 -c 'print(len(b\"x\" * 10**8))'"
    assert engine.containers.run(image, ["sh", "-c", script]) == b"100000000\n"


def test_an_id_shows_no_secret(engine, container):
    made = engine.api.exec_create(container.id, "printenv TOKEN", environment={"TOKEN": "hunter2"})["Id"]
    assert b"hunter2" not in base64.urlsafe_b64decode(made.rpartition(".")[2] + "==")
    assert engine.api.exec_start(made) == b"hunter2\n"


def test_a_pause_leaves_no_client_waiting(engine, container):
    container.pause()
    with pytest.raises(APIError, match="is paused"):
        container.logs()
    container.kill()
    assert container.wait() == {"StatusCode": 137}
    stored = engine.containers.run("base", "sleep 3", detach=True)
    with Client() as yard:
        yard.sandbox(stored.id).pause()
    while stored.status not in ("exited", "dead"):
        time.sleep(0.1)
        stored.reload()


@pytest.mark.parametrize("turn", range(5))
def test_a_name_goes_to_one_container(engine, turn):
    """CY-30."""
    with ThreadPoolExecutor(8) as pool:
        tries = [pool.submit(engine.containers.create, "base", "true", name="wanted") for _ in range(8)]
    refusals = [attempt.exception().status_code for attempt in tries if attempt.exception()]
    assert refusals == [409] * 7
    assert len(engine.containers.list(all=True)) == 8 - len(refusals)


@pytest.mark.parametrize(
    ("flag", "name"),
    [
        ("--privileged", "HostConfig.Privileged"),
        ("-v/tmp:/tmp", "HostConfig.Binds"),
        ("-v/data", "Volumes"),
        ("-p80:80", "HostConfig.PortBindings"),
        ("--network=host", "NetworkMode host"),
        ("--restart=always", "HostConfig.RestartPolicy"),
        ("--platform=linux/arm64", "linux/arm64"),
    ],
)
def test_an_option_that_is_not_carried_out_is_refused_by_name(flag, name):
    assert name in cli("run", flag, "base", "true", code=125)
    assert cli("ps", "-aq") == ""


def test_an_option_can_be_waived_by_name(monkeypatch):
    monkeypatch.setenv("DOCKER_HOST", os.environ["DOCKER_HOST"] + "/without/HostConfig.CapAdd")
    cli("run", "--cap-add=SYS_ADMIN", "base", "true")
    assert "Privileged" in cli("run", "--cap-add=SYS_ADMIN", "--privileged", "base", "true", code=125)


def test_it_needs_the_key_and_shows_only_containers(engine, monkeypatch):
    printed = subprocess.run([BINARY, "docker-host"], capture_output=True, text=True).stdout.strip()
    assert printed == os.environ["DOCKER_HOST"] and os.environ["FORKYARD_API_KEY"] not in printed
    with Client() as yard, yard.create("base") as box, pytest.raises(NotFound):
        engine.containers.get(box.id)
    monkeypatch.setenv("DOCKER_HOST", printed[:-1])
    assert "the token in DOCKER_HOST is wrong" in cli("ps", code=1)


def test_lost_state_is_an_error_and_no_exit_code(engine, container):
    started = engine.api.exec_create(container.id, ["sh", "-c", "echo begun; sleep 1h"])
    with Client() as yard, ThreadPoolExecutor() as pool:
        box = yard.sandbox(container.id)
        earlier = box.snapshot()
        output = engine.api.exec_start(started, stream=True)
        assert next(output) == b"begun\n"
        whole = pool.submit(engine.api.exec_start, engine.api.exec_create(container.id, "sh -c '>/began; sleep 1h'"))
        box.exec("until [ -e /began ]; do sleep 0.1; done")
        box.rollback(earlier)
    assert isinstance(whole.exception(), ConnectionError)
    assert b"SANDBOX_LOST" in b"".join(output)
    with pytest.raises(APIError, match="an earlier command's output is not to be scored"):
        container.exec_run("true")
    for call in [lambda: engine.api.exec_inspect(started), lambda: container.exec_run("true"), container.wait]:
        with pytest.raises(APIError, match="SANDBOX_LOST"):
            call()
    container.reload()
    assert container.status == "dead"
    container.stop()
    container.remove()


def test_any_gateway_carries_on_an_exec(engine, container, second_gateway):
    host = os.environ["DOCKER_HOST"]
    other = docker.APIClient(second_gateway + host[host.index("/docker/") :])
    started = engine.api.exec_create(container.id, ["sh", "-c", "echo there; exit 4"])
    assert engine.api.exec_inspect(started)["ExitCode"] is None
    assert other.exec_start(started) == b"there\n"
    assert engine.api.exec_inspect(started)["ExitCode"] == 4


def test_mini_swe_agent_works_unchanged(tmp_path, monkeypatch):
    monkeypatch.setenv("MSWEA_GLOBAL_CONFIG_DIR", str(tmp_path))
    from minisweagent.environments.docker import DockerEnvironment

    environment = DockerEnvironment(image="base", cwd="/testbed", env={"PAGER": "cat"}, timeout=300)
    assert environment.execute({"command": "echo $PAGER >note"})["returncode"] == 0
    got = environment.execute({"command": "cat /testbed/note; exit 9"})
    assert (got["output"], got["returncode"]) == ("cat\n", 9)
    cli("stop", environment.container_id)
    environment.container_id = None  # or it would be stopped again, by then with the machine's own DOCKER_HOST
    assert cli("ps", "-aq") == ""


@pytest.mark.parametrize("names", [["expected/", "expected/answer"], ["expected/answer"]])
def test_an_archive_follows_no_link_of_a_rollout(container, tmp_path, names):
    """GD-4 and CN-14."""
    plant = "mkdir /out /srv/task; echo wrong >/out/answer; ln -s /out /srv/task/expected; ln -s srv /way"
    container.exec_run(["sh", "-c", plant])
    (tmp_path / "expected").mkdir()
    (tmp_path / "expected/answer").write_text("42")
    assert "cannot overwrite" in cli("cp", tmp_path / "expected", f"{container.id}:/way/task", code=1)
    with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w") as archive:
        for name in names:
            archive.add(tmp_path / name, name, recursive=False)
    container.put_archive("/way/task", packed.getvalue())
    assert container.exec_run("cat /out/answer /srv/task/expected/answer").output == b"wrong\n42"


def test_any_gateway_knows_that_an_exec_could_not_run(engine, container, second_gateway):
    """CN-1."""
    host = os.environ["DOCKER_HOST"]
    other = docker.APIClient(second_gateway + host[host.index("/docker/") :], user_agent="Docker-Client/25")
    cases = [("nothing", {}), ("/etc/passwd", {}), ("true", {"workdir": "/none"}), ("true", {"user": "none"})]
    made = [engine.api.exec_create(container.id, command, **options) for command, options in cases]
    with pytest.raises(NotFound):
        other.exec_inspect(made[0])
    for one in made:
        engine.api.exec_start(one)
    with Client() as yard:
        yard.sandbox(container.id).pause()
    assert [other.exec_inspect(one)["ExitCode"] for one in made] == [127, 126, 127, 126]


def test_an_image_outlasts_its_name(engine, container):
    """CN-3."""
    name, ids = uuid.uuid4().hex, []
    for turn in "012":
        container.exec_run(["sh", "-c", f"printf {turn} >/turn"])
        ids.append(container.commit(name).id)
    cli("tag", "base", name)
    assert [engine.containers.run(image, "cat /turn") for image in ids] == [b"0", b"1", b"2"]
    cli("tag", ids[0], name)
    assert [image.tags for image in engine.images.list() if image.id == ids[0]] == [[f"{name}:latest"]]
    cli("rmi", name, *ids[1:])
    assert not {image.id for image in engine.images.list()} & set(ids)


def test_a_name_means_one_image_however_it_is_spelt(engine, container):
    """CN-4."""
    name = f"{reserve_address()}/{uuid.uuid4().hex}"
    container.exec_run(["sh", "-c", "echo committed >/version"])
    container.commit(name)
    with Client() as yard:
        yard.build_image(f"{name}:latest", None, dockerfile=f"FROM {name}:latest\nRUN echo built >>/version")
    assert engine.containers.run(name, "cat /version") == b"committed\nbuilt\n"
    cli("rmi", name)
    with pytest.raises(ImageNotFound):
        engine.images.get(name)


def test_a_container_that_could_not_start_has_an_exit_code(engine):
    """CN-9."""
    container = engine.containers.create("base", "nothing")
    with pytest.raises(APIError):
        container.start()
    assert cli("wait", container.id) == cli("inspect", "-f", "{{.State.ExitCode}}", container.id) == "127"


@pytest.mark.parametrize(
    ("main", "init", "command", "status"),
    [
        ("until [ -e /go ]; do sleep 0.05; done; kill -9 0", False, "touch /go", "dead"),
        ("exec sleep 1h", True, "pkill -o -x 'sh|sleep'", "exited"),
        ("sleep 1h; echo woken", False, "pkill -x sh", "dead"),
        ("sleep 1h & wait", False, "pkill -x sh", "running"),
    ],
)
def test_only_a_signal_from_an_exec_is_outlived(engine, main, init, command, status):
    """CN-6."""
    container = engine.containers.run("base", ["sh", "-c", main], detach=True, init=init)
    container.exec_run(command, detach=True)
    with Client() as yard:
        yard.sandbox(container.id).command(f"docker-{container.id}").wait()
    container.reload()
    assert container.status == status


def test_a_stop_signals_the_main_process_alone(engine):
    """CN-7."""
    main = "trap '>/go' TERM; (>/up; until [ -e /go ]; do sleep 0.05; done; echo saved) & wait; wait"
    container = engine.containers.run("base", ["sh", "-c", main], detach=True)
    container.exec_run(["sh", "-c", "until [ -e /up ]; do sleep 0.05; done"])
    container.stop(timeout=100)
    assert (container.wait()["StatusCode"], container.logs()) == (0, b"saved\n")


def test_a_caller_that_has_left_holds_nothing_up_and_a_part_is_no_log(engine):
    """CN-8 and CN-13."""
    main = "echo up; until [ -e /go ]; do sleep 0.05; done; head -c 50M /dev/zero"
    container = engine.containers.run("base", ["sh", "-c", main], detach=True)
    while not container.logs():
        time.sleep(0.05)
    container.exec_run("touch /go", detach=True)
    while container.status in ("created", "running"):
        time.sleep(0.05)
        container.reload()
    assert container.status == "exited"
    with pytest.raises(APIError, match="no longer kept"):
        container.logs(stream=True)


def test_the_two_outputs_keep_their_order(engine):
    """CN-5."""
    main = "for n in 2 1 2 1; do echo $n >&$n; until rm /go 2>&-; do sleep 0.05; done; done"
    container = engine.containers.run("base", ["sh", "-c", main], detach=True)
    for lines in range(1, 5):
        while container.logs().count(b"\n") < lines:
            time.sleep(0.05)
        container.exec_run("touch /go", detach=True)
    assert container.logs() == b"2\n1\n2\n1\n"


def test_a_start_that_is_held_outlasts_the_clients_timeout(engine, container):
    """BA-7."""
    made = engine.api.exec_create(container.id, "echo once")
    with Client() as yard, ThreadPoolExecutor() as pool:
        yard.sandbox(container.id).pause(hold=True)
        begun = pool.submit(engine.api.exec_start, made, stream=True)
        try:
            output = begun.result(30)
        finally:
            yard.sandbox(container.id).resume()
    assert b"".join(output) == b"once\n"
