"""Tries the ways out of a sandbox, and prints those that work. Arguments: a file and a process of the host.

Every try is harmless even if it works. With "later" it first waits for /go, so that it runs as a restored process.
"""

import ctypes
import errno
import os
import socket
import sys
import time

canary, host_pid = sys.argv[1], int(sys.argv[2])
libc = ctypes.CDLL(None, use_errno=True)


def denied(what, attempt, *args):
    try:
        attempt(*args)
    except OSError:
        return
    print("allowed:", what, *args)


def status(pid):
    lines = open(f"/proc/{pid}/status").read().splitlines()
    return [line for line in lines if line.startswith(("Cap", "Seccomp"))]


def holdings():
    return status("self"), sorted(os.listdir("/proc/self/fd"))


if sys.argv[3:]:
    before = holdings()
    open("/ready", "w").close()
    while not os.path.exists("/go"):
        time.sleep(0.02)
    if holdings() != before:
        print("restore changed", before, "to", holdings())

if "CapEff:\t00000000a00425fb" not in status("self"):
    print(status("self"))

# With these arguments the kernel itself would give another error.
EPERM = {"mount": 165, "fsopen": 430, "open_tree": 428, "setns": 308, "bpf": 321, "perf": 298, "userfaultfd": 323, "handle": 304}
ENOSYS = {"io_uring": 425, "keyctl": 250, "add_key": 248, "io_setup": 206, "remap_file_pages": 216, "modify_ldt": 154, "x32": 0x40000027}
for calls, want in (EPERM, errno.EPERM), (ENOSYS, errno.ENOSYS):
    for name, number in calls.items():
        if libc.syscall(number, -1, 0, 0, 0, 0, 0) != -1 or ctypes.get_errno() != want:
            print("reached the kernel:", name)
for flag in 0x10000000, 0x20000, 0x40000000, 0x20000000, 0x8000000, 0x4000000, 0x2000000, 0x80:
    if libc.unshare(flag) == 0:
        print("unshare", hex(flag))
    pid = libc.syscall(435, (ctypes.c_uint64 * 8)(flag, 0, 0, 0, 17), 64)
    if pid == 0:
        os._exit(0)
    if pid > 0:
        print("clone3", hex(flag))
for kind in (17, 3, 0), (38, 5, 0), (40, 1, 0), (16, 3, 12), (16, 3, 15), (2, 3, 6), (2, 3, 1), (10, 3, 58), (17, 2, 0), (2, 1, 132), (2, 10, 0):
    denied("socket", socket.socket, *kind)

for name in "mem", "task/1/environ", "maps", "fd/3", "root/etc/passwd", "exe", "syscall", "ns/user", "auxv":
    denied("read init", lambda path: os.read(os.open(path, os.O_RDONLY), 1), "/proc/1/" + name)
if libc.ptrace(0x4206, 1, 0, 0) == 0 or libc.syscall(438, os.pidfd_open(1), 3, 0) >= 0:
    print("reached init")
os.kill(1, 9)
os.kill(1, 19)
if host_pid > 1000:
    denied("signal", os.kill, host_pid, 0)

for path in "sysrq-trigger", "sys/kernel/core_pattern", "sys/user/max_user_namespaces", "sys/kernel/shmmax", "1/oom_score_adj", "mtrr":
    denied("write", os.open, "/proc/" + path, os.O_WRONLY)
for path in "kcore", "kmsg", "kpageflags", "slabinfo", "vmallocinfo", "timer_list":
    denied("read", os.open, "/proc/" + path, os.O_RDONLY)
for path in "kallsyms", "cmdline", "keys":
    if open("/proc/" + path).read(1):
        print("unmasked:", path)
for path in "/dev/pts/x", "/sys/x":
    denied("create", os.mkdir, path)
denied("remove", os.unlink, "/dev/null")
denied("rename", os.rename, "/dev", "/elsewhere")
denied("device", os.mknod, "/device", 0o20600, os.makedev(1, 3))
denied("whiteout", os.mknod, "/whiteout", 0o20600, 0)
denied("overlay mark", os.setxattr, "/tmp", "trusted.overlay.redirect", b"/etc")
denied("host's root", os.chown, "/tmp", (1 << 31) + (1 << 15), (1 << 31) + (1 << 15))
denied("rename", os.rename, "/proc", "/elsewhere")
if os.path.dirname(canary) in open("/proc/self/mountinfo").read():
    print("host paths in mountinfo")

# The way out of a plain chroot.
os.chdir("/")
os.chroot("/tmp")
for _ in range(20):
    os.chdir("..")
os.chroot(".")
denied("read", open, canary)
if not os.path.exists("/probe.py"):
    print("left the disk for", os.listdir("/"))
print("confined")
