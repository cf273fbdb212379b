"""Reads and writes that the host admits, while signals come."""

import subprocess

import pytest

from .rig import PYTHON, compile_c, expect, verdict

pytestmark = pytest.mark.known

#: The length is large and little is moved, so that nearly all of the time is spent where a signal could fail a call.
CALLS = r"""
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>
#define N (17 << 20)
char buffer[N];
void tick(int signal) {}
void *nothing(void *unused) { return 0; }
#define TRY(call, want) for (int i = 0; i < 500; i++) { \
    long got = (call); if ((got < 0 ? -errno : got) != (want)) { printf("%s: %m; ", #call); break; } }
void calls() {
    int file = open("/f", O_RDONLY), null = open("/dev/null", O_WRONLY), empty[2], blocking[2];
    pipe2(empty, O_NONBLOCK);
    pipe(blocking);
    TRY((lseek(file, 1, SEEK_SET), read(file, buffer, N)), 4)
    TRY(pread(file, buffer, N, 2), 3)
    TRY(syscall(SYS_pread64, file, buffer, N, 3), 2)
    TRY(write(file, buffer, N), -EBADF)
    TRY(pwrite(file, buffer, N, 0), -EBADF)
    TRY(write(null, buffer, N), N)
    TRY(read(empty[0], buffer, N), -EAGAIN)
    TRY(read(-1, buffer, N), -EBADF)
    struct iovec parts[] = {{buffer, 1}, {buffer + 1, N - 1}};
    TRY((lseek(file, 1, SEEK_SET), readv(file, parts, 2)), 4)
    TRY(writev(null, parts, 2), N)
    TRY(syscall(SYS_writev, null, parts, 2), N)
    TRY(writev(null, parts, 0), 0)
    TRY(writev(null, (void *)4096, 2), -EFAULT)
    TRY(readv(blocking[0], parts, 2), -EINTR)
    TRY(read(blocking[0], buffer, N), -EINTR)
    TRY(read(blocking[0], buffer, 1), -EINTR)
    TRY(syscall(SYS_read, blocking[0], buffer, N), -EINTR)
}
int main() {
    pthread_t thread;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
    ualarm(500, 500);
    calls();
    pthread_create(&thread, 0, nothing, 0);  // glibc has other code from then on
    pthread_join(thread, 0);
    calls();
    ualarm(0, 0);
    printf("done");
}
"""


@pytest.mark.parametrize("compiler", ["gcc", "gcc -static", "musl-gcc -static"])
def test_a_signal_fails_only_the_large_calls_that_may_block(yard, tmp_path, compiler):
    """EC-2."""
    build = f"{compiler} -w -O1 -pthread -D_GNU_SOURCE -o calls -xc -"
    subprocess.run(build, shell=True, input=CALLS, text=True, cwd=tmp_path, check=True)
    with yard.create("base") as box:
        box.write("/calls", (tmp_path / "calls").read_bytes(), mode=0o755)
        box.write("/f", "12345")
        expect("large calls", verdict(box.exec, "/calls", timeout=170), "done")


def test_no_signal_fails_a_large_read_of_a_file(yard):
    """EC-2."""
    program = """
open("/f", "w").truncate(17 << 20)
fd, buffer = os.open("/f", 0), ctypes.create_string_buffer(17 << 20)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
failed = any(libc.pread(fd, buffer, 17 << 20, ctypes.c_long(0)) < 0 for _ in range(1000))
signal.setitimer(signal.ITIMER_REAL, 0)
print("interrupted" if failed else "whole")
"""
    expect("large reads", verdict(yard.create("base").exec, ["python3", "-c", PYTHON + program]), "whole")


@pytest.mark.bug("EC-2", "its own calls: interrupted", sometimes=True)
def test_no_signal_fails_a_large_read_that_a_program_makes_itself(yard):
    source = r"""
#include <signal.h>
char buffer[17 << 20];
void tick(int signal) {}
int main() {
    long file = open("/etc/passwd", 0), got = 0;
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
    ualarm(500, 500);
    for (int i = 0; i < 5000 && got >= 0; i++)
        asm volatile("syscall" : "=a"(got) : "a"(0), "D"(file), "S"(buffer), "d"(17 << 20) : "rcx", "r11", "memory");
    ualarm(0, 0);
    puts(got < 0 ? "interrupted" : "whole");
}
"""
    box = yard.create("base")
    compile_c(box, "own", source)
    expect("its own calls", verdict(box.exec, "/own"), "whole")


@pytest.mark.bug("EE-1", "cleanups: skipped", sometimes=True)
def test_a_thread_whose_reads_fail_is_unwound_when_it_is_cancelled(yard):
    source = r"""
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>
int ends[2], begun, cleaned;
volatile int up;
void clean(void *unused) { cleaned++; }
void *spin(void *byte) {
    pthread_cleanup_push(clean, 0);
    for (up = 1;;) read(ends[0], &byte, 1);
    pthread_cleanup_pop(0);
}
int main() {
    pthread_t thread;
    pipe2(ends, O_NONBLOCK);
    for (long end = time(0) + 25; time(0) < end && begun == cleaned; begun++) {
        up = 0;
        pthread_create(&thread, 0, spin, 0);
        while (!up) sched_yield();
        pthread_cancel(thread);
        pthread_join(thread, 0);
    }
    puts(begun == cleaned ? "all" : "skipped");
}
"""
    box = yard.create("base")
    box.write("/spin.c", source)
    script = "gcc -w -O1 -pthread -fexceptions -D_GNU_SOURCE -o /spin /spin.c && /spin"
    expect("cleanups", verdict(box.exec, script, timeout=100), "all")
