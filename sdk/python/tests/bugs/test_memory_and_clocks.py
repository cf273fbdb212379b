"""Memory, limits and clocks behave in a sandbox, and in its forks, as on plain Linux."""

import subprocess
import sys

import pytest

import forkyard

from .rig import PYTHON, begin, compile_c, control, expect, finish, outcome, same_after_a_fork, verdict

pytestmark = pytest.mark.known

FILL = """
def fill(mib):
    area = mmap.mmap(-1, mib << 20, mmap.MAP_PRIVATE)
    for at in range(0, len(area), 4096): area[at] = 1
    return area
"""


def test_memory_that_was_freed_lazily_does_not_count(yard):
    program = 'old = fill(160); midway(); old.madvise(mmap.MADV_FREE); new = fill(160); time.sleep(1); print("passed")'
    same_after_a_fork(yard, FILL + program, "passed", memory_mb=256)


def test_the_memory_limit_is_kept_under_a_debugger(yard):
    program = 'old = fill(90); midway(); traced_child(); new = fill(90); time.sleep(4); print("holds 180 MiB")'
    same_after_a_fork(yard, FILL + program, "OutOfMemory", memory_mb=128)


@pytest.mark.bug("KN-34", "a kill -9 of its own: OutOfMemory", sometimes=True)
def test_a_programs_own_kill_is_not_called_out_of_memory(yard):
    box = yard.create("base", memory_mb=64)
    control(verdict(box.exec, "kill -9 $$"), "[exit 137]")
    expect("a kill -9 of its own", verdict(box.exec, "(tail /dev/zero; :) 2>/dev/null; kill -9 $$"), "[exit 137]")


HEAP = """
heap = mmap.mmap(-1, 16 << 20, mmap.MAP_PRIVATE)
heap.write(os.urandom(len(heap)))
heap[8 << 20:(8 << 20) + 10] = bytes(4) + b"needle"
address = ctypes.addressof(ctypes.c_char.from_buffer(heap)) + (8 << 20)
midway()
"""


def test_restored_memory_can_be_read_through_proc(yard):
    program = 'print(error_of(lambda: os.pread(os.open("/proc/self/mem", 0), 6, address + 4).decode()))'
    same_after_a_fork(yard, HEAP + program, "needle")


@pytest.mark.bug("KN-21", "after a fork: EIO")
def test_restored_memory_at_a_low_address_can_be_read_through_proc(yard):
    low = HEAP.replace("mmap.MAP_PRIVATE", "mmap.MAP_PRIVATE | 0x40")  # MAP_32BIT
    program = 'print(error_of(lambda: os.pread(os.open("/proc/self/mem", 0), 6, address + 4).decode()))'
    same_after_a_fork(yard, low + program, "needle")


def test_futex_wake_op_works_on_restored_memory(yard):
    program = """word = ctypes.c_void_p(address)
failed = libc.syscall(202, word, 5 | 128, 1, ctypes.c_long(1), word, 0) < 0
print(errno.errorcode[ctypes.get_errno()] if failed else "woken")"""
    same_after_a_fork(yard, HEAP + program, "woken")


INLINE_FUTEX = r"""
#include <stdio.h>
#include <string.h>
#include <unistd.h>
char heap[16 << 20];
int main() {
    long result = 202;
    memset(heap, 1, sizeof heap);
    fclose(fopen("/ready", "w"));
    while (access("/go", F_OK)) usleep(20000);
    asm volatile("mov %%rdi, %%r8; xor %%r9d, %%r9d; xor %%r10d, %%r10d; mov $202, %%eax; syscall"
        : "=a"(result) : "D"(heap + (8 << 20)), "S"(5 | 128), "d"(1) : "rcx", "r8", "r9", "r10", "r11", "memory");
    printf("%ld", result);
}
"""


@pytest.mark.bug("KN-22", "after a fork: -14")
def test_futex_wake_op_works_from_inline_assembly(yard):
    box = yard.create("base")
    compile_c(box, "wake", INLINE_FUTEX)
    command = begin(box, 'os.execv("/wake", ["wake"])')
    child = box.snapshot().fork()[0]
    control(finish(box, command), "0")
    expect("after a fork", finish(child, command), "0")


FIRST_CALLS = r"""
#include <signal.h>
#include <stdio.h>
#include <sys/sysinfo.h>
#include <sys/wait.h>
#include <unistd.h>
void tick(int signal) {}
int main() {
    int failed = 0, status;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
    for (int i = 0; i < 1000; i++) {
        if (!fork()) ualarm(1 + i % 100, 0), _exit(sysinfo(&(struct sysinfo){0}) != 0);
        wait(&status), failed += status != 0;
    }
    printf("%d", failed);
}
"""


def test_calls_that_the_host_answers_are_not_interrupted(yard):
    program = """
area, pages, wrong = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE), os.sysconf("SC_PHYS_PAGES"), [0, 0, 0]
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
for i in range(30000):
    try: os.sched_getaffinity(0)
    except InterruptedError: wrong[0] += 1
    try: area.resize(4096 << i % 2)
    except InterruptedError: wrong[1] += 1
    try: wrong[2] += os.sysconf("SC_PHYS_PAGES") != pages
    except InterruptedError: wrong[2] += 1
signal.setitimer(signal.ITIMER_REAL, 0)
print("getaffinity %d, mremap %d, sysconf %d" % tuple(wrong))"""
    right = "getaffinity 0, mremap 0, sysconf 0"
    control(subprocess.check_output([sys.executable, "-c", PYTHON + program], text=True).strip(), right)
    expect("wrong, of 30,000", verdict(yard.create("base").exec, ["python3", "-c", PYTHON + program]), right)


def test_a_processs_first_answered_call_is_not_interrupted(yard):
    box = yard.create("base")
    compile_c(box, "first", FIRST_CALLS)
    expect("first calls that failed", verdict(box.exec, "/first"), "0")


def test_a_threads_clock_and_a_childs_usage_carry_on(yard):
    program = """
r, w = os.pipe()
child = os.fork()
while time.thread_time() < 1: pass
if not child: os.write(w, b"x"); midway(); os._exit(0)
os.read(r, 1)
before = time.thread_time()
midway()
usage = os.wait4(child, 0)[2]
print("thread", time.thread_time() >= before, "wait4", usage.ru_utime + usage.ru_stime > 0.9)"""
    same_after_a_fork(yard, program, "thread True wait4 True")


def test_the_cpu_limit_does_not_begin_again(yard):
    program = """
resource.setrlimit(resource.RLIMIT_CPU, (3, 3))
while time.process_time() < 2: pass
midway()
while time.process_time() < 4: pass
print("passed")"""
    same_after_a_fork(yard, program, "[exit 137]")


LATE = pytest.mark.bug("KN-33", "after a fork: late")


@pytest.mark.parametrize(
    ("option", "call"),
    [
        pytest.param("SO_RCVTIMEO", "a.recv(1)", id="recv"),
        pytest.param("SO_RCVTIMEO", "(idler.start(), a.recv(1))", id="threads", marks=LATE),
        pytest.param("SO_SNDTIMEO", "a.send(bytes(1 << 20))", id="send", marks=LATE),
    ],
)
def test_a_sockets_timeout_does_not_begin_again(yard, option, call):
    program = f"""
a, b = socket.socketpair()
a.send(bytes(1 << 20), socket.MSG_DONTWAIT)
a.setsockopt(socket.SOL_SOCKET, socket.{option}, struct.pack("qq", 6, 0))
os.system("(sleep 3; touch /ready) &")
idler = threading.Thread(target=time.sleep, args=[999], daemon=True)
began = time.monotonic()
error_of(lambda: {call})
print("late" if time.monotonic() - began > 8.5 else "on time")"""
    same_after_a_fork(yard, program, "on time")


def test_a_traced_process_can_free_memory_lazily(yard):
    program = """
if child := os.fork(): os._exit(os.waitpid(child, 0)[1])
old = fill(16)
midway()
libc.ptrace(0, 0, 0, 0)
old.madvise(mmap.MADV_FREE); old.madvise(21)  # MADV_PAGEOUT, as when memory is short
print("still there" if any(old[::4096]) else "freed")"""
    same_after_a_fork(yard, FILL + program, "freed")


def test_workers_that_are_forked_after_an_offload_share_their_memory(cluster):
    """All are alive for 5 s after the last has read the heap, and nothing sets a timer."""
    workers = """(read, reading), (end, ending) = os.pipe(), os.pipe()
def work(): os.close(ending); hashlib.sha1(heap); os.close(reading); os.read(end, 1); os._exit(0)
workers = [os.fork() or work() for _ in range(12)]
os.close(reading); os.read(read, 1)
until = time.monotonic() + 5
while time.monotonic() < until: pass
os.close(ending)"""
    fork_after_an_offload(cluster, workers)


def test_workers_that_are_forked_after_an_offload_can_sleep(cluster):
    workers = "workers = [os.fork() or (hashlib.sha1(heap), time.sleep(5), os._exit(0)) for _ in range(12)]"
    fork_after_an_offload(cluster, workers)


def fork_after_an_offload(cluster, workers):
    program = f"""import hashlib
heap = os.urandom(100 << 20)
midway()
{workers}
assert not any(os.waitpid(worker, 0)[1] for worker in workers)"""
    yard = cluster.start(memory="1GiB")

    def run(offload):
        with yard.create("base", memory_mb=256) as box:
            command = begin(box, program)
            if offload:
                forkyard.sync._run(yard._inner._batch("Park", [box.id], None, None, {"offload": True}))
            box.write("/go", "")
            return outcome(lambda: expect("exit code", box.command(command).wait().exit_code, 0))

    control(run(offload=False), "done")
    expect("after an offload", run(offload=True), "done")


def test_the_limit_is_kept_once_a_restores_copies_are_gone(yard):
    program = """
libc.mremap.restype, libc.mremap.argtypes = ctypes.c_long, [ctypes.c_long] * 5
where = lambda area: ctypes.addressof(ctypes.c_char.from_buffer(area))
places = [fill(60)] + [mmap.mmap(-1, 60 << 20, mmap.MAP_PRIVATE) for _ in range(5)]
workers = []
for old, new in zip(places, places[1:]):  # each worker has the heap at another address
    workers.append(os.fork() or time.sleep(999))
    assert libc.mremap(where(old), 60 << 20, 60 << 20, 3, where(new)) == where(new)
midway()
for worker in workers: os.kill(worker, 9); os.waitpid(worker, 0)
more = fill(140)
time.sleep(4)
print("holds 200 MiB", flush=True); os._exit(0)"""
    same_after_a_fork(yard, FILL + program, "OutOfMemory", memory_mb=128)


@pytest.mark.timeout(400)
def test_workers_that_read_offloaded_memory_again_and_again_are_not_scored(cluster):
    program = """heap = os.urandom(100 << 20)
midway()
workers = [os.fork() or (sum(sum(heap[::4096]) for _ in range(200)), os._exit(0)) for _ in range(12)]
assert not any(os.waitpid(worker, 0)[1] for worker in workers); open("/done", "w")"""
    yard = cluster.start(memory="1GiB")

    def run(offload):
        with yard.create("base", memory_mb=256) as box:
            begin(box, program)
            if offload:
                forkyard.sync._run(yard._inner._batch("Park", [box.id], None, None, {"offload": True}))
            return verdict(box.exec, "touch /go; until [ -e /done ]; do sleep 0.05; done", timeout=20)

    control(run(offload=False), "")  # which takes under a second
    expect("after an offload", run(offload=True), "", "excused")
