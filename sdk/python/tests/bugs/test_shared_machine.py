"""What the sandboxes of a machine share is enough for all of them. No test here uses any of it up."""

import contextlib
import fcntl
import os
import re
import time
from pathlib import Path

import pytest

from .rig import (
    CLONE_NEWNS,
    PYTHON,
    Volume,
    answer,
    background,
    begin,
    compile_c,
    control,
    expect,
    libc,
    outcome,
    repeating,
    sh,
    verdict,
)

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]


def test_the_machine_has_the_terminals_that_its_sandboxes_may_open(yard):
    """Adds up what each is allowed, and opens none."""
    boxes = yard.create("base", memory_mb=32).snapshot().fork(64)
    mounts = [box.exec("grep devpts /proc/mounts").stdout for box in boxes]
    allowed = sum(int(re.search(r"max=(\d+)", line)[1]) for line in mounts)
    most, reserved = (int(Path("/proc/sys/kernel/pty", name).read_text()) for name in ("max", "reserve"))
    there = most - reserved
    assert allowed <= there, f"{len(boxes)} sandboxes may have {allowed} terminals, of the machine's {there}"


def test_a_sandbox_keeps_the_limit_that_stops_a_core_helper(cluster):
    """The kernel starts the helper under any limit but 1. Only this cluster reads the pattern, and nothing crashes."""
    pattern = cluster.top / "core_pattern"
    pattern.write_text("|/bin/false\n")
    control(libc.unshare(CLONE_NEWNS), 0)
    sh('mount --make-rprivate /; mount --bind "$1" /proc/sys/kernel/core_pattern', pattern)
    cluster.cleanup.callback(sh, "umount /proc/sys/kernel/core_pattern")
    box = cluster.start().create("base")
    show = "print(resource.getrlimit(resource.RLIMIT_CORE)[%d])"
    control(verdict(box.exec, ["python3", "-c", PYTHON + show % 1]), "1")
    lower = "libc.setrlimit(resource.RLIMIT_CORE, bytes(16)); "
    expect("its limit on core files", verdict(box.exec, ["python3", "-c", PYTHON + lower + show % 0]), "1")


@pytest.mark.bug("KN-45", "with a limit of 64 MiB: holds 192 MiB", sometimes=True)  # cgroup v2 charges them
def test_tcp_buffers_count_against_the_memory_limit(yard):
    program = """
server, pairs, held = socket.create_server(("127.0.0.1", 0)), [], 0
while held < 192 << 20 and len(pairs) < 400:
    pairs.append((sender := socket.create_connection(server.getsockname()), server.accept()))
    sender.setblocking(False)
    while (sent := error_of(lambda: sender.send(bytes(1 << 16)))) != "EAGAIN": held += sent
time.sleep(3)
print("holds 192 MiB" if held >= 192 << 20 else "held back")"""
    seen = verdict(yard.create("base", memory_mb=64).exec, ["python3", "-c", PYTHON + program])
    expect("with a limit of 64 MiB", seen, "held back", "OutOfMemory")


@pytest.mark.bug("KN-45", "beside greedy neighbours: Refused")
def test_greedy_captures_leave_room_for_a_neighbours_park(cluster):
    yard = cluster.start(memory="1GiB", patience=5)

    def with_full_pipes(mib):
        program = f"""
for _ in range({mib}):
    fcntl.fcntl(pipe := os.pipe()[1], fcntl.F_SETPIPE_SZ, 1 << 20); os.write(pipe, bytes(1 << 20))
open("/ready", "w"); signal.pause()"""
        begin(box := yard.create("base", memory_mb=128), program)
        return box

    neighbour = with_full_pipes(6)
    control(outcome(neighbour.park), "done")
    neighbour.start("while sleep 0.1; do :; done")
    for mib in (32, 32, 32, 32, 16, 16, 8, 8, 4, 4):
        if outcome((greedy := with_full_pipes(mib)).park) != "done":
            greedy.destroy()
    expect("beside greedy neighbours", outcome(neighbour.park), "done")


@pytest.mark.bug("KN-45", r"the second capture took \d+ s")
def test_a_hostile_program_is_searched_only_once(yard):
    box = yard.create("base")
    compile_c(box, "hostile", 'asm(".text; .fill 8388608, 2, 0x050f"); int main() { pause(); }')
    box.exec("/hostile &>/dev/null & until pgrep -x hostile; do sleep 0.02; done")
    print(outcome(box.snapshot))
    began = time.monotonic()
    print(outcome(box.snapshot))
    took = time.monotonic() - began
    assert took < 2, f"the second capture took {took:.0f} s"


@pytest.mark.bug("KN-45", "a call had no answer in 10 s", sometimes=True)
def test_a_fork_bomb_does_not_hold_up_calls_to_its_sandbox(cluster):
    cluster.on_two_cores()
    box = cluster.start(patience=5).create("base", memory_mb=512)
    compile_c(box, "bomb", "int main() { long end = time(0) + 30; for (sleep(1); time(0) < end;) fork(); }")
    box.exec("/bomb &>/dev/null &")
    for _ in range(10):
        time.sleep(1)
        assert answer(background(outcome, box.exec, ["true"]), 10) != "no answer", "a call had no answer in 10 s"


@contextlib.contextmanager
def slowed(volume):
    """Lets writes through for a moment, ten times a second. So a write waits long only behind others.

    The volume must be in memory. Each freeze syncs what is beneath it many times, which on a busy disk takes seconds.
    """
    freeze, thaw = 0xC0045877, 0xC0045878  # FIFREEZE, FITHAW
    fd = os.open(volume.at, os.O_RDONLY)

    def step():
        fcntl.ioctl(fd, freeze)
        time.sleep(0.1)
        fcntl.ioctl(fd, thaw)
        time.sleep(0.002)

    try:
        with repeating(step):
            yield
    finally:
        os.close(fd)


def test_a_host_that_parks_to_a_slow_disk_keeps_its_lease(cluster):
    beneath = cluster.volume("../beneath", 4200, in_memory=True)
    cluster.cleanup.enter_context(contextlib.closing(Volume(beneath.at / "image", cluster.dir, 4000, "discard")))
    yard = cluster.start(memory="3GiB")
    boxes = [yard.create("base", memory_mb=256) for _ in range(8)]
    for box in boxes:
        begin(box, 'heap = os.urandom(160 << 20); open("/ready", "w"); signal.pause()')
    sh('sync -f "$1"', cluster.dir)

    def lease():
        return "the host has fenced itself" if "freezing its" in cluster.log("host0") else "kept"

    with slowed(beneath):
        time.sleep(10)
        control(lease(), "kept")
        for box in boxes:
            background(outcome, box.park)
        for _ in range(60):
            time.sleep(1)
            expect("while it parks its sandboxes", lease(), "kept")


@pytest.mark.bug("KN-45", "a Dockerfile of 30,000 ARGs: no answer", sometimes=True)
def test_a_dockerfile_of_many_variables_does_not_keep_a_gateway_busy(cluster):
    yard = cluster.start()

    def build(count):
        dockerfile = "FROM base\n" + "".join(f"ARG A{i}=x\n" for i in range(count))
        return answer(background(outcome, yard.build_image, "it", dockerfile=dockerfile), 20).partition(":")[0]

    control(build(1000), "done")
    expect("a Dockerfile of 30,000 ARGs", build(30000), "done", "Invalid", "LimitExceeded")
