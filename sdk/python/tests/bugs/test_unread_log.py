"""A host whose log nobody reads."""

import contextlib
import os

import pytest

from .rig import expect, verdict


@pytest.mark.known
def test_a_host_whose_log_is_not_read_outlives_a_fence(cluster):
    """HS-3"""
    yard, log = cluster.start(), cluster.top / "log"
    os.mkfifo(log)
    pipe = os.open(log, os.O_RDWR | os.O_NONBLOCK)
    cluster.add_host(wrapper=["sh", "-c", 'exec "$@" 2>"$0"', log])
    cluster.cleanup.callback(os.close, pipe)
    box = yard.create("base", host="host1")
    box.exec("echo work >/unsaved")
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(pipe, b"x")
    cluster.fence("host0", 3)
    expect("after the fence", verdict(box.exec, "cat /unsaved"), "work")
