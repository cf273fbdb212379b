"""What an operator does, to a host, a gateway or the whole cluster, loses no state in silence and is not scored."""

import contextlib
import os
import shutil
import signal
import socket
import time
from unittest import mock

import pytest
from e2b import Sandbox, SandboxException, TimeoutException

from . import rig
from .rig import ASK, BINARY, children, control, expect, keeper, outcome, sh, until, verdict

pytestmark = [pytest.mark.known, pytest.mark.timeout(900)]


@pytest.mark.bug("TC-9", r"after its host was shut down: .*No such file or directory \[exit 1\]")
def test_a_job_that_sleeps_while_its_host_is_shut_down_is_not_scored(cluster):
    yard = cluster.start()

    def run(fault):
        box = yard.create("base")
        box.exec("(sleep 4; echo built >/result) &>/dev/null & sleep 0.5")
        fault()
        time.sleep(8)
        return verdict(box.exec, "cat /result")

    control(run(lambda: None), "built")
    got = run(lambda: os.kill(cluster.pid("host0"), signal.SIGTERM))
    expect("after its host was shut down", got, "built", "excused")


@pytest.mark.bug("TO-11", r"after a signal to every process: \[exit 143\]")
def test_a_signal_to_every_process_of_a_cluster_is_not_scored(cluster):
    def descendants(pid):
        return [each for child in children(pid) for each in (*descendants(child), child)]

    def run(others):
        box = cluster.yard.create("base")
        command = box.start("sleep 4; echo passed")
        box.exec("until pgrep -x sleep; do :; done")
        for pid in *others(cluster.up.pid), cluster.up.pid:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
        cluster.up.wait(120)
        return verdict(cluster.start().sandbox(box.id).command(command.id).wait)

    cluster.start()
    control(run(lambda _: []), "passed")
    expect("after a signal to every process", run(descendants), "passed", "excused")


@pytest.fixture(scope="module")
def older(tmp_path_factory):
    """A build with an earlier version of process state, from this repository's history."""
    source = tmp_path_factory.mktemp("older")
    sh('git -C "$1" archive 20b9ba7 | tar -xC "$2"; make -sC "$2" build', BINARY.parents[1], source)
    return source / "bin" / "forkyard"


@pytest.mark.bug("TO-3", "after an upgrade: Incompatible")
def test_processes_survive_an_upgrade(cluster, older):
    with mock.patch.object(rig, "BINARY", older):
        box = keeper(cluster.start(), 1, 1)
    total = box.exec(ASK).stdout.strip()
    cluster.up.terminate()
    cluster.up.wait(120)
    expect("after an upgrade", verdict(cluster.start().sandbox(box.id).exec, ASK), total)


@pytest.mark.bug("TO-3", "beside a host that can read it: Incompatible")
def test_a_fork_goes_to_a_host_that_can_read_its_snapshot(cluster, older):
    with mock.patch.object(rig, "BINARY", older), keeper(cluster.start(), 1, 1) as box:
        snapshot = box.snapshot()
    cluster.add_host(wrapper=["sh", "-c", 'shift; exec "$0" "$@"', BINARY])
    for _ in range(16):
        cluster.yard.evict()  # or the host that has the data is preferred
        expect("beside a host that can read it", outcome(lambda: snapshot.fork()[0].exec(ASK)), "done")


@pytest.mark.bug("TO-7", "built again: Corrupt")
def test_a_build_does_not_lean_on_a_damaged_step(cluster):
    def packs():
        return {path for path in (cluster.dir / "store").rglob("*") if "packs" in path.parts and path.is_file()}

    def build(name):
        cluster.yard.build_image(name, dockerfile="FROM base\nRUN head -c 8M /dev/urandom >/data; sha1sum /data >/sum")

    def read(name):
        return verdict(lambda: cluster.yard.create(name).exec("sha1sum -c /sum"))

    cluster.start()
    before = packs()
    build("first")
    cluster.up.terminate()
    cluster.up.wait(120)
    shutil.rmtree(cluster.dir / "hosts/host0/cache")
    for path in packs() - before:
        if len(data := bytearray(path.read_bytes())) > 1 << 20:
            data[len(data) // 2] ^= 1
            path.write_bytes(data)
    cluster.start()
    control(read("first"), "Corrupt")
    build("second")
    expect("built again", read("second"), "/data: OK")


@pytest.mark.bug("CL-13", "when its gateway is killed: TimeoutException")
def test_e2b_does_not_call_a_killed_gateway_a_timeout(cluster):
    cluster.start()
    command = Sandbox.create().commands.run("sleep 99", background=True)
    os.kill(cluster.pid("gateway"), signal.SIGKILL)
    with pytest.raises(SandboxException) as raised:
        command.wait()
    got = "TimeoutException" if isinstance(raised.value, TimeoutException) else "another"
    expect("when its gateway is killed", got, "another")


@pytest.mark.bug("TK-13", "the old object's fork: lacks the file")
def test_e2b_does_not_fork_an_earlier_state_once_another_has_connected(yard):
    old = Sandbox.create()
    box = yard.sandbox(old.sandbox_id)
    earlier = box.snapshot()
    old.files.write("/tmp/prepared", "")
    control(old.fork()[0].files.exists("/tmp/prepared"), True)
    box.rollback(earlier)
    Sandbox.connect(old.sandbox_id)
    with contextlib.suppress(SandboxException):  # an error would do
        has = old.fork()[0].files.exists("/tmp/prepared")
        expect("the old object's fork", "has the file" if has else "lacks the file", "has the file")


@pytest.mark.bug("TK-6", "after the server's shutdown: .*ConnectionResetError")
def test_a_forwarded_client_can_send_after_its_server_has_shut_down(yard):
    server = """import socket
listener = socket.create_server(("127.0.0.1", 8000)); open("/ready", "w")
peer = listener.accept()[0]; peer.shutdown(socket.SHUT_WR)
print(peer.recv(99))"""
    box = yard.create("base")
    command = box.start(["python3", "-c", server])
    until(lambda: outcome(box.stat, "/ready") == "done", "the server", every=0.05)
    with box.forward(8000) as forward, socket.create_connection(("127.0.0.1", forward.port), 30) as client:
        control(client.recv(1), b"")
        client.sendall(b"late")
        expect("after the server's shutdown", verdict(command.wait), "b'late'")
