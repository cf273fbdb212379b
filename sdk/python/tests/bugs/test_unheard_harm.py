"""Harm that the caller who scores must hear of, whichever calls it makes."""

import os
import signal
import time

import pytest

from forkyard import Interrupted, Invalid

from .rig import PYTHON, control, outcome, stopped, until

pytestmark = pytest.mark.known


def test_a_snapshot_waits_for_jobs_and_a_failed_one_swallows_no_fault(cluster):
    yard = cluster.start(hosts=2, memory="1GiB")
    box = yard.create("base")
    task = box.snapshot()
    # RD-2.
    box.exec("mkdir /repo; (sleep 3; sleep 3; echo done >/repo/result) &>/dev/null &")
    control(cluster.cli("drain", box.info().host).returncode, 0)
    time.sleep(15)
    (grader,) = task.fork(files={"/repo": box.snapshot()})
    assert grader.exec("cat /repo/result").stdout == "done\n"

    # RD-16. No snapshot can hold a traced process.
    box.start(["python3", "-c", PYTHON + "traced_child(); midway()"])
    box.exec("until [ -e /ready ]; do sleep 0.02; done")
    with stopped(cluster.part(box.info().host, "daemon")):
        time.sleep(1.5)
    with pytest.raises(Interrupted):
        box.exec("true", snapshot=True)


@pytest.mark.filterwarnings("ignore:.*no processes")
def test_a_shell_says_that_a_salvage_has_lost_its_state(cluster):
    """RD-6."""
    box = cluster.start().create("base")
    box.shell().run("cd /tmp; A=1")
    (child,) = box.snapshot().fork()
    os.kill(cluster.part("host0", "daemon"), signal.SIGKILL)
    for one in box, child:
        until(lambda one=one: outcome(one.exec, "true").startswith("SandboxLost"), "the loss", 120, 0.2)
        one.resume(salvaged=True)
        with pytest.raises(Invalid, match="have gone"):
            one.shell().run("touch ran")
        assert one.shell().run("echo ran* $PWD").stdout == "ran* /\n"
        assert one.shell("new").run("pwd").stdout == "/\n"


@pytest.mark.filterwarnings("ignore:.*no processes")
def test_a_salvage_keeps_the_marks_that_nobody_has_heard(cluster):
    """RE-8."""
    yard = cluster.start()
    unheard, heard = yard.create("base"), yard.create("base")
    for box in unheard, heard:
        box.exec("while sleep 0.1; do :; done &>/dev/null &")
    with stopped(cluster.part("host0", "daemon")):
        time.sleep(1.5)
    control(outcome(unheard.stat, "/").split(":")[0], "Interrupted")
    control(outcome(heard.exec, "true").split(":")[0], "Interrupted")
    os.kill(cluster.part("host0", "daemon"), signal.SIGKILL)
    for box in unheard, heard:
        until(lambda box=box: outcome(box.exec, "true").startswith("SandboxLost"), "the loss", 120, 0.2)
        box.resume(salvaged=True)
    with pytest.raises(Interrupted):
        unheard.exec("true")
    for box in unheard, heard:
        box.exec("true")
