"""What a command's end is taken for, and what it leaves running."""

import os
import signal
import time

import pytest

from forkyard import CommandTimeout, Interrupted

from .outside import SERVER, Outside
from .rig import begin, expect, finish, until, verdict


def test_a_timeout_leaves_nothing_of_a_session_that_makes_groups(yard):
    """RE-4."""
    runner = "timeout 600 bash -c 'for i in {1..400}; do timeout 600 sleep 500 & sleep .003; done; wait'; :"
    with yard.create("base", memory_mb=512) as box:
        for _ in range(3):
            command = box.start(runner, timeout=1)
            with pytest.raises((CommandTimeout, Interrupted)):
                command.wait()
            verdict(box.exec, "true")  # which hears of any stall of a busy machine
            gone = f"while pgrep -s {command.pid} >/dev/null; do sleep 0.1; done"
            expect("the wait for the session's end", verdict(box.exec, gone, timeout=30), "")


def test_only_a_shell_can_be_refused(yard):
    """RE-5."""
    with yard.create("base", memory_mb=256) as box:
        assert box.exec("echo 'the shell cannot go on as it was: x' >&2; exit 125").exit_code == 125


@pytest.mark.known
def test_a_wait_on_the_wall_clock_that_a_pause_has_shortened_is_not_scored(yard):
    """RE-1. The second pause is too short to count, and must not make it forget the first."""
    box = yard.create("base", memory_mb=256)
    program = """
fd = libc.timerfd_create(0, 0)
libc.timerfd_settime(fd, 1, struct.pack("4q", 0, 0, int(time.time()) + 12, 0), None)
midway()
os.read(fd, 8)
"""
    command = begin(box, program)
    for seconds in 2, 0:
        box.pause()
        time.sleep(seconds)
        box.resume()
    expect("after a pause", finish(box, command), "excused")


@pytest.mark.known
def test_a_connection_that_a_periodic_save_lacks_is_not_scored(cluster):
    """RE-6."""
    outside = Outside(cluster)
    yard = cluster.start()
    outside.serve(lambda conn: None)
    box = yard.create("base", network=True, save_every=1)
    command = begin(box, f"s = socket.create_connection(({SERVER!r}, 80)); midway(); s.recv(1)")
    saves = set()
    until(lambda: saves.add(box.info().saved.digest) or len(saves) > 2, "two saves", every=0.1)
    os.kill(cluster.part("host0", "daemon"), signal.SIGKILL)
    until(lambda: yard.sandbox(box.id).info().state == "lost", "the loss", every=0.05)
    box.resume(queue=60)
    expect("from the last save", finish(box, command), "excused")


def test_a_shell_whose_first_script_left_no_trace_has_lost_nothing(yard):
    """CI-9."""
    with yard.create("base", memory_mb=256) as box:
        box.write("/first", "exit 0")
        box.shell(env={"BASH_ENV": "/first"}).run("true")
        assert box.shell().run("echo ran").stdout == "ran\n"
