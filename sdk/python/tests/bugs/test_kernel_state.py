"""Sockets, process trees and other kernel state are the same after a fork.

A case is the body of a Python generator. It runs in a sandbox, is forked at each `yield`, and returns what it saw.
"""

import textwrap

import pytest

from forkyard import ForkyardError, Uncapturable

from .rig import control, expect

pytestmark = pytest.mark.known  # most of them wait for the kernel by sleeping

GUEST = """
import array, ctypes, errno, fcntl, mmap, os, pty, resource, select, signal, struct, subprocess, sys
import termios, threading, time, traceback
from socket import *
libc = ctypes.CDLL(None, use_errno=True)
os.chdir("/tmp")
def attempt(f, *args):
    try: return f(*args)
    except OSError as e: return errno.errorcode.get(e.errno, repr(e))
def tcp_pair():
    with create_server(("127.0.0.1", 0)) as l:
        a = create_connection(l.getsockname()); return a, l.accept()[0]
def drain(fd):
    os.set_blocking(fd, False); data = b""
    while isinstance(piece := attempt(os.read, fd, 1 << 20), bytes) and piece: data += piece
    return data
def await_state(pid, state):
    while f") {state} " not in open(f"/proc/{pid}/stat").read(): time.sleep(.02)
def child(f):
    if (pid := os.fork()) == 0:
        try: f()
        finally: os._exit(0)
    return pid
def case():
%s
def say(name, text=""):
    with open("/tmp/.part", "w") as f: f.write(text)
    os.rename("/tmp/.part", "/tmp/" + name)
steps = case()
try:
    for step in range(99):
        next(steps); say(f".at{step}")
        while not os.path.exists(f"/tmp/.go{step}"): time.sleep(.02)
except StopIteration as end: say(".end", repr(end.value))
except BaseException: say(".end", traceback.format_exc()[-300:])
time.sleep(1000)
"""

WAIT = """cd /tmp
until [ -e .at%(step)d -o -e .end ]; do kill -0 $(<.pid) || break; read -t .03 <> <(:); done 2>/dev/null
if [ -e .end ]; then echo $(<.end); elif [ ! -e .at%(step)d ]; then echo died $(<.log); fi"""


def run(yard, body, forks, user):
    """Returns what the case returned, or what went wrong."""
    box = yard.create("base")
    try:
        box.write("/case.py", GUEST % textwrap.indent(body, "    "))
        box.exec("python3 /case.py &>/tmp/.log & echo $! >/tmp/.pid", user=user)
        step = 0
        while not (seen := box.exec(WAIT % {"step": step}, timeout=60).stdout):
            for _ in range(forks):
                with box:
                    (box,) = box.snapshot().fork()
            box.write(f"/tmp/.go{step}", "")
            step += 1
        return seen.strip()
    except Uncapturable as error:
        return f"refused: {error}"
    except ForkyardError as error:
        return f"{type(error).__name__}: {error}"


def same(yard, body, want, forks=2, user=None, rare=False):
    """A rare state may be refused by name instead."""
    control(run(yard, body, 0, user), want)
    got = run(yard, body, forks, user)
    if not (rare and got.startswith("refused")):
        expect("after a fork", got, want)


def test_a_reset_connection_stays_reset(yard):
    body = """
a, b = tcp_pair(); b.setsockopt(SOL_SOCKET, SO_LINGER, struct.pack('ii', 1, 0)); b.close(); time.sleep(.05)
yield
return attempt(a.recv, 10)
"""
    same(yard, body, "'ECONNRESET'")


def test_a_failed_connect_takes_no_port(yard):
    body = """
probe = socket(); probe.settimeout(1); probe.connect_ex(("127.0.0.1", 8000))
yield
return attempt(socket().bind, ("", 8000))
"""
    same(yard, body, "None")


def test_a_closed_peer_still_reads_as_the_end(yard):
    body = """
a, b = tcp_pair(); b.close(); time.sleep(.05); a.send(b"x"); time.sleep(.05)
yield
return attempt(a.recv, 10)
"""
    same(yard, body, "b''", forks=1)


def test_a_closed_peer_still_reads_as_the_end_after_its_data(yard):
    body = """
a, b = tcp_pair(); b.send(b"last"); b.close(); time.sleep(.05); a.send(b"x"); time.sleep(.05)
yield
return a.recv(10), attempt(a.recv, 10)
"""
    same(yard, body, "(b'last', b'')", forks=1)


def test_a_users_server_can_share_its_own_port(yard):
    body = """
a = create_server(("127.0.0.1", 8000), reuse_port=True)
yield
return attempt(lambda: create_server(("127.0.0.1", 8000), reuse_port=True) and "listening"), os.fstat(a.fileno()).st_uid
"""
    same(yard, body, "('listening', 65534)", user="nobody")


def test_a_port_is_shared_after_another_user_has_accepted_on_it(yard):
    body = """
def listen():
    os.seteuid(1000); s = socket(); os.seteuid(0)
    s.setsockopt(SOL_SOCKET, SO_REUSEPORT, 1); s.bind(("127.0.0.1", 8000)); s.listen(); return s
l = listen(); a = create_connection(l.getsockname()); b = l.accept()
yield
return attempt(lambda: listen() and "listening")
"""
    same(yard, body, "'listening'", forks=1)


def test_a_watch_on_a_removed_directory_is_captured(yard):
    body = """
os.mkdir("logs"); log = open("logs/a", "w"); watcher = libc.inotify_init()
libc.inotify_add_watch(watcher, b"logs", 0x3C6)
os.unlink("logs/a"); os.rmdir("logs"); pass
yield
"""
    same(yard, body, "None")


def test_a_stopped_job_survives_beside_a_zombie(yard):
    body = """
r, w = os.pipe()
leader = child(lambda: (os.setpgid(0, 0), os.write(w, b"%d" % child(lambda: time.sleep(100)))))
member = int(os.read(r, 20)); os.waitid(os.P_PID, leader, os.WEXITED | os.WNOWAIT)
os.kill(member, signal.SIGSTOP); await_state(member, "T")
yield
time.sleep(.2)
return attempt(lambda: open(f"/proc/{member}/status").read().split("State:")[1].split()[0])
"""
    same(yard, body, "'T'")


def test_an_abstract_name_that_is_used_again_is_restored(yard):
    body = r"""
l = socket(AF_UNIX); l.bind("\0server"); l.listen()
def dial():
    c = socket(AF_UNIX); c.bind("\0client"); c.connect("\0server"); return c, l.accept()[0]
c, old = dial(); c.close(); new = dial()
yield
"""
    same(yard, body, "None", rare=True)


def test_a_waiting_connection_keeps_the_name_of_its_closed_client(yard):
    body = r"""
l = socket(AF_UNIX); l.bind("\0server"); l.listen()
def dial():
    c = socket(AF_UNIX); c.bind("\0client"); c.connect("\0server"); return c
dial().close(); new = dial()
yield
return l.accept()[1][1:]
"""
    same(yard, body, "b'client'", forks=1, rare=True)


def test_fastopen_on_a_client_is_restored(yard):
    body = """
l = create_server(("127.0.0.1", 0)); a = socket(); a.setsockopt(6, TCP_FASTOPEN, 5)
a.connect(l.getsockname()); b = l.accept()
yield
"""
    same(yard, body, "None", rare=True)


def test_udp_that_changed_its_family_is_restored(yard):
    body = """
s = socket(AF_INET6, SOCK_DGRAM); s.connect(("::1", 80)); s.connect(("::ffff:127.0.0.1", 80))
yield
"""
    same(yard, body, "None", rare=True)


def test_an_overfull_message_queue_is_restored(yard):
    body = """
q = libc.msgget(0, 0o600); assert libc.msgsnd(q, struct.pack("q", 1) + bytes(1000), 1000, 0) == 0
st = ctypes.create_string_buffer(128); libc.msgctl(q, 2, st); st[88:96] = struct.pack("q", 100)
assert libc.msgctl(q, 1, st) == 0
yield
"""
    same(yard, body, "None", rare=True)


def test_the_last_terminal_is_restored_beside_one_that_hung_up(yard):
    body = """
ptys = [os.openpty() for _ in range(128)]; os.close(ptys[0][0])
yield
"""
    same(yard, body, "None", rare=True)


def test_urgent_data_that_is_not_yet_accepted_loses_nothing(yard):
    body = """
l = socket(AF_UNIX); l.bind("s"); l.listen(); c = socket(AF_UNIX); c.connect("s"); c.send(b"!", MSG_OOB)
yield
"""
    same(yard, body, "None", rare=True)


def test_data_behind_an_urgent_byte_is_kept(yard):
    body = """
a, b = tcp_pair(); a.send(b"abc"); a.send(b"!", MSG_OOB); a.send(b"def"); time.sleep(.1); b.recv(1, MSG_OOB)
yield
return drain(b.fileno())
"""
    same(yard, body, "b'abcdef'", rare=True)


def test_a_process_stays_undumpable(yard):
    body = """
libc.prctl(4, 0, 0, 0, 0); f = open("/proc/meminfo")
yield
return libc.prctl(3, 0, 0, 0, 0)
"""
    same(yard, body, "0", rare=True)


def test_udp_can_be_disconnected(yard):
    body = """
s = socket(AF_INET6, SOCK_DGRAM); s.connect(("::1", 80))
yield
libc.connect(s.fileno(), bytes(28), 28)
return attempt(s.connect, ("::ffff:127.0.0.1", 80))
"""
    same(yard, body, "None", rare=True)


def test_datagrams_stay_with_their_socket(yard):
    body = """
def udp(port):
    s = socket(AF_INET, SOCK_DGRAM); s.setsockopt(SOL_SOCKET, SO_REUSEADDR, 1); s.bind(("127.0.0.1", port)); return s
a = udp(9000); c = udp(9001); a.connect(c.getsockname()); b = udp(9000); c.sendto(b"for a", ("127.0.0.1", 9000))
a.connect(("127.0.0.1", 9002)); c.sendto(b"for b", ("127.0.0.1", 9000)); a.connect(c.getsockname())
yield
return drain(a.fileno()), drain(b.fileno())
"""
    same(yard, body, "(b'for a', b'for b')", rare=True)


def test_waiting_connections_stay_with_their_listener(yard):
    body = """
a = create_server(("127.0.0.1", 8000), reuse_port=True)
clients = [create_connection(("127.0.0.1", 8000)) for _ in range(20)]
b = create_server(("127.0.0.1", 8000), reuse_port=True)
yield
return bool(select.select([b], [], [], 0)[0])
"""
    same(yard, body, "False", rare=True)


def test_a_spent_one_shot_watch_stays_quiet(yard):
    body = """
r, w = os.pipe(); e = select.epoll(); e.register(r, select.EPOLLIN | select.EPOLLONESHOT)
os.write(w, b"x"); e.poll(); os.read(r, 1)
yield
os.close(w); return e.poll(0)
"""
    same(yard, body, "[]", rare=True)


def test_a_spent_one_shot_watch_on_a_fifo_stays_quiet(yard):
    body = """
os.mkfifo("f"); r = os.open("f", os.O_NONBLOCK); w = os.open("f", os.O_WRONLY)
e = select.epoll(); e.register(r, select.EPOLLIN | select.EPOLLONESHOT)
os.write(w, b"x"); e.poll(); os.read(r, 1)
yield
os.close(w); return e.poll(0)
"""
    same(yard, body, "[]", rare=True)


@pytest.mark.bug("ST-12", r"after a fork: \[\(3, 16\)\]$")
def test_a_spent_one_shot_watch_on_a_listener_stays_quiet(yard):
    body = """
l = create_server(("127.0.0.1", 0)); e = select.epoll(); e.register(l, select.EPOLLIN | select.EPOLLONESHOT)
a = create_connection(l.getsockname()); e.poll(); b = l.accept()
yield
l.shutdown(SHUT_RD); return e.poll(0)
"""
    same(yard, body, "[]", rare=True)


@pytest.mark.bug("TC-8", "after a fork: False$")
def test_a_zombie_has_still_dumped_core(yard):
    body = """
p = subprocess.Popen("ulimit -c unlimited; kill -SEGV $$", shell=True)
before = os.waitid(os.P_PID, p.pid, os.WEXITED | os.WNOWAIT).si_code
yield
return os.waitid(os.P_PID, p.pid, os.WEXITED).si_code == before
"""
    same(yard, body, "True")


def test_an_inherited_file_has_flags(yard):
    body = """
open("f", "w").close()
yield
flags = lambda name: fcntl.ioctl(os.open(name, 0), 0x80086601, bytes(4)).hex()  # FS_IOC_GETFLAGS
before = attempt(flags, "f"), attempt(flags, "/usr/bin")
fcntl.ioctl(os.open("f", 0), 0x40086602, bytes.fromhex("40000800"))  # chattr +d
return *before, flags("f")
"""
    same(yard, body, "('00000800', '00000800', '40000800')")


@pytest.mark.bug("TC-6", "after a fork: refused: .* inotify watch")
def test_a_watch_in_proc_is_saved(yard):
    body = """
watcher = libc.inotify_init(); libc.inotify_add_watch(watcher, b"/proc/self/mounts", 2)
yield
return select.select([watcher], [], [], 0)[0]
"""
    same(yard, body, "[]")


def test_an_unlinked_fifo_reports_no_hangup(yard):
    body = """
os.mkfifo("f"); r = os.open("f", os.O_NONBLOCK); os.unlink("f")
yield
return select.select([r], [], [], 0)[0]
"""
    same(yard, body, "[]", rare=True)


def test_a_continue_is_still_reported(yard):
    body = """
p = child(lambda: time.sleep(99)); os.kill(p, signal.SIGSTOP); os.waitpid(p, os.WUNTRACED)
os.kill(p, signal.SIGCONT); time.sleep(.1)
yield
return os.WIFCONTINUED(os.waitpid(p, os.WCONTINUED | os.WNOHANG)[1])
"""
    same(yard, body, "True", rare=True)


def test_a_leader_without_its_first_thread_keeps_its_terminal(yard):
    body = r"""
pid, master = pty.fork()
if not pid:
    threading.Thread(target=time.sleep, args=(99,)).start()
    signal.signal(signal.SIGINT, signal.SIG_DFL); libc.syscall(60, 0)
await_state(pid, "Z")
yield
os.write(master, b"\x03")
return os.waitpid(pid, 0)[1]
"""
    same(yard, body, "2", rare=True)


def test_f_notify_is_denied(yard):
    body = """
os.mkdir("d"); d = os.open("d", 0)
denied = attempt(fcntl.fcntl, d, fcntl.F_NOTIFY, fcntl.DN_CREATE)
yield
return denied
"""
    same(yard, body, "'EINVAL'")


def test_a_second_link_to_a_socket_still_connects(yard):
    body = """
s = socket(AF_UNIX); s.bind("s"); s.listen(); os.link("s", "t")
yield
return attempt(socket(AF_UNIX).connect, "t")
"""
    same(yard, body, "None", rare=True)


def test_nice_is_kept_under_sched_idle(yard):
    body = """
os.nice(5); os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
yield
return os.nice(0)
"""
    same(yard, body, "5", rare=True)


def test_a_signal_fails_no_thread_that_waits_for_anothers_first_write(yard):
    body = """
with open("large", "wb") as f:
    for _ in range(512): f.write(os.urandom(1 << 20))
yield
signal.signal(signal.SIGUSR1, lambda *_: None); got = []
threads = [threading.Thread(target=lambda: got.append(libc.open(b"large", os.O_WRONLY))) for _ in range(2)]
for thread in threads: thread.start(); time.sleep(.05)
attempt(os.kill, threads[1].native_id, signal.SIGUSR1)
for thread in threads: thread.join()
return min(got) >= 0
"""
    same(yard, body, "True", forks=1)


@pytest.mark.bug("KN-12", "beside a stranger's lock: BlockingIOError$")
def test_a_lock_on_an_eventfd_is_the_sandboxs_own(yard):
    lock = "import fcntl, os; fcntl.flock(os.eventfd(0), fcntl.LOCK_EX | fcntl.LOCK_NB)\n"
    attempt = ["python3", "-c", f"try: exec({lock!r}); print('locked')\nexcept OSError as e: print(type(e).__name__)"]
    with yard.create("base") as holder, yard.create("base") as stranger:
        control(stranger.exec(attempt).stdout.strip(), "locked")
        holder.start(["python3", "-c", lock + "os.mkdir('/held'); os.system('sleep 1000')"])
        holder.exec("until [ -e /held ]; do sleep 0.01; done", timeout=60)
        expect("beside a stranger's lock", stranger.exec(attempt).stdout.strip(), "locked")


@pytest.mark.bug("ST-9", "after a fork: True$")
def test_a_watch_on_a_removed_directory_ends_at_the_last_close(yard):
    body = """
os.mkdir("logs"); log = open("logs/a", "w"); watcher = libc.inotify_init()
libc.inotify_add_watch(watcher, b"logs", 0x400); os.unlink("logs/a"); os.rmdir("logs")
yield
return bool(select.select([watcher], [], [], 0)[0])
"""
    same(yard, body, "False")


@pytest.mark.bug("ST-12", "after a fork: '0.0.0.0'$")
def test_udp_that_was_bound_keeps_its_address_when_disconnected(yard):
    body = """
s = socket(AF_INET, SOCK_DGRAM); s.bind(("127.0.0.1", 40000)); s.connect(("127.0.0.1", 80))
yield
libc.connect(s.fileno(), bytes(16), 16)
return s.getsockname()[0]
"""
    same(yard, body, "'127.0.0.1'")


@pytest.mark.bug("DSK-5", "after a fork: False$")
def test_a_program_with_no_execute_bit_keeps_its_ctime(yard):
    body = """
os.system("cp /bin/sleep server"); p = subprocess.Popen(["./server", "1000"]); os.chmod("server", 0o644)
before = os.stat("server").st_ctime_ns
yield
return os.stat("server").st_ctime_ns == before
"""
    same(yard, body, "True")


@pytest.mark.timeout(400)
def test_twenty_generations_of_workers_survive_parks(yard):
    """The pool is close to its limit, so a restore must share every generation's pages again."""
    body = """
import hashlib, random
def h(*pieces):
    digest = hashlib.md5()
    for piece in pieces: digest.update(piece)
    return digest.digest()
rng, workers = random.Random(1), []
def spawn():
    (r, w), (r2, w2) = os.pipe(), os.pipe()
    def work():
        while os.read(r, 1): os.write(w2, h(m))
    child(work); os.close(w2); workers.append((w, r2))
def ask():
    for w, _ in workers: os.write(w, b"x")
    return h(*[os.read(r, 16) or b"dead" for _, r in workers])
f = open("f", "w+b"); f.truncate(9 << 20); m = mmap.mmap(f.fileno(), 0, mmap.MAP_PRIVATE)
for _ in range(20):
    for at in range(0, len(m), 1 << 20): m[at:at + (1 << 20)] = rng.randbytes(1 << 20)
    for _ in range(3): spawn()
first = ask()
for _ in range(4):
    yield
    if ask() != first: return False
return True
"""
    with yard.create("base", memory_mb=256) as box:
        box.write("/case.py", GUEST % textwrap.indent(body, "    "))
        box.exec("python3 /case.py &>/tmp/.log & echo $! >/tmp/.pid")
        step = 0
        while not (seen := box.exec(WAIT % {"step": step}, timeout=60).stdout):
            for _ in range(2):
                box.park()
                box.exec(":")
            box.write(f"/tmp/.go{step}", "")
            step += 1
    control(step > 0, True)
    expect("after a park", seen.strip(), "True")
