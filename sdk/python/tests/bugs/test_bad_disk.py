"""A host whose own disk fails, stalls or is filled by something else."""

import ctypes
import os
import random
import subprocess
import threading
import time

import pytest

from .rig import ASK, BINARY, answer, background, control, expect, keeper, libc, outcome, sh, verdict

pytestmark = [pytest.mark.known, pytest.mark.timeout(600)]

#: Past this point of a volume there is only files' data.
DATA_MIB = 48


def test_work_goes_on_beside_a_host_whose_disk_has_died(cluster):
    volume = cluster.volume("hosts/host0", 6000)
    yard = cluster.start(hosts=2, memory="1GiB", patience=5)
    snapshot = keeper(yard, 8, 4, host="host0").snapshot()

    def work(start):
        with start() as box:
            box.exec("echo work >/work")
            box.snapshot()

    control(outcome(work, lambda: yard.create("base", host="host0")), "done")
    volume.fail_beyond(1)
    subprocess.run(["sh", "-c", 'touch "$1/x"; sync -f "$1"', "sh", volume.at])  # so that ext4 notices
    time.sleep(25)
    for start in [lambda: snapshot.fork()[0], lambda: yard.create("base")] * 4:
        expect("beside a sound and empty host", answer(background(outcome, work, start), 40), "done")


@pytest.mark.bug("RS-3", r"while the disk fails: .*Input/output error.*\[exit 1\]", sometimes=True)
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


@pytest.mark.bug("RS-3", "while the disk fails: CommandTimeout", sometimes=True)
@pytest.mark.parametrize("failing", ["reads", "one write"])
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


@pytest.mark.bug("RS-3", "while the disk stalls: CommandTimeout")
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


@pytest.mark.bug("CHK-6", "on a full disk: Refused: .*so is its memory")
def test_a_pause_that_is_larger_than_free_memory_needs_no_room_that_others_can_take(cluster):
    volume = cluster.volume("hosts", 4000)
    box = cluster.start(memory="1GiB", patience=5).create("base")
    box.exec("head -c 1100M /dev/urandom >/f")
    box.exec("dd if=/f of=/dev/null bs=1M iflag=direct")  # which has it written back
    sh('sync -f "$1"', volume.at)
    volume.fill(leaving_mib=1)
    time.sleep(2)  # for the host to notice
    expect("on a full disk", answer(background(outcome, box.pause), 90), "done")


@pytest.mark.parametrize("writer", ["command", "file call"])
def test_a_small_writer_is_not_held_for_ever(cluster, writer):
    volume = cluster.volume("hosts", 3000)
    yard = cluster.start(memory="1GiB")
    cluster.add_host()
    box = yard.create("base", memory_mb=128, host="host0")
    volume.fill(leaving_mib=700)
    time.sleep(2)
    script = "for i in $(seq 20); do yes | head -c 1M >>/out; sleep 0.1; done; echo written"
    if writer == "command":
        got = answer(background(verdict, box.exec, script, timeout=10), 60)
        expect("beside an empty host", got, "written", "excused")
    else:
        expect("beside an empty host", answer(background(outcome, box.write, "/out", bytes(40 << 20)), 60), "done")
        expect("its size", verdict(box.exec, "wc -c </out"), str(40 << 20))


@pytest.mark.bug("RS-9", "after a power cut: .*(holds no key|no answer)", sometimes=True)
def test_a_power_cut_during_the_first_start_leaves_a_directory_that_starts(cluster):
    def first_line(up):
        with up:
            line = answer(background(up.stdout.readline), 20)
            up.kill()
        return line.strip()

    for cut, after in enumerate(["keys/api-keys", "etcd", "etcd/member/snap/db", "etcd/member/wal", "store"] * 2):
        volume = cluster.volume(str(cut), 6000, "commit=600")
        command = [BINARY, "up", "--dir", volume.at / "yard", "--listen", "127.0.0.1:0", "--hosts", "1"]
        with subprocess.Popen(command) as up:
            deadline = time.monotonic() + 5
            while not (volume.at / "yard" / after).exists() and time.monotonic() < deadline:
                pass
            time.sleep(random.choice([0, 0.001, 0.005, 0.02]) * random.random())
            volume.cut_power()
            up.kill()
        volume.mount_again()
        line = first_line(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        assert line.startswith("etcd is embedded"), f"after a power cut: at {after}: {line}"
        volume.close()
