"""Open bugs: states that a capture refuses, and small slips of commands."""

import pytest

from .rig import begin, control, expect, finish, outcome

pytestmark = pytest.mark.known

LOCKED_FILTER = """
server = socket.create_server(("127.0.0.1", 9000))
server.setsockopt(socket.SOL_SOCKET, 44, 1)  # SO_LOCK_FILTER
client = socket.create_connection(("127.0.0.1", 9000))
"""
FULL_AND_ASYNCHRONOUS = """
signal.signal(signal.SIGIO, signal.SIG_IGN)
a, b = socket.socketpair()
fcntl.fcntl(a, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)
while error_of(lambda: a.send(bytes(4096))) != "EAGAIN": pass
"""
ERROR_QUEUE = """
s = socket.socket(type=socket.SOCK_DGRAM)
s.setsockopt(socket.SOL_IP, 11, 1)  # IP_RECVERR
s.sendto(b"x", ("127.0.0.1", 9))
"""
SHARED_BROADCAST = """
group = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
for s in group:
    s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    s.bind(("127.255.255.255", 9000))
sender = socket.socket(type=socket.SOCK_DGRAM)
sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
sender.sendto(b"x", ("127.255.255.255", 9000))
"""


@pytest.mark.parametrize(
    "program",
    [
        pytest.param(LOCKED_FILTER, marks=pytest.mark.bug("CHK-15", "Uncapturable"), id="filter"),
        pytest.param(FULL_AND_ASYNCHRONOUS, marks=pytest.mark.bug("GC-3", "Uncapturable"), id="async"),
        pytest.param(ERROR_QUEUE, marks=pytest.mark.bug("WC-2", "Uncapturable"), id="errors"),
        pytest.param(SHARED_BROADCAST, marks=pytest.mark.bug("ZC-6", "Uncapturable"), id="broadcast"),
    ],
)
def test_a_socket_with_unread_state_can_be_paused(yard, program):
    box = yard.create("base")
    begin(box, program + "midway()")
    expect("the pause", outcome(box.pause), "done")


@pytest.mark.bug("UC-4", "after a snapshot: ECONNRESET")
def test_a_half_done_send_that_is_reset_gives_its_count(yard):
    program = """
server = socket.create_server(("127.0.0.1", 9000))
client, peer = socket.create_connection(("127.0.0.1", 9000)), server.accept()[0]
client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 65536)
def reset():
    peer.recv(1); time.sleep(2); midway(); peer.close()
threading.Thread(target=reset).start()
print(error_of(lambda: client.send(bytes(64 << 20)) > 0))
"""
    alone, box = yard.create("base"), yard.create("base")
    control(finish(alone, begin(alone, program)), "True")
    command = begin(box, program)
    box.snapshot()
    expect("after a snapshot", finish(box, command), "True")


@pytest.mark.bug("CL-3", "the filter's output: ''")
@pytest.mark.filterwarnings("ignore:.*cut short")
def test_a_filter_that_idles_is_waited_for(yard):
    result = yard.create("base").exec('exec > >(all=$(cat); sleep 10; echo -n "$all"); echo written')
    expect("the filter's output", repr(result.stdout), "'written'")


@pytest.mark.parametrize("saved", [False, pytest.param(True, marks=pytest.mark.bug("UK-7", "made again since"))])
def test_diff_outlasts_a_new_image_of_the_same_name(cluster, saved):
    yard = cluster.start()
    yard.build_image("task", dockerfile="FROM base\nRUN touch /first")
    box = yard.create("task")
    yard.build_image("task", dockerfile="FROM base\nRUN touch /second")
    box.write("/own", "")
    if saved:
        box.pause()
    changes = cluster.cli("diff", box.id)
    expect("diff", changes.stderr if changes.returncode else "", "")
    assert "/own" in changes.stdout and "/first" not in changes.stdout and "/second" not in changes.stdout
