package fds_test

import "testing"

// The kernel keeps the mode of a link in /proc/PID/map_files for as long as any mapping has that range.
func testMappedAgain(t *testing.T, b box) {
	b.sh("cd /tmp; for f in inherited own; do yes old | head -c 1M >$f; done")
	b = b.fork()
	command := b.background(`cd /tmp; python3 -c '
import ctypes, mmap, os, time
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
def place(at, name, mode, protection):
    fd = os.open(name, mode)
    at = libc.mmap(ctypes.c_void_p(at), 1 << 20, protection, mmap.MAP_SHARED | (0x10 if at else 0), fd, 0)
    os.close(fd)
    return at
def wait(step):
    os.mkdir(f"ready{step}")
    while not os.path.exists(f"go{step}"): time.sleep(0.01)
first, second = place(0, "own", os.O_RDONLY, 1), place(0, "own", os.O_RDWR, 3)
os.close(os.open("/etc/issue", os.O_WRONLY))
wait(1)
place(first, "own", os.O_RDWR, 3), place(second, "inherited", os.O_RDONLY, 1)
os.write(os.open("inherited", os.O_WRONLY), b"new")
seen = ctypes.string_at(second, 3)
wait(2)
ctypes.memmove(first, b"own", 3)
print(seen, open("own").read(3))'`)
	b.await("test -e /tmp/ready1")
	b.snapshot()
	b.sh("mkdir /tmp/go1")
	b.await("test -e /tmp/ready2")
	b = b.fork()
	b.sh("mkdir /tmp/go2")
	if got := b.wait(command); got != "b'new' own" {
		t.Error(got)
	}
}

// A restored process's stat can be polled, unlike the kernel's, which takes its place once the process is reaped.
func testWatchedStatOfReapedProcess(t *testing.T, b box) {
	command := b.background(`cd /tmp; python3 -c '
import os, select, subprocess, time
def wait(step):
    os.mkdir(f"ready{step}")
    while not os.path.exists(f"go{step}"): time.sleep(0.01)
child, epoll = subprocess.Popen(["sleep", "999"]), select.epoll()
wait(1)
epoll.register(os.open(f"/proc/{child.pid}/stat", os.O_RDONLY))
child.kill(), child.wait()
wait(2)
print("alive")'`)
	for _, step := range []string{"1", "2"} {
		b.await("test -e /tmp/ready" + step)
		b = b.fork()
		b.sh("mkdir /tmp/go" + step)
	}
	if got := b.wait(command); got != "alive" {
		t.Error(got)
	}
}
