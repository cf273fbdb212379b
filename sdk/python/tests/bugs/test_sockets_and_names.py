"""Datagrams, waiting connections and files that have lost a name are the same after a fork."""

import pytest

from .rig import begin, control, expect, finish, outcome
from .test_kernel_state import same

pytestmark = pytest.mark.known  # they wait for the kernel by sleeping


REFUSED = pytest.mark.bug("WC-1", "the (pause|snapshot): Uncapturable: .*both data and an error")


@pytest.mark.parametrize(
    ("save", "recverr"),
    [("pause", 0), pytest.param("pause", 1, marks=REFUSED), pytest.param("snapshot", 0, marks=REFUSED)],
)
def test_a_udp_client_whose_server_has_answered_and_gone_can_be_paused(yard, save, recverr):
    program = f"""server, client = (socket.socket(type=socket.SOCK_DGRAM) for _ in "12")
IP_RECVERR = 11; client.setsockopt(socket.SOL_IP, IP_RECVERR, {recverr})
server.bind(("127.0.0.1", 999)); client.connect(("127.0.0.1", 999))
client.send(b"first"); server.sendto(b"ok", server.recvfrom(9)[1]); server.close()
%s
midway()"""
    for rest in "", 'client.send(b"second")':
        with yard.create("base") as box:
            begin(box, program % rest)
            saved = outcome(getattr(box, save))
        if not rest:
            control(saved, "done")
    expect(f"the {save}", saved, "done")


UDP = """
server, client = socket(type=SOCK_DGRAM), socket(type=SOCK_DGRAM); IP_PKTINFO, IP_RECVERR = 8, 11
def waits(s): time.sleep(.2); return attempt(s.recv, 99, MSG_DONTWAIT)
"""

#: What a program does, and what it sees if it is left alone.
DATAGRAMS = {
    "a reply from the address that was asked": (
        """server.bind(("", 999)); server.setsockopt(SOL_IP, IP_PKTINFO, 1)
client.connect(("172.17.0.2", 999)); client.send(b"question")
yield
_, [(level, kind, info)], _, sender = server.recvmsg(9, 99)
server.sendmsg([b"answer"], [(level, kind, bytes(4) + info[4:])], 0, sender); return waits(client)""",
        "b'answer'",
    ),
    "a socket that is bound to eth0": (
        """server.setsockopt(SOL_SOCKET, SO_BINDTODEVICE, b"eth0"); server.bind(("", 999))
client.sendto(b"question", ("172.17.0.2", 999))
yield
return waits(server)""",
        "b'question'",
    ),
    "an error that has been reported": (
        """client.setsockopt(SOL_IP, IP_RECVERR, 1); client.connect(("127.0.0.1", 999)); client.send(b"early")
waits(client); server.bind(("127.0.0.1", 999))
yield
attempt(client.send, b"again"); return waits(server)""",
        "b'again'",
    ),
    "an error that has not": (
        """client.setsockopt(SOL_IP, IP_RECVERR, 1); client.sendto(b"early", ("127.0.0.1", 999))
yield
return waits(client)""",
        "'ECONNREFUSED'",
    ),
}


@pytest.mark.parametrize("name", DATAGRAMS)
def test_what_waits_in_a_udp_socket_is_as_in_the_parent(yard, name):
    body, want = DATAGRAMS[name]
    same(yard, UDP + body, want, forks=1, rare=name.startswith("an error"))


def test_a_datagram_is_kept_if_its_socket_is_bound_to_a_device_later(yard):
    body = """server.bind(("", 999)); client.sendto(b"question", ("172.17.0.2", 999))
select.select([server], [], []); server.setsockopt(SOL_SOCKET, SO_BINDTODEVICE, b"lo")
yield
return waits(server)"""
    same(yard, UDP + body, "b'question'", forks=1)


@pytest.mark.parametrize("address", ["172.17.255.255", "255.255.255.255", "127.255.255.255"])
def test_a_socket_that_is_bound_to_a_broadcast_address_keeps_its_datagram(yard, address):
    body = f"""server.bind(("{address}", 999)); client.setsockopt(SOL_SOCKET, SO_BROADCAST, 1)
client.sendto(b"question", ("{address}", 999))
yield
return waits(server)"""
    same(yard, UDP + body, "b'question'", forks=1)


def test_a_snapshot_leaves_what_follows_an_urgent_byte_on_a_waiting_connection(yard):
    program = """listener = socket.create_server(("127.0.0.1", 0))
client = socket.create_connection(listener.getsockname())
client.send(b"before"); client.send(b"!", socket.MSG_OOB); client.send(b"after"); time.sleep(.2)
midway()
server = listener.accept()[0]
print(*(error_of(lambda: server.recv(9, socket.MSG_DONTWAIT).decode()) for _ in "12"))"""
    with yard.create("base") as box:
        control(finish(box, begin(box, program)), "before after")
    with yard.create("base") as box:
        command = begin(box, program)
        outcome(box.snapshot)  # it may be refused
        expect("after a snapshot", finish(box, command), "before after")


def test_a_snapshot_leaves_a_connection_that_was_reset_before_it_was_accepted(yard):
    program = """listener = socket.create_server(("127.0.0.1", 0)); listener.setblocking(False)
with socket.create_connection(listener.getsockname()) as client:
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)); client.send(b"request")
midway()
print(error_of(lambda: listener.accept()[0].recv(9).decode()))"""
    with yard.create("base") as box:
        control(finish(box, begin(box, program)), "request")
    with yard.create("base") as box:
        command = begin(box, program)
        box.snapshot()
        expect("after a snapshot", finish(box, command), "request")


def test_a_write_reaches_the_other_name_of_a_file_in_dev(yard):
    body = """
with open("/dev/first", "w") as f: f.write("old")
os.link("/dev/first", "/dev/second"); fd = os.open("/dev/first", os.O_WRONLY); os.unlink("/dev/first")
yield
os.write(fd, b"new"); return open("/dev/second").read()
"""
    same(yard, body, "'new'", forks=1)


@pytest.mark.parametrize("again", ["mkdir a; touch a/etc", "touch a"])
def test_the_parent_of_a_removed_directory_is_not_another(yard, again):
    body = f"""
os.makedirs("a/b"); os.chdir("a/b"); os.system("cd /tmp; rm -r a; {again}")
yield
return "etc" in os.listdir("..")
"""
    same(yard, body, "False", forks=1)


@pytest.mark.parametrize("whose", ["the socket's", "a later default"])
def test_a_socket_file_keeps_its_acl(yard, whose):
    body = f"""
def acl(rights): # of user 1234
    return struct.pack("<I" + "HHi" * 5, 2, 1, 7, -1, 2, rights, 1234, 4, 0, -1, 16, 7, -1, 32, 0, -1)
os.mkdir("d"); server = socket(AF_UNIX); server.bind("d/s"); server.listen(); os.chmod("d/s", 0o777)
if {whose == "a later default"}: os.setxattr("d", "system.posix_acl_default", acl(5))
else: os.setxattr("d/s", "system.posix_acl_access", acl(6))
yield
os.setgroups([]); os.setegid(1234); os.seteuid(1234); got = attempt(socket(AF_UNIX).connect, "d/s"); os.seteuid(0)
return got
"""
    same(yard, body, "None", forks=1)


def test_a_descriptor_of_a_socket_file_still_leads_to_its_server(yard):
    body = """
server = socket(AF_UNIX); server.bind("s"); server.listen(); path = os.open("s", os.O_PATH)
yield
return attempt(socket(AF_UNIX).connect, f"/proc/self/fd/{path}")
"""
    same(yard, body, "None", forks=1)


@pytest.mark.parametrize(
    "maker", ["child", pytest.param("parent", marks=pytest.mark.bug("WC-6", "after a fork: False"))]
)
def test_a_signalfd_wakes_the_child_that_added_it_to_an_inherited_epoll(yard, maker):
    body = f"""
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1]); epoll = select.epoll(); r, w = os.pipe()
def signalfd(): return libc.signalfd(-1, struct.pack("Q", 1 << signal.SIGUSR1 - 1), 0)
inherited = {maker == "parent"} and signalfd()
def worker():
    epoll.register(inherited or signalfd(), select.EPOLLIN)
    os.write(w, b"r"); epoll.poll(); os.write(w, b"w")
pid = child(worker); os.read(r, 1)
yield
os.kill(pid, signal.SIGUSR1); return bool(select.select([r], [], [], 5)[0])
"""
    same(yard, body, "True", forks=1)


@pytest.mark.bug("ZC-3", "after a fork: 0")
def test_a_signalfd_wakes_the_parent_that_added_it_and_has_closed_it(yard):
    body = """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1]); epoll = select.epoll()
fd = libc.signalfd(-1, struct.pack("Q", 1 << signal.SIGUSR1 - 1), 0); epoll.register(fd, select.EPOLLIN)
child(lambda: time.sleep(999)); os.close(fd)
yield
threading.Timer(.5, os.kill, (os.getpid(), signal.SIGUSR1)).start(); return len(epoll.poll(5))
"""
    same(yard, body, "1", forks=1)


#: What a program does before the fork, and what is true afterwards if it is left alone.
SMALL = {
    "the size of a directory": (
        'os.system("mkdir d; cd d; touch $(seq 900)"); size = os.stat("d").st_size',
        'os.stat("d").st_size == size',
    ),
    "a second connect": (
        """l = create_server(("127.0.0.1", 0)); a = socket(); a.setblocking(False)
a.connect_ex(l.getsockname()); b = l.accept()""",
        "a.connect_ex(l.getsockname()) == 0",
    ),
    "the port of a refused client": (
        'a = socket(); a.bind(("127.0.0.1", 4444)); a.settimeout(9); a.connect_ex(("127.0.0.1", 999))',
        "a.getsockname()[1] == 4444",
    ),
    "credentials that only the sender has asked for": (
        'a, b = socketpair(); a.setsockopt(SOL_SOCKET, SO_PASSCRED, 1); a.send(b"x")',
        'b.setsockopt(SOL_SOCKET, SO_PASSCRED, 1) or struct.unpack("3i", b.recvmsg(9, 99)[1][0][2])[0] == os.getpid()',
    ),
    "setpgid after an exec": (
        'pid = subprocess.Popen(["sleep", "999"]).pid',
        'attempt(os.setpgid, pid, pid) == "EACCES"',
    ),
    "a link that was removed from /dev": ('os.unlink("/dev/stdin")', 'not os.path.lexists("/dev/stdin")'),
}


STILL_DIFFER = (
    "the size of a directory",
    "a second connect",
    "setpgid after an exec",
)
DIFFERS = pytest.mark.bug("WC-7", "after a fork: False")


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=DIFFERS) if name in STILL_DIFFER else name for name in SMALL]
)
def test_a_small_answer_is_as_in_the_parent(yard, name):
    before, after = SMALL[name]
    same(yard, f"{before}\nyield\nreturn {after}", "True", forks=1)
