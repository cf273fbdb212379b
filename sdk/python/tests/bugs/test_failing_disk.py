"""A host's disk that fails or stalls for a while is never scored."""

import ctypes
import os
import subprocess
import threading

import pytest

from .rig import ASK, answer, background, control, expect, keeper, libc, verdict

pytestmark = pytest.mark.timeout(600)

#: Past this point of a volume there is only files' data.
DATA_MIB = 48


def test_a_failed_read_of_the_hosts_disk_is_not_scored(cluster):
    # It writes its own file out to the disk, and then keeps it out of the page cache, as a busy host would.
    settle = """
import ctypes, os, time
f = os.open("/answer", os.O_RDONLY)
ctypes.CDLL(None).sync_file_range(f, ctypes.c_long(0), ctypes.c_long(0), 7)
for _ in range(20): os.posix_fadvise(f, 0, 0, os.POSIX_FADV_DONTNEED); time.sleep(0.05)"""
    volume = cluster.volume("hosts", 6000)
    box = cluster.start().create("base")
    make = "head -c 8M /dev/urandom >/answer; sha1sum /answer >/sum; sha1sum -c /sum"
    control(verdict(box.exec, make), "/answer: OK")
    box.exec(["python3", "-c", settle])
    volume.fail_beyond(DATA_MIB)
    cure = threading.Timer(1, volume.fail_beyond, [0])
    cure.start()
    got = verdict(box.exec, "sha1sum -c /sum", timeout=30)
    cure.join()
    expect("while the disk fails", got.replace("\n", " "), "/answer: OK", "excused")


@pytest.mark.parametrize("failing", ["reads", pytest.param("one write", marks=pytest.mark.known)])
def test_waiting_for_memory_on_a_failing_disk_is_not_scored(cluster, failing):
    volume = cluster.volume("hosts", 6000)

    def write_out(start, size):
        for path in volume.at.glob("host0/scratch/*"):
            with open(path) as pack:
                libc.sync_file_range(pack.fileno(), ctypes.c_long(start), ctypes.c_long(size), 7)
                os.posix_fadvise(pack.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    box = keeper(cluster.start(memory="1GiB", patience=10), 64, 0)
    total = box.exec(ASK).stdout.strip()
    box.park()
    if failing == "one write":
        box.exec("true")
        volume.fail_beyond(DATA_MIB)
        write_out(4 << 20, 2 << 20)
        volume.fail_beyond(0)
    write_out(0, 0)
    box.exec("true")
    if failing == "reads":
        volume.fail_beyond(DATA_MIB)
    asking = background(verdict, box.exec, ASK, timeout=5)
    answer(asking, 8)
    volume.fail_beyond(0)
    expect("while the disk fails", answer(asking, 60), total, "excused")


def test_a_stalled_disk_is_not_scored(cluster):
    volume = cluster.volume("hosts", 6000)
    yard = cluster.start()
    box = yard.create("base")
    box.exec("true")
    yard.evict()
    # A session of its own thaws the disk even if this test is killed.
    freeze = ["sh", "-c", 'fsfreeze -f "$1"; echo; sleep 8; fsfreeze -u "$1"', "sh", volume.at]
    with subprocess.Popen(freeze, stdout=subprocess.PIPE, start_new_session=True) as frozen:
        frozen.stdout.readline()
        got = verdict(box.exec, "git --version >/dev/null && echo ran", timeout=4)
    expect("while the disk stalls", got, "ran", "excused")
