"""Requests that are sent again, and the timers around them."""

import time

import pytest
import test_services
from bugs.rig import expect, verdict
from test_services import ASK, OLD

pytestmark = pytest.mark.known
cluster, yard, model = test_services.cluster, test_services.yard, test_services.model


@pytest.mark.parametrize(
    "then", ["", pytest.param("|| exit 1", marks=pytest.mark.bug("SD-13", r"after a pause: .*\[exit 1\]"))]
)
def test_a_second_try_does_not_use_up_a_later_limit(yard, model, then):
    box = yard.create(services={"model": OLD})
    command = box.start(f"timeout 11 sh -c '{ASK}; sleep 5' {then}")
    model.next()
    time.sleep(4)
    box.pause()
    box.resume()
    again = model.next()
    time.sleep(4)
    again.rest.put(b"answer")
    expect("after a pause", verdict(command.wait), "8000 answer", "excused")


@pytest.mark.bug("RE-7", "after a pause")
def test_a_wall_clock_wait_of_a_process_with_a_request_open_is_not_scored(yard, model):
    """RE-7."""
    program = """
import ctypes, os, socket, struct, time
libc = ctypes.CDLL(None)
fd = libc.timerfd_create(0, 0)
libc.timerfd_settime(fd, 1, struct.pack("4q", 0, 0, int(time.time()) + 10, 0), None)
request = socket.create_connection(("model", 80))
request.sendall(b"POST / HTTP/1.1\\r\\nHost: model\\r\\nConnection: close\\r\\nContent-Length: 1\\r\\n\\r\\nx")
b"".join(iter(lambda: request.recv(99), b""))
os.read(fd, 8)
"""
    box = yard.create(services={"model": OLD})
    command = box.start(["python3", "-c", program])
    model.next()
    box.pause()
    time.sleep(2)
    box.resume()
    model.next().rest.put(b"answer")
    expect("after a pause", verdict(command.wait), "excused")
