"""Open bugs of Docker's and E2B's layers, of copies, and of the providers."""

import contextlib
import os
import socket
import subprocess
import tarfile
import urllib.parse
from pathlib import Path

import docker
import e2b
import pytest

from forkyard import ForkyardError
from forkyard._container import IDLE, Container, Trial

from .rig import BINARY, background, control, expect, outcome, until
from .test_imports import layer, layout
from .test_registries import registry

pytestmark = pytest.mark.known


def test_under_tls_a_cut_exec_is_an_error(cluster):
    cluster.own_network("192.0.2.10")
    yard = cluster.start()
    argv = Path(f"/proc/{cluster.pid('gateway')}/cmdline").read_text().split("\0")[:-1]
    argv = [word for word in argv if word != "--plain-http"] + ["--listen", "0.0.0.0:8443"]

    def start_gateway():
        gateway = cluster.cleanup.enter_context(subprocess.Popen([*argv, "--advertise", "127.0.0.1:8443"]))
        cluster.cleanup.callback(gateway.kill)
        with socket.socket() as probe:
            until(lambda: probe.connect_ex(("127.0.0.1", 8443)) == 0, "the gateway")
        return gateway

    first = start_gateway()
    url = "tcp://127.0.0.1:8443" + urllib.parse.urlsplit(os.environ["FORKYARD_DOCKER_HOST"]).path
    tls = docker.tls.TLSConfig(ca_cert=str(cluster.dir / "keys/ca.pem"), verify=True)
    with contextlib.closing(docker.DockerClient(url, tls=tls, version="1.44")) as engine:
        engine.api.trust_env = False
        container = engine.containers.run("base", "sleep 1h", detach=True)
        inspect = engine.api.exec_inspect
        engine.api.exec_inspect = lambda made: first.wait() and start_gateway() and inspect(made)  # as by a balancer
        running = background(container.exec_run, ["sh", "-c", "echo PASSED; sleep 2; touch /began; sleep 1h"])
        yard.sandbox(container.id).exec("until [ -e /began ]; do sleep 0.05; done")
        first.kill()
        assert running.exception(60), f"exec_run gave {running.result()}"


def test_a_snapshot_is_started_through_e2b_with_no_registry(cluster):
    with registry([429]) as (address, _):
        cluster.start("--registry-mirror", f"docker.io={address}", "--allow-registry", f"http://{address}")
        e2b.Sandbox.create(e2b.Sandbox.create().create_snapshot().snapshot_id)


def test_cp_keeps_modes_and_hard_links(yard, tmp_path):
    box, copy = yard.create("base"), tmp_path / "copy"
    box.exec("mkdir -m 700 /t; mkdir -m 1777 /t/tmp; touch /t/a; ln /t/a /t/b")
    subprocess.run([BINARY, "cp", f"{box.id}:/t", copy], check=True)
    got = copy.stat().st_mode & 0o7777, (copy / "tmp").stat().st_mode & 0o7777, (copy / "a").stat().st_nlink
    expect("the copy's modes and links", got, (0o700, 0o1777, 2))


def test_a_download_keeps_hard_links(yard, tmp_path):
    box = yard.create("base")
    box.exec("mkdir /t; touch /t/a; ln /t/a /t/b")
    box.download("/t", tmp_path)
    expect("the download's links", (tmp_path / "a").stat().st_nlink, 2)


def test_a_layer_of_aufs_keeps_its_links_and_opaque_directories(yard, tmp_path):
    """EA-4, CX-15."""
    link = {"name": "d/y", "type": tarfile.LNKTYPE, "linkname": ".wh..wh.plnk/1.2"}
    layout(tmp_path, only=[layer({"name": ".wh..wh.plnk/1.2"}, link), layer({"name": "e/.wh..wh..opq"})])
    subprocess.run([BINARY, "image", "import", tmp_path, "aufs"], check=True)
    names = {entry.name for entry in yard.create("aufs").listdir("/")}
    expect("at the top", names & {"d", "e", ".wh..wh.plnk"}, {"d", "e"})


def test_a_whiteout_follows_no_link_of_its_own_layer(yard, tmp_path):
    lower = layer({"name": "old/x"}, {"name": "new/x"})
    upper = layer({"name": "old", "type": tarfile.SYMTYPE, "linkname": "new"}, {"name": "old/.wh.x"})
    layout(tmp_path, only=[lower, upper])
    subprocess.run([BINARY, "image", "import", tmp_path, "whiteout"], check=True)
    expect("in the link's target", [entry.name for entry in yard.create("whiteout").listdir("/new")], ["x"])


def test_the_two_outputs_keep_their_order_through_a_pause(yard):
    with contextlib.closing(docker.DockerClient(os.environ["FORKYARD_DOCKER_HOST"])) as engine:
        main = "echo 2 >&2; until [ -e /go ]; do sleep 0.05; done; echo 1; sleep 1h"
        container = engine.containers.run("base", ["sh", "-c", main], detach=True)
        until(container.logs, "the first line")
        container.exec_run("touch /go")
        until(lambda: container.logs() == b"2\n1\n", "the second line")
        container.pause()
        container.unpause()
        expect("after a pause", container.logs(), b"2\n1\n")


async def test_a_kill_at_the_default_limit_between_two_commands_is_not_scored(yard):
    trial = Trial(Container(image="base", command=IDLE), {})
    await trial.start("between", None, shared=False)
    try:
        control(outcome(yard.sandbox(trial.box.id).exec, ["python3", "-c", "b'x' * (2300 << 20)"])[:11], "OutOfMemory")
        with pytest.raises(ForkyardError):
            await trial.exec("true")
    finally:
        await trial.stop()


@pytest.mark.bug("SD-7", "cannot save the here-document")
def test_a_shell_keeps_a_function_that_bash_misprints(yard):
    shell = yard.create("base").shell()
    shell.run("f() { if ! cat <<E\ntext\nE\nthen echo a; echo b; fi; echo c; }")
    assert shell.run("f").stdout == "text\nc\n"


def test_a_shell_keeps_a_function_named_command(yard):
    """BA-6."""
    shell = yard.create("base").shell()
    shell.run("command() { echo mine; }")
    expect("the function gave", shell.run("command").stdout, "mine\n")


def test_no_execs_kill_of_a_containers_server_is_scored(yard):
    """CN-6. Under Docker it is process 1, and runs on."""
    with contextlib.closing(docker.DockerClient(os.environ["FORKYARD_DOCKER_HOST"])) as engine:
        container = engine.containers.run("base", "python3 -m http.server", detach=True)
        box = yard.sandbox(container.id)
        box.write("/tidy.sh", "pkill python3")
        container.exec_run("sh /tidy.sh")
        box.command(f"docker-{container.id}").wait()
        container.reload()
        expect("after a kill from a file", container.status, "dead")
        for call in container.wait, lambda: container.exec_run("true"):
            with pytest.raises(docker.errors.APIError):
                call()
        alone = engine.containers.run("base", "timeout -s KILL 0.1 sleep 9", detach=True)
        expect("with no exec", alone.wait()["StatusCode"], 137)
