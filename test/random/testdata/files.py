"""Random operations on files: writes, holes, links, renames, attributes, open descriptors and shared mappings."""
import ctypes, errno, hashlib, mmap, os, random, shutil, stat, struct
from agent import R, SEED, Server, attempt, avoids, choose, ck, libc

libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]
TOPS = ["/usr/fz", "/usr/local/fz", "/etc/fz", "/root/fz"]
NAMES = ["a", "b", "c", "d", "e", "x y", "\udcff\udcfe", "n\nl", ".wh.a", "q (deleted)", "L" * 255]
XA = R.random() < .5

def data(seed, n):
    r = random.Random(seed)
    k = seed % 8
    if k == 0: return bytes(n)
    if k == 1: return bytes([seed % 251 + 1]) * n
    return r.randbytes(n)
def content(fd, size):
    h, at = hashlib.md5(), 0
    Z = bytes(4096)
    while at < size:
        try: at = os.lseek(fd, at, os.SEEK_DATA) // 4096 * 4096
        except OSError as e:
            if e.errno == errno.ENXIO: break
            raise
        b = os.pread(fd, 1 << 18, at)
        if not b: break
        for i in range(0, len(b), 4096):
            p = b[i:i+4096]
            if p != Z[:len(p)]: h.update(struct.pack("q", at + i)); h.update(p)
        at += len(b)
    return h.hexdigest()[:12]

def walk():
    """Returns the regular files, the directories and the rest."""
    files, directories, others = [], [], []
    for top in TOPS:
        for d, below, names in os.walk(top):
            below.sort(); directories.append(d)
            for name in sorted(names): (files if stat.S_ISREG(os.lstat(d + "/" + name).st_mode) else others).append(d + "/" + name)
    return files, directories, others
def acl(): return (struct.pack("<I", 2) + b"".join(struct.pack("<HHI", t, R.randrange(8), i) for t, i in [(1, 2**32-1), (2, R.choice([5, 70000])), (4, 2**32-1), (16, 2**32-1), (32, 2**32-1)])).hex()
def size(): return R.choice([R.randrange(1, 100), R.randrange(1, 9000), 4096, 65536, R.randrange(1, 200000), R.randrange(1, 1500000) if R.random() < .3 else 1])
def off(): return R.choice([0, 0, R.randrange(10000), R.randrange(300) * 4096, R.randrange(1 << 21), R.randrange(9 << 20) if R.random() < .3 else 0, R.randrange(40 << 20) if R.random() < .1 else 0, R.randrange(3 << 30) if R.random() < .05 else 0])
def any_op():
    fs, ds, ot = walk()
    new = lambda: R.choice([d for d in ds if len(d) < 1200]) + "/" + R.choice(NAMES[:5] if R.random() < .8 else NAMES)
    F = lambda: R.choice(fs) if fs else new()
    sub = [d for d in ds if d not in TOPS]
    D = lambda: R.choice(sub) if sub else new()
    A = lambda: R.choice(fs + sub + ot or [new()])
    N = lambda: R.choice(fs + ot or [new()])
    S = lambda: R.randrange(1 << 30)
    full = len(fs) + len(ds) > (70 if SEED % 2 else 16)
    table = [
     (2 if full else 10, lambda: ("write", new(), os.O_WRONLY | os.O_CREAT | R.choice([0, os.O_TRUNC]), [(off(), size(), S())])),
     (5, lambda: ("write", F(), R.choice([os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_APPEND, os.O_WRONLY | os.O_TRUNC]), [(off(), size(), S()) for _ in range(R.randrange(3))])),
     (.4, lambda: ("write", F(), os.O_WRONLY, [(i * 8192 + b, 4096, S() | 2) for b in [R.choice([0, 4096, 4 << 20])] for i in range(R.choice([300, 600]))] + [(5 << 20, 1, 3)])),
     (1, lambda: ("write", F(), os.O_WRONLY, [(R.randrange(600) * 8192, R.choice([1, 4096]), S() | 2) for i in range(R.randrange(1, 30))])),
     (1, lambda: ("direct", F(), R.randrange(300) * 4096, R.randrange(1, 20) * 4096, S())),
     (1, lambda: ("keeptime", F(), R.randrange(50), S() | 2)),
     (2, lambda: ("trunc", F(), off())),
     (2, lambda: ("falloc", F(), R.choice([0, 1, 3, 8, 16, 17, 32]), R.randrange(300) * 4096, R.randrange(1, 300) * 4096)),
     (1, lambda: ("cfr", F(), R.choice([F, new])(), size(), off(), off())),
     (1 if full else 5, lambda: ("mkdir", new())), (1, lambda: ("rmdir", D())), (2 if full else .5, lambda: ("rmtree", D())),
     (8 if full else 3, lambda: ("unlink", N())), (2 if full else 6, lambda: ("link", N(), new())),
     (1, lambda: ("symlink", "/nonexistent/" + "t" * R.choice([1, 100, 3000]), new())), (.7, lambda: ("mknod", new(), R.choice([stat.S_IFIFO, stat.S_IFSOCK]) | 0o644)),
     (5, lambda: ("rename", A(), new(), 0)), (3, lambda: ("rename", D(), new(), 0)), (2, lambda: ("rename", N(), N(), 0)), (1, lambda: ("rename", D(), D(), 0)), (3, lambda: ("rename", A(), A(), 2)),
     (3, lambda: ("chmod", R.choice([F, D])(), R.randrange(0o10000))), (2, lambda: ("chown", A(), R.choice([0, 5, 65534, 70000]), R.choice([0, 7, 2**31]))),
     (5, lambda: ("utime", A(), R.randrange(-10**18, 10**18), R.randrange(-10**18, 10**18))),
     (2 * XA, lambda: ("setx", R.choice([F, D])(), R.choice(["user.a", "user.overlay.opaque", "user.overlay.redirect", "user.b"]), R.choice([b"", b"y", R.randbytes(300)]).hex())),
     (1 * XA, lambda: ("setx", R.choice([F, D])(), "system.posix_acl_access", acl())), (.5 * XA, lambda: ("setx", D(), "system.posix_acl_default", acl())),
     (.5 * XA, lambda: ("setx", F(), "security.capability", struct.pack("<5I", 0x02000001, 1 << 10, 0, 0, 0).hex())),
     (1 * XA, lambda: ("rmx", R.choice([F, D])(), R.choice(["user.a", "user.b", "system.posix_acl_access"]))),
     (2, lambda: ("open", R.randrange(5), F(), R.choice([os.O_RDONLY, os.O_RDONLY, os.O_RDWR, os.O_WRONLY | os.O_APPEND]))), (.3, lambda: ("open", R.randrange(5), R.choice(ds), os.O_TMPFILE | os.O_RDWR)),
     (.5, lambda: ("close", R.randrange(5))), (3, lambda: ("fwrite", R.randrange(5), off(), size(), S())), (4, lambda: ("fread", R.randrange(5), 0, 1 << 21)), (1, lambda: ("fsize", R.randrange(5))),
     (.5, lambda: ("flink", R.randrange(5), new())),
     (2, lambda: ("map", R.randrange(4), F(), R.random() < .6)), (.4, lambda: ("unmap", R.randrange(4))), (6, lambda: ("store", R.randrange(4), R.choice([0, 1, 5000, S()]), S())), (4, lambda: ("load", R.randrange(4))), (1, lambda: ("msync", R.randrange(4))),
    ]
    return choose(table)

class Files:
    def __init__(s):
        s.fds, s.maps, s.linked = {}, {}, set()
        for top in TOPS: os.makedirs(top)
    def draw(s):
        while s.left_out(op := any_op()): pass
        return op
    def left_out(s, op):
        if op[0] == "flink" and op[1] in s.fds:
            if op[1] in s.linked and not os.fstat(s.fds[op[1]]).st_nlink: return avoids("CHK-17")
            s.linked.add(op[1])
        return False
    def do(s, op): return attempt(getattr(s, "op_" + op[0]), *op[1:])
    def spoil(s):
        for j in s.maps: s.op_store(j, 0, 99), s.op_store(j, 5000, 99)
        for i in s.fds: attempt(s.op_fwrite, i, 0, 9000, 7)
        for top in TOPS[:2]: shutil.rmtree(top)
    def state(s):
        out, first_names = {}, {}
        for p in sorted(sum(walk(), [])):
            st = os.lstat(p)
            e = dict(mode=oct(st.st_mode), owner=(st.st_uid, st.st_gid), inode=first_names.setdefault(st.st_ino, p))
            e["attributes"] = sorted((k, os.getxattr(p, k, follow_symlinks=False).hex()) for k in os.listxattr(p, follow_symlinks=False))
            if not avoids("DSK-12"): e["mtime"] = st.st_mtime_ns if st.st_mtime_ns < 1.5e18 else "now"
            if not stat.S_ISDIR(st.st_mode): e.update(size=st.st_size, links=st.st_nlink)
            if stat.S_ISLNK(st.st_mode): e["target"] = os.readlink(p)
            if stat.S_ISREG(st.st_mode):
                fd = os.open(p, os.O_RDONLY | os.O_NOATIME)
                e["data"] = content(fd, st.st_size)
                os.close(fd)
            out.update({f"{k} of {p!a}": ascii(v) for k, v in e.items()})
        return out
    def op_write(s, p, flags, writes):
        fd = os.open(os.fsencode(p), flags | os.O_NONBLOCK | os.O_NOFOLLOW, 0o644)
        try:
            for off, n, seed in writes: os.pwrite(fd, data(seed, n), off)
        finally: os.close(fd)
    def op_direct(s, p, off, n, seed):
        fd = os.open(os.fsencode(p), os.O_RDWR | os.O_DIRECT | os.O_NOFOLLOW | os.O_NONBLOCK)
        try:
            m = mmap.mmap(-1, n, mmap.MAP_PRIVATE); m.write(data(seed, n)); os.pwrite(fd, m, off); m.close()
        finally: os.close(fd)
    def op_keeptime(s, p, off, seed):
        st = os.lstat(os.fsencode(p)); s.op_write(p, os.O_WRONLY, [(off, 1, seed)])
        os.utime(os.fsencode(p), ns=(st.st_atime_ns, st.st_mtime_ns), follow_symlinks=False)
    def op_trunc(s, p, n): os.truncate(os.fsencode(p), n)
    def op_falloc(s, p, mode, off, n):
        fd = os.open(os.fsencode(p), os.O_RDWR | os.O_NOFOLLOW | os.O_NONBLOCK)
        try: ck(libc.fallocate(fd, mode, off, n))
        finally: os.close(fd)
    def op_cfr(s, a, b, n, x, y):
        f = os.open(os.fsencode(a), os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
        try:
            g = os.open(os.fsencode(b), os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600)
            try:
                if os.fstat(f).st_ino == os.fstat(g).st_ino: return "same"
                done = 0
                while done < n:
                    try: k = os.copy_file_range(f, g, n - done, x + done, y + done)
                    except OSError as e:
                        if e.errno != errno.EXDEV or not avoids("DSK-12"): raise
                        k = os.pwrite(g, os.pread(f, n - done, x + done), y + done)
                    if not k: break
                    done += k
                return done
            finally: os.close(g)
        finally: os.close(f)
    def op_mkdir(s, p): os.mkdir(os.fsencode(p))
    def op_rmdir(s, p): os.rmdir(os.fsencode(p))
    def op_rmtree(s, p):
        shutil.rmtree(os.fsencode(p))
    def op_unlink(s, p): os.unlink(os.fsencode(p))
    def op_link(s, a, b): os.link(os.fsencode(a), os.fsencode(b), follow_symlinks=False)
    def op_symlink(s, t, p): os.symlink(t, os.fsencode(p))
    def op_mknod(s, p, m): os.mknod(os.fsencode(p), m)
    def op_rename(s, a, b, fl): ck(libc.renameat2(-100, os.fsencode(a), -100, os.fsencode(b), fl))
    def op_chmod(s, p, m): os.chmod(os.fsencode(p), m)
    def op_chown(s, p, u, g): os.lchown(os.fsencode(p), u, g)
    def op_utime(s, p, a, m): os.utime(os.fsencode(p), ns=(a, m), follow_symlinks=False)
    def op_setx(s, p, k, v): os.setxattr(os.fsencode(p), k, bytes.fromhex(v), follow_symlinks=False)
    def op_rmx(s, p, k):
        try: os.removexattr(os.fsencode(p), k, follow_symlinks=False)
        except OSError as e:
            if e.errno in (errno.EOPNOTSUPP, errno.ENODATA) and avoids("KN-31"): return None
            raise
    def op_open(s, i, p, flags):
        s.op_close(i); s.fds[i] = os.open(os.fsencode(p), flags | os.O_NONBLOCK | os.O_NOFOLLOW, 0o644)
    def op_close(s, i):
        if i in s.fds: os.close(s.fds.pop(i))
    def op_fwrite(s, i, off, n, seed):
        if i in s.fds: os.pwrite(s.fds[i], data(seed, n), off)
    def op_fread(s, i, off, n):
        if i in s.fds: return hashlib.md5(os.pread(s.fds[i], n, off)).hexdigest()[:8]
    def op_fsize(s, i):
        if i in s.fds: return os.fstat(s.fds[i]).st_size
    def op_flink(s, i, p):
        if i in s.fds: ck(libc.linkat(-100, b"/proc/self/fd/%d" % s.fds[i], -100, os.fsencode(p), 0x400))
    def op_map(s, j, p, write):
        s.op_unmap(j)
        fd = os.open(os.fsencode(p), (os.O_RDWR if write else os.O_RDONLY) | os.O_NOFOLLOW | os.O_NONBLOCK)
        a = libc.mmap(None, 1 << 21, 3 if write else 1, mmap.MAP_SHARED, fd, 0)
        if a == 2**64 - 1: os.close(fd); ck(-1)
        s.maps[j] = (a, fd, write)
    def op_unmap(s, j):
        if j in s.maps: a, fd, w = s.maps.pop(j); libc.munmap(a, 1 << 21); os.close(fd)
    def op_store(s, j, off, seed):
        if j in s.maps and s.maps[j][2]:
            a, fd, _ = s.maps[j]; size = min(os.fstat(fd).st_size, 1 << 21)
            if size: ctypes.memmove(a + off % size, bytes([seed % 256]), 1); return size
    def op_load(s, j):
        if j in s.maps:
            a, fd, _ = s.maps[j]; size = min(os.fstat(fd).st_size, 1 << 21)
            return hashlib.md5(ctypes.string_at(a, size)).hexdigest()[:8]
    def op_msync(s, j):
        if j in s.maps: libc.sync_file_range(s.maps[j][1], ctypes.c_long(0), ctypes.c_long(0), 7); libc.msync(s.maps[j][0], 1 << 21, 4)

os.umask(0o22)
Server(Files()).serve()
