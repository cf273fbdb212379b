"""A local cluster, the faults that it can be dealt, and ways to say what a trainer would see."""

import contextlib
import ctypes
import fcntl
import os
import re
import shutil
import signal
import struct
import subprocess
import tempfile
import threading
import time
from concurrent import futures
from pathlib import Path
from unittest import mock

import pytest
from prepared import prepared

import forkyard

BINARY = Path(__file__).parents[4] / "bin" / "forkyard"
#: What a trainer is told not to score.
EXCUSES = (forkyard.Interrupted, forkyard.SandboxLost, forkyard.Unavailable, forkyard.Refused)
CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
libc = ctypes.CDLL(None)


class Inconclusive(Exception):
    """The control failed, or the fault did not come about. That says nothing of the bug."""


def control(got, want):
    if got != want:
        raise Inconclusive(f"the control gave {got!r} and not {want!r}")


def expect(when, got, *right):
    """Fails with "WHEN: GOT", which is what the marks match."""
    if got not in right:
        raise AssertionError(f"{when}: {got}")


def open_without_max_lost(bug, failure):
    """Runs a test twice: without a bound on lost time, where the bug is expected to show, and with one of a second."""
    return pytest.mark.parametrize("max_lost", [pytest.param(None, marks=pytest.mark.bug(bug, failure)), 1])


def until(condition, what, seconds=60, every=0.005):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise Inconclusive(f"waited {seconds} s for {what}")
        time.sleep(every)


def background(call, *args, **options):
    """Returns a future. A call that never ends does not keep the process from exiting."""
    future = futures.Future()

    def run():
        try:
            future.set_result(call(*args, **options))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future


def answer(future, seconds):
    return future.result() if futures.wait([future], seconds).done else "no answer"


@contextlib.contextmanager
def repeating(step):
    """Calls step again and again, on another thread, for as long as the block lasts."""
    done = threading.Event()

    def loop():
        while not done.is_set():
            step()

    looping = background(loop)
    try:
        yield
    finally:
        done.set()
        looping.result()


def outcome(call, *args, **options):
    """Returns "done", or the error's type and message."""
    try:
        call(*args, **options)
    except forkyard.ForkyardError as error:
        return f"{type(error).__name__}: {str(error)[:300]}"
    return "done"


def verdict(call, *args, **options):
    """Returns what a trainer would score of a command: its output and exit code, an error's type, or "excused"."""
    try:
        result = call(*args, **options)
    except forkyard.ForkyardError as error:
        print(f"{type(error).__name__}: {error}")
        return "excused" if isinstance(error, EXCUSES) else type(error).__name__
    output = (result.stdout + result.stderr[-300:]).strip()
    return f"{output} [exit {result.exit_code}]".strip() if result.exit_code else output


def sh(script, *args):
    command = ["sh", "-ec", script, "sh", *map(str, args)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def children(pid):
    found = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            found += map(int, path.read_text().split())
    return found


def alive(pid):
    with contextlib.suppress(OSError):
        return ") Z " not in Path(f"/proc/{pid}/stat").read_text()
    return False


def is_stopped(thread):
    with contextlib.suppress(OSError):
        return ") T " in (thread / "stat").read_text()
    return False


@contextlib.contextmanager
def stopped(pid):
    """Its threads run on until one of them has had a core, and has taken the signal."""
    os.kill(pid, signal.SIGSTOP)
    try:
        until(lambda: any(map(is_stopped, Path(f"/proc/{pid}/task").iterdir())), "the process to stop", every=0.001)
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def join_network(fd):
    """Moves this thread, and the one on which the SDK makes its calls, to that namespace. Closes the descriptor."""

    async def join():
        return libc.setns(fd, CLONE_NEWNET)

    control((libc.setns(fd, CLONE_NEWNET), forkyard.sync._run(join())), (0, 0))
    os.close(fd)


class Volume:
    """An ext4 on a loop device. Its journal and tables lie at the start of the device, and files' data after them."""

    def __init__(self, image, at, mib, options):
        self.image, self.at, self.options = image, at, options
        make = "mkfs.ext4 -qF -b 4096 -m 0 -N 20000 -J size=16 -E packed_meta_blocks=1,nodiscard"
        sh(f'truncate -s {mib}M "$1"; {make} "$1"; mkdir -p "$2"', image, at)
        self._mount()
        (at / "lost+found").rmdir()

    def _mount(self):
        self.device = sh(f'mount -o loop,{self.options} "$1" "$2"; findmnt -no SOURCE "$2"', self.image, self.at)

    def close(self):
        subprocess.run(["umount", "--lazy", self.at], stderr=subprocess.DEVNULL)
        self.image.unlink(missing_ok=True)

    def fill(self, leaving_mib):
        with open(self.at / "ballast", "wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(self.at).free - (leaving_mib << 20))

    def cut_power(self):
        """Nothing more reaches the device, and what the journal has not committed is gone."""
        fd = os.open(self.at, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
        os.close(fd)

    def mount_again(self):
        sh('umount --lazy "$1"; cp --sparse=always "$2" "$2.next"; mv "$2.next" "$2"', self.at, self.image)
        self._mount()

    def fail_beyond(self, mib):
        """Makes every read and write of the device beyond that point fail with EIO. Zero cures it."""
        with open(self.device, "rb", buffering=0) as device:
            info = bytearray(232)
            fcntl.ioctl(device, 0x4C05, info)  # LOOP_GET_STATUS64
            struct.pack_into("Q", info, 32, mib << 20)  # lo_sizelimit
            fcntl.ioctl(device, 0x4C04, info)  # LOOP_SET_STATUS64


class Cluster:
    """`forkyard up` in a temporary directory. While it runs, its variables are in the environment."""

    def __init__(self):
        self.cleanup = contextlib.ExitStack()
        self.top = Path(tempfile.mkdtemp(prefix="forkyard-bugs-", dir="/var/tmp"))
        self.dir, self.up = self.top / "yard", None
        self.cleanup.callback(shutil.rmtree, self.top, ignore_errors=True)
        self.cleanup.enter_context(mock.patch.dict(os.environ))

    def close(self):
        self.cleanup.close()

    def volume(self, name, mib, options="discard", in_memory=False):
        """Puts a part of the cluster's directory on a file system that only this process and its children see."""
        control(libc.unshare(CLONE_NEWNS), 0)
        sh("mount --make-rprivate /")
        images = self.top
        if in_memory:
            images = Path(tempfile.mkdtemp(dir=self.top))
            sh(f'mount -t tmpfs -o size={mib}M images "$1"', images)
            self.cleanup.callback(sh, 'umount --lazy "$1"', images)
        volume = Volume(images / f"{time.monotonic_ns()}.image", self.dir / name, mib, options)
        return self.cleanup.enter_context(contextlib.closing(volume))

    def own_network(self, address):
        """Moves the test, and what it starts, to a network that has only that address and loopback."""
        with contextlib.closing(Cluster()) as first:
            first.start()  # the first cluster on a machine builds the base image, which needs the network
        self.cleanup.callback(join_network, os.open("/proc/thread-self/ns/net", os.O_RDONLY))
        control(libc.unshare(CLONE_NEWNET), 0)
        join_network(os.open("/proc/thread-self/ns/net", os.O_RDONLY))
        sh(f"ip link set lo up; ip address add {address}/32 dev lo")

    def on_two_cores(self):
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, sorted(cores)[:2])
        self.cleanup.callback(os.sched_setaffinity, 0, cores)

    def start(self, *flags, hosts=1, memory="2GiB", **options):
        """Starts it, or starts it again. Returns a client with those options."""
        sizes = ["--hosts", str(hosts), "--host-memory", memory, "--host-cache", "256MiB"]
        env = self.dir / "env"
        env.unlink(missing_ok=True)
        self.cleanup.enter_context(prepared(self.dir, *flags, binary=BINARY))
        self.up = subprocess.Popen([BINARY, "up", "--dir", self.dir, "--listen", "127.0.0.1:0", *sizes, *flags])
        self.cleanup.callback(self._kill, self.up)
        until(lambda: env.exists() or self.up.poll() is not None, "the cluster", 600, 0.05)
        os.environ.update(re.findall(r"export (\w+)=(.*)", env.read_text()))
        self.yard = self.cleanup.enter_context(forkyard.Client(**options))
        return self.yard

    @staticmethod
    def _kill(up):
        """Its hosts then quit without saving."""
        roles = children(up.pid) if up.poll() is None else []
        up.kill()
        up.wait()
        until(lambda: not any(map(alive, roles)), "the roles to end", 120, 0.05)

    def add_host(self, *flags, wrapper=()):
        """Starts host1, with a directory outside `hosts` and flags of its own."""
        line = Path(f"/proc/{self.pid('host0')}/cmdline").read_text().rstrip("\0")
        args = line.replace("hosts/host0", "host1").replace("host0", "host1").split("\0")
        host = subprocess.Popen([*wrapper, *args, "--store", self.dir / "store", *flags])
        self.cleanup.callback(host.wait, 120)
        self.cleanup.callback(host.send_signal, signal.SIGQUIT)
        until(lambda: len(self.yard.status().hosts) == 2, "the second host", every=0.2)

    def cli(self, *args, timeout=200):
        return subprocess.run([BINARY, *args], capture_output=True, text=True, timeout=timeout)

    def log(self, role):
        return (self.dir / "logs" / f"{role}.log").read_text(errors="replace")

    def pid(self, role):
        return int((self.dir / f"{role}.pid").read_text())

    def part(self, host, name):
        """Returns the pid of a host's daemon or lazyfs."""
        ending = f"--part\0{name}\0"
        return next(p for p in children(self.pid(host)) if Path(f"/proc/{p}/cmdline").read_text().endswith(ending))

    def fence(self, host, seconds):
        """Stops etcd and the store's writes, until the host has frozen its sandboxes and for that many seconds more."""
        froze, thawed = (self.log(host).count(word) for word in ("freezing its", "thawing its"))
        partial = self.dir / "store" / ".partial"  # every write begins there
        with contextlib.ExitStack() as mend, stopped(self.up.pid):  # it embeds etcd
            mend.callback(partial.rename(partial.with_name(".aside")).rename, partial)
            until(lambda: self.log(host).count("freezing its") > froze, "the fence", 20)
            time.sleep(seconds)
        until(lambda: self.log(host).count("thawing its") > thawed, "the thaw", 20)


#: Programs call midway() where they are to be forked or paused.
PYTHON = """
import ctypes, errno, fcntl, mmap, os, resource, signal, socket, struct, subprocess, sys, threading, time
libc = ctypes.CDLL(None, use_errno=True)
def midway():
    open("/ready", "w").close()
    while not os.path.exists("/go"): time.sleep(0.02)
def error_of(call):
    try: return call()
    except OSError as error: return errno.errorcode[error.errno]
def traced_child():
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    subprocess.Popen(["sleep", "999"], preexec_fn=lambda: libc.ptrace(0, 0, 0, 0), **quiet)
"""


def begin(box, program, **options):
    """Starts a Python program, and returns its command's id once it is midway."""
    command = box.start(["python3", "-c", PYTHON + program], **options)
    wait = f"until [ -e /ready ]; do kill -0 {command.pid} || exit 1; sleep 0.02; done"
    if box.exec(wait, timeout=120).exit_code:
        raise Inconclusive(f"the program ended early: {command.wait().stderr}")
    return command.id


def finish(box, command):
    """Lets the program go on, and returns its verdict."""
    box.write("/go", "")
    return verdict(box.command(command).wait)


def same_after_a_fork(yard, program, want, **limits):
    """Runs a program left alone, and then across a fork. These programs are ordinary, so a refusal is no fix."""
    with yard.create("base", **limits) as box:
        control(finish(box, begin(box, program)), want)
    with yard.create("base", **limits) as box:
        command = begin(box, program)
        (child,) = box.snapshot().fork()
    expect("after a fork", finish(child, command), want)


def compile_c(box, name, source):
    box.write(f"/{name}.c", source)
    control(verdict(box.exec, f"gcc -w -O1 -pthread -D_GNU_SOURCE -o /{name} /{name}.c"), "")


#: A server that keeps random memory and a file, and answers with a sum of both.
KEEPER = """
import hashlib, os, socket, sys
heap = os.urandom(int(sys.argv[1]) << 20)
with open("/data", "wb") as f: f.write(os.urandom(int(sys.argv[2]) << 20))
server = socket.socket(socket.AF_UNIX); server.bind("/keeper.sock"); server.listen(); open("/listening", "w")
while True:
    with server.accept()[0] as c, open("/data", "rb") as f:
        digest = hashlib.sha1(heap); digest.update(f.read()); c.sendall(digest.hexdigest().encode())
"""
ASK = ["python3", "-Sc", "import socket as s; c = s.socket(s.AF_UNIX); c.connect('/keeper.sock'); print(c.recv(99))"]


def keeper(yard, heap_mib, file_mib, **options):
    box = yard.create("base", **options)
    box.write("/keeper.py", KEEPER)
    box.exec(f"python3 /keeper.py {heap_mib} {file_mib} &>/dev/null & until [ -e /listening ]; do sleep 0.05; done")
    return box
