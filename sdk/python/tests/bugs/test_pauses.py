"""A preemption can save every sandbox, and what a sandbox does to itself is never called the cluster's fault."""

import time

import pytest

from .rig import background, begin, control, expect, outcome, until, verdict

pytestmark = pytest.mark.known


def saved(yard, program, how="pause"):
    box = yard.create("base")
    begin(box, program + "\nmidway()")
    return outcome(getattr(box, how))


CROWDED = """
server = socket.create_server(("127.0.0.1", 0), backlog=5)
clients = [socket.socket() for _ in range(20)]
for client in clients: client.setblocking(False); client.connect_ex(server.getsockname())"""
NETLINK = """
link = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 0)
link.send(struct.pack("IHHII4x", 20, 18, 0x301, 1, 0))"""
ANOTHER_REQUEST = """
link.send(struct.pack("IHHII4xi8x", 32, 18, 1, 2, 0, 1))"""

ACKNOWLEDGED = """
link = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 0)
link.send(struct.pack("IHHII4xi8x", 32, 18, 5, 1, 0, 1))"""


def refused(name, program, why):
    return pytest.param(program, id=name, marks=pytest.mark.bug("KN-4", f"a pause: Uncapturable: .*{why}"))


@pytest.mark.parametrize(
    "program",
    [
        refused("a traced child", "traced_child()", "trace"),
        pytest.param('master, slave = os.openpty(); os.write(master, b"\\x13")', id="a stopped terminal"),
        pytest.param(CROWDED, id="a full listen queue"),
        pytest.param(NETLINK, id="an unread netlink reply"),
        refused("two netlink replies", NETLINK + ANOTHER_REQUEST, "netlink"),
        refused("a netlink reply and its acknowledgement", ACKNOWLEDGED, "netlink"),
        pytest.param('os.mkdir("/dev/.shm/d")', id="a directory in shm"),
    ],
)
def test_an_ordinary_state_can_be_paused(yard, program):
    expect("a pause", saved(yard, program), "done")


def test_a_pipeline_that_waits_in_splice_can_be_paused(yard):
    # The child waits in splice with the pipe's lock, and the parent waits for that lock.
    program = """
a, b = socket.socketpair()
r, w = os.pipe()
if os.fork() == 0: os.splice(b.fileno(), w, 4096)
time.sleep(0.5); open("/ready", "w"); os.read(r, 1)"""
    box = yard.create("base")
    begin(box, program)
    time.sleep(0.5)
    expect("a pause", outcome(box.pause), "done")


FULL_ADDRESS_SPACE = """
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_long, [ctypes.c_long] * 6
size = 1 << 46
while size >= 1 << 32:
    if libc.mmap(0, size, 0, 0x4022, -1, 0) == -1: size >>= 1  # PROT_NONE; private, anonymous, no reserve"""


@pytest.mark.parametrize(
    "program",
    ['os.ftruncate(os.memfd_create("x"), 7 << 60)', FULL_ADDRESS_SPACE],
    ids=["a huge memfd", "a full address space"],
)
def test_a_sandbox_cannot_earn_unavailable(yard, program):
    expect("a snapshot", saved(yard, program, "snapshot").partition(":")[0], "done", "Uncapturable", "LimitExceeded")


SEGMENTS = """
#include <string.h>
#include <sys/shm.h>
int main() { for (;;) { char *p = shmat(shmget(0, 1 << 16, 0600), 0, 0); memset(p, 1, 1 << 16); shmdt(p); } }
"""


def test_a_sandbox_cannot_earn_a_loss(yard):
    box = yard.create("base", memory_mb=64)
    control(verdict(box.exec, "tail /dev/zero"), "OutOfMemory")
    box.write("/fill.c", SEGMENTS)
    box.exec("gcc -static -o /fill /fill.c")
    for command in ["for i in $(seq 50); do /fill & done; wait", *[["/fill"]] * 20]:
        got = outcome(box.exec, command, timeout=30)
        assert not got.startswith("SandboxLost"), f"past its own limit: {got}"


def test_a_pause_by_label_passes_over_the_destroyed(cluster):
    yard = cluster.start(hosts=2)
    snapshot = yard.create("base").snapshot()

    def preempt(run, finished):
        children = snapshot.fork(48, labels={"run": run})
        finishing = background(lambda: [child.destroy() for child in children[:finished]])
        got = outcome(yard.pause, labels={"run": run})
        finishing.result()
        return got

    control(preempt("calm", 0), "done")
    for run in range(3):
        expect("while rollouts finish", preempt(str(run), 24), "done")


def test_a_pause_by_label_includes_forks_made_during_it(cluster):
    yard, run = cluster.start(hosts=2), {"run": "r"}
    small = yard.create("base", memory_mb=256, labels=run, host="host0")
    snapshot = small.snapshot()
    large = yard.create("base", memory_mb=512, labels=run, host="host1")
    large.exec("head -c 400M /dev/urandom >/data")  # so that the pause takes a moment
    pause = background(yard.pause, labels=run, hold=True)
    until(lambda: small.info().state == "paused", "the first to be paused")
    in_time = outcome(snapshot.fork, host="host0") == "done" and not pause.done()
    pause.result()
    live = [info.id for info in yard.sandboxes(labels=run) if info.state != "paused"]
    expect("unsaved after the pause", live if in_time else [], [])
