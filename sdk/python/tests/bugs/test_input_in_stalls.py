"""Streamed input that a fault holds up without breaking any connection."""

import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

import docker
import e2b
import pytest

from forkyard import Interrupted

from .rig import BINARY, alive, background, children, stopped, until

pytestmark = pytest.mark.known


def cats(pid):
    found = [cat for child in children(pid) for cat in cats(child)]
    with contextlib.suppress(OSError):
        found += [pid] * (Path(f"/proc/{pid}/cmdline").read_bytes() == b"cat\0-u\0")
    return found


def test_input_that_a_silent_gateway_has_held_is_not_scored(cluster):
    """CW-5. A kill stands for the commands' timers. The Go client gives up its connection just as the gateway wakes."""
    box = cluster.start().create("base")
    command = box.start(["cat", "-u"], keep_stdin=True)
    waiting = background(command.wait)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen([BINARY, "exec", box.id, "--", "cat", "-u"], **pipes) as cli:
        cli.stdin.write(b"!")
        assert cli.stdout.read(1) == b"!"
        assert len(readers := cats(cluster.up.pid)) == 2
        os.kill(gateway := cluster.pid("gateway"), signal.SIGSTOP)
        try:
            threads = Path(f"/proc/{gateway}/task")
            until(lambda: all(") T " in stat.read_text() for stat in threads.glob("*/stat")), "the gateway to stop")
            background(command.send, "late")
            cli.stdin.write(b"late")
            time.sleep(4)
            for pid in readers:
                os.kill(pid, signal.SIGKILL)
            until(lambda: not any(map(alive, readers)), "the commands to end")
            time.sleep(3)
        finally:
            os.kill(gateway, signal.SIGCONT)
        with pytest.raises(Interrupted):
            waiting.result(60)
        assert cli.wait(60) == 125, cli.stderr.read()


def test_input_of_other_clients_that_a_silent_gateway_has_held_is_not_scored(cluster):
    """CW-5. Each command's own timer fires, and it then gets its input and goes on."""
    cluster.start()
    script = "echo ready; read -t 1 line || read line"
    command = e2b.Sandbox.create().commands.run(script, background=True, stdin=True)
    by_e2b = background(command.wait)
    with contextlib.closing(docker.DockerClient(os.environ["FORKYARD_DOCKER_HOST"])) as engine:
        container = engine.containers.run("base", "sleep infinity", detach=True)
        started = engine.api.exec_create(container.id, ["bash", "-c", script], stdin=True)
        stream = engine.api.exec_start(started, socket=True)
        assert next(docker.utils.socket.frames_iter(stream, tty=False)) == (1, b"ready\n")
        with stopped(cluster.pid("gateway")):
            sending = background(command.send_stdin, "late\n")
            stream._sock.sendall(b"late\n")
            time.sleep(3)
        sending.result(60)
        with pytest.raises(e2b.SandboxException, match="input"):
            by_e2b.result(60)
        with contextlib.suppress(OSError):
            stream._sock.settimeout(60)
            while stream._sock.recv(4096):
                pass
        with pytest.raises(docker.errors.APIError, match="input"):
            engine.api.exec_inspect(started)


def test_a_command_earns_nothing_by_reading_late(yard):
    """CW-5. Its input waits for it, and then it waits for more."""
    command = yard.create("base").start("sleep 2; head -c 12M >/dev/null; sleep 2; exit 3", keep_stdin=True)
    command.send(bytes(12 << 20))
    assert command.wait().exit_code == 3
