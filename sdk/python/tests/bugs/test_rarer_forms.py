"""The rarer forms of bugs whose first test is in another file. Each is a claim of docs/known-issues.md."""

import socket

import pytest
from e2b import Sandbox, SandboxException, TimeoutException

import forkyard

from .rig import PYTHON, background, begin, compile_c, control, expect, finish, outcome, same_after_a_fork, verdict
from .test_files import OLD
from .test_kernel_state import same
from .test_memory_and_clocks import HEAP

pytestmark = pytest.mark.known


@pytest.mark.bug("KN-4", "a pause: Uncapturable: .*trace")
def test_a_process_that_is_seized_as_by_strace_can_be_paused(yard):
    program = """
if not (child := os.fork()): time.sleep(999)
assert libc.ptrace(0x4206, child, 0, 1) == 0  # PTRACE_SEIZE, PTRACE_O_TRACESYSGOOD
midway()"""
    begin(box := yard.create("base"), program)
    expect("a pause", outcome(box.pause), "done")


WATCHED = pytest.mark.bug("KN-4", "a pause: Uncapturable: .*(trace|watchpoint)")


@pytest.mark.parametrize("watchpoint", [False, pytest.param(True, marks=WATCHED)])
def test_a_debugger_that_waits_can_be_paused(yard, watchpoint):
    program = f"""
libc.ptrace.argtypes = [ctypes.c_long] * 4
if not (child := os.fork()): libc.ptrace(0, 0, 0, 0); signal.raise_signal(signal.SIGSTOP)
os.waitpid(child, 0)
assert libc.ptrace(0x4200, child, 0, 1) == 0  # PTRACE_SETOPTIONS
for register, value in (0, 4096), (7, {watchpoint} * 0x10001):
    assert libc.ptrace(6, child, 848 + 8 * register, value) == 0  # PTRACE_POKEUSER, of a debug register
midway()"""
    begin(box := yard.create("base"), program)
    expect("a pause", outcome(box.pause), "done")


@pytest.mark.bug("CHK-14", "a snapshot: Uncapturable")
@pytest.mark.parametrize(
    "state",
    [
        'a, b = socket.socketpair(type=socket.SOCK_SEQPACKET); b.send(b"goodbye"); a.send(b"request"); b.close()',
        'a, b = socket.socket(1), socket.socket(1); a.bind("/s"); a.listen(); b.connect("/s"); b.send(b"request")',
    ],
    ids=["behind an error", "not accepted"],
)
def test_unix_messages_are_saved_beside_an_outside_connection(yard, state):
    program = """
server = socket.create_server(("127.0.0.1", 8000))
midway()
peer = server.accept()[0]; peer.send(b"."); time.sleep(999)"""
    begin(box := yard.create("base"), state + program)
    control(outcome(box.snapshot), "done")
    box.write("/go", "")
    with box.forward(8000) as forward, socket.create_connection(("127.0.0.1", forward.port), 30) as client:
        control(client.recv(1), b".")
        expect("a snapshot", outcome(box.snapshot), "done")


@pytest.mark.bug("CHK-14", "after a fork: refused: .*peer has disconnected")
def test_a_datagram_socket_whose_peer_has_disconnected_is_saved(yard):
    body = """
a, b = socketpair(type=SOCK_DGRAM); a.send(b"unread"); libc.connect(b.fileno(), bytes(16), 16)
yield
return a.getsockopt(SOL_SOCKET, SO_ERROR)
"""
    same(yard, body, "104")


@pytest.mark.bug("CHK-14", "after a fork: refused: .*a lease on a file in flight")
def test_a_file_in_flight_with_a_lease_is_saved(yard):
    body = """
open("file", "w").close(); f = open("file"); fcntl.fcntl(f, fcntl.F_SETLEASE, fcntl.F_RDLCK)
a, b = socketpair(); send_fds(a, [b"x"], [f.fileno()]); f.close()
yield
return fcntl.fcntl(recv_fds(b, 1, 1)[1][0], fcntl.F_GETLEASE) == fcntl.F_RDLCK
"""
    same(yard, body, "True")


@pytest.mark.bug("KN-30", "after a fork: False")
@pytest.mark.parametrize("pair", ["os.pipe()", "[end.detach() for end in socket.socketpair()]"], ids=["pipe", "socket"])
def test_a_pipe_or_a_socket_keeps_its_number(yard, pair):
    program = f"""link = "/proc/self/fd/%d" % {pair}[0]
before = os.readlink(link)
midway()
print(os.readlink(link) == before)"""
    same_after_a_fork(yard, program, "True")


@pytest.mark.bug("KN-32", r"after a fork: \[exit 139\]")
def test_a_program_can_map_over_addresses_that_it_has_not_used(yard):
    program = """
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_long, [ctypes.c_long] * 6
def code():
    rows = [line.split() for line in open("/proc/self/maps")]
    return {tuple(int(at, 16) for at in row[0].split("-")) for row in rows if "x" in row[1] and row[4] == "0"}
before = code()
midway()
for start, end in code() - before: libc.mmap(start, end - start, 3, 0x32, -1, 0)  # MAP_FIXED, private and anonymous
ctypes.CDLL("libbz2.so.1")  # the loader has no stubs until a capture
print(os.stat("/data").st_size)"""
    same_after_a_fork(yard, OLD + program, "3")


@pytest.mark.bug("KN-17", "after a fork: ETXTBSY")
def test_a_mapped_file_can_be_written_while_a_debugger_has_the_writer(yard):
    program = """midway()
if not (child := os.fork()):
    time.sleep(0.5); libc.ptrace(0, 0, 0, 0)
    print(error_of(lambda: open("/data", "r+") and "opened"), flush=True); os._exit(0)
with open("/data") as f: view = mmap.mmap(f.fileno(), 0, prot=mmap.PROT_READ)
os.waitpid(child, 0)"""
    same_after_a_fork(yard, OLD + program, "opened")


def test_futex_wake_op_works_on_offloaded_memory(yard):
    program = """word = ctypes.c_void_p(address)
failed = libc.syscall(202, word, 5 | 128, 1, ctypes.c_long(1), word, 0) < 0
print(errno.errorcode[ctypes.get_errno()] if failed else "woken")"""
    expect("after an offload", across_an_offload(yard, program, "woken"), "woken")


def across_an_offload(yard, program, left_alone):
    box = yard.create("base")
    control(finish(box, begin(box, HEAP + program)), left_alone)
    box = yard.create("base")
    command = begin(box, HEAP + program)
    forkyard.sync._run(yard._inner._batch("Park", [box.id], None, None, {"offload": True}))
    return finish(box, command)


LATER_CALLS = r"""
#include <signal.h>
#include <stdio.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>
void tick(int signal) {}
long call() {
    char info[256];
    long result = SYS_sysinfo;
    asm volatile("syscall" : "+a"(result) : "D"(info) : "rcx", "r11", "memory");
    return result;
}
int main(int traced) {
    int failed = 0, status;
    if (traced > 1 && fork()) {
        for (int pid; (pid = wait(&status)) > 0;) ptrace(PTRACE_CONT, pid, 0, WSTOPSIG(status));
        return 0;
    }
    if (traced > 1) ptrace(PTRACE_TRACEME, 0, 0, 0);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
    call(), ualarm(1000, 1000);
    for (int i = 0; i < 20000; i++) failed += call() != 0;
    ualarm(0, 0), printf("%d", failed);
}
"""


@pytest.mark.parametrize(
    ("padding", "argument"),
    [
        pytest.param(1, "", id="plain"),
        pytest.param(1, "traced", id="under a debugger"),
        pytest.param(9 << 20, "", id="from 9 MiB of code"),
    ],
)
def test_later_answered_calls_are_not_interrupted(yard, padding, argument):
    box = yard.create("base")
    compile_c(box, "later", f'{LATER_CALLS} asm(".text; .fill {padding}, 1, 0xcc");')
    expect("later calls that failed", verdict(box.exec, f"/later {argument}"), "0")


def test_e2b_does_not_call_a_hold_a_short_timeout(yard):
    def error_of(timeout):
        box = Sandbox.create()
        box.commands.run("true")
        yard.pause([box.sandbox_id], hold=True)
        with pytest.raises(SandboxException) as raised:
            box.commands.run("true", timeout=timeout)
        return "TimeoutException" if isinstance(raised.value, TimeoutException) else "another"

    control(error_of(5), "another")
    expect("with a timeout of 2 s", error_of(2), "another")


def test_a_file_keeps_its_mtime_after_thousands_of_other_changes(yard):
    program = """os.system("mkdir /many; cd /many; seq 5000 | xargs touch"); os.utime("/data", (1, 1))
midway()
os.system("chmod 600 /data; chmod -R 700 /many"); open("/data", "a").close()
print(os.stat("/data").st_mtime == 1)"""
    same_after_a_fork(yard, OLD + program, "True")


def test_times_counts_what_a_child_has_used(yard):
    program = """
if not os.fork():
    while time.process_time() < 1: pass
    midway(); os._exit(0)
os.wait()
print(sum(os.times()[2:4]) > 0.9)"""
    same_after_a_fork(yard, program, "True")


@pytest.mark.bug("ST-12", r"after a fork: \[\(\d+, 16\)\]$")
def test_a_spent_one_shot_watch_on_a_fifo_with_no_writer_stays_quiet(yard):
    body = """
os.mkfifo("fifo"); both = os.open("fifo", os.O_RDWR); os.write(both, b"x"); old = os.open("fifo", os.O_NONBLOCK)
os.close(both); r = os.open("fifo", os.O_NONBLOCK)
e = select.epoll(); e.register(r, select.EPOLLIN | select.EPOLLONESHOT); e.poll(); os.read(r, 1)
yield
os.close(os.open("fifo", os.O_WRONLY)); return e.poll(0)
"""
    same(yard, body, "[]", rare=True)


def test_wipe_on_fork_needs_no_more_memory_after_a_fork(yard):
    program = """
area = mmap.mmap(-1, 190 << 20, mmap.MAP_PRIVATE)
def fill():
    for at in range(0, len(area), 1 << 20): area[at : at + (1 << 20)] = os.urandom(4096) * 256
fill(); midway(); fill()
area.madvise(18); print("advised")  # MADV_WIPEONFORK"""
    same_after_a_fork(yard, program, "advised", memory_mb=256)


@pytest.mark.bug("UC-6", "after a fork: the same id")
def test_the_id_of_a_removed_segment_is_not_given_to_the_next(yard):
    program = """
removed = libc.shmget(0, 4096, 0o1600); libc.shmctl(removed, 0, 0)
midway()
print("the same id" if libc.shmget(0, 4096, 0o1600) == removed else "another id")"""
    same_after_a_fork(yard, program, "another id")


def test_a_file_call_and_a_command_agree_behind_a_link_into_dev(yard):
    box = yard.create("base")
    box.exec("ln -s /dev/null /null")
    if outcome(box.write, "/null", "data") == "done":
        expect("cat of a link to /dev/null", repr(box.exec("cat /null").stdout), repr(box.read("/null").decode()))


STILL_HELD_UP = pytest.mark.bug("UC-7", "beside a sparse file: held up", sometimes=True)


@pytest.mark.parametrize("first", ["", pytest.param("chmod 600 /db; ", marks=STILL_HELD_UP)], ids=["plain", "chmod"])
def test_a_fork_that_reads_does_not_wait_for_the_first_writes_of_its_siblings(yard, first):
    program = """
fd, longest = os.open("/db", os.O_RDONLY), 0
open("/ready", "w").close()
while not os.path.exists("/go"):
    began = time.monotonic(); os.lseek(fd, 0, os.SEEK_END); longest = max(longest, time.monotonic() - began)
    time.sleep(0.01)
print("held up" if longest > 0.3 else "at once")"""

    def seek(size, first=""):
        with yard.create("base") as parent:
            parent.exec(f"head -c 400M /dev/urandom >/db; truncate -s {size} /db")
            reader, *writers = parent.snapshot().fork(5)
        command = begin(reader, program)
        for write in [background(writer.exec, first + ": 1<>/db") for writer in writers]:
            write.result()
        got = finish(reader, command)
        for box in reader, *writers:
            box.destroy()
        return got

    control(seek("400M"), "at once")
    expect("beside a sparse file", seek("4G", first), "at once", "excused")


def test_a_sandbox_cannot_hold_up_a_strangers_first_write(yard):
    """The parent of a vfork keeps the stop for the first write waiting, and the second waits for that."""
    program = """
os.mkfifo("/fifo"); readers = open("/etc/profile"), open("/etc/passwd")
midway()
for delay, reader in zip((0.5, 1.2), readers):
    if os.fork() == 0: time.sleep(delay); os.open(reader.name, os.O_WRONLY); os._exit(0)
os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "/fifo", os.O_RDONLY, 0)])"""

    def write():
        with yard.create("base") as victim:
            return verdict(victim.exec, "sleep 3; timeout 3 sh -c ': >>/etc/passwd'")

    with yard.create("base") as stranger:
        begin(stranger, program)
        control(write(), "")
        stranger.write("/go", "")
        expect("beside a busy stranger", write(), "", "excused")


@pytest.mark.bug("ST-12", r"after a fork: \[\(\d+, \d+\)\]$")
def test_a_spent_one_shot_watch_on_a_full_terminal_stays_quiet(yard):
    body = """
import tty
master, slave = os.openpty(); tty.setraw(slave); os.set_blocking(slave, False)
e = select.epoll(); e.register(slave, select.EPOLLOUT | select.EPOLLONESHOT); e.poll()
while attempt(os.write, slave, bytes(256)) != "EAGAIN": time.sleep(0.002)
yield
os.close(master); return e.poll(0)
"""
    same(yard, body, "[]", rare=True)


def test_the_list_of_locks_names_a_file_as_stat_does(yard):
    program = """fcntl.lockf(f := open("/lock", "w"), fcntl.LOCK_EX)
midway()
s = os.fstat(f.fileno())
print(f"{os.major(s.st_dev):02x}:{os.minor(s.st_dev):02x}:{s.st_ino} " in open("/proc/locks").read())"""
    same_after_a_fork(yard, program, "True")


@pytest.mark.bug("KN-30", "it is so: False")
@pytest.mark.parametrize(
    "fact",
    [
        'f":{os.minor(os.stat(sys.executable).st_dev):02x} " in open("/proc/self/maps").read()',
        '(locks := open("/proc/locks")) and not f.close() and locks.read() == ""',
    ],
    ids=["its own maps", "a list that is read later"],
)
def test_the_rest_of_proc_agrees_with_stat(yard, fact):
    program = f'fcntl.lockf(f := open("/lock", "w"), fcntl.LOCK_EX); print({fact})'
    expect("it is so", verdict(yard.create("base").exec, ["python3", "-c", PYTHON + program]), "True")


@pytest.mark.bug("TC-8", "after a fork: SIGXFSZ")
@pytest.mark.parametrize(
    "path", ['libc.ptrace(0, 0, 0, 0) or "/large"', 'f"/proc/{os.getppid()}/fd/{held}"'], ids=["traced", "through proc"]
)
def test_a_file_above_the_limit_on_size_can_be_opened_for_writing(yard, path):
    program = f"""with open("/large", "wb") as f: f.write(os.urandom(1 << 20))
held = os.open("/large", 0)
midway()
if not (child := os.fork()):
    resource.setrlimit(resource.RLIMIT_FSIZE, (4096, 4096)); signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    print(error_of(lambda: open({path}, "r+") and "opened"), flush=True); os._exit(0)
while os.WIFSTOPPED(status := os.waitpid(child, 0)[1]): libc.ptrace(7, child, 0, os.WSTOPSIG(status))  # PTRACE_CONT
if status: print(signal.Signals(os.WTERMSIG(status)).name)"""
    same_after_a_fork(yard, program, "opened")


@pytest.mark.bug("KN-16", "after a fork: old")
@pytest.mark.parametrize("traced", ["reader", "writer"])
def test_a_later_mapping_shows_a_write_that_was_made_under_a_debugger(yard, traced):
    program = f"""midway()
fd, (r, w) = os.open("/data", 0), os.pipe()
def reader(): os.read(r, 1); print(mmap.mmap(fd, 0, prot=mmap.PROT_READ)[:].decode(), flush=True)
def writer(): time.sleep(0.5); os.write(os.open("/data", os.O_WRONLY), b"new"); os.write(w, b".")
for part in reader, writer:
    if not os.fork():
        if part is {traced}: libc.ptrace(0, 0, 0, 0)
        part(); os._exit(0)
os.wait(); os.wait()"""
    same_after_a_fork(yard, OLD + program, "new")


def test_a_signal_fails_no_chmod_that_waits_for_anothers_first_write(yard):
    program = """with open("/large", "wb") as f: f.write(os.urandom(400 << 20))
midway()
signal.signal(signal.SIGUSR1, lambda *_: None); got = []
first = threading.Thread(target=lambda: libc.open(b"/large", os.O_WRONLY))
second = threading.Thread(target=lambda: got.append(libc.chmod(b"/large", 0o600)))
first.start(); time.sleep(0.1); second.start()
while second.is_alive(): libc.tgkill(os.getpid(), second.native_id, signal.SIGUSR1); time.sleep(0.01)
print("EINTR" if got[0] else "changed")"""
    same_after_a_fork(yard, program, "changed")


VFORKS = r"""
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
void ignore(int signal) {}
int main() {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, 0);
    if (!vfork()) {
        close(creat("/vforked", 0600));
        while (access("/write", F_OK)) usleep(10000);
        ualarm(5000, 5000);
        _exit(open("/large", O_WRONLY) < 0 ? errno : 0);
    }
    int status;
    wait(&status);
    puts(status == EINTR << 8 ? "EINTR" : status ? "failed" : "opened");
}
"""


def test_a_signal_fails_no_first_write_in_a_vfork_that_meets_another(yard):
    """The other write is to a file that has a reader, so it stops the sandbox, and waits for the vfork's parent."""
    script = """exec 3</etc/passwd; /vforks & until [ -e /vforked ]; do sleep 0.01; done
(sleep 1; : >/write) & : >>{}; wait"""
    with yard.create("base") as parent:
        compile_c(parent, "vforks", VFORKS)
        parent.exec("head -c 200M /dev/urandom >/large")
        alone, beside = parent.snapshot().fork(2)
    control(verdict(alone.exec, script.format("/new")), "opened")
    expect("beside another first write", verdict(beside.exec, script.format("/etc/passwd")), "opened")


@pytest.mark.bug("KN-15", r"later calls that failed: \d+$", sometimes=True)
def test_answered_calls_of_generated_code_are_not_interrupted(yard):
    program = """code = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, 7)
code.write(bytes.fromhex("b863000000 0f05 c3"))  # mov $SYS_sysinfo, %eax; syscall; ret
sysinfo = ctypes.CFUNCTYPE(ctypes.c_long, ctypes.c_char_p)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
info = ctypes.create_string_buffer(256); signal.signal(signal.SIGALRM, lambda *_: None); sysinfo(info)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
failed = sum(sysinfo(info) != 0 for _ in range(20000))
signal.setitimer(signal.ITIMER_REAL, 0)
print(failed)"""
    expect("later calls that failed", verdict(yard.create("base").exec, ["python3", "-c", PYTHON + program]), "0")


def test_a_priority_futex_works_on_offloaded_memory(yard):
    program = """failed = libc.syscall(202, ctypes.c_void_p(address), 6 | 128, 0, None) < 0  # FUTEX_LOCK_PI_PRIVATE
print(errno.errorcode[ctypes.get_errno()] if failed else "locked")"""
    expect("after an offload", across_an_offload(yard, program, "locked"), "locked")


@pytest.mark.bug("KN-33", "after a fork: EAGAIN")
def test_a_stop_and_a_continue_still_end_a_receive_with_a_timeout(yard):
    program = """a, b = socket.socketpair()
a.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("qq", 15, 0))
if not os.fork():
    time.sleep(0.5); midway()
    for number in signal.SIGSTOP, signal.SIGCONT: os.kill(os.getppid(), number); time.sleep(0.5)
    os._exit(0)
libc.recv(a.fileno(), ctypes.create_string_buffer(1), 1, 0); os.wait()
print(errno.errorcode[ctypes.get_errno()])"""
    same_after_a_fork(yard, program, "EINTR")


CANCELLED_IN_A_RECEIVE = r"""
#include <pthread.h>
#include <stdio.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>
int ends[2], cleaned;
void clean(void *unused) { cleaned = 1; }
void *receive(void *unused) {
    char two[2];
    pthread_cleanup_push(clean, 0); recv(ends[0], two, 2, MSG_WAITALL); pthread_cleanup_pop(0);
}
int main() {
    pthread_t t;
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends); write(ends[1], "x", 1); pthread_create(&t, 0, receive, 0);
    for (int unread = 1; unread; usleep(100000)) ioctl(ends[0], FIONREAD, &unread);
    puts(""); fflush(stdout); getchar();
    pthread_cancel(t); pthread_join(t, 0); puts(cleaned ? "cleaned" : "skipped");
}"""


@pytest.mark.bug("CK-4", "after a fork: skipped")
def test_a_thread_that_is_cancelled_in_a_half_done_receive_cleans_up(yard):
    program = f"""import subprocess
subprocess.run("gcc -w -fexceptions -pthread -xc -o /cancel -".split(), input={CANCELLED_IN_A_RECEIVE!r}, text=True)
child = subprocess.Popen("/cancel", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
child.stdout.readline()
midway()
print(child.communicate()[0].strip())"""
    same_after_a_fork(yard, program, "cleaned")


def test_a_waiting_connection_does_not_take_its_listeners_later_reuseport(yard):
    body = """
l = create_server(("127.0.0.1", 0)); a = create_connection(l.getsockname()); l.setsockopt(SOL_SOCKET, SO_REUSEPORT, 1)
yield
return l.accept()[0].getsockopt(SOL_SOCKET, SO_REUSEPORT)
"""
    same(yard, body, "0")


@pytest.mark.bug("MEM-13", "after a fork: EFAULT")
def test_restored_memory_of_two_protections_can_be_moved_at_once(yard):
    """Linux allows it since 6.17. Before that the control fails."""
    program = """heap = mmap.mmap(-1, 16 << 20, mmap.MAP_PRIVATE); heap.write(os.urandom(len(heap)))
address = ctypes.addressof(ctypes.c_char.from_buffer(heap))
libc.mremap.restype, libc.mremap.argtypes = ctypes.c_long, [ctypes.c_long] * 5
libc.mprotect(ctypes.c_void_p(address), 8 << 20, mmap.PROT_READ)
midway()
place = mmap.mmap(-1, 16 << 20, mmap.MAP_PRIVATE); to = ctypes.addressof(ctypes.c_char.from_buffer(place))
failed = libc.mremap(address, 16 << 20, 16 << 20, 3, to) < 0
print(errno.errorcode[ctypes.get_errno()] if failed else "moved", flush=True); os._exit(0)"""
    same_after_a_fork(yard, program, "moved")


@pytest.mark.bug("TC-3", "after a park: changed")
def test_a_park_keeps_the_mtime_of_a_file_with_a_held_robust_mutex(yard):
    program = """f = open("/locks", "w+b"); f.truncate(4096); view = mmap.mmap(f.fileno(), 0)
mutex, kind = ctypes.byref(ctypes.c_char.from_buffer(view)), ctypes.create_string_buffer(8)
libc.pthread_mutexattr_setpshared(kind, 1); libc.pthread_mutexattr_setrobust(kind, 1)
libc.pthread_mutex_init(mutex, kind); libc.pthread_mutex_lock(mutex); view.flush(); os.utime("/locks", (1, 1))
midway()
print("kept" if os.stat("/locks").st_mtime == 1 else "changed")"""
    box = yard.create("base")
    control(finish(box, begin(box, program)), "kept")
    command = begin(box := yard.create("base"), program)
    forkyard.sync._run(yard._inner._batch("Park", [box.id], None, None, {}))
    expect("after a park", finish(box, command), "kept")
