"""The rarer forms of bugs whose first test is in another file. Each is a claim of the README's known issues."""

import pytest
from e2b import Sandbox, SandboxException, TimeoutException

import forkyard

from .rig import begin, compile_c, control, expect, finish, outcome, same_after_a_fork, verdict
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


@pytest.mark.bug("KN-22", "after an offload: EFAULT")
def test_futex_wake_op_works_on_offloaded_memory(yard):
    program = """word = ctypes.c_void_p(address)
failed = libc.syscall(202, word, 5 | 128, 1, ctypes.c_long(1), word, 0) < 0
print(errno.errorcode[ctypes.get_errno()] if failed else "woken")"""
    box = yard.create("base")
    control(finish(box, begin(box, HEAP + program)), "woken")
    box = yard.create("base")
    command = begin(box, HEAP + program)
    forkyard.sync._run(yard._inner._batch("Park", [box.id], None, None, {"offload": True}))
    expect("after an offload", finish(box, command), "woken")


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
STILL_FAILS = pytest.mark.bug("KN-15", r"later calls that failed: \d+$", sometimes=True)


@pytest.mark.parametrize(
    ("padding", "argument"),
    [
        pytest.param(1, "", id="plain"),
        pytest.param(1, "traced", id="under a debugger", marks=STILL_FAILS),
        pytest.param(9 << 20, "", id="from 9 MiB of code", marks=STILL_FAILS),
    ],
)
def test_later_answered_calls_are_not_interrupted(yard, padding, argument):
    box = yard.create("base")
    compile_c(box, "later", f'{LATER_CALLS} asm(".text; .fill {padding}, 1, 0xcc");')
    expect("later calls that failed", verdict(box.exec, f"/later {argument}"), "0")


@pytest.mark.bug("CL-13", "with a timeout of 2 s: TimeoutException")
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
