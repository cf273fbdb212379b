"""A restored process's use of the processor, and its memory as the kernel reads it, are as they would have been."""

import subprocess
import sys
from pathlib import Path

import pytest

from .rig import PYTHON, begin, control, expect, finish, same_after_a_fork, verdict

pytestmark = pytest.mark.known


@pytest.mark.bug("KN-19", "after a fork: began again")
def test_a_threads_usage_carries_on(yard):
    program = """
while time.thread_time() < 1: pass
midway()
print("carried on" if sum(resource.getrusage(resource.RUSAGE_THREAD)[:2]) > 0.9 else "began again")"""
    same_after_a_fork(yard, program, "carried on")


@pytest.mark.bug("KN-19", r"after a fork: \d+ went back")
def test_the_clocks_of_a_hundred_threads_carry_on(yard):
    program = """
gate, back = threading.Barrier(101), []
def work():
    while time.thread_time() < 0.02: pass
    gate.wait(); gate.wait()
    back.append(time.thread_time() < 0.02)
threads = [threading.Thread(target=work) for _ in range(100)]
for thread in threads: thread.start()
gate.wait(); midway(); gate.wait()
for thread in threads: thread.join()
print(sum(back), "went back")"""
    same_after_a_fork(yard, program, "0 went back")


@pytest.mark.bug("KN-19", "after a fork: late")
@pytest.mark.parametrize("clock", ["PROCESS", "THREAD"])
def test_an_absolute_timer_on_a_cpu_clock_is_on_time(yard, clock):
    program = f"""
clock, timer = time.CLOCK_{clock}_CPUTIME_ID, ctypes.c_void_p()
while time.clock_gettime(clock) < 1: pass
midway()
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
due = time.clock_gettime_ns(clock) + 100_000_000
assert libc.timer_create(clock, None, ctypes.byref(timer)) == 0
assert libc.timer_settime(timer, 1, struct.pack("4q", 0, 0, *divmod(due, 10**9)), None) == 0
while not signal.sigpending(): pass
print("late" if time.clock_gettime_ns(clock) > due + 500_000_000 else "on time")"""
    same_after_a_fork(yard, program, "on time")


@pytest.mark.bug("KN-21", r"after a fork: \d+ pages are missing")
def test_a_core_file_has_restored_memory(yard):
    control(Path("/proc/sys/kernel/core_pattern").read_text()[0] in "|@/", False)  # or no sandbox gets a core file
    program = """
mark = os.urandom(16)
os.mkdir("/crash"); os.chdir("/crash")
if not (child := os.fork()):
    heap = mmap.mmap(-1, 16 << 20, mmap.MAP_PRIVATE)
    heap.write(os.urandom(len(heap)))
    for at in range(0, len(heap), 4096): heap[at:at + 16] = mark
    midway()
    resource.setrlimit(resource.RLIMIT_CORE, (1 << 30, 1 << 30))
    os.abort()
os.waitpid(child, 0)
core = open(os.listdir()[0], "rb").read()
print(4096 - sum(core.startswith(mark, at) for at in range(0, len(core), 4096)), "pages are missing")"""
    same_after_a_fork(yard, program, "0 pages are missing")


@pytest.mark.bug("KN-21", r"calls that failed, of 20,000: \d+$", sometimes=True)
def test_a_signal_fails_no_seek_beyond_16_tib(yard):
    program = """
libc.lseek.restype, libc.lseek.argtypes = ctypes.c_long, [ctypes.c_int, ctypes.c_long, ctypes.c_int]
file = os.memfd_create("sparse")
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
failed = sum(libc.lseek(file, 17 << 40, os.SEEK_SET) < 0 for _ in range(20000))
signal.setitimer(signal.ITIMER_REAL, 0)
print(failed)"""
    control(subprocess.check_output([sys.executable, "-c", PYTHON + program], text=True).strip(), "0")
    expect("calls that failed, of 20,000", verdict(yard.create("base").exec, ["python3", "-c", PYTHON + program]), "0")


@pytest.mark.parametrize(
    "watchdog",
    [
        pytest.param('["timeout", "4", *job]', id="timer"),
        pytest.param(
            "job, timeout=4", id="clock", marks=pytest.mark.bug("TC-11", "after a pause: timed out", sometimes=True)
        ),
    ],
)
def test_a_slow_restore_fires_no_timeout(yard, watchdog):
    program = f"""
job = ["sh", "-c", "touch /ready; until [ -e /go ]; do sleep 0.02; done; sleep 2"]
try: print("timed out" if subprocess.call({watchdog}) else "passed")
except subprocess.TimeoutExpired: print("timed out")"""
    expect("after a pause", across_a_slow_restore(yard, program), "passed", "excused")


@pytest.mark.bug("TC-11", "after a pause: 0$", sometimes=True)
def test_a_slow_restore_keeps_timers_in_order(yard):
    program = 'print(subprocess.call(["timeout", "9", "sh", "-c", "(sleep 0.2; touch /ready) & sleep 9.3"]))'
    expect("after a pause", across_a_slow_restore(yard, program), "124", "excused")


def across_a_slow_restore(yard, program):
    """A restore copies a file that is held open for writing."""
    with yard.create("base") as box:
        box.exec("head -c 1M /dev/urandom >/m; for i in {1..1400}; do cat /m; done >/db")
        box.exec("sleep 999 3<>/db &>/dev/null &")
        box.snapshot().delete()
        command = begin(box, program)
        box.pause()
        yard.evict(box.id)
        return finish(box, command)
