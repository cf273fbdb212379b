"""Published ports, the options that SWE-agent's users pass, and SWE-ReX itself."""

import importlib.metadata
import io
import os
import socket
import subprocess
import tarfile
import time
import urllib.request
import uuid

import docker
import pytest
from conftest import BINARY
from docker.errors import APIError, BuildError
from packaging.requirements import Requirement
from swerex.deployment.docker import DockerDeployment
from swerex.runtime.abstract import BashAction, CreateBashSessionRequest, ReadFileRequest
from test_docker import cli, docker_host, engine  # noqa: F401

from forkyard import Client

# ruff: noqa: F811


@pytest.fixture
def proxy(docker_host, monkeypatch):
    with subprocess.Popen([BINARY, "docker-proxy"], stdout=subprocess.PIPE, text=True) as process:
        monkeypatch.setenv("DOCKER_HOST", process.stdout.readline().strip())
        client = docker.from_env(timeout=300)
        yield client
        client.close()
        process.terminate()


def fetch(port):
    while True:
        try:
            return urllib.request.urlopen(f"http://127.0.0.1:{port}/etc/hostname").read().decode()
        except OSError:
            time.sleep(0.05)


def until_closed(port):
    while True:
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)):
                return
        time.sleep(0.05)


def test_a_port_is_published_while_its_container_runs(proxy):
    made = proxy.containers.run("base", "python3 -m http.server", ports={"8000/tcp": None}, hostname="a", detach=True)
    made.reload()
    port = int(made.ports["8000/tcp"][0]["HostPort"])
    assert cli("port", made.id) == f"8000/tcp -> 127.0.0.1:{port}" and fetch(port) == "a\n"
    assert "already allocated" in cli("run", "--rm", f"-p{port}:80", "base", "true", code=125)
    with Client() as yard:
        yard.sandbox(made.id).pause()
    assert fetch(port) == "a\n"
    made.restart(timeout=0)
    assert fetch(port) == "a\n"
    made.kill()
    cli("run", "-d", "--hostname=b", f"-p{port}:80", "base", "python3", "-m", "http.server", "80")
    assert fetch(port) == "b\n"
    cli("rm", "-f", *cli("ps", "-aq").split())
    until_closed(port)
    assert "53/udp" in cli("run", "-p53/udp", "base", "true", code=125)


def test_streams_and_faults_pass_through_the_proxy(proxy):
    assert cli("run", "--rm", "-i", "base", "sh", "-c", "cat; echo e >&2; exit 3", stdin=b"in\n", code=3) == "in\ne"
    made = proxy.containers.run("base", "sleep 1h", detach=True)
    assert [made.exec_run(f"echo {n}").output for n in range(30)] == [b"%d\n" % n for n in range(30)]
    stream = made.exec_run("sh -c 'echo begun; sleep 1000'", socket=True).output._sock
    assert b"begun" in stream.recv(100)
    with Client() as yard:
        yard.sandbox(made.id).destroy()
    with pytest.raises(ConnectionResetError):
        while stream.recv(100):
            pass


def test_names_limits_and_a_tmpfs_outlast_a_park_a_pause_a_fork_and_a_rollback(engine):
    flags = "--hostname=box --add-host=db.example:10.1.2.3 --ulimit=stack=-1 --ulimit=fsize=1048576:2097152"
    flags += " --ulimit=nofile=100:200 --tmpfs=/opt --tmpfs=/var/run:exec,mode=750,uid=1000,size=64m"
    image = engine.images.build(fileobj=io.BytesIO(b"FROM base\nRUN touch /opt/hidden"))[0]
    made = engine.containers.get(cli("run", "-d", *flags.split(), image.id, "sleep", "1h"))
    copy = "cp /bin/sleep /opt; cp /bin/sleep /run; setsid /run/sleep 1h 3<>/opt/open >&- 2>&- &"
    assert made.exec_run(["sh", "-c", copy]).exit_code == 0
    script = """hostname; echo $HOSTNAME; getent hosts db.example box; ulimit -s; ulimit -f; ulimit -Hf; ulimit -Hn
        stat -c '%a %u' /opt /run; ls /opt; /opt/sleep 0 2>&-; echo $?; /run/sleep 0; echo $?
        mountpoint -q /opt && pgrep -cx sleep"""
    want = "box box 10.1.2.3 db.example 172.17.0.2 box unlimited 1024 2048 200 1777 0 750 1000 open sleep 126 0 2"

    def check(box):
        assert " ".join(box.exec(script).stdout.split()) == want

    with Client() as yard:
        check(box := yard.sandbox(made.id))
        for move in box.park, box.pause:
            move()
            check(box)
        with box.snapshot() as snapshot:
            check(child := snapshot.fork()[0])
            child.rollback(snapshot)
            check(child)
    with pytest.raises(APIError, match="tmpfs"):
        made.commit()
    made.restart(timeout=0)
    assert made.exec_run("find /opt /run -mindepth 1").output == b""


def test_a_forked_reader_sees_the_first_write_to_a_file_in_a_tmpfs(engine):
    made = engine.containers.run("base", "sleep 1h", tmpfs={"/opt": ""}, detach=True)
    flags = "import os; print([os.statvfs(p).f_flag & (os.ST_NOEXEC | os.ST_RDONLY) for p in ('/opt', '/sys')])"
    reader = "exec 3</opt/f; touch /open; until [ -e /go ]; do sleep 0.05; done; cat <&3 >/tmp/s; mv /tmp/s /seen"
    with Client() as yard:
        box = yard.sandbox(made.id)
        assert box.exec(["python3", "-c", flags]).stdout == "[8, 9]\n"
        box.exec(f"echo old >/opt/f; setsid sh -c '{reader}' >/dev/null 2>&1 & until [ -e /open ]; do sleep 0.05; done")
        with box.snapshot() as snapshot:
            write = "echo new 1<>/opt/f; touch /go; until [ -e /seen ]; do sleep 0.05; done; cat /seen"
            assert snapshot.fork()[0].exec(write).stdout == "new\n"


def test_an_image_keeps_no_names_of_its_container(engine):
    made = engine.containers.run("base", "sleep 1h", hostname="box", extra_hosts={"db": "10.1.2.3"}, detach=True)
    script = "hostname; cat /etc/hostname; grep -cw db /etc/hosts; true"
    assert cli("run", "--rm", made.commit().id, "sh", "-c", script).split() == ["sandbox", "sandbox", "0"]


def test_a_build_is_tagged_or_says_why_it_failed(engine, tmp_path):
    name, context = uuid.uuid4().hex, tmp_path / "context"
    context.mkdir()
    (context / "Other").write_text("FROM base\nARG A\nCOPY . /in\nRUN echo $A >/a\n")
    (context / ".dockerignore").write_text("Other\n")
    cli("build", "-t", name, "-f", context / "Other", "--build-arg", "A=given", context)
    assert cli("run", "--rm", name, "sh", "-c", "cat /a; ls /in") == "given"
    with pytest.raises(BuildError, match="line 2"):
        engine.images.build(fileobj=io.BytesIO(b"FROM base\nRUN false"))
    assert "because" in cli("build", "-q", "-", stdin=b"FROM base\nRUN echo because; false", code=1)


def packed_with_dependencies(name):
    """Returns a tar of this environment's copies, so that the test needs no network."""
    archive, seen, wanted = io.BytesIO(), set(), [name]
    with tarfile.open(fileobj=archive, mode="w") as tar:
        while wanted:
            if (package := importlib.metadata.distribution(wanted.pop())).name not in seen:
                seen.add(package.name)
                for file in package.files:
                    if ".." not in file.parts and file.suffix != ".pyc":
                        tar.add(file.locate(), str(file))
                needs = map(Requirement, package.requires or ())
                wanted += [need.name for need in needs if not need.marker or need.marker.evaluate({"extra": ""})]
    return archive.getvalue()


@pytest.mark.timeout(900)
async def test_swe_rex_runs_unchanged(proxy, tmp_path):
    (tmp_path / "rex").mkdir()
    (tmp_path / "rex/packages.tar").write_bytes(packed_with_dependencies("swe-rex"))
    (tmp_path / "rex/swerex-remote").write_text("#!/usr/bin/python3\nfrom swerex.server import main\nmain()\n")
    os.chmod(tmp_path / "rex/swerex-remote", 0o755)
    recipe = "FROM base\nADD packages.tar /usr/local/lib/python3.11/dist-packages\nCOPY swerex-remote /usr/local/bin\n"
    (tmp_path / "rex/Dockerfile").write_text(recipe)
    cli("build", "-t", image := uuid.uuid4().hex, tmp_path / "rex")

    deployment = DockerDeployment(image=image, docker_args=["--hostname=task", "--shm-size=1g"], startup_timeout=600)
    await deployment.start()
    runtime = deployment.runtime
    await runtime.create_session(CreateBashSessionRequest(startup_timeout=300))
    await runtime.run_in_session(BashAction(command="cd /tmp; word=kept"))
    with Client() as yard:
        (info,) = yard.sandboxes(labels={"forkyard.docker.name": deployment.container_name})
        yard.sandbox(info.id).pause()
    await runtime.run_in_session(BashAction(command="echo $word $(hostname) >note"))
    assert (await runtime.read_file(ReadFileRequest(path="/tmp/note"))).content == "kept task\n"
    await deployment.stop()
    while cli("ps", "-aq"):
        time.sleep(0.1)
