"""Cases for files that are in the lower layer. Each file holds "old", and serves one case."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import resource
import signal
import struct
import subprocess
import sys
import threading
import time

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p


def same(got, want):
    assert got == want, f"got {got!r}, want {want!r}"


def view(name):
    """Maps a file, keeps no descriptor of it, and returns what reads its first bytes."""
    fd = os.open(name, os.O_RDONLY)
    address = libc.mmap(None, ctypes.c_size_t(8192), mmap.PROT_READ, mmap.MAP_SHARED, fd, ctypes.c_long(0))
    os.close(fd)
    return lambda: ctypes.string_at(address, 3).decode()


def sh(script):
    subprocess.run(["bash", "-c", script], check=True)


def failure(call, *args):
    try:
        call(*args)
    except OSError as error:
        return errno.errorcode[error.errno]


def mappings():
    for name, write in {
        "a": "echo new 1<>a",
        "b": "echo new >b",
        "c": "chmod 600 c; mv c moved; echo new 1<>moved",
        "d": """python3 -c 'import os; os.truncate("d", 0)'; echo new >>d""",
        "z": "echo new 1<>link",
        "empty": "echo new >>empty",
    }.items():
        read = view(name)
        if name != "empty":
            same(read(), "old")
        sh(write)
        same((name, read()), (name, "new"))

    # The writer is the reader, has threads, and may no longer open the file for reading.
    os.chmod("e", 0o622)
    read = view("e")
    threading.Thread(target=time.sleep, args=[1000], daemon=True).start()
    os.setuid(1000)
    before = sorted(os.listdir("/proc/self/fd"))
    fd = os.open("e", os.O_WRONLY)
    os.write(fd, b"new")
    os.close(fd)
    same((fd, read(), sorted(os.listdir("/proc/self/fd"))), (3, "new", before))


def bare():
    """Overlayfs copies no data for these writes, and has copied the attributes before."""
    truncating = struct.pack("3Q", os.O_WRONLY | os.O_TRUNC, 0, 0)
    for name, early, change, cut in [
        ("a", True, "chmod 600 a", lambda: sh(": >a")),
        ("b", False, "touch b", lambda: libc.creat(b"b", 0o600)),
        ("c", False, "mv c moved; mv moved c", lambda: libc.syscall(437, -100, b"c", truncating, ctypes.c_long(24))),
        ("z", False, "chown 1 link", lambda: sh(": >link")),
        ("empty", True, "chmod 600 empty", lambda: os.truncate("empty", 1)),
    ]:
        read = early and view(name)
        sh(change)
        read = read or view(name)
        cut()
        sh(f"echo new 1<>{name}")
        same((name, read()), (name, "new"))

    os.utime("d", (1, 2))
    os.close(os.open("d", os.O_WRONLY))
    same((os.stat("d").st_mtime, open("d").read()), (2, "old\n" * (1 << 19)))


def limited():
    """A limit on the size of files does not count the copy of one that is larger already."""
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
    before, read = os.stat("a").st_mtime_ns, view("b")
    sh(": 3<>a; echo new 1<>b; echo new 1<>z; chmod 600 c; echo new 1<>c; mv d moved; ln e other; touch -h f")
    os.fchmod(os.open("g", os.O_RDONLY), 0o600)
    os.truncate("h", 4)
    sh("exec 3<k 4<l; : 5<>/dev/fd/3; : 5<>/proc/self/fd/4")
    os.rename("i", "../w/i2", src_dir_fd=os.open(".", os.O_RDONLY))
    same((os.stat("a").st_mtime_ns, read(), os.stat("other").st_nlink, open("h").read()), (before, "new", 2, "old\n"))
    for name, start in dict(a="old", b="new", link="new", c="new", moved="old", other="old", g="old", i2="old").items():
        same((name, open(name).read() == start + "\n" + "old\n" * ((1 << 19) - 1)), (name, True))
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    same(failure(os.pwrite, os.open("j", os.O_WRONLY), b"x", 1 << 20), "EFBIG")


def numerous():
    """A reader has more descriptions than are replaced at a time, shares them with a child, and may open no more."""
    read, readers = view("u"), [os.open("u", os.O_RDONLY) for _ in range(600)]
    for fd in readers:
        os.lseek(fd, fd, os.SEEK_SET)
    fcntl.flock(readers[-1], fcntl.LOCK_EX)
    wait, go = os.pipe()
    if (child := os.fork()) == 0:
        os.read(wait, 1)
        sh("echo new 1<>u; ! flock -n u true")
        for fd in readers:
            os.read(fd, 1)
        os._exit(0)
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (go + 1, limits[1]))
    os.write(go, b".")
    same((os.waitpid(child, 0)[1], read()), (0, "new"))
    same(resource.getrlimit(resource.RLIMIT_NOFILE), (go + 1, limits[1]))
    resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    for fd in readers:
        same((os.lseek(fd, 0, os.SEEK_CUR), mmap.mmap(fd, 3, prot=mmap.PROT_READ)[:]), (fd + 1, b"new"))


def bystander():
    """A debugger has a process that does not use the file, but whose child does."""
    reader = "import mmap; v = mmap.mmap(0, 3, prot=1); print(flush=True); open('fifo').read(); print(v[:])"
    os.mkfifo("fifo")
    shell = subprocess.Popen(["sh", "-c", 'python3 -c "$0" <v; true', reader], stdout=subprocess.PIPE)
    shell.stdout.readline()
    seize = 0x4206
    same(libc.ptrace(seize, shell.pid, None, None), 0)
    os.write(os.open("v", os.O_WRONLY), b"new")
    open("fifo", "w").close()
    same(shell.stdout.readline(), b"b'new'\n")
    shell.kill()


def descriptors():
    fd, other = os.open("f", os.O_RDONLY | os.O_NONBLOCK), os.open("f", os.O_RDONLY)
    os.set_inheritable(other, True)
    os.read(fd, 4)
    flags = [fcntl.fcntl(n, op) for n in (fd, other) for op in (fcntl.F_GETFL, fcntl.F_GETFD)]
    wait, go = os.pipe()
    if (child := os.fork()) == 0:
        os.read(wait, 1)
        os.read(fd, 4)
        os._exit(0)
    sh("echo new 1<>f")
    for how in mmap.MAP_SHARED, mmap.MAP_PRIVATE:
        same(mmap.mmap(fd, 0, how, mmap.PROT_READ)[:3], b"new")
    os.write(go, b".")
    os.waitpid(child, 0)
    same([os.lseek(n, 0, os.SEEK_CUR) for n in (fd, other)], [8, 0])
    same([fcntl.fcntl(n, op) for n in (fd, other) for op in (fcntl.F_GETFL, fcntl.F_GETFD)], flags)


def locks():
    def held(fd):
        lines = [line.split() for line in open(f"/proc/self/fdinfo/{fd}") if line.startswith("lock:")]
        return sorted(words[2:] for words in lines)

    fd = os.open("g", os.O_RDONLY)
    private = mmap.mmap(fd, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
    shared = mmap.mmap(fd, 0, mmap.MAP_SHARED, mmap.PROT_READ)
    fcntl.flock(fd, fcntl.LOCK_EX)
    fcntl.lockf(fd, fcntl.LOCK_SH, 10, 5)
    fcntl.fcntl(fd, fcntl.F_OFD_SETLK, struct.pack("qqqq", fcntl.F_RDLCK, 100, 0, 0))
    before = held(fd)
    sh("echo new 1<>g; ! flock -n g true")
    same((len(before), held(fd), shared[:3], len(private)), (3, before, b"new", 2 << 20))
    fcntl.flock(fd, fcntl.LOCK_UN)
    sh("flock -n g true")


def traced():
    read, _ = view("h"), os.open("i", os.O_RDONLY)
    wait, go = os.pipe()
    if (child := os.fork()) == 0:
        os.read(wait, 1)
        os._exit(0)
    seize = 0x4206
    same(libc.ptrace(seize, child, None, None), 0)
    same(failure(os.open, "h", os.O_WRONLY), "ETXTBSY")
    same(failure(os.open, "i", os.O_WRONLY), None)
    os.write(go, b".")
    os.waitpid(child, 0)
    os.write(os.open("h", os.O_WRONLY), b"new")
    same(read(), "new")


def spawned():
    """The writer is the child of a vfork, whose parent cannot be stopped meanwhile."""
    reader = os.open("a", os.O_RDONLY)
    redirect = (os.POSIX_SPAWN_OPEN, 1, "a", os.O_WRONLY, 0)
    same(os.waitpid(os.posix_spawn("/bin/echo", ["echo", "new"], {}, file_actions=[redirect]), 0)[1], 0)
    same(os.read(reader, 3), b"new")


def seeker():
    """Two processes make first writes at once, while an older one waits for the lock that either may hold."""
    at = mmap.mmap(-1, 1)

    def start(work):
        if (child := os.fork()) == 0:
            work()
            os._exit(0)
        return child

    def seek():
        files = [os.open(f"many/{n}", os.O_RDONLY) for n in range(20)]
        while at[0] < len(files):
            for fd in files[at[0] :][:2]:
                os.lseek(fd, 0, os.SEEK_END)

    def write(name, when):
        time.sleep(max(when - time.monotonic(), 0))
        os.open(name, os.O_WRONLY)

    reader = start(seek)
    for first in range(0, 20, 2):
        at[0], when = first, time.monotonic() + 0.05
        for child in [start(lambda: write(f"many/{n}", when)) for n in (first, first + 1)]:
            same(os.waitpid(child, 0)[1], 0)
    at[0] = 20
    same(os.waitpid(reader, 0)[1], 0)


def latecomer():
    """A reader maps a file whose attributes are up, while its data is being copied."""
    name, opened = sys.argv[2], []
    modified, free = os.stat(name).st_mtime_ns, os.statvfs(".").f_bfree
    writer = threading.Thread(target=lambda: opened.append(os.open(name, os.O_RDWR)))
    writer.start()
    while writer.is_alive() and free - os.statvfs(".").f_bfree < 256:
        pass
    # One that comes just as the copy of these 16,384 blocks ends is not seen.
    read, in_time = view(name), free - os.statvfs(".").f_bfree < 12_000
    writer.join()
    same((os.stat(name).st_mtime_ns, os.stat(name).st_blocks < 150_000), (modified, True))
    os.write(opened[0], b"new")
    if in_time:
        same(read(), "new")


def ticking():
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
    os.open("large", os.O_WRONLY)
    # Python would make the call again after EINTR.
    same([name for name in "klmnopqrst" if libc.open(name.encode(), os.O_WRONLY) < 0], [])
    signal.setitimer(signal.ITIMER_REAL, 0)


def signalled():
    """Handlers that Python sets lack SA_RESTART. The signals come from another process, and at any time."""
    heard, kept = [], {signal.SIGHUP}
    signal.signal(signal.SIGUSR1, lambda *_: heard.append(1))
    signal.signal(signal.SIGHUP, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_BLOCK, kept)
    os.chmod("k", 0o600)
    code = f"import os, time\nwhile True: os.kill({os.getpid()}, {signal.SIGUSR1:d}); time.sleep(0.0002)"
    sender = subprocess.Popen(["python3", "-c", code])
    while not heard:
        time.sleep(0.001)
    # Python would make the call again after EINTR.
    same([name for name in ["large", *"klmnopqrst"] if libc.open(name.encode(), os.O_WRONLY) < 0], [])
    same([name for name in "uvwxy" if libc.truncate(name.encode(), ctypes.c_long(1 << 20)) < 0], [])
    same(signal.pthread_sigmask(signal.SIG_BLOCK, []), kept)
    same((open("k").read(3), os.stat("u").st_size, os.stat("large").st_size), ("old", 1 << 20, 64 << 20))
    sender.kill()


def waiter():
    """A second thread opens each file, under signals, once the first has had its own blocked for the copy."""
    signal.signal(signal.SIGUSR1, lambda *_: None)
    failed = []

    def write(name):
        # Only for the first second of a copy is lazyfs sure to hear of such a thread.
        if libc.open(name.encode(), os.O_WRONLY) < 0 and time.monotonic() - began < 1:
            failed.append(name)

    for name in ["large", *"abcdefghijklmnopqrstuvwxy"]:
        first, second = (threading.Thread(target=write, args=[name]) for _ in range(2))
        began = time.monotonic()
        first.start()
        with contextlib.suppress(OSError):  # it has ended
            while "SigBlk:\t" + 16 * "0" in open(f"/proc/self/task/{first.native_id}/status").read():
                time.sleep(0.0002)
        second.start()
        while second.is_alive():
            libc.tgkill(os.getpid(), second.native_id, signal.SIGUSR1)
            time.sleep(0.0002)
        first.join()
    same(failed, [])


def stopped():
    """Its sandbox is stopped again and again, and a signal is nearly always pending by the time that it goes on."""
    heard = []
    signal.signal(signal.SIGUSR1, lambda *_: heard.append(1))
    code = f"import os, time\nwhile True: os.kill({os.getpid()}, {signal.SIGUSR1:d}); time.sleep(0.0002)"
    sender = subprocess.Popen(["python3", "-c", code])
    while not heard:
        time.sleep(0.001)
    print("copying", flush=True)
    print([n for n in range(60) if libc.open(b"many/%d" % n, os.O_WRONLY) < 0], flush=True)
    sender.kill()
    input()


def shielded():
    """Its captures come while it copies, with its signals blocked."""
    signal.signal(signal.SIGUSR1, lambda *_: None)
    print("copying", flush=True)
    same([name for name in ["large", *"klmnopqrstuvwxy"] if libc.open(name.encode(), os.O_WRONLY) < 0], [])
    print(signal.pthread_sigmask(signal.SIG_BLOCK, []))


def attributes():
    same((failure(os.getxattr, "j", "user.none"), os.listxattr("j")), ("ENOTSUP", []))
    os.setxattr("j", "user.some", b"value")
    same((failure(os.getxattr, "j", "user.none"), os.getxattr("j", "user.some")), ("ENODATA", b"value"))


def waits():
    views = view("a"), view("b")
    sh("touch ready; until [ -e go ]; do sleep 0.01; done")
    print(*(read() for read in views))


def many():
    names = [f"many/{n}" for n in range(60)]
    views, seen = {name: view(name) for name in names}, []

    def write(names):
        for name in names:
            fd = libc.open(name.encode(), os.O_WRONLY)
            os.write(fd, b"new")
            os.close(fd)
            seen.append(views[name]())

    threads = [threading.Thread(target=write, args=[names[n::4]]) for n in range(4)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    print(seen.count("new"))


def crowd():
    """Python would make a call again after EINTR, so these go through the C library."""
    failures = []

    def make(name, *args):
        if getattr(libc, name)(b"large", *args) < 0:
            failures.append((name, errno.errorcode[ctypes.get_errno()]))

    calls = [("open", os.O_WRONLY)] * 3 + [("utimes", None), ("link", b"second"), ("chmod", 0o600)]
    threads = [threading.Thread(target=make, args=call) for call in calls]
    for thread in threads:
        thread.start()
    print("copying", flush=True)
    for thread in threads:
        thread.join()
    print(failures)
    input()


def leaderless():
    """The reader's first thread has exited."""

    def check():
        while open("/proc/self/stat").read().split()[2] != "Z":
            time.sleep(0.01)
        sh("echo new 1<>a; echo new 1<>b")
        with mmap.mmap(fd, 3, prot=mmap.PROT_READ) as later:
            os._exit((read(), later[:]) != ("new", b"new"))

    read, fd = view("a"), os.open("b", os.O_RDONLY)
    threading.Thread(target=check).start()
    libc.syscall(60, 2)


globals()[sys.argv[1]]()
