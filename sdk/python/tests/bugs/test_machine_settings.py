"""What a sandbox meets on a machine whose settings or limits are not the usual ones."""

import re
import sys
import threading
import time

import pytest

from forkyard import Interrupted

from .rig import (
    CLONE_NEWNS,
    PYTHON,
    answer,
    background,
    begin,
    control,
    expect,
    libc,
    outcome,
    sh,
    until,
    verdict,
)
from .test_failing_disk import DATA_MIB

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]


def core_pattern(cluster, text):
    """Returns a file that only this cluster takes for the setting. The kernel's own is the whole machine's.

    So no test here can have a core handed to the host. Each looks at what the kernel would go by, and nothing crashes.
    """
    pattern = cluster.top / "core_pattern"
    pattern.write_text(text)
    control(libc.unshare(CLONE_NEWNS), 0)
    sh('mount --make-rprivate /; mount --bind "$1" /proc/sys/kernel/core_pattern', pattern)
    cluster.cleanup.callback(sh, "umount /proc/sys/kernel/core_pattern")
    return pattern


def test_a_core_helper_that_is_set_after_the_start_is_kept_from_sandboxes(cluster):
    """The kernel starts the helper under any limit but 1."""
    program = "libc.setrlimit(resource.RLIMIT_CORE, bytes(16)); print(resource.getrlimit(resource.RLIMIT_CORE)[0])"
    pattern = core_pattern(cluster, "core\n")
    yard = cluster.start(patience=5)
    pattern.write_text("|/bin/false\n")
    got = verdict(lambda: yard.create("base", queue=5).exec(["python3", "-c", PYTHON + program]))
    expect("its limit on core files", got, "1", "excused")


def test_a_socket_that_takes_cores_is_kept_from_sandboxes(cluster):
    """The kernel sends a socket the core of every process that can be dumped, whatever its limit."""
    program = 'print("can be dumped" if libc.prctl(3) else "cannot")'  # PR_GET_DUMPABLE
    core_pattern(cluster, "@/run/cores.socket\n")
    yard = cluster.start(patience=5)
    got = verdict(lambda: yard.create("base", queue=5).exec(["python3", "-c", PYTHON + program]))
    expect("its programs", got, "cannot", "excused")


@pytest.mark.bug("HO-9", "beside 2,000 threads: EAGAIN")
def test_a_bystanders_fork_succeeds_beside_neighbours_threads(cluster):
    threads = """import threading, time
threading.stack_size(64 << 10)
try:
    for _ in range(1000): threading.Thread(target=time.sleep, args=(1000,)).start()
except RuntimeError: pass
open("/ready", "w")"""
    program = 'midway(); print(error_of(lambda: [subprocess.Popen(["sleep", "1"]) for _ in range(16)] and "passed"))'
    yard = cluster.start(memory="1GiB")
    cluster.add_host("--processes", "2000")  # so that two neighbours, each within its limit, are enough
    box, *neighbours = [yard.create("base", memory_mb=128, host="host1") for _ in range(3)]
    command = begin(box, program)
    for neighbour in neighbours:
        neighbour.write("/threads.py", threads)
        start = "python3 /threads.py &>/dev/null & until [ -e /ready ]; do :; done"
        answer(background(outcome, neighbour.exec, start), 30)
    box.write("/go", "")
    try:
        result = box.command(command).wait()
    except Interrupted as error:
        result = error.result
    expect("beside 2,000 threads", result.stdout.strip(), "passed")


#: Runs its arguments under a filter that answers perf_event_open with ENOSYS, as a kernel without it does.
WITHOUT_PERF = """
rules = (0x20, 0, 0, 0), (0x15, 0, 1, 298), (6, 0, 0, 0x50000 | errno.ENOSYS), (6, 0, 0, 0x7FFF0000)
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
assert libc.prctl(22, 2, struct.pack("HP", len(rules), ctypes.addressof(code)), 0, 0) == 0
os.execv(sys.argv[1], sys.argv[1:])"""


def may_have_been_muted(since):
    """Reports whether the kernel has printed a disk's error since then, or its log no longer reaches back so far."""
    records = re.findall(r"(?m)^<\d+>\[ *([\d.]+)\](.*)", sh("dmesg --raw | tr -cd '\\n -~'"))
    return float(records[0][0]) > since or any(float(at) > since and " error, dev " in text for at, text in records)


WITHOUT_LOG = "unshare", "--mount", "sh", "-c", 'mount --bind /dev/null /dev/kmsg && exec "$@"', "sh"
SCORED = pytest.mark.bug("RS-3", r"while the disk fails: .*Input/output error \[exit 1\]", sometimes=True)


@pytest.mark.parametrize("wrapper", [pytest.param((), id="log"), pytest.param(WITHOUT_LOG, id="no log", marks=SCORED)])
def test_a_failed_read_is_not_scored_on_a_host_without_perf_events(cluster, wrapper):
    """If write-back meets the fault too, the sandbox is lost, which is not scored."""
    read = "dd if=/data of=/dev/null bs=1M iflag=direct status=none"
    volume = cluster.volume("host1", 6000)
    yard, began = cluster.start(memory="1GiB"), time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
    cluster.add_host(wrapper=[*wrapper, sys.executable, "-c", PYTHON + WITHOUT_PERF])
    box = yard.create("base", host="host1")

    def is_scored():
        """The log is the machine's: nothing is scored for 5 s after ten errors of any of its disks."""
        got = verdict(box.exec, "head -c 8M /dev/urandom >/data; " + read)
        if got != "excused" or not may_have_been_muted(since=began - 10):
            control(got, "")
        return got == ""

    until(is_scored, "a quiet log", seconds=120, every=1)
    volume.fail_beyond(DATA_MIB)
    cure = threading.Timer(2, volume.fail_beyond, [0])
    cure.start()
    got = verdict(box.exec, read, timeout=30)
    cure.join()
    expect("while the disk fails", got, "", "excused")
