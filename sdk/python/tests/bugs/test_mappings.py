"""A mapping keeps its end, its locks and its pages across a fork."""

import contextlib
import subprocess
import sys
import time

import pytest

import forkyard

from .rig import begin, compile_c, control, expect, finish, same_after_a_fork

pytestmark = pytest.mark.known

SHORTENED_LIBRARY = """
source = b"char table[4 << 20] = {[0 ... (4 << 20) - 1] = 7};"
subprocess.run("gcc -shared -fPIC -xc -o /large.so -", shell=True, input=source, check=True)
table = ctypes.addressof(ctypes.c_char.in_dll(ctypes.CDLL("/large.so"), "table"))
os.truncate("/large.so", 2 << 20)
ctypes.memset(table, 8, 1 << 20)
midway()
if os.fork() == 0: print("reads", ctypes.string_at(table + (3 << 20), 1)[0], flush=True); os._exit(0)
if os.WIFSIGNALED(status := os.wait()[1]): print(signal.Signals(os.WTERMSIG(status)).name, flush=True)
os._exit(0)"""


def test_a_page_past_the_end_of_a_shortened_library_is_a_bus_error(yard):
    same_after_a_fork(yard, SHORTENED_LIBRARY, "SIGBUS")


HIDDEN_LOCK = """
libc.mmap.restype, libc.mmap.argtypes = ctypes.c_long, [ctypes.c_long] * 6
file = os.memfd_create("locked"); os.ftruncate(file, 4096)
holder = os.open(f"/proc/self/fd/{file}", os.O_RDWR)
fcntl.flock(holder, fcntl.LOCK_EX)
libc.mmap(0, 4096, mmap.PROT_READ, mmap.MAP_SHARED, holder, 0)
os.close(holder)
midway()
print("the lock is", "held" if error_of(lambda: fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)) else "gone")"""
# /proc/locks lists the first processor's locks first, and the newest of them first. Between two of its pages each
# locker gets to make about one call, so it takes many of them.
LOCKER = """
import fcntl, os, random
cores = sorted(os.sched_getaffinity(0))[:4]
os.sched_setaffinity(0, [random.choice(cores)])
file = os.memfd_create("other")
print(flush=True)
while True:
    for at in range(random.randrange(200)): fcntl.lockf(file, fcntl.LOCK_EX, 1, 2 * at)
    fcntl.lockf(file, fcntl.LOCK_UN)"""


@contextlib.contextmanager
def other_locks_coming_and_going():
    with contextlib.ExitStack() as stack:
        lockers = []
        for _ in range(48):
            lockers.append(
                stack.enter_context(subprocess.Popen([sys.executable, "-c", LOCKER], stdout=subprocess.PIPE))
            )
            stack.callback(lockers[-1].kill)
        control({locker.stdout.readline() for locker in lockers}, {b"\n"})
        yield
        control({locker.poll() for locker in lockers}, {None})


def test_a_lock_that_only_a_mapping_holds_is_kept_or_refused(yard):
    box = yard.create("base")
    command = begin(box, HIDDEN_LOCK)
    snapshot, deadline = None, time.monotonic() + 20
    with other_locks_coming_and_going():
        while not snapshot and time.monotonic() < deadline:
            with contextlib.suppress(forkyard.Uncapturable):
                snapshot = box.snapshot()
    control(finish(box, command), "the lock is held")
    if snapshot:
        expect("after a fork", finish(snapshot.fork()[0], command), "the lock is held")


# One thread discards a piece at a time while the other forks. Linux does either at once, so a child has all of a piece
# or none of it. The first page of each piece is written beforehand, and the last is left to the pager.
FORK_AND_DISCARD = r"""
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
enum { PIECE = 2 << 20, PIECES = 128 };
volatile char *heap;
volatile int current, forking, done;
void *discard(void *unused) {
    for (int i = 0; i < PIECES; i++) {
        heap[i * PIECE] = 1;
        current = i;
        for (int seen = forking; seen == forking;) {}
        for (volatile int spin = 0; spin < i % 16 * 1000; spin++) {}
        madvise((char *)heap + i * PIECE, PIECE, MADV_DONTNEED);
    }
    done = 1;
}
int main() {
    heap = mmap(0, PIECES * PIECE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int at = 0; at < PIECES * PIECE; at += 4096) *(volatile int *)(heap + at) = at + 1;
    fclose(fopen("/ready", "w"));
    while (access("/go", F_OK)) usleep(20000);
    pthread_t thread;
    pthread_create(&thread, 0, discard, 0);
    int torn = 0, status;
    while (!done) {
        forking++;
        if (fork() == 0) _exit(heap[current * PIECE] && !heap[(current + 1) * PIECE - 4096]);
        wait(&status);
        if (!WIFEXITED(status)) return 1;
        torn += WEXITSTATUS(status);
    }
    printf("%d children lost pages\n", torn);
}
"""


def test_a_child_has_all_or_none_of_what_its_parent_is_discarding(yard):
    box = yard.create("base", memory_mb=512)
    compile_c(box, "race", FORK_AND_DISCARD)
    command = begin(box, 'os.execv("/race", ["race"])')
    snapshot = box.snapshot()
    with yard.create("base", memory_mb=512) as alone:
        compile_c(alone, "race", FORK_AND_DISCARD)
        control(finish(alone, begin(alone, 'os.execv("/race", ["race"])')), "0 children lost pages")
    for _ in range(5):
        with snapshot.fork()[0] as child:
            expect("after a fork", finish(child, command), "0 children lost pages")
