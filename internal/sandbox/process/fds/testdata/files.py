"""Files, directories, mappings, pipes and locks."""

import ctypes
import errno
import fcntl
import mmap
import os
import select
import shutil
import signal
import sqlite3
import struct
import subprocess
import threading
import time

from common import child, events, fails, libc, same, write


def keeps_offsets_and_sharing():
    write("a\nb (deleted)", b"0123456789")
    one, other = (os.open("a\nb (deleted)", os.O_RDWR) for _ in range(2))
    log = os.open("log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    os.dup2(one, 900)
    os.read(one, 2)
    os.rename("log", b"renamed\xff")
    os.symlink("nowhere", "link")
    link, zero = os.open("link", os.O_PATH | os.O_NOFOLLOW), os.open("/dev/zero", os.O_RDONLY)

    def reader():
        yield
        same(os.read(one, 2), b"23")

    finish = child(reader())
    yield
    finish()
    same((os.read(900, 2), os.read(one, 1), os.read(other, 1)), (b"45", b"6", b"0"))
    os.write(log, b"x")
    same(os.stat(b"renamed\xff").st_size, 1)
    same((os.readlink("", dir_fd=link), os.read(zero, 1)), ("nowhere", b"\0"))
    same(os.fstat(one).st_nlink, 1)


def keeps_many_descriptors():
    counters = [os.eventfd(n + 1) for n in range(600)]
    for fd in counters[::3]:
        os.close(fd)
    copies = {os.dup(fd): fd for fd in counters[1::3]}
    yield
    for n, fd in enumerate(counters):
        if n % 3 == 2:
            same(os.eventfd_read(fd), n + 1)
    for copy, fd in copies.items():
        os.eventfd_write(copy, 1000)
        same(os.eventfd_read(fd), counters.index(fd) + 1001)


def keeps_unlinked_files():
    data = os.urandom(300_000)
    write("gone", data)
    one, other = os.open("gone", os.O_RDWR), os.open("gone", os.O_RDONLY)
    os.pwrite(one, b"far", 1 << 32)
    os.fchown(one, 12, 34)
    os.fchmod(one, 0o640)
    shared = mmap.mmap(one, 4096)
    os.unlink("gone")
    write("gone", b"another")
    temporary = os.open(".", os.O_TMPFILE | os.O_RDWR)
    os.write(temporary, b"temporary")
    lower = os.open("/etc/debian_version", os.O_RDONLY)
    version = os.pread(lower, 99, 0)
    os.unlink("/etc/debian_version")
    os.symlink("nowhere", "link")
    link = os.open("link", os.O_PATH | os.O_NOFOLLOW)
    os.unlink("link")
    before = os.fstat(one)
    yield
    same(os.readlink("", dir_fd=link), "nowhere")
    after = os.fstat(other)
    for field in "mode", "uid", "gid", "size", "mtime_ns", "nlink":
        same(getattr(after, "st_" + field), getattr(before, "st_" + field))
    shared[:1] = b"!"
    same((os.read(other, len(data)), os.pread(other, 9, 1 << 32)), (b"!" + data[1:], b"far"))
    same(os.pread(lower, 99, 0), version)
    same(libc.linkat(-100, f"/proc/self/fd/{temporary}".encode(), -100, b"named", 0x400), 0)
    same((open("named").read(), os.lseek(temporary, 0, 1)), ("temporary", 9))
    same(sorted(os.listdir()), ["gone", "named"])


def keeps_file_known_by_another_link():
    os.mkdir("elsewhere")
    write("first", b"old")
    fd = os.open("first", os.O_RDWR)
    os.link("first", "elsewhere/second")
    os.unlink("first")
    yield
    os.write(fd, b"new")
    same(open("elsewhere/second").read(), "new")


def keeps_deleted_directory_and_program():
    shutil.copy("/bin/cat", "cat")
    cat = subprocess.Popen(["./cat"], stdin=-1, stdout=-1, bufsize=0)
    cat.stdin.write(b"a")
    cat.stdout.read(1)
    os.unlink("cat")
    os.mkdir("dir")
    os.chdir("dir")
    os.rmdir("../dir")
    before = os.stat("/tmp/case").st_mtime_ns
    yield
    fails(errno.ENOENT, os.getcwd)
    same(os.readlink("/proc/self/cwd"), "/tmp/case/dir (deleted)")
    same(os.readlink(f"/proc/{cat.pid}/exe"), "/tmp/case/cat (deleted)")
    same(cat.communicate(b"b")[0], b"b")
    same((os.listdir("/tmp/case"), os.stat("/tmp/case").st_mtime_ns), ([], before))


def keeps_the_removed_parents_of_a_removed_directory():
    os.makedirs("stays/a/b/c")
    write("stays/mark", b"")
    parent = os.open("stays/a/b", os.O_RDONLY)
    os.chdir("stays/a/b/c")
    shutil.rmtree("/tmp/case/stays/a")
    os.makedirs("/dev/shm/a/b")
    in_memory = os.open("/dev/shm/a/b", os.O_RDONLY)
    shutil.rmtree("/dev/shm/a")
    before = os.stat("/tmp/case/stays").st_mtime_ns
    yield
    same(os.listdir(f"/proc/self/fd/{in_memory}/.."), [])
    same([os.listdir(up) for up in ("..", "../..", "../../..", parent)], [[], [], ["mark"], []])
    fails(errno.ENOENT, os.mkdir, "../out")
    same(os.readlink("/proc/self/cwd"), "/tmp/case/stays/a/b/c (deleted)")
    same(os.stat("/tmp/case/stays").st_mtime_ns, before)


def keeps_listings():
    for n in range(50):
        write(f"f{n}", b"")
    small = os.scandir()
    names = {next(small).name}
    lower, buffer = os.open("/usr/bin", os.O_RDONLY), ctypes.create_string_buffer(1 << 20)
    rest_of = lambda fd: sum(iter(lambda: libc.syscall(217, fd, buffer, 1 << 20), 0))  # any stop ends a call early
    whole = rest_of(os.open("/usr/bin", os.O_RDONLY))
    first = libc.syscall(217, lower, buffer, 1000)
    yield
    rest = [entry.name for entry in small]
    same((len(rest), len(names | set(rest))), (49, 50))
    same(first + rest_of(lower), whole)


def keeps_half_read_changed_directory():
    names = [f"file-with-a-long-name-{n}" for n in range(3000)]
    for name in names:
        write(name, b"")
    listings = [os.scandir(), os.scandir()]
    seen = [[next(listing).name for _ in range(count)] for listing, count in zip(listings, (1, 1500))]
    yield
    for listing, first in zip(listings, seen):
        same(sorted(first + [entry.name for entry in listing]), sorted(names))


def keeps_half_read_inherited_directories():
    def read(fd):
        buffer = ctypes.create_string_buffer(256)
        data, names = buffer[: libc.syscall(217, fd, buffer, 256)] and buffer.raw, []
        while data and (size := struct.unpack_from("H", data.ljust(18, b"\0"), 16)[0]):
            names.append(data[19:size].split(b"\0")[0].decode())
            data = data[size:]
        return [name for name in names if name not in (".", "..")]

    for n in range(40):
        write(f"/usr/bin/{n}-new", b"")
    want = {path: set(os.listdir(path)) for path in ("/", "/usr", "/usr/bin", "/etc", "/dev")}
    listings = {path: os.open(path, os.O_RDONLY) for path in want}
    seen = {path: read(fd) for path, fd in listings.items()}
    gone = sorted(want["/usr/bin"] - set(seen["/usr/bin"]), key=os.listdir("/usr/bin").index)[0]
    os.rename("/usr/bin/" + gone, gone)
    write("/usr/bin/later", b"")
    os.chmod("/usr/bin/yes", 0o700)
    yield
    for path, fd in listings.items():
        while more := read(fd):
            seen[path] += more
        same(sorted(name for name in seen[path] if name not in (gone, "later")), sorted(want[path] - {gone}))


def keeps_mapping_from_before_copy_up():
    path = "/etc/login.defs"
    old = open(path, "rb").read()
    with open(path, "rb") as file:
        before = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
    with open(path, "r+b") as file:
        file.write(b"changed")
    with open(path, "rb") as file:
        after = mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED, mmap.PROT_READ)
    yield
    same(before[:], old)
    with open(path, "r+b") as file:
        file.write(b"CHANGED AGAIN")
    same(after[:13], b"CHANGED AGAIN")


def keeps_readers_following_a_writer():
    write("large", bytes(2 << 20))
    reader, writer = os.open("large", os.O_RDONLY), os.open("large", os.O_WRONLY)
    view = mmap.mmap(reader, 0, mmap.MAP_SHARED, mmap.PROT_READ)
    zeros = mmap.mmap(os.open("/dev/zero", os.O_RDONLY), 1 << 30, mmap.MAP_PRIVATE, mmap.PROT_READ)
    yield
    os.write(writer, b"new")
    same((view[:3], zeros[99]), (b"new", 0))


def keeps_shared_memory():
    anonymous = mmap.mmap(-1, 1 << 30)
    anonymous[1 << 29] = 7
    write("/dev/shm/named", bytes(4096))
    named = mmap.mmap(os.open("/dev/shm/named", os.O_RDWR), 0)
    named[0] = 8
    memfd, sealed = (os.memfd_create("memo", os.MFD_ALLOW_SEALING) for _ in range(2))
    os.write(memfd, b"memo")
    view = mmap.mmap(memfd, 4)
    fcntl.fcntl(memfd, fcntl.F_ADD_SEALS, 0x10 | fcntl.F_SEAL_GROW)  # F_SEAL_FUTURE_WRITE
    os.write(sealed, b"sealed")
    fcntl.fcntl(sealed, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE | fcntl.F_SEAL_SEAL)
    seals = [fcntl.fcntl(fd, fcntl.F_GET_SEALS) for fd in (memfd, sealed)]

    def writer():
        yield
        anonymous[0], named[1], view[0] = 1, 2, ord("d")

    finish = child(writer())
    yield
    finish()
    same((anonymous[0], anonymous[1 << 29], open("/dev/shm/named", "rb").read(2)), (1, 7, b"\x08\x02"))
    same((os.pread(memfd, 9, 0), os.pread(sealed, 9, 0)), (b"demo", b"sealed"))
    same([fcntl.fcntl(fd, fcntl.F_GET_SEALS) for fd in (memfd, sealed)], seals)
    same(os.readlink(f"/proc/self/fd/{memfd}"), "/memfd:memo (deleted)")


def keeps_proc_files():
    stop = threading.Event()
    thread = threading.Thread(target=stop.wait, daemon=True)
    thread.start()
    own = os.open("/proc/self/status", os.O_RDONLY)
    os.read(own, 6)
    threads = os.open(f"/proc/self/task/{thread.native_id}/stat", os.O_RDONLY)
    namespace = os.open("/proc/self/ns/net", os.O_RDONLY)
    names = f"self/fdinfo/{own}", "self/environ", "self/maps", "self/pagemap", "1/stat", "meminfo", "self/net/dev"
    others = [os.open("/proc/" + name, os.O_RDONLY) for name in names]
    memory, text = os.open("/proc/self/mem", os.O_RDWR), ctypes.create_string_buffer(b"text")
    listing = os.open("/proc/self/fd", os.O_RDONLY)
    with subprocess.Popen(["true"]) as reaped:
        gone = os.open(f"/proc/{reaped.pid}/status", os.O_RDONLY)
    yield
    fails(errno.ESRCH, os.read, gone, 1)
    assert all(os.read(fd, 8) for fd in others) and str(own) in os.listdir(listing)
    same(os.pread(memory, 4, ctypes.addressof(text)), b"text")
    same(os.read(own, 6), b"python")
    same(int(os.read(threads, 99).split()[0]), thread.native_id)
    same(os.fstat(namespace).st_ino, os.stat("/proc/self/ns/net").st_ino)


def keeps_pipes():
    data = os.urandom(200_000)
    (full, filler), (ended, closed), (packets, sender) = os.pipe(), os.pipe(), os.pipe2(os.O_DIRECT)
    fcntl.fcntl(filler, fcntl.F_SETPIPE_SZ, 1 << 18)
    os.write(filler, data)
    again = os.open(f"/proc/self/fd/{full}", os.O_RDONLY | os.O_NONBLOCK)
    os.write(closed, b"last")
    os.close(closed)
    os.write(sender, b"one")
    os.write(sender, b"two")
    unread, broken = os.pipe()
    os.close(unread)
    yield
    same(os.read(full, 5) + os.read(again, 1 << 20), data)
    same(fcntl.fcntl(full, fcntl.F_GETPIPE_SZ), 1 << 18)
    same([os.read(fd, 9) for fd in (ended, ended, packets, packets)], [b"last", b"", b"one", b"two"])
    fails(errno.EPIPE, os.write, broken, b"x")
    write("/dev/stdout", b"")


def keeps_fifos():
    readers = []
    for name in "waiting", "left", "busy":
        os.mkfifo(name)
        readers.append(os.open(name, os.O_RDONLY | os.O_NONBLOCK))
    write("left", b"bye")
    writer = os.open("busy", os.O_WRONLY)
    os.write(writer, b"a")
    yield
    same([events(fd) for fd in readers], [0, select.POLLIN | select.POLLHUP, select.POLLIN])
    write("busy", b"b")
    same([os.read(fd, 9) for fd in readers], [b"", b"bye", b"ab"])


def keeps_locks():
    def span(start, length):
        return struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, start, length, 0)

    def holder():
        posix, ofd, whole, lease = (os.open(name, os.O_RDWR | os.O_CREAT) for name in "abcd")
        fcntl.lockf(posix, fcntl.LOCK_EX, 10, 5)
        fcntl.fcntl(ofd, fcntl.F_OFD_SETLK, span(3, 0))
        fcntl.flock(whole, fcntl.LOCK_SH)
        os.close(lease)
        lease = os.open("d", os.O_RDONLY)
        fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        yield
        same(fcntl.fcntl(lease, fcntl.F_GETLEASE), fcntl.F_RDLCK)

    finish = child(holder())
    posix, ofd, whole = (os.open(name, os.O_RDWR) for name in "abc")
    yield
    found = [struct.unpack("4xxxxxqqi4x", fcntl.fcntl(fd, fcntl.F_GETLK, span(0, 0))) for fd in (posix, ofd)]
    same(found, [(5, 10, finish.pid), (3, 0, -1)])
    fails(errno.EAGAIN, fcntl.flock, whole, fcntl.LOCK_EX | fcntl.LOCK_NB)
    finish()
    fcntl.flock(whole, fcntl.LOCK_EX | fcntl.LOCK_NB)


def keeps_leases_of_an_ordinary_user():
    os.chmod(".", 0o777)

    def holder():
        os.setuid(1234)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
        whole, to_read, to_none = (os.open(name, os.O_RDWR | os.O_CREAT) for name in "abc")
        for fd in whole, to_read, to_none:
            fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        fails(errno.EAGAIN, os.open, "b", os.O_RDONLY | os.O_NONBLOCK)
        fails(errno.EAGAIN, os.open, "c", os.O_WRONLY | os.O_NONBLOCK)
        signal.sigwait([signal.SIGIO])
        yield
        left = [fcntl.fcntl(fd, fcntl.F_GETLEASE) for fd in (whole, to_read, to_none)]
        same((left, signal.sigpending()), ([fcntl.F_WRLCK, fcntl.F_RDLCK, fcntl.F_UNLCK], set()))
        fails(errno.EAGAIN, os.open, "a", os.O_RDONLY | os.O_NONBLOCK)
        same(signal.sigpending(), {signal.SIGIO})

    finish = child(holder())
    yield
    finish()


def hold_write_lease(fd):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
    fcntl.fcntl(fd, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    yield
    same((fcntl.fcntl(fd, fcntl.F_GETLEASE), signal.sigpending()), (fcntl.F_WRLCK, set()))


def refuses_a_write_lease_on_a_mapped_file():
    write("a", b"text")
    fd = os.open("a", os.O_RDWR)
    with mmap.mmap(fd, 0, mmap.MAP_PRIVATE):
        yield from hold_write_lease(fd)


def refuses_a_write_lease_on_an_inherited_mapped_file():
    fd = os.open("/etc/login.defs", os.O_RDONLY)
    with mmap.mmap(fd, 0, mmap.MAP_PRIVATE):
        yield from hold_write_lease(fd)


def refuses_a_write_lease_on_an_unlinked_file():
    write("a", b"text")
    fd = os.open("a", os.O_RDWR)
    os.unlink("a")
    yield from hold_write_lease(fd)


def keeps_sigio_for_an_ordinary_user():
    def owner():
        os.setuid(1234)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
        source, sink = os.pipe()
        fcntl.fcntl(source, fcntl.F_SETOWN, os.getpid())
        fcntl.fcntl(source, fcntl.F_SETFL, os.O_ASYNC)
        yield
        same(signal.sigpending(), set())
        os.write(sink, b".")
        same(signal.sigpending(), {signal.SIGIO})

    finish = child(owner())
    yield
    finish()


def keeps_directory_of_a_reaped_process():
    with subprocess.Popen("cat", stdin=subprocess.PIPE) as gone:
        os.chdir(f"/proc/{gone.pid}")
    yield
    fails(errno.ENOENT, os.getcwd)
    fails(errno.ECHILD, os.wait)


def keeps_tail_following_by_name():
    write("log", b"before\n")
    tail = subprocess.Popen(["tail", "-F", "-s", "0.01", "log"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    same(tail.stdout.readline(), b"before\n")
    yield
    time.sleep(0.3)  # it looks at the name when the file has been quiet for five rounds
    with open("log", "ab") as log:
        log.write(b"after\n")
    same(tail.stdout.readline(), b"after\n")
    tail.kill()


def keeps_libraries_loaded_once():
    names = ["libtinfo.so.6", "libsqlite3.so.0", "libc.so.6"]
    handles = [ctypes.CDLL(name)._handle for name in names]
    yield
    for name, handle in zip(names, handles):
        same(ctypes.CDLL("/usr/lib/./x86_64-linux-gnu/" + name)._handle, handle)


def keeps_sqlite_acquainted_with_an_empty_database():
    old = sqlite3.connect("db", isolation_level=None)
    yield
    old.executescript("pragma journal_mode=wal; create table t(n)")
    new = sqlite3.connect("db", isolation_level=None)
    new.execute("insert into t values(2)")
    new.close()
    old.execute("insert into t values(4)")
    same(sqlite3.connect("db").execute("select sum(n) from t").fetchone(), (6,))


def keeps_sqlite_connections_acquainted():
    def connect():
        return sqlite3.connect("db", isolation_level=None)

    old = connect()
    old.executescript("pragma journal_mode=wal; create table t(n); insert into t values(1)")
    numbers = (os.stat("db").st_dev, os.stat("db").st_ino) * 1000
    lookalike = struct.pack("2000Q", *numbers)
    yield
    new = connect()
    new.execute("insert into t values(2)")
    new.close()
    old.execute("insert into t values(4)")
    same(connect().execute("select sum(n) from t").fetchone(), (7,))
    same(struct.unpack("2000Q", lookalike), numbers)


def keeps_sqlite_transaction():
    def writer():
        db = sqlite3.connect("db", isolation_level=None)
        db.executescript("pragma journal_mode=wal; create table t(n); insert into t values(1); begin immediate")
        db.executemany("insert into t values(?)", [(2,)] * 100_000)
        yield
        db.execute("commit")

    finish = child(writer())
    db = sqlite3.connect("db", isolation_level=None, timeout=0)
    same(db.execute("select sum(n) from t").fetchone(), (1,))
    yield
    try:
        db.execute("insert into t values(5)")
    except sqlite3.OperationalError as error:
        same(str(error), "database is locked")
    finish()
    same(db.execute("select sum(n) from t").fetchone(), (200_001,))
    same(db.execute("pragma integrity_check").fetchone(), ("ok",))
