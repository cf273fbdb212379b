"""A restored process's use of the processor, and its memory as the kernel reads it, are as they would have been."""

import subprocess
import sys
from pathlib import Path

import pytest

from .rig import PYTHON, begin, control, expect, finish, same_after_a_fork, verdict
from .test_memory_and_clocks import HEAP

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


@pytest.mark.bug("KN-19", "after a fork: passed")
def test_a_cpu_limit_that_is_set_after_a_fork_counts_from_the_start(yard):
    program = """
while time.process_time() < 2: pass
midway()
resource.setrlimit(resource.RLIMIT_CPU, (3, 3))
while time.process_time() < 4: pass
print("passed")"""
    same_after_a_fork(yard, program, "[exit 137]")


BLOCKED_TIMER = """
signal.pthread_sigmask(signal.SIG_BLOCK, [34]); timer = ctypes.c_void_p()
assert libc.timer_create(time.CLOCK_%s, struct.pack("qii48x", 0, 34, 0), ctypes.byref(timer)) == 0
def arm(period, first): assert libc.timer_settime(timer, 0, struct.pack("4q", 0, period, 0, first), None) == 0
def signals(): return len(list(iter(lambda: signal.sigtimedwait([34], 0), None)))
"""
SECOND_SIGNAL = pytest.mark.bug("TC-6", "after a fork: 2$")


@pytest.mark.parametrize(
    "clock", ["MONOTONIC", *[pytest.param(c, marks=SECOND_SIGNAL) for c in ("REALTIME", "BOOTTIME")]]
)
def test_a_blocked_periodic_timer_queues_one_signal(yard, clock):
    program = """arm(900_000_000, 1); time.sleep(0.1)
midway()
time.sleep(1); print(signals())"""
    same_after_a_fork(yard, BLOCKED_TIMER % clock + program, "1")


@pytest.mark.bug("TC-6", "after a fork: 1$")
def test_the_waiting_signal_of_a_disarmed_timer_is_dropped(yard):
    """Older kernels deliver it, and there the control fails."""
    program = """arm(0, 1); time.sleep(0.1); arm(0, 0)
midway()
print(signals())"""
    same_after_a_fork(yard, BLOCKED_TIMER % "MONOTONIC" + program, "0")


@pytest.mark.bug("KN-21", "after a fork: EIO")
def test_a_restored_page_that_is_discarded_can_be_read_through_proc(yard):
    program = """read = lambda: error_of(lambda: os.pread(os.open("/proc/self/mem", 0), 1, address + 4).hex())
assert read() == "6e"
heap.madvise(mmap.MADV_DONTNEED)
print(read())"""
    same_after_a_fork(yard, HEAP + program, "00")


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
        pytest.param("job, timeout=4", id="clock"),
    ],
)
def test_a_slow_restore_fires_no_timeout(yard, watchdog):
    program = f"""
job = ["sh", "-c", "touch /ready; until [ -e /go ]; do sleep 0.02; done; sleep 2"]
try: print("timed out" if subprocess.call({watchdog}) else "passed")
except subprocess.TimeoutExpired: print("timed out")"""
    expect("after a pause", across_a_slow_restore(yard, program), "passed", "excused")


def test_a_slow_restore_keeps_timers_in_order(yard):
    program = 'print(subprocess.call(["timeout", "9", "sh", "-c", "(sleep 0.2; touch /ready) & sleep 9.3"]))'
    expect("after a pause", across_a_slow_restore(yard, program), "124", "excused")


def test_a_slow_restore_makes_no_alarm_late(yard):
    program = """
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM]); signal.alarm(15); open("/ready", "w")
print("on time" if signal.sigtimedwait([signal.SIGALRM], 15.3) else "late")"""
    expect("after a pause", across_a_slow_restore(yard, program), "on time", "excused")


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
