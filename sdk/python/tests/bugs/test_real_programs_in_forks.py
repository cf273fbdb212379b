"""Packaged programs give the same results in a fork as in its parent. They are this machine's."""

import re
import subprocess
from pathlib import Path

import pytest

from .rig import begin, compile_c, control, expect, finish, same_after_a_fork, verdict

WAIT = "touch /ready; until [ -e /go ]; do sleep 0.02; done"
#: A process that uses a second of CPU, and then waits to be moved.
BUSY = f"import os, time\nwhile time.process_time() < 1: sum(range(9999))\nos.system({WAIT!r})"


def install(box, *paths):
    """Copies files and directories to the same places, with the libraries that the image lacks."""
    files = [f for path in map(Path, paths) for f in (path, *path.glob("bin/*")) if f.is_file()]
    linked = subprocess.run(["ldd", *files], capture_output=True, text=True).stdout
    libraries = {name.replace("/lib/", "/usr/lib/", 1) for name in re.findall(r"=> (/lib/\S+)", linked)}
    pack = ["tar", "-chf-", "--exclude=bitcode", "--exclude=man", *paths, *libraries]
    box.write("/pack.tar", subprocess.run(pack, capture_output=True, check=True).stdout)
    control(verdict(box.exec, "tar -C / --skip-old-files -xf /pack.tar && rm /pack.tar"), "")


def shell(script):
    return f'os.execlp("bash", "bash", "-ec", {script!r})'


@pytest.mark.timeout(900)
def test_postgresql_serves_a_fork_under_signals(yard):
    """Its backends make their first writes to the same files at once, and each SIGHUP reaches them all."""
    (programs,) = Path("/usr/lib/postgresql").iterdir()
    env = f"export PATH={programs}/bin:$PATH PGHOST=/tmp PGDATABASE=postgres; cd /tmp\n"
    start = """runuser -u nobody -- postgres -D db -k /tmp -c jit=off -c shared_buffers=16MB -c fsync=off &>log &
until pg_isready -q; do sleep 0.1; done\n"""
    bench = """(while kill -HUP $(head -1 db/postmaster.pid); do sleep 0.002; done) &>/dev/null &
pgbench -n -c 16 -j 4 -t 5 2>&1 | grep -oE 'Interrupted system call|processed: .*' | sort -u; kill $!"""
    box = yard.create("base")
    install(box, programs, f"/usr/share/postgresql/{programs.name}", "/usr/share/zoneinfo/UTC")
    fill = "pgbench -iq --partitions 20 2>/dev/null; psql -qc checkpoint"
    prepare = f"{env}runuser -u nobody -- initdb -N -A trust -U root -D db >/dev/null\n{start}{fill}"
    control(verdict(box.exec, prepare, timeout=600), "")
    running = box.snapshot()
    control(verdict(box.exec, f"{env}runuser -u nobody -- {programs}/bin/pg_ctl -s -D db stop", timeout=600), "")
    for when, snapshot, script in ("running", running, bench), ("started", box.snapshot(), start + bench):
        with snapshot.fork()[0] as child:
            expect(f"{when} in a fork", verdict(child.exec, env + script, timeout=600), "processed: 80/80")


#: Four threads change the same inherited files at once, under a fast timer.
CHANGES = r"""
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>
pthread_barrier_t together;
const char *_Atomic failed = "none";
void tick(int signal) {}
#define TRY(call) snprintf(dir, 99, "/d/%d", n++); snprintf(file, 99, "%s/f", dir); \
    snprintf(own, 99, "%s/%ld", dir, (long)id); pthread_barrier_wait(&together); \
    if ((call) < 0 && errno == EINTR) failed = #call;
void *change(void *id) {
    char dir[99], file[99], own[99];
    sigset_t none = {0};
    pthread_sigmask(SIG_SETMASK, &none, 0);
    for (int n = 0; n < 360;) {
        TRY(open(file, O_RDWR)) TRY(creat(own, 0600)) TRY(fopen(file, "a") ? 0 : -1) TRY(mkdir(own, 0700))
        TRY(chmod(file, 0600)) TRY(link(file, own)) TRY(rename(file, own)) TRY(unlink(file)) TRY(truncate(file, 9))
        TRY(symlink("f", own)) TRY(utimensat(AT_FDCWD, file, 0, 0)) TRY(syscall(SYS_open, file, O_WRONLY))
    }
    return 0;
}
int main() {
    sigset_t all;
    sigfillset(&all);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
    pthread_sigmask(SIG_SETMASK, &all, 0);
    ualarm(500, 500);
    pthread_t threads[4];
    pthread_barrier_init(&together, 0, 4);
    for (long i = 0; i < 4; i++) pthread_create(&threads[i], 0, change, (void *)i);
    for (long i = 0; i < 4; i++) pthread_join(threads[i], 0);
    pthread_sigmask(SIG_UNBLOCK, &all, 0);
    mkfifo("/fifo", 0600);
    int kept = open("/fifo", O_WRONLY) < 0 && errno == EINTR && syscall(SYS_open, "/fifo", O_WRONLY) < 0;
    ualarm(0, 0);
    printf("failed: %s; a FIFO's open is %s", failed, kept && errno == EINTR ? "interrupted" : "not");
}
"""


@pytest.mark.parametrize("compiler", ["gcc", "gcc -static", "musl-gcc -static"])
def test_a_signal_fails_no_change_to_an_inherited_file(yard, tmp_path, compiler):
    build = f"{compiler} -w -O1 -pthread -D_GNU_SOURCE -o changes -xc -"
    subprocess.run(build, shell=True, input=CHANGES, text=True, cwd=tmp_path, check=True)
    with yard.create("base") as box:
        box.write("/changes", (tmp_path / "changes").read_bytes(), mode=0o755)
        box.exec("mkdir -p /d/{0..359}; head -c 64K /dev/urandom | tee /d/{0..359}/f >/dev/null")
        (child,) = box.snapshot().fork()
    expect("in a fork", verdict(child.exec, "/changes", timeout=170), "failed: none; a FIFO's open is interrupted")


def test_a_thread_that_waits_in_open_or_wait_is_unwound_when_it_is_cancelled(yard):
    source = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/resource.h>
#include <sys/wait.h>
void say(char **what) { printf("%s ", *what); }
#define UNWOUND __attribute__((cleanup(say))) char *what
int child, (*volatile may_throw)() = wait4;
void *opens(void *_) { UNWOUND = "open"; open("/fifo", O_WRONLY); what = "no"; }
void *waits(void *_) { UNWOUND = "wait"; may_throw(child, 0, 0, &(struct rusage){}); what = "no"; }
void cancel(void *(*work)(void *)) {
    pthread_t t;
    pthread_create(&t, 0, work, 0);
    while (system("grep -qE '^(257|61) ' /proc/$PPID/task/*/syscall --exclude=/proc/$PPID/task/$PPID/syscall")) {}
    pthread_cancel(t); pthread_join(t, 0);
}
int main() {
    if (!(child = fork())) { close(1); close(2); pause(); }
    mkfifo("/fifo", 0600); cancel(opens); cancel(waits);
}
"""
    with yard.create("base") as box:
        box.write("/cancel.c", source)
        expect("it printed", verdict(box.exec, "gcc -w -fexceptions -o /cancel /cancel.c && /cancel"), "open wait")


@pytest.mark.parametrize("moves", ["pause", "fork fork"])
def test_gnu_time_counts_what_its_child_used_before(yard, moves):
    box = yard.create("base")
    install(box, "/usr/bin/time")
    box.write("/busy.py", BUSY)
    command = begin(box, shell("/usr/bin/time -f '%U %S' sh -c 'python3 /busy.py; :' 2>&1"))
    for move in moves.split():
        if move == "fork":
            (box,) = box.snapshot().fork()
        else:
            box.pause()
            box.resume()
    used = sum(map(float, finish(box, command).split()))
    expect("it counted", "too little" if used < 0.98 else "its time", "its time")


def test_a_judge_is_told_what_each_of_many_children_used(yard):
    """It asks in turn by wait4, by the bare call, and by waitid as Go does. times and getrusage have the sum."""
    program = """children = {}
for i in range(24):
    r, w = os.pipe()
    if (pid := os.fork()) == 0:
        while time.process_time() < 0.05: pass
        os.write(w, b"%f" % time.process_time()); signal.pause()
    children[pid] = float(os.read(r, 99))
midway()
usage, status, counted = (ctypes.c_long * 18)(), (ctypes.c_int * 32)(), []
for i, pid in enumerate(children):
    os.kill(pid, signal.SIGKILL)
    if i % 3 == 0: libc.wait4(pid, status, 0, usage)
    if i % 3 == 1: libc.syscall(61, pid, status, 0, usage)
    if i % 3 == 2: libc.syscall(247, os.P_PID, pid, status, os.WEXITED, usage)
    counted.append(usage[0] + usage[2] + (usage[1] + usage[3]) / 1e6)
totals = sum(os.times()[2:4]), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
short = sum(got < used - 0.001 for got, used in zip(counted, children.values()))
print(short, "short; sums agree:", *[abs(total - sum(counted)) < 0.045 for total in totals])"""
    same_after_a_fork(yard, program, "0 short; sums agree: True True")


def test_find_and_tar_know_files_by_the_numbers_that_they_noted(yard):
    before = "mkdir -p /d/e; touch /d/e/f; n=$(stat -c %i /d/e/f); sleep 1.1; tar -C / -g /snar -cf /dev/null d"
    after = "find /d -inum $n; tar -C / -g /snar -cf - d | tar t"
    same_after_a_fork(yard, shell(f"{before}; {WAIT}; {after}"), "/d/e/f\nd/\nd/e/")


def test_find_lsof_and_fuser_match_the_text_of_proc_with_stat(yard):
    """A process only maps one new file and one of the image, and has a lock on a third."""
    program = """libc.mmap.argtypes = [ctypes.c_long] * 6
open("/mapped", "w").write("x")
for path in "/mapped", "/etc/passwd": libc.mmap(0, 1, 1, 1, fd := os.open(path, 0), 0); os.close(fd)
fcntl.lockf(f := open("/lock", "w"), fcntl.LOCK_EX)
midway()"""
    ask = """find /mapped /etc/passwd -fstype overlay -printf '%F '
for f in /mapped /etc/passwd; do cat /proc/$(lsof -t $f)/comm; fuser $f 2>&1 >/dev/null; done
lsof -F l /lock | grep ^l; lslocks -no PATH | grep /"""
    want = "overlay overlay python3\n/mapped:m\npython3\n/etc/passwd:m\nlW\n/lock"
    box = yard.create("base")
    install(box, "/usr/bin/lsof", "/usr/bin/fuser", "/usr/bin/lslocks")
    begin(box, program)
    for when in "with no fork", "after a fork", "after another":
        expect(when, re.sub(": +", ":", verdict(box.exec, ask)), want)
        (box,) = box.snapshot().fork()


def test_maps_differ_from_the_kernels_only_in_the_numbers_of_files(yard):
    """It reads a long text again and again, so forks come in the middle of translations."""
    program = """def rows(who): return [(row[:38], row[73:], *row.split()[3:5]) for row in open(f"/proc/{who}/maps")]
def named(path): return f"{os.major((s := os.stat(path)).st_dev):02x}:{os.minor(s.st_dev):02x}", str(s.st_ino)
with open("/new", "w") as f: f.write("x")
numbers = {path + "\\n": named(path) for path in ("/new", "/etc/passwd")}
libc.mmap.argtypes = [ctypes.c_long] * 6
for path in 1000 * list(numbers): libc.mmap(0, 1, 1, 2, fd := os.open(path[:-1], 0), 0); os.close(fd)
want = [(head, path, *numbers[path]) for head, path, *_ in rows("self") if path in numbers]
if not (other := os.fork()): os.closerange(0, 9); signal.pause()
open("/ready", "w").close()
held = os.listdir("/proc/self/fd")
while not os.path.exists("/go"): assert [row for row in rows(other) if row[1] in numbers] == want
print(len(want), os.listdir("/proc/self/fd") == held)
print([fcntl.fcntl(libc.open(b"/proc/self/mountinfo", flag), fcntl.F_GETFD) for flag in (0, os.O_CLOEXEC)])
print(b" 10:254 / / " in os.read(libc.syscall(2, b"/proc/self/mountinfo", 0), 9999))
signal.signal(signal.SIGXFSZ, signal.SIG_DFL); resource.setrlimit(resource.RLIMIT_FSIZE, (9999, 9999))
print(len(rows(other)) > len(want))"""
    box = yard.create("base")
    command = begin(box, program)
    for _ in range(6):
        parent, (box,) = box, box.snapshot().fork()
        parent.destroy()
    expect("it printed", finish(box, command), "2000 True\n[0, 1]\nTrue\nTrue")


def test_the_text_of_proc_can_be_copied(yard):
    script = """for f in $$/maps self/mountinfo; do cp /proc/$f /a; install /proc/$f /b; [ -s /a ] || echo no; done
stat -c %a /a
python3 -c 'import os; p = "/proc/self/mountinfo"; print(os.stat(os.open(p, 0))[:7] == os.stat(p)[:7])'"""
    expect("it printed", verdict(yard.create("base").exec, script), "444\nTrue")


def test_a_program_can_read_all_that_its_own_maps_call_writable(yard):
    program = """import ctypes, os
for row in open(f"/proc/{os.getpid()}/maps").read().splitlines():
    if " rw-" in row and "heap" not in row: ctypes.string_at(int(row.split("-")[0], 16), 1)"""
    expect("it printed", verdict(yard.create("base").exec, ["python3", "-c", program]), "")


def test_programs_that_are_captured_as_they_start_agree_on_numbers(yard):
    box = yard.create("base")
    source = r'main() { struct stat s; stat("/etc", &s); printf("%lx %lx\n", s.st_dev, s.st_ino); }'
    compile_c(box, "number", "#include <sys/stat.h>\n" + source)
    control(verdict(box.exec, "gcc -w -static -o /static /number.c"), "")
    loops = "for p in /number /static /number; do (while [ ! -e /go ]; do $p || echo failed; done >>/seen) & done"
    command = begin(box, shell(f"{loops}; touch /ready; wait; sort -u /seen | wc -l"))
    for _ in range(20):
        parent, (box,) = box, box.snapshot().fork()
        parent.destroy()
    expect("different answers", finish(box, command), "1")
