"""Random operations on descriptors of every kind, by a tree of processes that fork, exit, stop and change their groups.

No operation waits, and each has had all of its effects before the next begins. So the results follow from the operations.
"""
import ctypes, fcntl, glob, hashlib, json, os, random, resource, select, signal, socket, stat, struct, termios, threading, time, tty
from socket import AF_INET, AF_INET6, AF_UNIX, IPPROTO_TCP, SOCK_DGRAM, SOCK_SEQPACKET, SOCK_STREAM, SOL_SOCKET
from agent import R, Server, attempt, avoids, choose, ck, libc

CONTROL = "\0control"
SIGNALS = [signal.SIGUSR1, signal.SIGTERM, signal.SIGRTMIN, signal.SIGRTMIN + 1]
OPTIONS = [(SOL_SOCKET, socket.SO_KEEPALIVE), (SOL_SOCKET, socket.SO_REUSEADDR), (SOL_SOCKET, socket.SO_PRIORITY), (SOL_SOCKET, socket.SO_BROADCAST),
           (IPPROTO_TCP, socket.TCP_KEEPCNT)]
FILES = ["a", "b", "c"]
SIOCOUTQNSD, TIOCGPTN, IPC_NOWAIT, SEM_UNDO, SA_NOCLDSTOP, IN_EXCL_UNLINK = 0x894B, 0x80045430, 0o4000, 0x1000, 1, 1 << 26

def until(holds):
    deadline = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < deadline, f"still waiting at line {holds.__code__.co_firstlineno}"
        time.sleep(0.0005)

def number(fd, request): return struct.unpack("i", fcntl.ioctl(fd, request, bytes(4)))[0]
def digest(data): return [len(data), hashlib.md5(data).hexdigest()[:8]]
def events(fd):
    p = select.poll()
    p.register(fd, select.POLLIN | select.POLLOUT | select.POLLRDHUP | select.POLLPRI)
    return sum(e for _, e in p.poll(0))

class Socket(socket.socket):
    """Leaves its descriptor open."""
    def __del__(self): self.detach()

def kind(fd):
    mode = os.fstat(fd).st_mode
    if stat.S_ISSOCK(mode):
        s = Socket(fileno=fd)
        if s.getsockopt(SOL_SOCKET, socket.SO_ACCEPTCONN): return "listener"
        return ("stream" if s.type == SOCK_STREAM else "packets") if s.family == AF_UNIX else "tcp" if s.type == SOCK_STREAM else "udp"
    if stat.S_ISFIFO(mode): return "pipe"
    if stat.S_ISCHR(mode): return "terminal"
    link = os.readlink(f"/proc/self/fd/{fd}")
    return link[11:].strip("[]") if link.startswith("anon_inode:") else "file"

def address(family, n):
    if family == AF_UNIX: return f"/work/sockets/{n}" if n % 2 else f"\0{n}"
    return "127.0.0.1" if family == AF_INET else "::1", 10000 + n

def shown(name):
    """Leaves out the ports that the kernel chooses."""
    return [name[0], name[1] * (name[1] < 32768)] if isinstance(name, tuple) else ascii(name)

class Worker:
    """One process of the tree. It blocks every signal, so that they stay pending."""
    def __init__(s):
        s.fds, s.threads, s.pids = set(), [], {}

    def serve(s, name):
        s.control = socket.socket(AF_UNIX, SOCK_SEQPACKET)
        s.control.connect(CONTROL)
        s.control.send(json.dumps([name, os.getpid()]).encode())
        while request := s.control.recv(1 << 16):
            (op, *args), s.pids = json.loads(request)
            s.control.send(json.dumps(attempt(getattr(s, op), *args)).encode())
        os._exit(0)

    def name(s, pid): return next((name for name, p in s.pids.items() if p == pid), "other" if pid > 0 else pid)
    def keep(s, *fds):
        fds = [fd if isinstance(fd, int) else fd.detach() for fd in fds]
        for fd in fds: os.set_blocking(fd, False)
        s.fds.update(fds)
        return fds

    def draw(s, seed, n, others, addresses):
        R.seed(seed)
        kinds = {fd: kind(fd) for fd in sorted(s.fds)}
        def of(*wanted): return R.choice([fd for fd, k in kinds.items() if k in wanted])
        def any_fd(): return R.choice(list(kinds))
        def known(*types): return R.choice([a for a in addresses if a[1] in types][-4:])
        def write(fd):
            # How much fits depends on how the kernel has packed what is there, so none comes close to full.
            unread = {"pipe": termios.FIONREAD, "stream": termios.TIOCOUTQ, "packets": termios.TIOCOUTQ}.get(kinds[fd])
            if unread and number(fd, unread) > 16000: raise IndexError
            return "write", fd, R.randrange(1, 60 if kinds[fd] == "terminal" else R.choice([20, 9000])), n
        def send_fds(fd):
            # Descriptors are refused on a connection that may not be accepted yet. Unix sockets could form cycles, which the kernel collects at any time.
            if attempt(Socket(fileno=fd).getpeername) != "": raise IndexError
            return "send_fds", write(fd)[1], [of("pipe", "file", "tcp", "udp", "eventfd", "timerfd", "terminal") for _ in range(R.randrange(3))]
        def option(fd):
            return "option", fd, *R.choice(OPTIONS), R.randrange(1, 5)
        streams, sockets = ("pipe", "stream", "packets", "tcp", "udp", "file", "terminal"), ("stream", "packets", "tcp", "udp", "listener")
        new, family = 1 if len(kinds) < 24 else 0.05, R.choice([AF_INET, AF_INET6])
        table = [
            (3 * new, lambda: ("pipe", R.choice([0, 0, os.O_DIRECT]))), (new, lambda: ("open", "fifo", R.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR]))),
            (3 * new, lambda: ("pair", R.choice([SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET]))), (new, lambda: ("terminal", R.random() < .5)),
            (3 * new, lambda: ("bind", *R.choice([(family, SOCK_STREAM), (family, SOCK_DGRAM), (AF_UNIX, R.choice([SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET]))]), n)),
            (5 * new, lambda: ("connect", *known(SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET))), (5, lambda: ("accept", of("listener"))),
            (2, lambda: ("send_to", *known(SOCK_DGRAM), n)),
            (3 * new, lambda: ("open", R.choice(FILES), os.O_CREAT | R.choice([os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_APPEND]))),
            (.5, lambda: ("unlink", R.choice(FILES))), (new, lambda: ("memfd",)), (new, lambda: ("eventfd", R.randrange(3), R.randrange(2))),
            (new, lambda: ("timerfd", R.choice([0, 10**6]))), (new, lambda: ("signalfd",)), (new, lambda: ("inotify",)), (new, lambda: ("epoll",)),
            (new, lambda: ("pidfd", R.choice(others))), (new, lambda: ("dup", any_fd(), R.choice([0, 0, 200]))), (8, lambda: ("close", any_fd())),
            (16, lambda: write(of(*streams))), (1, lambda: ("fill", of("pipe"))), (1, lambda: ("count", of("eventfd"))),
            (9, lambda: ("read", of(*streams, "eventfd", "timerfd", "signalfd", "inotify"), R.choice([1, 130, 5000, 70000]))),
            (3, lambda: send_fds(of("stream", "packets"))), (2, lambda: ("shutdown", of("stream", "packets", "tcp"), R.randrange(3))),
            (1, lambda: option(of(*sockets))), (1, lambda: ("inheritable", any_fd(), R.random() < .5)),
            (1, lambda: ("seek", of("file"), R.randrange(20000))), (1, lambda: ("flock", of("file"), R.choice([fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN]))),
            (3, lambda: ("lock", of("file"), R.choice([fcntl.F_SETLK, fcntl.F_OFD_SETLK]), R.randrange(3), R.randrange(20), R.randrange(10))),
            (4, lambda: ("watch", of("eventpoll"), R.choice([1, 1, 1, 2, 3]), of("pipe", *sockets, "eventfd", "timerfd", "inotify", "pidfd", "eventpoll"),
                         R.choice([1, 4, 0x2005]) | R.choice([0, 0 if avoids("ST-12") else select.EPOLLONESHOT]))),
            (2, lambda: ("ready", of("eventpoll"))), (1, lambda: ("control_by", of("terminal"))),
            (1, lambda: ("message", R.randrange(-2, 3), n)), (1, lambda: ("semaphore", R.randrange(3), R.choice([-1, 1, 2]), R.choice([0, SEM_UNDO]))),
            (4 * (len(others) < 8), lambda: ("fork", f"p{n}")), (1.2, lambda: ("exit", R.randrange(4))), (1.5, lambda: ("wait", R.choice([0, os.WNOWAIT]))),
            (1, lambda: ("setsid",)), (2, lambda: ("setpgid", R.choice(others), R.choice(others))), (.5, lambda: ("subreaper", R.randrange(2))),
            (2, lambda: ("kill", R.choice(others), R.choice(SIGNALS))), (1, lambda: ("take_signal",)), (.4, lambda: ("death_signal", R.choice(SIGNALS))),
            (1, lambda: ("thread",)), (.6, lambda: ("join",)), (.2, lambda: ("become", R.choice([5, 70000]))),
            (1, lambda: ("attributes", R.randrange(8), R.choice(["/", "/work", "/work/sockets"]), R.randrange(500, 1000))),
        ]
        while True:
            try: return choose(table)
            except IndexError: pass # it has nothing to do that with

    def state(s):
        out = {"directory": os.getcwd(), "limit": resource.getrlimit(resource.RLIMIT_NOFILE), "all": len(os.listdir("/proc/self/fd"))}
        for fd in s.fds:
            k = kind(fd)
            out[fd] = e = [k, fcntl.fcntl(fd, fcntl.F_GETFL), os.get_inheritable(fd), events(fd)]
            if k in ("pipe", "stream", "packets", "tcp", "udp", "inotify"): e.append(number(fd, termios.FIONREAD))
            if k == "file": e += [os.lseek(fd, 0, os.SEEK_CUR), digest(os.pread(fd, 1 << 20, 0)), "".join(str(s.lock(fd, fcntl.F_GETLK, fcntl.F_WRLCK, at, 1)[0]) for at in range(30))]
            if k == "terminal": e += [attempt(number, fd, TIOCGPTN), attempt(termios_of, fd), attempt(lambda: s.name(os.tcgetpgrp(fd)))]
            if k == "timerfd":
                ck(libc.timerfd_gettime(fd, left := (ctypes.c_long * 4)()))
                e.append(round(left[2], -5))
            if k in ("stream", "packets", "tcp", "udp", "listener"):
                sock = Socket(fileno=fd)
                pid, *ids = struct.unpack("3i", sock.getsockopt(SOL_SOCKET, socket.SO_PEERCRED, 12))
                e += [shown(sock.getsockname()), [attempt(sock.getsockopt, *o) for o in OPTIONS]]
                e += [shown(attempt(sock.getpeername)), ids, avoids("CHK-13") or s.name(pid)]
        return out

    def pipe(s, flags): return s.keep(*os.pipe2(flags))
    def pair(s, type): return s.keep(*socket.socketpair(AF_UNIX, type))
    def open(s, name, flags): return s.keep(os.open("/work/" + name, flags | os.O_NONBLOCK, 0o666))
    def unlink(s, name): os.unlink("/work/" + name)
    def memfd(s): return s.keep(os.memfd_create("m"))
    def eventfd(s, count, flags): return s.keep(os.eventfd(count, flags))
    def count(s, fd): os.eventfd_write(fd, 2)
    def signalfd(s): return s.keep(ck(libc.signalfd(-1, b"\xff" * 128, 0)))
    def epoll(s): return s.keep(ck(libc.epoll_create1(0)))
    def pidfd(s, name): return s.keep(os.pidfd_open(s.pids[name]))
    def dup(s, fd, least): return s.keep(fcntl.fcntl(fd, fcntl.F_DUPFD, least))
    def close(s, fd): s.fds.remove(fd), os.close(fd)
    def inheritable(s, fd, on): os.set_inheritable(fd, on)
    def seek(s, fd, to): os.lseek(fd, to, os.SEEK_SET)
    def flock(s, fd, how): fcntl.flock(fd, how | fcntl.LOCK_NB)
    def lock(s, fd, call, type, start, length): return struct.unpack("hhqq", fcntl.fcntl(fd, call, struct.pack("hhqqq", type, 0, start, length, 0))[:24])
    def shutdown(s, fd, how): Socket(fileno=fd).shutdown(how)
    def option(s, fd, *option): Socket(fileno=fd).setsockopt(*option)
    def control_by(s, fd): fcntl.ioctl(fd, termios.TIOCSCTTY, 0)
    def watch(s, epoll, op, fd, mask): ck(libc.epoll_ctl(epoll, op, fd, struct.pack("=IQ", mask, fd)))
    def ready(s, epoll):
        n = ck(libc.epoll_wait(epoll, found := ctypes.create_string_buffer(12 * 200), 200, 0))
        return sorted(struct.iter_unpack("=IQ", found.raw[:12 * n]))
    def inotify(s):
        fd, = s.keep(ck(libc.inotify_init1(0)))
        return fd, libc.inotify_add_watch(fd, b"/work", 0x302 | IN_EXCL_UNLINK * avoids("CHK-12")) # what is made, changed or deleted
    def timerfd(s, seconds):
        fd, = s.keep(ck(libc.timerfd_create(time.CLOCK_MONOTONIC, 0)))
        ck(libc.timerfd_settime(fd, 0, (ctypes.c_long * 4)(0, 0, seconds, 1), None))
        until(lambda: seconds or events(fd))
        return fd
    def terminal(s, raw):
        master, slave = os.openpty()
        modes = termios.tcgetattr(slave)
        modes[tty.LFLAG] &= ~termios.ECHO & ~(termios.ICANON * raw) # an echo comes at any time
        termios.tcsetattr(slave, termios.TCSANOW, modes)
        return s.keep(master, slave)

    def socket(s, family, type):
        sock = socket.socket(family, type | socket.SOCK_NONBLOCK)
        if family != AF_UNIX and type == SOCK_STREAM: sock.setsockopt(IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return sock
    def bind(s, family, type, n):
        with s.socket(family, type) as sock:
            sock.bind(address(family, n))
            if type != SOCK_DGRAM: sock.listen(128)
            return s.keep(sock)
    def connect(s, family, type, n):
        with s.socket(family, type) as sock:
            result = attempt(sock.connect, address(family, n))
            until(lambda: result != "EINPROGRESS" or events(sock))
            return result, s.keep(sock)
    def accept(s, fd):
        sock, peer = Socket(fileno=fd).accept()
        return s.keep(sock), shown(peer)
    def send_to(s, family, type, to, n):
        with s.socket(family, type) as sock: return sock.sendto(b"%d" % n, address(family, to))
    def send_fds(s, fd, fds):
        ours, theirs = socket.socketpair()
        with ours, theirs:
            theirs.send(b"hello")
            socket.send_fds(Socket(fileno=fd), [b"fds"], fds or [theirs.fileno()])
            return fds or s.keep(ours)

    def write(s, fd, size, seed):
        k, r = kind(fd), random.Random(seed)
        n = os.write(fd, bytes(r.choices(b"abcdefgh\n", k=size)) if k == "terminal" else r.randbytes(size))
        until(lambda: k != "tcp" or not number(fd, SIOCOUTQNSD) or events(fd) & select.POLLHUP)
        return n
    def fill(s, fd):
        if not number(fd, termios.FIONREAD): return os.write(fd, random.Random(fd).randbytes(1 << 17))
    def read(s, fd, size):
        k = kind(fd)
        if k in ("stream", "packets", "udp"):
            data, fds, flags, sender = socket.recv_fds(Socket(fileno=fd), size, 8)
            return digest(data), s.keep(*fds), flags, shown(sender)
        if k == "terminal": # only a read that finds nothing waits for what is on its way
            data = b""
            while isinstance(more := attempt(os.read, fd, 4096), bytes) and more: data += more
            return digest(data), ascii(more)
        data = os.read(fd, size)
        if k == "signalfd": return [(number, code, s.name(pid), uid) for number, _, code, pid, uid in struct.iter_unpack("5i108x", data)]
        return digest(data)

    def message(s, type, n):
        text = ctypes.create_string_buffer(struct.pack("qq", type, n))
        if type > 0: return ck(libc.msgsnd(QUEUE, text, 8, IPC_NOWAIT))
        return ck(libc.msgrcv(QUEUE, text, 8, ctypes.c_long(type), IPC_NOWAIT)), text.raw.hex()
    def semaphore(s, i, add, undo):
        ck(libc.semop(SEMAPHORES, struct.pack("3h", i, add, undo | IPC_NOWAIT), 1))
        return libc.semctl(SEMAPHORES, i, 12) # GETVAL

    def fork(s, name):
        if not os.fork():
            s.control.close()
            s.threads = []
            s.serve(name)
    def exit(s, code): os._exit(code)
    def wait(s, flags):
        found = {name: attempt(os.waitid, os.P_PID, pid, os.WEXITED | os.WSTOPPED | os.WCONTINUED | os.WNOHANG | flags) for name, pid in s.pids.items()}
        return {name: r and (r.si_code, r.si_status, r.si_uid) for name, r in found.items() if r != "ECHILD"}
    def setsid(s): os.setsid()
    def setpgid(s, name, leader): os.setpgid(s.pids[name], s.pids[leader])
    def subreaper(s, on): ck(libc.prctl(36, on, 0, 0, 0))
    def death_signal(s, number): ck(libc.prctl(1, number, 0, 0, 0))
    def kill(s, name, number): os.kill(s.pids[name], number)
    def take_signal(s):
        return (info := signal.sigtimedwait(signal.valid_signals(), 0)) and (info.si_signo, info.si_code, s.name(info.si_pid), info.si_uid)
    def become(s, id):
        if not s.threads: os.setresgid(id, id, id), os.setresuid(id, id, id)
    def attributes(s, umask, directory, limit):
        os.umask(umask), os.chdir(directory), resource.setrlimit(resource.RLIMIT_NOFILE, (limit, 1000))
    def thread(s):
        (r, w), got = os.pipe(), []
        thread = threading.Thread(target=lambda: got.append(libc.read(r, ctypes.create_string_buffer(8), 8)))
        thread.start()
        s.threads.append((thread, r, w, got))
    def join(s):
        if s.threads:
            thread, r, w, got = s.threads.pop(0)
            os.write(w, b"end"), thread.join(), os.close(r), os.close(w)
            until(lambda: not os.path.exists(f"/proc/self/task/{thread.native_id}"))
            return got

def termios_of(fd): return fcntl.ioctl(fd, termios.TCGETS, bytes(36)).hex()

def status(pid):
    """Returns nothing for a process that has been reaped."""
    try:
        with open(f"/proc/{pid}/status") as f: fields = dict(line.rstrip("\n").split(":\t", 1) for line in f if ":\t" in line)
    except (FileNotFoundError, ProcessLookupError): return {}
    return fields | {"State": fields["State"][0].replace("R", "S").replace("D", "S")}

class Tree:
    """Hands each operation to its process, and knows processes by names, since the twins' pids differ."""
    def __init__(s):
        s.listener = socket.socket(AF_UNIX, SOCK_SEQPACKET)
        s.listener.bind(CONTROL), s.listener.listen()
        s.pids, s.controls, s.addresses, s.drawn = {}, {}, [], 0

    def ask(s, name, *op):
        s.controls[name].send(json.dumps([op, s.pids]).encode())
        return json.loads(s.controls[name].recv(1 << 17) or '"ended"')
    def running(s): return [name for name in s.controls if status(s.pids[name])["State"] == "S"]

    def draw(s):
        s.drawn += 1
        running, others = s.running(), list(s.controls)
        if not running: return "tree", "start", f"p{s.drawn}"
        if R.random() < .03: return "tree", "signal", R.choice(others), R.choice([signal.SIGSTOP, signal.SIGSTOP, signal.SIGCONT, signal.SIGCONT, signal.SIGKILL])
        name = R.choice(running)
        op = s.ask(name, "draw", R.getrandbits(60), s.drawn, others, s.addresses[-20:])
        if op[0] == "bind": s.addresses.append(op[1:])
        return name, *op

    def do(s, step):
        name, op, *args = step
        result = getattr(s, op)(*args) if name == "tree" else s.ask(name, op, *args)
        if op in ("start", "fork") and result is None:
            control = s.listener.accept()[0]
            child, s.pids[child] = json.loads(control.recv(100))
            s.controls[child] = control
        if op == "exit": s.bury(name)
        return result

    def start(s, name):
        if not os.fork():
            os.closerange(3, 1000)
            signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
            ck(libc.sigaction(signal.SIGCHLD, struct.pack("136xi12x", SA_NOCLDSTOP), None)) # those signals come at any time
            Worker().serve(name)

    def signal(s, name, number):
        if number == signal.SIGSTOP and name not in s.running(): return # a second one stays pending, to no effect
        os.kill(pid := s.pids[name], number)
        if number == signal.SIGKILL: s.bury(name)
        if number == signal.SIGSTOP: until(lambda: all(status(task[6:])["State"] == "T" for task in glob.glob(f"/proc/{pid}/task/*")))

    def bury(s, name):
        """Waits until the process has ended, and all that is to be reaped without a step has been."""
        s.controls.pop(name).close()
        until(lambda: (st := status(s.pids[name])).get("State", "Z") == "Z" and st.get("Threads", "1") == "1")
        def reaped():
            attempt(os.waitpid, -1, os.WNOHANG) # this also waits for the lock under which a parent is told
            return all(int(st["PPid"]) in s.pids.values() for name, pid in s.pids.items() if name not in s.controls and (st := status(pid)))
        until(reaped)

    def state(s):
        out, names = {}, {str(pid): name for name, pid in s.pids.items()} | {"1": "init", str(os.getpid()): "tree"}
        for name, pid in s.pids.items():
            if st := status(pid):
                out[name] = [names.get(st[k], "other") for k in ("PPid", "NSpgid", "NSsid")] + [st[k] for k in ("State", "Threads", "Uid", "Gid")]
                if st["State"] != "Z": out[name] += [st[k] for k in ("Umask", "SigPnd", "ShdPnd", "SigBlk", "SigIgn", "CapEff")]
        for name in s.running(): out.update({f"{key} of {name}": value for key, value in s.ask(name, "state").items()})
        return {key: json.dumps(value) for key, value in out.items()}

    def spoil(s):
        s.drawn = 20000 # past every name and port in use
        for _ in range(30): s.do(json.loads(json.dumps(s.draw())))

os.umask(0)
os.makedirs("/work/sockets"), os.mkfifo("/work/fifo")
QUEUE, SEMAPHORES = ck(libc.msgget(0, 0o666)), ck(libc.semget(0, 3, 0o666))
Server(Tree()).serve()
