"""Ordinary programs that check themselves: programs.py NAME [ARGUMENTS].

Each line of input runs the program to its next yield, where its sandbox is saved, moved or left beside a fault.
It answers "sound", or with what is wrong. Every one is sound for ever on plain Linux, under Docker's overlay.
"""

import contextlib
import ctypes
import errno
import fcntl
import itertools
import mmap
import os
import random
import select
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import zlib

libc = ctypes.CDLL(None, use_errno=True)
MIB = 1 << 20


def same(what, got, want):
    assert got == want, f"{what}: {got!r:.150}, not {want!r:.150}"


def read_all(fd):
    return b"".join(iter(lambda: os.read(fd, MIB), b""))


def tcp_pair():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return socket.create_connection(listener.getsockname()), listener.accept()[0]


def pool(kind, mib, count):
    """Forked workers share what their parent wrote, and each reads all of it at every step."""
    with open("data", "wb") as f:
        f.truncate(int(mib) * MIB)
    data = mmap.mmap(os.open("data", os.O_RDONLY) if kind == "file" else -1, int(mib) * MIB, flags=mmap.MAP_PRIVATE)
    block = os.urandom(MIB)
    for i in range(int(mib)):
        data.write(block[i:] + block[:i])
    want, workers = zlib.crc32(data), []
    for _ in range(int(count)):
        ours, theirs = socket.socketpair()
        if not os.fork():
            while theirs.recv(1):
                theirs.send(b"%d" % (zlib.crc32(data) == want))
            os._exit(0)
        theirs.close()
        workers.append(ours)
    while True:
        yield
        for i, worker in enumerate(workers):
            worker.send(b"?")
            same(f"the answer of worker {i}", worker.recv(1), b"1")
        same("the parent's sum", zlib.crc32(data), want)


def new_child():
    """A process with a heap starts a child that no capture has seen."""
    heap = os.urandom(MIB) * 8
    want = zlib.crc32(heap)
    work = "import os; heap = os.urandom(1 << 20) * 34; print(flush=True); input(); os._exit(heap != heap[: 1 << 20] * 34)"
    yield
    while True:
        child = subprocess.Popen([sys.executable, "-Sc", work], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        child.stdout.readline()
        yield
        child.communicate(b"\n")
        same("the child's exit code, and the parent's sum", (child.returncode, zlib.crc32(heap)), (0, want))


def mapped_again():
    """A file is mapped for reading and for writing in turn, and the kernel gives it the same address."""
    with open("data", "wb") as f:
        f.write(b"\0\1" * (MIB // 2))
    for n in itertools.count():
        with open("data", "r+b" if n % 2 else "rb") as f:
            mapping = mmap.mmap(f.fileno(), 0, access=mmap.ACCESS_WRITE if n % 2 else mmap.ACCESS_READ)
        if n % 2:
            mapping[0] = n % 256
        yield
        with open("data", "rb") as f:
            same("the mapping and the file", (mapping[0], f.read(1)[0]), (max(0, n - 1 + n % 2) % 256,) * 2)
        mapping.close()


def library(name, size, written, *change):
    """An inherited library is loaded, and later changed on the disk. The program keeps the old bytes."""
    get = ctypes.CDLL(name).get
    get.restype = ctypes.c_void_p
    ctypes.memset(get(), 8, int(written))
    want = zlib.crc32(b"\x08" * int(written) + b"\x07" * (int(size) - int(written)))
    for n in itertools.count():
        if n == 2:
            subprocess.run(change, check=True)
        else:
            same("the sum of the library's data", zlib.crc32(ctypes.string_at(get(), int(size))), want)
        yield


def full_pipe():
    """splice fills a pipe with more than its size, as Go's io.Copy does."""
    while True:
        (a, b), (r, w), data, moved = tcp_pair(), os.pipe(), os.urandom(400_000), 0
        sender = threading.Thread(target=lambda: (a.sendall(data), a.close()))
        sender.start()
        with contextlib.suppress(BlockingIOError):
            while moved < len(data) and select.select([b], [], [], 5)[0]:
                time.sleep(0.05)
                moved += os.splice(b.fileno(), w, MIB, flags=os.SPLICE_F_NONBLOCK)
        yield
        os.close(w)
        got = read_all(r) + read_all(b.fileno())
        same("the length and sum of the stream", (len(got), zlib.crc32(got)), (len(data), zlib.crc32(data)))
        sender.join(), os.close(r), b.close()


def blocked_write():
    """A child waits in the middle of one large write."""
    while True:
        (r, w), data = os.pipe(), os.urandom(MIB)
        if not (child := os.fork()):
            os._exit(os.write(w, data) != len(data))
        os.close(w)
        select.select([r], [], [])
        yield
        got = read_all(r)
        same("the bytes written, and the status", (len(got), got == data, os.waitpid(child, 0)[1]), (MIB, True, 0))
        os.close(r)


def linked_tmpfile():
    for n in itertools.count():
        fd, here = os.open(".", os.O_TMPFILE | os.O_WRONLY), os.open(".", os.O_RDONLY)
        os.write(fd, b"before ")
        os.link(f"/proc/self/fd/{fd}", str(n), dst_dir_fd=here)
        yield
        os.write(fd, b"after")
        os.close(fd), os.close(here)
        with open(str(n)) as f:
            same("the file", f.read(), "before after")


def not_executable():
    """chmod takes the execute bits from a running program."""
    child = subprocess.Popen([shutil.copy("/bin/cat", "./server")], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    os.chmod("server", 0o644)
    while True:
        child.stdin.write(b"?")
        same("its answer and mode", (child.stdout.read(1), os.stat("server").st_mode & 0o777), (b"?", 0o644))
        yield


def sparse_files():
    """Files that are open for writing take 1 MiB, and would pass the disk's size without their holes."""
    files = [os.open(str(i), os.O_RDWR | os.O_CREAT) for i in range(12)]
    places = [(fd, at * MIB) for fd in files for at in range(15)]
    for n in itertools.count():
        for fd, at in places:
            os.pwrite(fd, b"%8d" % n, at)
        yield
        same("the files", {os.pread(fd, 8, at) for fd, at in places}, {b"%8d" % n})


def first_writes():
    """Inherited files are opened for writing while children exit."""
    signal.signal(signal.SIGCHLD, lambda *_: None)
    while True:
        failed = 0
        for i in range(60):
            child = os.posix_spawn("/bin/true", ["true"], {})
            fd = libc.open(b"/kit/inherited%d" % i, os.O_WRONLY | os.O_APPEND)
            failed += fd < 0 and ctypes.get_errno() == errno.EINTR
            libc.close(fd)
            os.waitpid(child, 0)
        same("opens that gave EINTR", failed, 0)
        yield


def jobs(count):
    """Background jobs have outlived the shells that led their sessions."""
    start = ["sh", "-c", "sleep 100000 >/dev/null 2>&1 & echo $!"]
    pids = [int(subprocess.check_output(start, start_new_session=True)) for _ in range(int(count))]
    sessions = list(map(os.getsid, pids))
    while True:
        yield
        same("the jobs' sessions", list(map(os.getsid, pids)), sessions)


def stopped_timer():
    signal.setitimer(signal.ITIMER_PROF, 0, 0.01)
    while True:
        yield
        sum(range(3_000_000))
        same("the time left", signal.getitimer(signal.ITIMER_PROF)[0], 0)


def endless_timer():
    fd = libc.timerfd_create(time.CLOCK_REALTIME, 0)
    same("timerfd_settime", libc.timerfd_settime(fd, 1, (ctypes.c_long * 4)(0, 0, 2**63 - 1, 0), None), 0)
    while True:
        yield
        same("timers that have fired", select.select([fd], [], [], 0)[0], [])


def monitor():
    """A monitor holds a /proc file of a process that has ended, and is not yet reaped."""
    while True:
        child = subprocess.Popen(["sleep", "1000"])
        with open(f"/proc/{child.pid}/io"):
            child.kill()
            os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
            yield
        same("its exit code", child.wait(), -signal.SIGKILL)


def watcher():
    """A watched directory is removed while a file in it is open."""
    os.mkdir("logs")
    libc.inotify_add_watch(libc.inotify_init(), b"logs", 0xFFF)
    log = os.open("logs/a", os.O_RDWR | os.O_CREAT)
    os.write(log, b"text")
    shutil.rmtree("logs")
    while True:
        yield
        same("the log", os.pread(log, 9, 0), b"text")


def debugger():
    child = subprocess.Popen(["sleep", "100000"])
    same("PTRACE_SEIZE", libc.ptrace(0x4206, child.pid, None, None), 0)
    while True:
        yield
        with open(f"/proc/{child.pid}/status") as f:
            assert f"TracerPid:\t{os.getpid()}\n" in f.read(), "the child is no longer traced"


def own_descriptors():
    """A thread has a descriptor table of its own, which a capture may refuse."""
    ready = threading.Event()
    thread = threading.Thread(target=lambda: (libc.unshare(0x400), ready.set(), time.sleep(100000)), daemon=True)
    thread.start(), ready.wait()
    fd = os.open("/dev/null", os.O_RDONLY)
    while True:
        yield
        same("whether the thread has our descriptor", os.path.exists(f"/proc/self/task/{thread.native_id}/fd/{fd}"), False)


def kernel_state():
    """A blocked thread, a pending signal, a timer, a lock, and queued data on each kind of socket."""
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    pairs = [tcp_pair(), socket.socketpair(), socket.socketpair(type=socket.SOCK_DGRAM)]
    event, poll, lock = os.eventfd(0), select.epoll(), open("lock", "w")
    poll.register(event, select.EPOLLIN)
    fcntl.flock(lock, fcntl.LOCK_EX)
    for n in itertools.count(1):
        (r, w), data, read = os.pipe(), os.urandom(3000), []
        thread = threading.Thread(target=lambda: read.append(libc.read(r, ctypes.create_string_buffer(9), 9)))
        thread.start()
        os.kill(os.getpid(), signal.SIGUSR1), os.eventfd_write(event, n), signal.alarm(100000)
        for a, _ in pairs:
            a.sendall(data)
        ids, before = (os.getpid(), os.getpgrp(), os.getsid(0)), time.monotonic()
        yield
        os.write(w, b"abc"), thread.join(), os.close(r), os.close(w)
        same("the blocked read", read, [3])
        same("the pending signal", signal.sigtimedwait([signal.SIGUSR1], 0) is not None, True)
        same("the timer", 90000 < signal.alarm(0) <= 100000, True)
        same("epoll and the eventfd", (poll.poll(0), os.eventfd_read(event)), ([(event, select.EPOLLIN)], n))
        same("the sockets' data", [b.recv(3000, socket.MSG_WAITALL) == data for _, b in pairs], [True] * 3)
        same("the lock", subprocess.run(["flock", "-n", "lock", "true"]).returncode, 1)
        same("the ids, and the clock", ((os.getpid(), os.getpgrp(), os.getsid(0)), time.monotonic() >= before), (ids, True))


def attributes():
    """Each step makes more files, and compares all that stat says of the earlier ones."""

    def describe(name):
        s = os.lstat(name)
        facts = [s.st_dev, s.st_ino, s.st_mode, s.st_nlink, s.st_uid, s.st_gid, s.st_size, s.st_mtime_ns]
        if os.path.islink(name):
            return facts, os.readlink(name)
        with open(name, "rb") as f:
            return facts, os.lseek(f.fileno(), 0, os.SEEK_DATA), os.getxattr(name, "user.step")

    known = {}
    for n in itertools.count():
        with open(name := f"file {n} \udcff", "wb") as f:
            f.seek(8 * MIB), f.write(b"data")
        os.setxattr(name, "user.step", b"%d" % n), os.chown(name, 1000 + n, 70000), os.chmod(name, 0o2750)
        os.utime(name, ns=(n, 10**18 + n)), os.link(name, f"hard {n}"), os.symlink(name, f"soft {n}")
        known |= {each: describe(each) for each in (name, f"hard {n}", f"soft {n}")}
        yield
        same("the names", sorted(os.listdir()), sorted(known))
        for each, facts in known.items():
            same(ascii(each), describe(each), facts)


def large_directories(count, size):
    """Each step makes one large directory. After the last, many threads read from all of them, and each gets a file more."""
    directories = range(int(count))
    for d in directories:
        os.mkdir(str(d))
        for i in range(int(size)):
            os.symlink(f"{d} {i}", f"{d}/sample-{i}")
        for i in range(500):
            with open(f"{d}/{i}", "w") as f:
                f.write(f"{d} {i}")
        yield

    def work():
        for _ in range(10):
            d, i = random.choice(directories), random.randrange(500)
            with open(f"{d}/{i}") as f:
                right.append(f.read() == os.readlink(f"{d}/sample-{i}") == f"{d} {i}")

    for n in itertools.count():
        right, threads = [], [threading.Thread(target=work) for _ in range(400)]
        for d in directories:
            same("the entries", len(os.listdir(str(d))), int(size) + 500 + n)
        [t.start() for t in threads], [t.join() for t in threads]
        same("the files that were right", sum(right), 4000)
        for d in directories:
            os.mkdir(f"{d}/new-{n}")
        yield


def many_names(count):
    """As a package manager does, it makes many small files."""
    for i in range(int(count)):
        if i % 500 == 0:
            os.mkdir(str(i // 500))
        os.close(os.open(f"{i // 500}/{i}", os.O_CREAT))
    while True:
        yield
        same("the files", sum(len(files) for _, _, files in os.walk(".")), int(count))


def stopped_job():
    """A job is stopped in a group of its own, as by a shell. The job's parent has another group in its session."""
    pid = subprocess.Popen(["sleep", "100000"], process_group=0).pid
    os.kill(pid, signal.SIGSTOP), os.waitpid(pid, os.WUNTRACED)
    while True:
        yield
        with open(f"/proc/{pid}/stat") as f:
            same("the job's state", f.read().split()[2], "T")


def stopped_terminal():
    """Somebody has typed ^S."""
    master, slave = os.openpty()
    os.set_blocking(slave, False)
    while True:
        os.write(master, b"\x13")
        while select.select([], [slave], [], 0)[1]:
            time.sleep(0.01)
        yield
        same("whether it takes output", select.select([], [slave], [], 0)[1], [])
        os.write(master, b"\x11"), select.select([], [slave], []), os.write(slave, b"on")
        same("its output", os.read(master, 9), b"on")


def full_listen_queue():
    """More clients connect than the server's queue holds."""
    while True:
        server, clients = socket.create_server(("127.0.0.1", 0), backlog=2), [socket.socket() for _ in range(5)]
        for client in clients:
            client.setblocking(False), client.connect_ex(server.getsockname())
        yield
        server.listen(10)
        same("the clients", {server.accept()[1] for _ in clients}, {client.getsockname() for client in clients})


def netlink_reply():
    link = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)
    for n in itertools.count():
        link.send(struct.pack("IHHII4xi8x", 32, 18, 1, n, 0, 1))  # RTM_GETLINK of loopback
        yield
        same("the reply's type and number", struct.unpack_from("4xH2xI", link.recv(1 << 16, socket.MSG_DONTWAIT)), (16, n))


def shm_directory():
    os.makedirs("/dev/.shm/d", 0o750)
    os.symlink("text", "/dev/.shm/d/link")
    while True:
        yield
        same("its mode and link", (os.stat("/dev/.shm/d").st_mode & 0o777, os.readlink("/dev/.shm/d/link")), (0o750, "text"))


def waiting_splice():
    """A pipeline's first stage waits in splice, and its second in read."""
    while True:
        (a, b), (r, w) = socket.socketpair(), os.pipe()
        stages = [os.fork() or os._exit(os.splice(b.fileno(), w, 4096) != 4)]
        time.sleep(0.2)
        stages.append(os.fork() or os._exit(os.read(r, 9) != b"data"))
        yield
        a.send(b"data")
        same("the stages' statuses", [os.waitpid(pid, 0)[1] for pid in stages], [0, 0])


def full_disk():
    """It fills its disk with small files, and then writes to one that it has inherited under two names."""
    block, sums = os.urandom(100_000), {}
    os.link("/kit/inherited3", "linked")
    yield
    for n in itertools.count():
        with contextlib.suppress(OSError):
            for i in itertools.count():
                with open(name := f"{n}-{i}", "wb") as f:
                    f.write(data := name.encode() + block)
                sums[name] = zlib.crc32(data)
        with contextlib.suppress(OSError), open("linked", "ab") as f:
            f.write(b"more")
        yield
        for name, want in sums.items():
            with open(name, "rb") as f:
                same(f"the sum of {name}", zlib.crc32(f.read()), want)
        for name in list(sums):
            os.unlink(name), sums.pop(name)


def mapped_and_rewritten():
    """A file that is mapped for reading gets another mode, and then other contents."""
    for n in itertools.count():
        with open(str(n), "wb") as f:
            f.write(b"old")
        with open(str(n), "rb") as f:
            mapping = mmap.mmap(f.fileno(), 0, access=mmap.ACCESS_READ)
        yield
        os.chmod(str(n), 0o600)
        with open(str(n), "wb") as f:
            f.write(b"new")
        same("the mapping", mapping[:], b"new")


def profiled():
    """Under a profiler's timer, it makes calls that the host answers."""
    signal.signal(signal.SIGALRM, lambda *_: None)
    while True:
        signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
        failed = sum(libc.sched_getaffinity(0, 128, ctypes.create_string_buffer(128)) != 0 for _ in range(3000))
        signal.setitimer(signal.ITIMER_REAL, 0)
        same("calls that failed", failed, 0)
        yield


def thread_clock():
    while True:
        sum(range(3_000_000))
        before = time.thread_time()
        yield
        same("whether the thread's clock has gone on", time.thread_time() >= before, True)


def own_memory():
    """It reads its heap through /proc."""
    heap = ctypes.create_string_buffer(os.urandom(8 * MIB))
    want = zlib.crc32(heap.raw[: 8 * MIB])
    while True:
        yield
        with open("/proc/self/mem", "rb", buffering=0) as f:
            same("its sum", zlib.crc32(os.pread(f.fileno(), 8 * MIB, ctypes.addressof(heap))), want)


def locked_event():
    """Every sandbox that runs this locks an eventfd of its own."""
    fcntl.flock(event := os.eventfd(0), fcntl.LOCK_EX | fcntl.LOCK_NB)
    while True:
        yield
        with open(f"/proc/self/fdinfo/{event}") as f:
            same("whether it has the lock", "FLOCK" in f.read(), True)


def huge_memfd():
    os.ftruncate(fd := os.memfd_create("huge"), 7 << 60)
    while True:
        yield
        same("its size", os.fstat(fd).st_size, 7 << 60)


steps = globals()[sys.argv[1]](*sys.argv[2:])
while os.read(0, 1):
    try:
        next(steps)
        print("sound", flush=True)
    except Exception as error:
        print(ascii(error), flush=True)
