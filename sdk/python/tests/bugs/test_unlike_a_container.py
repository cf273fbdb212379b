"""Limits, timers and files that differ from a container's. Each is a claim of docs/known-issues.md."""

import socket

import pytest

from .rig import control, expect, same_after_a_fork, verdict

pytestmark = pytest.mark.known


def test_workers_are_kept_to_the_memory_limit(yard):
    program = """from multiprocessing import Pipe, Process
def work(pipe):
    held = []
    while pipe.recv(): held.append(os.urandom(1 << 20) * 32); pipe.send(1)
pipes = [Pipe() for _ in range(6)]
workers = [Process(target=work, args=[theirs], daemon=True) for _, theirs in pipes]
for worker, (ours, _) in zip(workers, pipes): worker.start(); ours.send(1); ours.recv()
midway()
for ours, _ in pipes: ours.send(1)
time.sleep(5); print("all live" if all(worker.is_alive() for worker in workers) else "killed")"""
    same_after_a_fork(yard, program, "killed", memory_mb=256)


@pytest.mark.parametrize("heap", [0, 30], ids=["by the kernel", "by the host"])
def test_the_memory_limit_kills_the_process_with_the_shared_memory(yard, heap):
    """RD-14"""
    holder = f"""import mmap, os, time
heap, shared = os.urandom({heap} << 20), mmap.mmap(-1, {190 - heap} << 20)
for _ in range({190 - heap}): shared.write(os.urandom(1 << 20))
open("/ready", "w"); time.sleep(600)"""
    small = "import os, time; held = [(os.urandom(1 << 20), time.sleep(0.01)) for _ in range(80)]; time.sleep(2)"
    with yard.create("base", memory_mb=256) as box:
        box.start(["python3", "-c", holder])
        box.exec("until [ -e /ready ]; do sleep 0.1; done")
        box.pause()
        box.resume()
        expect("the small command", verdict(box.exec, ["python3", "-c", small]), "")


def test_a_timeout_counts_from_the_start_of_its_call(yard):
    program = """import select
def wait():
    began = time.monotonic(); select.poll().poll(8000); print("late" if time.monotonic() - began > 10 else "due")
threading.Thread(target=wait).start(); time.sleep(4); os.system("true"); time.sleep(0.1); midway()"""
    same_after_a_fork(yard, program, "due")


def test_a_long_snapshot_does_not_use_up_a_timeout(yard):
    """US-2. TestASlowSnapshotUsesUpNoTimeout has the case without a connection, with a limit that a busy host keeps."""
    tests = "until [ -e /done ]; do timeout 1.5 sh -c 'sleep .1; sleep .1' || { echo timed out; exit; }; done"
    with yard.create("base") as box:
        verdict(box.exec, "mkdir /r; cd /r; seq 70000 | xargs mkdir; for n in $(seq 70000); do echo $n >$n/f; done")
        command = box.start(tests)
        box.exec("python3 -m http.server &>/dev/null & until curl -s localhost:8000; do sleep 0.1; done")
        with box.forward(8000) as port, socket.create_connection(("127.0.0.1", port.port), 30):
            box.exec("sleep 1")
            box.snapshot()
        box.write("/done", "")
        expect("beside a snapshot", verdict(command.wait), "", "excused")


def test_a_device_can_be_given_its_mode(yard):
    with yard.create("base") as box:
        expect("chmod", verdict(box.exec, "chmod 666 /dev/null 2>&- || echo refused"), "")


@pytest.mark.bug("US-5", "after a read: /f")
def test_a_read_sets_the_access_time(yard):
    with yard.create("base") as box:
        control(verdict(box.exec, "echo >/f; touch -a -d 2001-01-01 /f; find /f -atime +30"), "/f")
        expect("after a read", verdict(box.exec, "cat /f >/dev/null; find /f -atime +30"), "")


@pytest.mark.bug("FS-9", "after a write: 644")
def test_roots_write_keeps_the_setuid_bit(yard):
    with yard.create("base") as box:
        control(verdict(box.exec, "echo >/f; chmod 4644 /f; stat -c %a /f"), "4644")
        expect("after a write", verdict(box.exec, "echo >>/f; stat -c %a /f"), "4644")


def test_a_listing_gives_its_own_directory_the_number_that_stat_does(yard):
    program = """os.makedirs("/d/e"); midway()
libc.opendir.restype, libc.readdir.restype = ctypes.c_void_p, ctypes.POINTER(ctypes.c_ulong)
listing = ctypes.c_void_p(libc.opendir(b"/d/e"))
print(os.stat("/d/e").st_ino in [libc.readdir(listing)[0] for _ in range(2)])"""
    same_after_a_fork(yard, program, "True")
