"""A command must end as it would have on a healthy cluster, or with an error that a trainer does not score."""

import contextlib
import http.server
import time

import pytest

from .rig import (
    EXCUSES,
    answer,
    background,
    begin,
    compile_c,
    control,
    expect,
    finish,
    open_without_max_lost,
    outcome,
    repeating,
    stopped,
    until,
    verdict,
)

pytestmark = [pytest.mark.known, pytest.mark.timeout(400)]

SERVICE = "192.0.2.10"


def test_a_background_job_that_lost_time_is_reported(cluster):
    yard = cluster.start()

    def run(fault):
        box = yard.create("base")
        job = "timeout 16 bash -c 'for i in $(seq 80); do sleep 0.1; done' && echo passed || echo failed"
        box.exec(f"({job}) &>/job </dev/null &")
        fault(box.host)
        try:
            result = box.exec("until [ -s /job ]; do sleep 0.05; done; cat /job")
        except EXCUSES as error:
            print(repr(error))
            return "excused"
        # Its 240 processes wait for cores on a busy machine, fence or not, so that excuses nothing.
        return "excused" if result.stalled - result.stalled_by.get("cpu", 0) > 1 else result.stdout.strip()

    control(run(lambda host: None), "passed")
    expect("after a fence", run(lambda host: cluster.fence(host, 15)), "passed", "excused")


def test_a_background_jobs_lost_time_is_reported_to_one_who_only_reads_its_file(cluster):
    box = cluster.start().create("base")
    job = "timeout 16 bash -c 'for i in $(seq 80); do sleep 0.1; done' && echo passed || echo failed"
    box.exec(f"({job}) &>/job </dev/null &")
    cluster.fence(box.host, 15)
    with contextlib.suppress(*EXCUSES):
        until(lambda: box.read("/job"), "the job", every=0.1)
        expect("read as a file after a fence", box.read("/job").decode().strip(), "passed")


def test_a_background_jobs_lost_time_is_reported_to_one_who_only_looks_for_its_file(cluster):
    box = cluster.start().create("base")
    job = "timeout 16 bash -c 'for i in $(seq 80); do sleep 0.1; done' && touch /out/passed; touch /out/done"
    box.exec(f"mkdir /out; ({job}) &>/dev/null </dev/null &")
    cluster.fence(box.host, 15)
    with contextlib.suppress(*EXCUSES):
        until(lambda: "done" in [entry.name for entry in box.listdir("/out")], "the job", every=0.1)
        expect("looked for after a fence", "there" if len(box.listdir("/out")) == 2 else "missing", "there")


@pytest.mark.parametrize(
    "publish",
    ["ln -s $verdict /out", "mv /$verdict /out", "[ $verdict = failed ] || cp /passed/result /out"],
    ids=["link", "rename", "unchanged"],
)
def test_a_background_jobs_lost_time_is_reported_to_one_who_reads_an_older_file(cluster, publish):
    box = cluster.start().create("base")
    box.exec("for verdict in passed failed; do mkdir /$verdict; echo $verdict >/$verdict/result; done; sleep 1")
    if "cp" in publish:
        box.exec("cp -r /failed /out; sleep 1")
    job = "timeout 16 bash -c 'for i in $(seq 80); do sleep 0.1; done' && verdict=passed || verdict=failed"
    box.exec(f"({job}; {publish}; touch /done) &>/dev/null </dev/null &")
    cluster.fence(box.host, 15)
    until(lambda: outcome(box.stat, "/done") == "done", "the job", every=0.1)
    with contextlib.suppress(*EXCUSES):
        expect("read after a fence", box.read("/out/result").decode().strip(), "passed")


class SlowDownload(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", "100000")
        self.end_headers()
        with contextlib.suppress(OSError):
            for _ in range(100):
                self.wfile.write(b"x" * 1000)
                time.sleep(0.1)

    def log_message(self, *_):
        pass


@pytest.mark.parametrize("fault", ["drain", "short fence"])
def test_a_download_that_we_reset_is_not_scored(cluster, fault):
    cluster.own_network(SERVICE)
    background(http.server.ThreadingHTTPServer((SERVICE, 8000), SlowDownload).serve_forever)
    yard = cluster.start("--allow", f"{SERVICE}:8000", hosts=2)

    def download(meanwhile):
        box = yard.create("base", network=[SERVICE])
        command = box.start(f"curl -sSN --noproxy '*' -o /file http://{SERVICE}:8000/ && wc -c </file")
        box.exec("until [ -s /file ]; do sleep 0.02; done", timeout=20)
        waiting = background(verdict, command.wait)
        meanwhile(box.host)
        return waiting.result()

    faults = {"drain": lambda host: cluster.cli("drain", host), "short fence": lambda host: cluster.fence(host, 0.15)}
    control(download(lambda host: None), "100000")
    expect(f"across a {fault}", download(faults[fault]), "100000", "excused")


def test_a_background_download_that_we_reset_is_reported(cluster):
    cluster.own_network(SERVICE)
    background(http.server.ThreadingHTTPServer((SERVICE, 8000), SlowDownload).serve_forever)
    yard = cluster.start("--allow", f"{SERVICE}:8000", hosts=2)

    def download(meanwhile):
        box = yard.create("base", network=[SERVICE])
        job = f"curl -sN --noproxy '*' -o /file http://{SERVICE}:8000/ && echo passed || echo failed"
        box.exec(f"({job}) &>/job </dev/null & until [ -s /file ]; do sleep 0.02; done", timeout=20)
        meanwhile(box.host)
        return verdict(box.exec, "until [ -s /job ]; do sleep 0.05; done; cat /job")

    control(download(lambda host: None), "passed")
    expect("across a drain", download(lambda host: cluster.cli("drain", host)), "passed", "excused")


def test_a_thaw_does_not_cut_a_traced_threads_write_short(cluster):
    program = """
r, w = os.pipe()
if not (child := os.fork()):
    libc.ptrace(0, 0, 0, 0)
    os._exit(not os.write(w, bytes(1000000)))
os.close(w)
time.sleep(0.5)
midway()
print(len(open(r, "rb").read()))"""
    yard = cluster.start()
    box = yard.create("base")
    control(finish(box, begin(box, program)), "1000000")
    box = yard.create("base")
    command = begin(box, program)
    cluster.fence(box.host, 0.05)
    expect("after a short fence", finish(box, command), "1000000", "excused")


def test_short_stalls_add_up_to_an_excuse(cluster):
    lookups = ["python3", "-c", "import os\nfor i in range(20000): os.path.exists(f'/usr/lib/{os.getpid()}-{i}')"]
    box = cluster.start().create("base")
    began = time.monotonic()
    control(verdict(box.exec, lookups), "")
    timeout = 4 * (time.monotonic() - began)
    lazyfs = cluster.part(box.host, "lazyfs")

    def stutter():
        with stopped(lazyfs):
            time.sleep(0.8)
        time.sleep(0.03)

    with repeating(stutter):
        got = verdict(box.exec, lookups, timeout=timeout)
    expect("with four times the time that it needs", got, "", "excused")


def test_a_long_job_is_not_starved_into_its_timeout(cluster):
    compute = ["python3", "-c", "import time\nwhile time.process_time() < 15: pass\nprint('done')"]
    cluster.on_two_cores()
    yard = cluster.start()

    def neighbour():  # each is replaced before it counts as a long job itself
        with yard.create("base") as box, contextlib.suppress(*EXCUSES):
            box.exec("timeout 2 sh -c 'while :; do :; done'")

    box = yard.create("base")
    with contextlib.ExitStack() as neighbours:
        for _ in range(4):
            neighbours.enter_context(repeating(neighbour))
        got = verdict(box.exec, compute, timeout=55)  # an equal share of two cores would finish it in 38 s
    expect("beside four short jobs", got, "done", "excused")


def test_a_wall_clock_timeout_that_a_pause_fires_is_not_scored(cluster):
    program = """
import multiprocessing
lock = multiprocessing.Lock()
lock.acquire()
threading.Timer(3, lock.release).start()
threading.Timer(0.2, lambda: open("/ready", "w")).start()
print("passed" if lock.acquire(timeout=8) else "timed out")"""
    yard = cluster.start()
    box = yard.create("base")
    control(finish(box, begin(box, program)), "passed")
    box = yard.create("base")
    command = begin(box, program)
    box.pause(hold=True)
    time.sleep(10)
    box.resume()
    expect("across a pause of 10 s", finish(box, command), "passed", "excused")


@open_without_max_lost("KN-13", "across a pause of 10 s: timed out")
def test_a_timeout_that_polls_the_wall_clock_is_not_scored_across_a_pause(cluster, max_lost):
    program = """
done, deadline = threading.Event(), time.time() + 8
threading.Timer(3, done.set).start()
open("/ready", "w")
while time.time() < deadline and not done.is_set(): time.sleep(0.05)
print("passed" if done.is_set() else "timed out")"""
    yard = cluster.start()
    box = yard.create("base")
    control(finish(box, begin(box, program)), "passed")
    box = yard.create("base")
    command = begin(box, program, max_lost=max_lost)
    box.pause(hold=True)
    time.sleep(10)
    box.resume()
    expect("across a pause of 10 s", finish(box, command), "passed", "excused")


@pytest.mark.bug("KN-13", "in the background, across a pause of 10 s: timed out")
def test_a_background_jobs_wall_clock_timeout_is_not_scored_across_a_pause(cluster):
    program = """
import multiprocessing, threading
lock = multiprocessing.Lock()
lock.acquire()
threading.Timer(3, lock.release).start()
threading.Timer(0.2, lambda: open("/ready", "w")).start()
print("passed" if lock.acquire(timeout=8) else "timed out")"""
    box = cluster.start().create("base")
    box.write("/job.py", program)
    box.exec("python3 /job.py &>/job </dev/null & until [ -e /ready ]; do sleep 0.02; done")
    box.pause(hold=True)
    time.sleep(10)
    box.resume()
    got = verdict(box.exec, "until [ -s /job ]; do sleep 0.05; done; cat /job")
    expect("in the background, across a pause of 10 s", got, "passed", "excused")


def test_a_slow_copy_is_not_called_uncapturable(cluster):
    yard = cluster.start(hosts=2)
    parent = yard.create("base")
    parent.exec("head -c 250M /dev/urandom >/db")
    snapshot = parent.snapshot()

    def run(stall):
        (box,) = snapshot.fork()
        yard.evict()
        begin(box, 'reader = open("/db"); midway(); open("/db", "r+"); time.sleep(999)')
        lazyfs, began = cluster.part(box.host, "lazyfs"), time.monotonic()

        def stutter():  # as a slow store would
            with stopped(lazyfs):
                time.sleep(stall if time.monotonic() - began < 40 else 0)
            time.sleep(0.005)

        with repeating(stutter):
            box.write("/go", "")
            time.sleep(6)
            return outcome(box.snapshot).partition(":")[0]

    control(run(0), "done")
    expect("while the file comes slowly", run(0.7), "done", "Unavailable")


FLOOD = """
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
enum { PAGE = 4096, PAGES = 60000, THREADS = 900 };
static char *area;
static pthread_barrier_t go;
static void *flood(void *_) {
    pthread_barrier_wait(&go);
    for (;;) madvise(area, (size_t)PAGES * PAGE, MADV_FREE);
}
int main() {
    area = mmap(0, (size_t)PAGES * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int i = 0; i < PAGES; i += 2) mprotect(area + (size_t)i * PAGE, PAGE, PROT_READ);
    pthread_attr_t a; pthread_attr_init(&a); pthread_attr_setstacksize(&a, 64 << 10);
    pthread_barrier_init(&go, 0, THREADS);
    pthread_t t;
    for (int i = 0; i < THREADS; i++) pthread_create(&t, &a, flood, 0);
    pause();
}
"""


def test_a_neighbours_madv_free_stops_nobody(cluster):
    grader = "nproc >/dev/null && python3 -c 'print(sorted(range(1000))[-1])'"
    yard = cluster.start()
    box, neighbour = yard.create("base"), yard.create("base")
    compile_c(neighbour, "flood", FLOOD)
    control(verdict(box.exec, grader), "999")
    neighbour.exec("/flood &>/dev/null &")
    time.sleep(3)
    for _ in range(2):
        expect("beside a flood of MADV_FREE", answer(background(verdict, box.exec, grader, timeout=5), 40), "999")


def test_neighbours_threads_do_not_fail_a_fork(cluster):
    threads = """
threading.stack_size(64 << 10)
try:
    for _ in range(1000): threading.Thread(target=time.sleep, args=(1000,)).start()
except RuntimeError: pass
open("/ready", "w")"""
    yard = cluster.start(memory="1GiB")
    cluster.add_host("--processes", "2000")  # so that two neighbours, each within its limit, are enough
    box, *neighbours = [yard.create("base", memory_mb=128, host="host1") for _ in range(3)]
    test = begin(box, 'midway(); [subprocess.Popen(["sleep", "1"]) for _ in range(16)]; print("passed")')
    for neighbour in neighbours:
        neighbour.write("/threads.py", "import threading, time" + threads)
        start = "python3 /threads.py &>/dev/null & until [ -e /ready ]; do :; done"
        answer(background(outcome, neighbour.exec, start), 30)
    expect("beside 2,000 threads", finish(box, test).splitlines()[-1], "passed", "excused")


def test_a_sandbox_is_not_blamed_for_a_store_that_others_filled(cluster):
    writer = """import time
with open("/out", "wb") as f:
    for _ in range(250): f.write(b"x" * (1 << 20)); time.sleep(0.008)
time.sleep(1)
print("written")"""
    yard = cluster.start("--capacity", "1600MiB", memory="1GiB")
    box, hoard = yard.create("base", memory_mb=128), []

    def store_more():
        with yard.create("base", memory_mb=128, queue=8) as other:
            answer(background(outcome, other.exec, "head -c 100M /dev/urandom >/data"), 10)
            hoard.append(other.snapshot())

    while len(hoard) < 12 and outcome(store_more) == "done":
        pass
    writing = background(verdict, box.exec, ["python3", "-c", writer], timeout=10)
    answer(writing, 14)
    for snapshot in hoard:
        snapshot.delete()
    yard.gc()
    expect("held for a store that others filled", answer(writing, 60), "written", "excused")


def test_a_warden_that_stood_still_freezes_nobody(cluster):
    program = """
poller = __import__("select").epoll()
open("/ready", "w")
got = libc.epoll_wait(poller.fileno(), ctypes.create_string_buffer(12), 1, 14000)
print("waited" if got == 0 else errno.errorcode[ctypes.get_errno()])"""
    box = cluster.start().create("base")
    command = begin(box, program)
    with stopped(cluster.pid("host0")):
        time.sleep(9)
    expect("after the warden stood still", finish(box, command), "waited", "excused")
