package warden

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
)

// stuckServer answers requests on descriptor 3 until a page is read, and then offers the kernel that very page.
const stuckServer = `
import os, struct
def reply(unique, body, error=0):
    os.write(3, struct.pack("IiQ", 16 + len(body), error, unique) + body)
def attr(node):
    return struct.pack("6Q10I", node, 4096, 8, 0, 0, 0, 0, 0, 0, 0o40700 if node == 1 else 0o100600, 1, 0, 0, 0, 4096, 0)
while True:
    _, opcode, unique, node = struct.unpack_from("IIQQ", os.read(3, 1 << 20))
    if opcode == 26:  # INIT
        reply(unique, struct.pack("4I2HI", 7, 31, 4096, 0, 16, 12, 4096) + bytes(40))
    elif opcode == 1:  # LOOKUP
        reply(unique, struct.pack("4Q2I", 2, 0, 999, 999, 0, 0) + attr(2))
    elif opcode == 3:  # GETATTR
        reply(unique, struct.pack("Q2I", 999, 0, 0) + attr(node))
    elif opcode == 15:  # READ, and NOTIFY_STORE
        reply(0, struct.pack("2Q2I", 2, 0, 4096, 0) + bytes(4096), 4)
    else:
        reply(unique, b"", -38)
`

func TestAServerThatIsStuckInItsOwnMountIsNoticedAndRemoved(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	runtime.LockOSThread() // for good, with its mounts
	check(privateMounts())
	own, err := cgroup.Own()
	check(err)
	dir := t.TempDir()
	g, err := makeGroups(own, fmt.Sprint("forkyard-stuck-", os.Getpid()), Config{Memory: 1 << 30, Processes: 100})
	check(err)
	defer g.remove()
	devices, err := lazyfs.Mount(dir)
	check(err)
	defer lazyfs.Unmount(dir, devices)

	server := exec.Command("python3", "-c", stuckServer)
	server.ExtraFiles, server.Stderr = devices[:1], os.Stderr
	reader := exec.Command("cat", filepath.Join(dir, "files", "file"))
	for _, cmd := range []*exec.Cmd{server, reader} {
		check(cmd.Start())
		go cmd.Wait()
		check(g.services.Add(cmd.Process.Pid))
	}
	// Only the write sleeps where no signal reaches.
	for pid := server.Process.Pid; ; time.Sleep(10 * time.Millisecond) {
		call, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", pid))
		check(err)
		if fields := strings.Fields(string(call)); len(fields) > 3 && fields[0] == fmt.Sprint(unix.SYS_WRITE) && fields[3] == "0x1028" {
			break
		}
	}
	if isEnding(server.Process.Pid) {
		t.Error("a live server is taken to be ending")
	}
	check(server.Process.Kill())
	if !isEnding(server.Process.Pid) {
		t.Error("its end goes unnoticed")
	}
	check(g.remove())
}
