"""A capture that finds a call, a timer or a queue halfway changes nothing."""

import time

import pytest

import forkyard

from .rig import begin, compile_c, control, expect, finish, outcome, same_after_a_fork

pytestmark = pytest.mark.known


def test_an_unread_reply_to_a_ping_is_kept(yard):
    program = """
ping = socket.socket(socket.AF_INET, socket.SOCK_DGRAM, socket.IPPROTO_ICMP)
ping.sendto(b"\\x08" + bytes(7) + b"echo", ("127.0.0.1", 0))
ping.recv(99, socket.MSG_PEEK)
midway()
print(error_of(lambda: ping.recv(99, socket.MSG_DONTWAIT)[8:].decode()))"""
    same_after_a_fork(yard, program, "echo")


def test_a_netlink_error_behind_a_reply_still_comes_from_the_kernel(yard):
    program = """
link = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)
for kind in 18, 16: link.send(struct.pack("IHHII4xi8x", 32, kind, 1, kind, 0, 1))  # ask about a link, then change it
midway()
link.recv(9999)
print("another port" if link.recvfrom(9999)[1][0] else "the kernel")"""
    box = yard.create("base")
    command = begin(box, program)
    with pytest.raises(forkyard.Uncapturable, match="netlink"):
        box.snapshot()
    expect("after a capture", finish(box, command), "the kernel")


#: Each has done a part of its work when it blocks. other_side() lets it do the rest.
HALF_DONE = {
    "recvmsg": """
a, b = socket.socketpair(); b.send(b"x")
call = lambda: len(a.recvmsg(2, 64, socket.MSG_WAITALL)[0]) == 2
other_side = lambda: b.send(b"y")""",
    "readv": """
a, b = socket.socketpair(); a.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 2); b.send(b"x")
call = lambda: os.readv(a.fileno(), [bytearray(2)]) == 2
other_side = lambda: b.send(b"y")""",
    "iovecs": """
a, b = socket.socket(), socket.create_server(("127.0.0.1", 0))
a.connect(b.getsockname()); b = b.accept()[0]; a.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 4); b.send(b"w")
parts = [bytearray(2), bytearray(), bytearray(1), bytearray(3), bytearray(1)]
call = lambda: os.readv(a.fileno(), parts) == 4 and b"".join(parts) == b"wxyz" + bytes(3)
other_side = lambda: (a.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1), b.send(b"xyz"))""",
    "peek": """
a, b = socket.socket(), socket.create_server(("127.0.0.1", 0))
a.connect(b.getsockname()); b = b.accept()[0]; b.send(b"x")
call = lambda: len(a.recvmsg(2, 0, socket.MSG_WAITALL | socket.MSG_PEEK)[0]) == 2
other_side = lambda: b.send(b"y")""",
    "vtime": """
import termios, tty
master, slave = os.openpty(); tty.setraw(slave); modes = termios.tcgetattr(slave)
modes[6][termios.VMIN], modes[6][termios.VTIME] = 2, 255
termios.tcsetattr(slave, termios.TCSANOW, modes); os.write(master, b"x")
call = lambda: len(os.read(slave, 2)) == 2
other_side = lambda: os.write(master, b"y")""",
    "recvmmsg": """
a, b = socket.socketpair(type=socket.SOCK_DGRAM); b.send(b"")
call = lambda: libc.recvmmsg(a.fileno(), ctypes.create_string_buffer(64 * 2), 2, 0, None) == 2
other_side = lambda: b.send(b"")""",
    "sendmmsg": """
a, b = socket.socketpair(type=socket.SOCK_DGRAM)
call = lambda: libc.sendmmsg(a.fileno(), ctypes.create_string_buffer(64 * 1000), 1000, 0) == 1000
other_side = lambda: [b.recv(1) for _ in range(1000)]""",
    "stream": """
a, b = socket.socketpair(); data = ctypes.create_string_buffer(1 << 20)
vector = ctypes.create_string_buffer(struct.pack("2Q", ctypes.addressof(data), len(data)) * 2)
headers = ctypes.create_string_buffer(struct.pack("16x2Q32x", ctypes.addressof(vector), 2) * 2)
call = lambda: libc.sendmmsg(a.fileno(), headers, 2, 0) == 2 and lengths() == (2 << 20, 2 << 20)
lengths = lambda: struct.unpack_from("56xI60xI", headers)
other_side = lambda: b.recv(4 << 20, socket.MSG_WAITALL)""",
    "pwritev2": """
r, w = os.pipe()
call = lambda: os.pwritev(w, [bytes(1 << 20)], -1, os.RWF_DSYNC) == 1 << 20
other_side = lambda: open(r, "rb").read(1 << 20)""",
}


STILL_SHORT = pytest.mark.bug("KN-33", "after a fork: short")


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=STILL_SHORT) if name in ("recvmsg", "vtime") else name for name in HALF_DONE]
)
def test_a_call_that_is_half_done_finishes_whole(yard, name):
    program = """
threading.Thread(target=lambda: (time.sleep(0.5), midway(), other_side()), daemon=True).start()
print("whole" if call() else "short", flush=True); os._exit(0)"""
    same_after_a_fork(yard, HALF_DONE[name] + program, "whole")


#: Leaves a child stopped, or in a handler that waits, at each of the first instructions of the vDSO's clock_gettime.
STOPPED_IN_THE_VDSO = r"""
#include <signal.h>
#include <stdio.h>
#include <sys/auxv.h>
#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <time.h>
long now() { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000 + t.tv_nsec; }
int gate[2];
void wait_at_gate(int signal) { read(gate[0], &signal, 1); }
int main(int argc, char **argv) {
    int children[200], status, wrong = 0, handles = *argv[1] == 'h';
    pipe(gate); signal(SIGUSR1, wait_at_gate);
    long before = now();
    for (int i = 0; i < 200; i++) {
        if (!(children[i] = fork())) {
            ptrace(PTRACE_TRACEME, 0, 0, 0); raise(SIGSTOP);
            long first = now(), second = now();
            _exit(first < before || second < first || now() < second);
        }
        waitpid(children[i], 0, 0);
        struct user_regs_struct regs;
        for (int steps = 0; steps <= i; steps += steps || regs.rip - getauxval(AT_SYSINFO_EHDR) < 8192) {
            ptrace(PTRACE_SINGLESTEP, children[i], 0, 0); waitpid(children[i], 0, 0);
            ptrace(PTRACE_GETREGS, children[i], 0, &regs);
        }
        ptrace(PTRACE_DETACH, children[i], 0, handles ? SIGUSR1 : SIGSTOP);
        if (!handles) waitpid(children[i], 0, WUNTRACED);
    }
    for (creat("/ready", 0600); access("/go", 0);) usleep(20000);
    write(gate[1], children, 200);
    for (int i = 0; i < 200; i++) { kill(children[i], SIGCONT); waitpid(children[i], &status, 0); wrong |= status; }
    puts(wrong ? "a clock was misread" : "right");
}
"""


MISREAD = pytest.mark.bug("KN-33", "after a fork: a clock was misread", sometimes=True)  # it depends on the vDSO


@pytest.mark.parametrize("how", ["stopped", pytest.param("handling", marks=MISREAD)])
def test_a_process_that_is_stopped_in_the_vdso_reads_the_clock_rightly(yard, how):
    box = yard.create("base")
    compile_c(box, "stopped", STOPPED_IN_THE_VDSO)
    command = begin(box, f'os.execl("/stopped", "stopped", "{how}")')
    snapshot = box.snapshot()
    control(finish(box, command), "right")
    time.sleep(5)  # by which the fork's clock is behind the host's
    expect("after a fork", finish(snapshot.fork()[0], command), "right")


def test_timerfds_that_fall_due_during_a_capture_all_fire(yard):
    """The kernel is late only by chance. Timers that are due together keep the last of them waiting a little."""
    program = """
import select
resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
timers, began = [libc.timerfd_create(time.CLOCK_MONOTONIC, 0) for _ in range(4000)], time.monotonic_ns()
for i, timer in enumerate(timers):
    due = began + 200_000_000 + i % 100 * 10_000_000
    libc.timerfd_settime(timer, 1, struct.pack("4q", 0, 0, *divmod(due, 10**9)), None)
midway()
time.sleep(1.5)
fired = select.poll()
for timer in timers: fired.register(timer, select.POLLIN)
print("all fired" if len(fired.poll(0)) == len(timers) else "a timer never fired")"""
    for _ in range(5):
        same_after_a_fork(yard, program, "all fired")


def test_a_very_full_terminal_keeps_its_bytes(yard):
    """Small writes leave spare buffers, which the kernel hands out even after large ones have passed its limit."""
    program = """
import select, tty
master, slave = os.openpty(); tty.setraw(slave); os.set_blocking(slave, False)
def fill(size, times=999):
    total = 0
    for _ in range(times):
        if (wrote := error_of(lambda: os.write(slave, bytes(size)))) == "EAGAIN": break
        total += wrote; time.sleep(0.002)
    return total
def drain():
    total = 0
    while select.select([master], [], [], 0.5)[0]: total += len(os.read(master, 4096))
    return total
fill(256); drain()
queued = fill(256, 16) + fill(512, 30) + fill(1792) + fill(256)
midway()
print("all there" if drain() == queued else "bytes are missing")"""
    with yard.create("base") as box:
        control(finish(box, begin(box, program)), "all there")
    box = yard.create("base")
    command = begin(box, program)
    print(outcome(box.snapshot))
    expect("after a capture", finish(box, command), "all there")


@pytest.mark.bug("UC-3", "after a fork: old")
def test_a_thread_that_waits_on_a_closed_listener_takes_no_client_of_the_next(yard):
    program = """
def serve(listener, name):
    def answer():
        with listener.accept()[0] as client: client.send(name)
    threading.Thread(target=answer, daemon=True).start(); time.sleep(0.5)
with socket.create_server(("127.0.0.1", 7001)) as old: serve(old, b"old")
new = socket.create_server(("127.0.0.1", 7002))
midway(); time.sleep(0.5)
serve(new, b"new")
print(socket.create_connection(("127.0.0.1", 7002)).recv(9).decode())"""
    same_after_a_fork(yard, program, "new")


@pytest.mark.parametrize("last", ["", "def"])
def test_a_half_done_receive_leaves_a_reset_for_the_next(yard, last):
    program = """
listener = socket.create_server(("127.0.0.1", 7001))
client, server = socket.create_connection(("127.0.0.1", 7001)), listener.accept()[0]
receive = lambda: error_of(lambda: client.recv(100, socket.MSG_WAITALL))
server.send(b"abc"); threading.Thread(target=lambda: print(receive(), receive())).start(); time.sleep(0.5)
midway(); time.sleep(0.5)
server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)); server.send(last); server.close()"""
    same_after_a_fork(yard, f"last = b'{last}'" + program, f"b'abc{last}' ECONNRESET")
