"""Typed input, System V segments, the order of events and waiters, and SIGIO are the same after a capture."""

import pytest

from .rig import begin, control, expect, finish, outcome, verdict
from .test_kernel_state import same

pytestmark = pytest.mark.known  # they wait for the kernel by sleeping

TYPED = """import select, termios
master, slave = os.openpty(); modes = termios.tcgetattr(slave); modes[3] &= ~termios.ECHO
termios.tcsetattr(slave, termios.TCSANOW, modes); text, got = b"".join(b"line %%04d\\n" %% i for i in range(%d)), b""
assert os.write(master, text.replace(b"\\n", %r)) == len(text); time.sleep(.5)
midway()
while select.select([slave], [], [], 1)[0]: got += os.read(slave, 9999)
print("whole" if got == text else f"{len(got)} of {len(text)} bytes")"""


@pytest.mark.parametrize("save", ["snapshot", "pause"])
@pytest.mark.parametrize(("lines", "key"), [(1100, b"\n"), (800, b"\r"), (1100, b"\r")])
def test_text_that_was_pasted_into_a_terminal_is_read_whole(yard, lines, key, save):
    with yard.create("base") as box:
        control(finish(box, begin(box, TYPED % (lines, key))), "whole")
    with yard.create("base") as box:
        command = begin(box, TYPED % (lines, key))
        getattr(box, save)()
        expect(f"after a {save}", finish(box, command), "whole")


SEGMENT = """#include <stdio.h>
#include <sys/shm.h>
#include <unistd.h>
int main(int count, char **words) {
    if (count > 1) *(char *)shmat(shmget(IPC_PRIVATE, 4096, 0600), 0, 0) = 1;
    fclose(fopen("/ready", "w"));
    pause();
}"""


def test_a_program_under_thread_sanitizer_can_be_paused_with_a_segment(yard):
    def pause(flags, argument):
        with yard.create("base") as box:
            box.write("/p.c", SEGMENT)
            start = f"setarch -R /p {argument} &>/dev/null & until [ -e /ready ]; do sleep 0.02; done"
            control(verdict(box.exec, f"gcc {flags} -o /p /p.c || exit; {start}", timeout=120), "")
            return outcome(box.pause)

    control((pause("", "segment"), pause("-fsanitize=thread", "")), ("done", "done"))
    expect("the pause", pause("-fsanitize=thread", "segment"), "done")


@pytest.mark.bug("GC-2", r"after a fork: \[\d")
def test_an_event_loop_gets_its_events_in_the_order_in_which_they_came(yard):
    body = """
import asyncio
loop, pairs, seen = asyncio.new_event_loop(), [socketpair() for _ in range(12)], []
for _, b in pairs: loop.add_reader(b, lambda b=b: seen.extend(b.recv(1)))
order = [7, 2, 9, 0, 11, 4, 1, 8, 5, 10, 3, 6]
for i in order: pairs[i][0].send(bytes([i]))
yield
loop.run_until_complete(asyncio.sleep(.1)); return seen == order or seen
"""
    same(yard, body, "True", forks=1)


@pytest.mark.bug("GC-2", r"after a snapshot: \[\d")
def test_a_snapshot_leaves_the_waiters_of_a_lock_in_their_order(yard):
    program = """lock, turns, seen = threading.Lock(), [5, 2, 7, 0, 4, 1, 6, 3], []
def wait(turn):
    time.sleep(.2 * turn)
    with lock: seen.append(turn)
lock.acquire(); threads = [threading.Thread(target=wait, args=(turn,)) for turn in turns]
for thread in threads: thread.start()
time.sleep(2); midway(); lock.release()
for thread in threads: thread.join()
print(seen == sorted(turns) or seen)"""
    with yard.create("base") as box:
        control(finish(box, begin(box, program)), "True")
    with yard.create("base") as box:
        command = begin(box, program)
        box.snapshot().delete()
        expect("after a snapshot", finish(box, command), "True")


@pytest.mark.parametrize("pair", ["socketpair", "tcp_pair"])
def test_a_writer_gets_sigio_when_its_socket_has_room_again(yard, pair):
    body = f"""
a, b = {pair}(); got = []; signal.signal(signal.SIGIO, lambda *_: got.append(1))
fcntl.fcntl(a, fcntl.F_SETOWN, os.getpid()); fcntl.fcntl(a, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)
for _ in range(5):
    time.sleep(.1)
    while attempt(a.send, bytes(4096)) != "EAGAIN": pass
got.clear()
yield
for _ in range(9): drain(b.fileno()); time.sleep(.05)
return bool(got)
"""
    same(yard, body, "True", forks=1, rare=True)


def test_a_snapshot_sends_no_sigio_for_a_terminal(yard):
    program = """master, slave = os.openpty(); os.write(master, b"line\\n"); time.sleep(.5)
got = []; signal.signal(signal.SIGIO, lambda *_: got.append(1))
fcntl.fcntl(slave, fcntl.F_SETOWN, os.getpid()); fcntl.fcntl(slave, fcntl.F_SETFL, os.O_ASYNC)
midway(); print(bool(got))"""
    with yard.create("base") as box:
        control(finish(box, begin(box, program)), "False")
    with yard.create("base") as box:
        command = begin(box, program)
        box.snapshot().delete()
        expect("after a snapshot", finish(box, command), "False")


@pytest.mark.parametrize("guard", [False, True])
def test_shmdt_detaches_all_of_a_segment(yard, guard):
    body = f"""
libc.shmat.restype = ctypes.c_void_p; at = libc.shmat(libc.shmget(0, 3 * 4096, 0o600), None, 0)
if {guard}: libc.mprotect(ctypes.c_void_p(at + 4096), 4096, 0)
yield
return libc.shmdt(ctypes.c_void_p(at)), open("/proc/self/maps").read().count("/SYSV")
"""
    same(yard, body, "(0, 0)", forks=1)


#: What a program does before the fork, and what is true afterwards if it is left alone.
SMALL = {
    "the sender of a datagram": (
        """s, a, b = (socket(AF_UNIX, SOCK_DGRAM) for _ in "sab"); s.bind("s"); a.bind("a"); b.bind("b")
b.sendto(b"x", "s"); s.connect("a")""",
        's.recvfrom(9)[1] == "b"',
    ),
    "a full Unix socket": (
        'a, b = socketpair(); a.setblocking(False)\nwhile attempt(a.send, b"x") == 1: pass',
        'attempt(a.send, b"x") == "EAGAIN"',
    ),
    "the column of a terminal": (
        """master, slave = pty.openpty(); modes = termios.tcgetattr(slave); modes[1] |= termios.TAB3
termios.tcsetattr(slave, termios.TCSANOW, modes); os.write(slave, b"abc"); os.read(master, 9)""",
        'os.write(slave, b"\\t") and len(os.read(master, 99)) == 5',
    ),
    "the ACL of an unlinked file": (
        """os.mkdir("d"); f = open("d/f", "w"); os.unlink("d/f")
entries = [(1, 7, -1), (2, 7, 5), (4, 5, -1), (16, 7, -1), (32, 5, -1)]
os.setxattr("d", "system.posix_acl_default", b"\\2\\0\\0\\0" + b"".join(struct.pack("HHi", *e) for e in entries))""",
        "not os.listxattr(f.fileno())",
    ),
    "memory that is to be locked on a fault": (
        "MCL_FUTURE, MCL_ONFAULT = 2, 4; libc.mlockall(MCL_FUTURE | MCL_ONFAULT)",
        """(m := mmap.mmap(-1, 4096, mmap.MAP_PRIVATE), resident := ctypes.create_string_buffer(1),
libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(m)), 4096, resident))[2] == 0 == resident.raw[0]""",
    ),
    "a key behind ^V": (
        'master, slave = pty.openpty(); os.write(master, b"a\\x16"); time.sleep(.2)',
        'os.write(master, b"\\x7f\\n") and os.read(slave, 9) == b"a\\x7f\\n"',
    ),
    "the echo of a full terminal": (
        """master, slave = pty.openpty(); os.set_blocking(slave, False)
for _ in range(5):
    while attempt(os.write, slave, bytes(100)) != "EAGAIN": pass
    time.sleep(.05)
os.write(master, b"typed\\n"); time.sleep(.2)
def output(): return b"".join(time.sleep(.03) or drain(master) for _ in range(9))""",
        '(output() + (os.write(slave, b"!") and output())).endswith(b"typed\\r\\n!")',
    ),
}


STILL_DIFFER = ("a full Unix socket", "the column of a terminal")
DIFFERS = pytest.mark.bug("GC-5", "after a fork: False")


@pytest.mark.parametrize(
    "name", [pytest.param(name, marks=DIFFERS) if name in STILL_DIFFER else name for name in SMALL]
)
def test_a_rare_answer_is_as_in_the_parent(yard, name):
    before, after = SMALL[name]
    same(yard, f"{before}\nyield\nreturn {after}", "True", forks=1, rare=name == "the sender of a datagram")
