"""What an operator does, to a host, a gateway or the whole cluster, loses no state in silence and is not scored."""

import contextlib
import os
import shutil
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path
from unittest import mock
from urllib.parse import urlsplit

import pytest
from e2b import Sandbox, SandboxException, Template, TimeoutException

from . import rig
from .rig import ASK, BINARY, children, control, expect, keeper, outcome, sh, until, verdict

pytestmark = [pytest.mark.known, pytest.mark.timeout(900)]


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


@pytest.mark.parametrize("how", ["&", "start", "& and a pause"])
def test_a_job_that_is_busy_while_its_host_is_shut_down_is_not_scored(cluster, how):
    job = "touch /began; python3 -c 'import time\nwhile time.process_time() < 3: pass'; echo built >/result"
    yard = cluster.start()

    def run(fault):
        box = yard.create("base")
        if how == "start":
            box.start(job)
        else:
            box.exec(f"({job}) &>/dev/null &")
        box.exec("until [ -e /began ]; do sleep 0.02; done")
        fault()
        time.sleep(10)
        if "pause" in how:
            box.pause()
            box.resume()
        return verdict(box.exec, "cat /result")

    control(run(lambda: None), "built")
    got = run(lambda: os.kill(cluster.pid("host0"), signal.SIGTERM))
    expect("after its host was shut down", got, "built", "excused")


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


def build_of(commit):
    """A build from this repository's history."""
    script = Path(__file__).parents[4] / "scripts" / "released.sh"
    return Path(subprocess.check_output([script, commit], text=True).strip()) / "bin" / "forkyard"


def test_processes_survive_an_upgrade(cluster):
    with mock.patch.object(rig, "BINARY", build_of("20b9ba74")):  # which has an earlier version of process state
        box = keeper(cluster.start(), 1, 1)
    total = box.exec(ASK).stdout.strip()
    cluster.up.terminate()
    cluster.up.wait(120)
    expect("after an upgrade", verdict(cluster.start().sandbox(box.id).exec, ASK), total)


def test_a_fork_goes_to_a_host_that_can_read_its_snapshot(cluster):
    with mock.patch.object(rig, "BINARY", build_of("7865d2df")), keeper(cluster.start(), 1, 1) as box:
        snapshot = box.snapshot()

    def fork(**limits):
        return outcome(lambda: snapshot.fork(**limits)[0].exec(ASK))

    control(fork(memory_mb=2500), "done")
    cluster.add_host("--memory", "4GiB", wrapper=["sh", "-c", 'shift; exec "$0" "$@"', BINARY])
    until(lambda: all(host.load.memory_limit for host in cluster.yard.status().hosts), "both reports", every=0.2)
    for limits in [{}] * 16 + [{"memory_mb": 2500}]:  # the first may all stay at home; the last prefers the larger host
        cluster.yard.evict()
        expect("beside a host that can read it", fork(**limits), "done")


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


@pytest.mark.bug("CL-13", "when its gateway hangs: TimeoutException")
def test_e2b_does_not_call_a_hung_gateway_a_timeout(cluster):
    cluster.start()
    box = Sandbox.create()
    control(box.commands.run("sleep 1", timeout=6).exit_code, 0)
    command = box.commands.run("sleep 1", background=True, timeout=6)
    with rig.stopped(cluster.pid("gateway")), pytest.raises(SandboxException) as raised:
        command.wait()
    got = "TimeoutException" if isinstance(raised.value, TimeoutException) else "another"
    expect("when its gateway hangs", got, "another")


def test_e2b_does_not_call_a_long_hold_a_timeout(yard):
    """GK-1, CL-13. The SDK's default is 60 s."""
    box = Sandbox.create()
    yard.pause([box.sandbox_id], hold=True)
    with pytest.raises(SandboxException) as raised:
        box.files.exists("/", request_timeout=6)
    got = "TimeoutException" if isinstance(raised.value, TimeoutException) else "another"
    expect("after its request_timeout", got, "another")


def test_an_e2b_template_keeps_the_start_command_of_its_base(yard):
    def served(template, name):
        Template.build(template, name)
        with Sandbox.create(name) as box:
            return box.commands.run("curl -so /dev/null localhost:8000 && echo -n a server || echo -n no server").stdout

    server = Template().from_base_image().set_start_cmd("python3 -m http.server 8000", "curl -s localhost:8000")
    control(served(server, "server"), "a server")
    expect(
        "in the template built on it", served(Template().from_template("server").run_cmd("true"), "more"), "a server"
    )


def test_a_sandbox_earns_no_excuse_by_delaying_its_commands_start(yard):
    lease = """import fcntl, os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO]); time.sleep(1)
fcntl.fcntl(os.open("/usr/bin/bash", os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK); open("/leased", "w")
signal.sigwait([signal.SIGIO]); time.sleep(1.5)"""
    box = Sandbox.create()
    box.commands.run(f"cp -p /usr/bin/bash /b; mv /b /usr/bin/bash; python3 -c '{lease}' &>/dev/null &", user="root")
    until(lambda: box.files.exists("/leased"), "the lease", every=0.05)
    with pytest.raises(SandboxException) as raised:
        box.commands.run("sleep 100", timeout=6)
    got = "a timeout" if isinstance(raised.value, TimeoutException) else "excused"
    expect("after it has delayed its own start", got, "a timeout")


@pytest.mark.parametrize("client", ["ours", "e2b"])
def test_an_outage_of_etcd_uses_up_no_time_to_live(cluster, client):
    yard, theirs = cluster.start(), Sandbox.create(timeout=12)
    cluster.fence("host0", 10)
    time.sleep(2)  # for the janitor
    try:
        theirs.set_timeout(60) if client == "e2b" else yard.sandbox(theirs.sandbox_id).update(ttl=60)
    except Exception as error:
        expect("its renewal", type(error).__name__, "done")
    assert theirs.commands.run("echo on").stdout == "on\n"


def test_e2b_does_not_fork_an_earlier_state_once_another_has_connected(yard):
    old = Sandbox.create()
    box = yard.sandbox(old.sandbox_id)
    earlier = box.snapshot()
    old.files.write("/tmp/prepared", "")
    control(old.fork()[0].files.exists("/tmp/prepared"), True)
    box.rollback(earlier)
    with contextlib.suppress(SandboxException):
        Sandbox.connect(old.sandbox_id)
    with contextlib.suppress(SandboxException):  # an error would do
        has = old.fork()[0].files.exists("/tmp/prepared")
        expect("the old object's fork", "has the file" if has else "lacks the file", "has the file")


@contextlib.contextmanager
def forwarded(box, port, by):
    """Yields the local port."""
    if by == "the SDK":
        with box.forward(port) as forward:
            yield forward.port
        return
    with subprocess.Popen([BINARY, "forward", box.id, f"0:{port}"], stdout=subprocess.PIPE, text=True) as cli:
        try:
            yield int(cli.stdout.readline().rpartition(":")[2])
        finally:
            cli.terminate()


@pytest.mark.parametrize("by", ["the SDK", "the command line"])
def test_a_forwarded_client_can_send_after_its_server_has_shut_down(yard, by):
    server = """import socket
listener = socket.create_server(("127.0.0.1", 8000)); open("/ready", "w")
peer = listener.accept()[0]; peer.shutdown(socket.SHUT_WR)
print(peer.makefile("rb").read())"""
    box = yard.create("base")
    command = box.start(["python3", "-c", server])
    until(lambda: outcome(box.stat, "/ready") == "done", "the server", every=0.05)
    with forwarded(box, 8000, by) as port, socket.create_connection(("127.0.0.1", port), 30) as client:
        control(client.recv(1), b"")
        client.sendall(b"late")
        client.shutdown(socket.SHUT_WR)
        expect("after the server's shutdown", verdict(command.wait), "b'late'")


@pytest.mark.parametrize("kind", ["plain", "answered", "upgraded"])
def test_e2b_passes_on_the_reset_of_an_upload_to_a_port(yard, kind):
    server = """import socket
listener = socket.create_server(("", 8000)); open("/tmp/ready", "w")
peer = listener.accept()[0]
if b"/answered" in (head := peer.recv(4096)):
    peer.sendall(b"HTTP/1.1 200 OK\\r\\nContent-Length: 9\\r\\n\\r\\npart")
elif b"Upgrade" in head:
    peer.sendall(b"HTTP/1.1 101 Switching Protocols\\r\\nConnection: Upgrade\\r\\nUpgrade: x\\r\\n\\r\\n")
try:
    while peer.recv(9999): open("/tmp/begun", "w")
    print("a clean end")
except ConnectionResetError: print("a reset")"""
    box, gateway = Sandbox.create(), urlsplit(os.environ["E2B_API_URL"])
    box.files.write("/tmp/server.py", server)
    command = box.commands.run("python3 /tmp/server.py", background=True)
    until(lambda: box.files.exists("/tmp/ready"), "the server", every=0.05)
    headers = f"Host: {box.get_host(8000)}\r\ne2b-traffic-access-token: {box.traffic_access_token}"
    with socket.create_connection((gateway.hostname, gateway.port), 30) as client:
        if kind == "upgraded":
            client.sendall(f"GET / HTTP/1.1\r\n{headers}\r\nConnection: Upgrade\r\nUpgrade: x\r\n\r\n".encode())
            control(client.recv(12), b"HTTP/1.1 101")
            client.sendall(bytes(10000))
        else:
            head = f"POST /{kind} HTTP/1.1\r\n{headers}\r\nContent-Length: 50000\r\n\r\n"
            client.sendall(head.encode() + bytes(10000))
        until(lambda: box.files.exists("/tmp/begun"), "the upload", every=0.05)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    expect("after its client's reset", command.wait().stdout.strip(), "a reset")


@pytest.mark.parametrize("by", ["upload", "cp"])
def test_an_upload_does_not_go_through_a_sandboxs_link_to_a_directory(yard, tmp_path, by):
    (tmp_path / "expected").mkdir()
    (tmp_path / "expected/out").write_text("42")

    def run(agent):
        box = yard.create("base")
        box.exec(f"mkdir /app /tests; {agent}")
        if by == "upload":
            box.upload(tmp_path, "/tests")
        else:
            sh('"$1" cp "$2/expected" "$3:/tests"', BINARY, tmp_path, box.id)
        return verdict(
            box.exec, "cmp -s /app/out /tests/expected/out && echo wrote the answer || cat /tests/expected/out"
        )

    control(run("true"), "42")
    expect("through a link, the tests' upload", run("ln -s /app /tests/expected"), "42")


@pytest.mark.parametrize("hosts", ["kept", "new"])
def test_a_backup_of_etcd_and_the_store_together_rolls_nothing_back_in_silence(cluster, hosts):
    def restart(script):
        cluster.up.terminate()
        cluster.up.wait(120)
        sh(f'cd "$1"; {script}', cluster.dir)
        cluster.start("--listen", address)

    box = cluster.start().create("base")
    address = urlsplit(os.environ["FORKYARD_URL"]).netloc
    box.write("/step", "1")
    box.pause()
    restart("cp -a etcd store ..")
    box.write("/step", "2")
    box.pause()
    restart("rm -r etcd store; mv ../etcd ../store ." + "; rm -r hosts" * (hosts == "new"))
    if hosts == "new":  # nothing but the operator is left to tell
        control(cluster.cli("fsck", "--restored").returncode, 0)
    expect("after both were restored", verdict(box.exec, "cat /step"), "excused")


def test_a_rollback_to_damaged_memory_keeps_the_sandboxs_state(cluster):
    def packs():
        return {path for path in (cluster.dir / "store").rglob("*") if "packs" in path.parts and path.is_file()}

    yard = cluster.start(hosts=2)
    source, before = yard.create("base", host="host0"), packs()
    source.start(["python3", "-c", "import time; time.sleep(999)"])
    time.sleep(1)
    snapshot = source.snapshot()
    for path in packs() - before:  # the manifest is at the end
        data = path.read_bytes()
        path.write_bytes(bytes(len(data) * 3 // 4) + data[len(data) * 3 // 4 :])
    box = yard.create("base", host="host1")
    box.write("/mine", "kept")
    control(outcome(box.rollback, snapshot).split(":")[0], "Corrupt")
    expect("after a rollback that failed", verdict(box.exec, "cat /mine"), "kept")
