"""A host whose own disk fails, stalls or is filled by something else."""

import random
import subprocess
import time

import pytest

from forkyard import Interrupted

from .rig import BINARY, answer, background, control, expect, keeper, outcome, sh, until, verdict

pytestmark = [pytest.mark.known, pytest.mark.timeout(600)]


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


def test_a_pause_that_is_larger_than_free_memory_needs_no_room_that_others_can_take(cluster):
    volume = cluster.volume("hosts", 4000)
    box = cluster.start(memory="1GiB", patience=5).create("base")
    want = box.exec("head -c 1100M /dev/urandom | tee /f | md5sum").stdout
    box.exec("dd if=/f of=/dev/null bs=1M iflag=direct")  # which has it written back
    sh('sync -f "$1"', volume.at)
    volume.fill(leaving_mib=1)
    time.sleep(2)  # for the host to notice
    expect("on a full disk", answer(background(outcome, box.pause), 90), "done")
    (volume.at / "ballast").unlink()
    until(lambda: cluster.yard.status().hosts[0].load.disk_free > 2100 << 20, "the host to notice", every=0.1)
    try:
        got = box.exec("md5sum </f")
    except Interrupted as error:  # the disk beneath the volume is shared, and can stall for seconds
        got = error.result
    assert got.stdout == want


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
