"""A host that is short of something goes on serving, refuses what it cannot take, and survives its sandboxes."""

import base64
import contextlib
import os
import re
import socket
import statistics
import struct
import time
import urllib.parse
import urllib.request
from pathlib import Path

import pytest

from forkyard import Interrupted

from .rig import PYTHON, answer, background, begin, compile_c, control, expect, outcome, until, verdict

pytestmark = [pytest.mark.known, pytest.mark.timeout(600)]

GROW = """
heap = []
for _ in range(%d): heap.append(b"x" * (1 << 20)); time.sleep(0.01)
"""


def bystander_and_siblings(yard):
    bystander = yard.create("base", memory_mb=256)
    bystander.exec("python3 -c 'import time; time.sleep(1000)' &>/dev/null &")
    return bystander, yard.create("base", memory_mb=256).snapshot().fork(3)


def test_debuggers_that_fill_a_host_do_not_freeze_it(cluster):
    program = "import ctypes, os, time\nif child := os.fork(): os.waitpid(child, 0)\n"
    program += "ctypes.CDLL(None).ptrace(0, 0, 0, 0)" + GROW % 165 + "time.sleep(1000)"
    bystander, siblings = bystander_and_siblings(cluster.start(memory="1GiB"))
    for box in siblings:
        box.exec(f"python3 -c '{program}' &>/dev/null &")
    time.sleep(15)
    got = answer(background(verdict, bystander.exec, "echo fine", timeout=5), 60)
    expect("beside three debuggers", got, "fine", "excused")


def test_commands_that_cannot_be_captured_and_fill_a_host_still_end(cluster):
    program = """import ctypes, threading, time
def own_descriptors(): ctypes.CDLL(None).unshare(0x400); time.sleep(1000)  # CLONE_FILES
threading.Thread(target=own_descriptors, daemon=True).start()"""
    program += GROW % 200 + "time.sleep(1)"
    _, siblings = bystander_and_siblings(cluster.start(memory="1GiB"))
    for call in [background(verdict, box.exec, ["python3", "-c", program], timeout=20) for box in siblings]:
        assert answer(call, 90) != "no answer", "with a timeout of 20 s: no answer"


def test_a_host_that_is_far_behind_refuses_groups(cluster):
    server = """mkfifo /in /out; python3 -c '
import hashlib, os, time
heap = None
while True:
    open("/in").read()
    heap = heap or bytearray(os.urandom(24 << 20))
    began = time.process_time()
    while time.process_time() - began < 0.3: hashlib.sha1(heap)
    open("/out", "w").close()' &>/dev/null &"""
    cluster.on_two_cores()
    cluster.volume("hosts", 8000)
    yard = cluster.start(memory="1GiB")
    parent = yard.create("base", memory_mb=128)
    parent.exec(server)
    task, waits, rollouts, over = parent.snapshot(), [0], [], time.monotonic() + 150

    def rollout(box):
        while time.monotonic() < over:
            try:
                waits.append(box.exec("echo >/in; cat /out").stalled)
            except Interrupted as error:
                waits.append(error.stalled)
            time.sleep(1)

    while len(rollouts) < 128 and time.monotonic() < over:
        admitted = outcome(lambda: rollouts.extend(background(rollout, box) for box in task.fork(8))) == "done"
        wait = statistics.median(waits[-9:])
        far_behind = wait > 8 and len(rollouts) > 72  # their heaps are then three times the sandboxes' memory
        assert not (admitted and far_behind), f"commands wait {wait:.0f} s, and a new group is admitted"
        time.sleep(5)


#: Attaching to init is refused, but the host holds the sandbox's gate for up to 100 ms over each try.
PILE = """
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
enum { BATCH = 100, STACK = 16384 };
static char stacks[BATCH][STACK];
static int ask(void *_) { return syscall(SYS_ptrace, PTRACE_ATTACH, 1, 0, 0); }
static void *keep_asking(void *_) { sleep(1); for (;;) ask(0); }
int main() {
    pthread_t t;
    for (int i = 0; i < 800; i++) pthread_create(&t, 0, keep_asking, 0);
    for (sleep(2);;) {
        int pids[BATCH], flags = CLONE_VM | CLONE_FILES | CLONE_FS | SIGCHLD;
        for (int i = 0; i < BATCH; i++) pids[i] = clone(ask, stacks[i] + STACK, flags, 0);
        usleep(3000);
        for (int i = 0; i < BATCH; i++) if (pids[i] > 0) kill(pids[i], SIGKILL);
        while (wait(0) > 0) {}
    }
}
"""


def test_notices_of_killed_callers_do_not_pile_up(cluster):
    box = cluster.start("--monitor").create("base", memory_mb=256)
    compile_c(box, "pile", PILE)
    box.exec("/pile &>/dev/null &")
    time.sleep(15)
    line = next(line for line in cluster.log("host0").splitlines() if "monitoring" in line and "daemon" in line)
    address = re.search(r"127\.0\.0\.1:\d+", line)[0]
    with urllib.request.urlopen(f"http://{address}/debug/pprof/goroutine?debug=1", timeout=60) as page:
        count = int(re.search(rb"total (\d+)", page.read())[1])
    assert count < 5000, f"the daemon has {count} goroutines, for at most 1,024 threads"


TABLES = """
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int main() {
    size_t size = 32 << 20, span = (150L << 20) / 4096 << 21;  // 150 MiB of page tables
    char *h = mmap(0, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    for (size_t i = 0; i < size / 4; i++) ((int *)h)[i] = rand();
    fclose(fopen("/ready", "w"));
    while (access("/go", F_OK)) usleep(50000);
    h = mremap(h, size, size + span, MREMAP_MAYMOVE);
    for (size_t o = size; h != MAP_FAILED && o < size + span; o += 2 << 20) *(volatile char *)(h + o);
    fclose(fopen("/done", "w"));
    pause();
}
"""


def test_siblings_page_tables_lose_no_sandbox(cluster):
    with cluster.start().create("base", memory_mb=1300) as parent:
        compile_c(parent, "tables", TABLES)
        parent.exec("/tables &>/dev/null & until [ -e /ready ]; do sleep 0.1; done")
        snapshot = parent.snapshot()

    def ends(count):
        script = "touch /go; until [ -e /done ]; do sleep 0.2; done"
        with snapshot.fork(count) as boxes:
            calls = [background(outcome, box.exec, script, timeout=100) for box in boxes]
            # A deadline stands still while its command waits for a core, and for as long again for the pager.
            return {answer(call, 300).partition(":")[0] for call in calls}

    control(ends(1), {"done"})
    # Siblings that outgrow their host together may be interrupted.
    expect("of 16 siblings", ends(16) & {"SandboxLost", "no answer"}, set())


def test_a_websocket_ends_with_its_client(cluster):
    box = cluster.start().create("base")
    begin(box, 'server = socket.create_server(("127.0.0.1", 8000), backlog=64); midway()')
    url = urllib.parse.urlparse(os.environ["FORKYARD_URL"])
    request = (
        f"GET /dial/{box.id}/8000 HTTP/1.1\r\nHost: {url.netloc}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        f"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {base64.b64encode(bytes(16)).decode()}\r\n"
        f"Authorization: Bearer {os.environ['FORKYARD_API_KEY']}\r\n\r\n"
    )

    def descriptors():
        return len(os.listdir(f"/proc/{cluster.pid('gateway')}/fd"))

    def left_after(frames):
        before = descriptors()
        for _ in range(16):
            with socket.create_connection((url.hostname, url.port)) as client:
                client.sendall(request.encode())
                control(client.recv(4096).split()[1], b"101")
                client.settimeout(0.5)
                with contextlib.suppress(OSError):
                    for _ in range(frames):
                        client.sendall(b"\x82\xfe\x80\x00" + bytes(4 + 0x8000))
                client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        for _ in range(45):
            if descriptors() - before < 8:
                return "gone"
            time.sleep(1)
        return f"{descriptors() - before} of 16 are left after 45 s"

    control(left_after(1), "gone")
    expect("with unread data", left_after(2000), "gone")


@pytest.mark.bug("KN-37", r"it has written \d+ MiB, for a store of 400", sometimes=True)
def test_a_fast_writer_is_held_within_the_capacity(cluster):
    box = cluster.start("--capacity", "400MiB").create("base")
    box.exec("(for i in 1 2 3 4; do dd if=/dev/zero of=/out$i bs=1M count=150 & done; wait; >/done) &>/dev/null &")
    until(lambda: box.info().usage.held or outcome(box.stat, "/done") == "done", "the writer to stop", every=0.2)
    written = box.info().usage.disk_bytes >> 20
    assert written <= 400, f"it has written {written} MiB, for a store of 400"


def test_a_command_that_is_held_for_a_full_store_is_decided(cluster):
    box = cluster.start("--capacity", "1000MiB").create("base")
    script = "for i in $(seq 120); do head -c 10M /dev/urandom >>/out; sleep 0.1; done"
    assert answer(background(outcome, box.exec, script), 200) != "no answer", "after three minutes: no answer"


@pytest.mark.bug("KN-45", "beside a stranger of the same id: ETOOMANYREFS")
def test_sandboxes_share_no_count_of_a_high_user_id(yard):
    send = """os.setuid(1_234_567); resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))
a, b = socket.socketpair()
print(error_of(lambda: [socket.send_fds(a, [b"x"], [0] * 60) for _ in range(2)] and "sent"), flush=True)
"""
    box, stranger = yard.create("base"), yard.create("base")
    control(verdict(box.exec, ["python3", "-c", PYTHON + send]), "sent")
    next(iter(stranger.start(["python3", "-c", PYTHON + send + "time.sleep(999)"])))
    expect("beside a stranger of the same id", verdict(box.exec, ["python3", "-c", PYTHON + send]), "sent")


def test_writes_that_wait_do_not_fill_the_daemon(cluster):
    volume = cluster.volume("hosts", 3000)
    box = cluster.start(memory="4GiB").create("base", memory_mb=128)
    status = Path(f"/proc/{cluster.part('host0', 'daemon')}/status")

    def held():
        return int(re.search(r"RssAnon:\s+(\d+)", status.read_text())[1]) >> 10

    volume.fill(leaving_mib=300)
    time.sleep(2)  # for the host to notice, and hold its writers
    before, data, most = held(), bytes(3 << 20), 0
    for i in range(250):
        background(box.write, f"/file{i}", data)
    for _ in range(100):
        time.sleep(0.1)
        most = max(most, held() - before)
    assert most < 500, f"the daemon holds {most} MiB more"


def test_waiting_for_neighbours_that_refuse_to_be_parked_is_not_scored(cluster):
    yard = cluster.start(hosts=2)
    box, *neighbours = [yard.create("base", memory_mb=1024, host="host0") for _ in range(4)]
    for neighbour in neighbours:
        begin(neighbour, 'x = b"x" * (330 << 20); libc.ptrace(0, 0, 0, 0); midway()')
    time.sleep(5)
    grow = ["timeout", "4", "python3", "-c", "x = b'x' * (600 << 20); print('done')"]
    expect(
        "beside three that are traced", answer(background(verdict, box.exec, grow, timeout=10), 75), "done", "excused"
    )
