"""LED-6. A stopping host saves the files of a sandbox that it cannot capture, and goes on trying for its processes."""

import os
import signal

import pytest

import forkyard

from .rig import alive, compile_c, expect, outcome, until

# Each obstacle lasts until its child is killed. That has written to a file through a mapping.
OBSTACLES = {
    "a traced child": "if (fork()) wait(0); else ptrace(PTRACE_TRACEME, 0, 0, 0), stay();",
    "a blocked vfork": "if (!vfork()) stay();",
}
PROGRAM = """#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>
void stay() {
    memcpy(mmap(0, 4, PROT_WRITE, MAP_SHARED, open("/mapped", O_RDWR), 0), "both", 4);
    creat("/ready", 0);
    for (;;) pause();
}
int main() { %s }"""


def stop_its_host(cluster, obstacle):
    """Returns a sandbox and its host, once that has been told to stop and has saved the sandbox's files."""
    box = cluster.start("--wedged-after", "10m", hosts=2).create("base", host="host0")
    compile_c(box, "obstacle", PROGRAM % OBSTACLES[obstacle])
    box.exec("echo none >/mapped; sleep 9999 &>/dev/null & echo $! >/pid")
    box.exec("echo once >>/file", key="once")
    box.exec("/obstacle &>/dev/null & until [ -e /ready ]; do sleep 0.05; done")
    host = cluster.pid("host0")
    os.kill(host, signal.SIGTERM)
    until(lambda: box.info().saved.files_only, "its files to be saved", 120, 0.1)
    return box, host


@pytest.mark.parametrize("obstacle", OBSTACLES)
def test_an_obstacle_that_passes_costs_no_process(cluster, obstacle):
    box, host = stop_its_host(cluster, obstacle)
    expect("once its files are saved", box.info().state, "live")
    outcome(box.exec, "echo later >>/file; pkill -KILL -x obstacle")  # a freeze of over a second would interrupt it
    until(lambda: not alive(host), "the host to stop", 120, 0.1)
    outcome(box.exec, "true")
    got = box.exec("cat /proc/$(cat /pid)/comm /file /mapped").stdout
    expect("after the shutdown", got, "sleep\nonce\nlater\nboth\n")
    assert not box.info().saved.files_only


def test_a_host_that_is_killed_meanwhile_has_saved_the_files(cluster):
    box, host = stop_its_host(cluster, "a traced child")
    expect("once its files are saved", box.info().state, "live")
    os.kill(host, signal.SIGQUIT)
    until(lambda: not alive(host), "the host to quit", 120, 0.1)
    with pytest.raises(forkyard.SandboxLost) as lost:
        box.exec("true")
    assert lost.value.saved.files_only
    box.resume()
    outcome(box.exec, "true")
    with pytest.raises(forkyard.Interrupted, match="has run"):
        box.exec("echo once >>/file", key="once")
    expect("its files", box.exec("cat /file /mapped; pgrep -cx sleep").stdout, "once\nboth\n0\n")


def test_no_replay_succeeds_from_files_that_were_saved_while_it_ran_on(cluster):
    """VHO-1."""
    box, host = stop_its_host(cluster, "a traced child")
    outcome(box.exec, "echo later >>/file")
    os.kill(host, signal.SIGQUIT)
    until(lambda: not alive(host), "the host to quit", 120, 0.1)
    expect("a replay", outcome(box.recover, replay=True).partition(":")[0], "Diverged")
