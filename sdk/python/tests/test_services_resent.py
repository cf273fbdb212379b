"""Requests that are sent again, and the timers around them."""

import time

import pytest
import test_services
from bugs.rig import expect, open_without_max_lost, verdict
from test_services import ASK, OLD

pytestmark = pytest.mark.known
cluster, yard, model = test_services.cluster, test_services.yard, test_services.model


@pytest.mark.parametrize(
    ("then", "max_lost"),
    [
        ("", None),
        pytest.param("|| exit 1", None, marks=pytest.mark.bug("SD-13", r"after a pause: .*\[exit 1\]")),
        ("|| exit 1", 1),
    ],
)
def test_a_second_try_does_not_use_up_a_later_limit(yard, model, then, max_lost):
    box = yard.create(services={"model": OLD})
    command = box.start(f"timeout 11 sh -c '{ASK}; sleep 5' {then}", max_lost=max_lost)
    model.next()
    time.sleep(4)
    box.pause()
    box.resume()
    again = model.next()
    time.sleep(4)
    again.rest.put(b"answer")
    expect("after a pause", verdict(command.wait), "8000 answer", "excused")


@open_without_max_lost("RE-7", "after a pause")
def test_a_wall_clock_wait_of_a_process_with_a_request_open_is_not_scored(yard, model, max_lost):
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
    command = box.start(["python3", "-c", program], max_lost=max_lost)
    model.next()
    box.pause()
    time.sleep(2)
    box.resume()
    model.next().rest.put(b"answer")
    expect("after a pause", verdict(command.wait), "excused")


@pytest.mark.parametrize(
    ("waiter", "seconds", "want"), [("main", 20, "excused"), ("helper", 4, "answered"), ("main", 0.5, "answered")]
)
def test_a_main_threads_wall_clock_wait_for_a_request_is_not_scored(yard, model, waiter, seconds, want):
    """RE-7. A runtime's helpers and a loop of short waits are as in test_the_wall_clocks_leap_is_a_slow_answer."""
    program = """
import multiprocessing, sys, threading, time, urllib.request
def ask():
    # That is a futex's wait, shared and on the wall clock.
    while " 0x109 " not in open(f"/proc/self/task/{waiter.native_id}/syscall").read(): time.sleep(0.01)
    urllib.request.urlopen("http://model").read()
    print("answered", end="")
    answered.set()
def wait():
    while not answered.wait(float(sys.argv[2])): pass
answered = multiprocessing.Event()
if sys.argv[1] == "helper":
    waiter = threading.Thread(target=wait); waiter.start(); ask()
else:
    waiter = threading.main_thread(); threading.Thread(target=ask).start(); wait()
"""
    box = yard.create(services={"model": OLD})
    command = box.start(["python3", "-c", program, waiter, str(seconds)])
    model.next()
    box.pause()
    time.sleep(max(seconds, 2))
    box.resume()
    model.next().rest.put(b"answer")
    expect("after a pause", verdict(command.wait), want)
