"""What the random test of descriptors (test/random) has found. The cases are written as in test_kernel_state.py."""

import textwrap

import pytest

from .rig import control, expect
from .test_kernel_state import GUEST, WAIT, same

pytestmark = pytest.mark.known  # they wait for the kernel by sleeping


def test_a_snapshot_leaves_a_waiting_connection_shut_down(yard):
    body = """
l = create_server(("127.0.0.1", 0)); a = create_connection(l.getsockname()); a.shutdown(SHUT_RDWR); a.setblocking(False)
yield
return attempt(a.recv, 9)
"""
    box = yard.create("base")
    box.write("/case.py", GUEST % textwrap.indent(body, "    "))
    control(box.exec("python3 /case.py &>/tmp/.log & echo $! >/tmp/.pid\n" + WAIT % {"step": 0}).stdout, "")
    box.snapshot()
    expect("after a snapshot", box.exec("touch /tmp/.go0\n" + WAIT % {"step": 1}).stdout.strip(), "b''")


@pytest.mark.bug("CHK-12", r"after a fork: b'\.forkyard-")
def test_a_watch_names_a_log_that_was_replaced_as_before(yard):
    body = """
os.mkdir("logs"); old = os.open("logs/a", os.O_CREAT | os.O_WRONLY); os.unlink("logs/a"); open("logs/a", "w").close()
watch = libc.inotify_init(); libc.inotify_add_watch(watch, b"logs", 2)
yield
os.write(old, b"line")
return drain(watch)[16:].rstrip(bytes(1))
"""
    same(yard, body, "b'a'")


@pytest.mark.bug("CHK-13", "after a fork: False")
def test_a_waiting_connection_names_its_client_that_has_exited(yard):
    body = """
l = socket(AF_UNIX); l.bind("\\0server"); l.listen(); a = socket(AF_UNIX)
os.waitpid(pid := child(lambda: a.connect("\\0server")), 0)
yield
return struct.unpack("3i", l.accept()[0].getsockopt(SOL_SOCKET, SO_PEERCRED, 12))[0] == pid
"""
    same(yard, body, "True")


def test_a_datagram_socket_names_its_peer_that_has_closed(yard):
    body = """
a, b = socket(AF_UNIX, SOCK_DGRAM), socket(AF_UNIX, SOCK_DGRAM); b.bind("\\0log"); a.connect("\\0log"); b.close()
yield
return a.getpeername(), attempt(a.send, b"line")
"""
    same(yard, body, r"(b'\x00log', 'ECONNREFUSED')")


def test_a_refused_connection_keeps_its_ipv6_address(yard):
    body = """
a = socket(AF_INET6); a.setblocking(False); attempt(a.connect, ("::1", 9)); time.sleep(.05); attempt(a.send, b"x")
yield
return a.getsockname()[0]
"""
    same(yard, body, "'::1'")


def test_a_socket_whose_peer_left_a_request_unread_is_saved(yard):
    body = """
a, b = socketpair(type=SOCK_SEQPACKET); b.send(b"goodbye"); a.send(b"request"); b.close()
yield
return attempt(a.recv, 9), attempt(a.recv, 9), attempt(a.recv, 9)
"""
    same(yard, body, "('ECONNRESET', b'goodbye', b'')")


@pytest.mark.bug("CHK-14", "after a fork: refused: .* has descriptors in flight")
def test_a_descriptor_behind_an_error_is_saved(yard):
    body = """
a, b = socketpair(type=SOCK_SEQPACKET); send_fds(b, [b"goodbye"], [1]); a.send(b"request"); b.close()
yield
return attempt(a.recv, 9), len(recv_fds(a, 9, 9)[1])
"""
    same(yard, body, "('ECONNRESET', 1)")


def test_a_locked_file_in_flight_is_saved(yard):
    body = """
a, b = socketpair(); f = open("lock", "w"); fcntl.flock(f, fcntl.LOCK_EX); send_fds(a, [b"x"], [f.fileno()]); f.close()
yield
return attempt(fcntl.flock, open("lock"), fcntl.LOCK_EX | fcntl.LOCK_NB)
"""
    same(yard, body, "'EAGAIN'")


def test_a_waiting_connection_keeps_the_buffer_that_it_was_made_with(yard):
    body = """
l = create_server(("127.0.0.1", 0)); a = create_connection(l.getsockname()); l.setsockopt(SOL_SOCKET, SO_RCVBUF, 5000)
yield
return l.accept()[0].getsockopt(SOL_SOCKET, SO_RCVBUF) == 10000
"""
    same(yard, body, "False")


def test_a_waiting_connection_keeps_the_options_that_it_was_made_with(yard):
    body = """
l = create_server(("127.0.0.1", 0)); a = create_connection(l.getsockname()); l.setsockopt(SOL_SOCKET, SO_KEEPALIVE, 1)
yield
return l.accept()[0].getsockopt(SOL_SOCKET, SO_KEEPALIVE)
"""
    same(yard, body, "0")


def test_a_fifo_that_was_opened_again_waits_for_its_next_writer(yard):
    body = """
os.mkfifo("fifo"); old = os.open("fifo", os.O_NONBLOCK); os.close(os.open("fifo", os.O_WRONLY))
new = os.open("fifo", os.O_NONBLOCK)
yield
return tuple(len(select.select([fd], [], [], 0)[0]) for fd in (old, new))
"""
    same(yard, body, "(1, 0)")


@pytest.mark.bug("CHK-17", "after a fork: None")
def test_a_temporary_file_is_linked_only_once(yard):
    body = """
fd, here = os.open(".", os.O_TMPFILE | os.O_RDWR), os.open(".", 0)
link = lambda: os.link(f"/proc/self/fd/{fd}", "name", dst_dir_fd=here)
link(); os.unlink("name")
yield
return attempt(link)
"""
    same(yard, body, "'ENOENT'")


def test_half_of_a_pair_keeps_its_credentials_once_it_is_disconnected(yard):
    body = """
a, b = socketpair(type=SOCK_DGRAM); b.close(); attempt(a.send, b"x")
yield
return struct.unpack("3i", a.getsockopt(SOL_SOCKET, SO_PEERCRED, 12))[1:]
"""
    same(yard, body, "(0, 0)")
