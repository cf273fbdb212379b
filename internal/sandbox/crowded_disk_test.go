package sandbox

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/proctest"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
)

// crowdTheDisk waits for a byte in /go. It then writes a file, reads a clone from more threads than its device has requests, and writes on.
// It says so on its output, as a write to that disk may then have to wait for a request.
const crowdTheDisk = `python3 -c 'import os, threading, time
db, out, flag = (os.open(name, os.O_RDWR | os.O_CREAT) for name in ("/db", "/out", "/go"))
os.posix_fadvise(db, 0, 0, os.POSIX_FADV_RANDOM)
os.write(out, b"x" * 4096); os.fsync(out); os.pread(db, 1, 0)
piece = b"x" * (1 << 20)
go = threading.Event()
threading.stack_size(1 << 16)
def read(i): go.wait(); os.pread(db, 4096, i << 18)
for i in range(40, 190): threading.Thread(target=read, args=(i,)).start()
open("/ready", "w").close()
while not os.pread(flag, 1, 0): time.sleep(0.01)
for i in range(64): os.write(out, piece)
go.set(); time.sleep(1); os.write(1, b"!")
for i in range(200): os.write(out, piece)'`

// On cgroup v1 a process that meets a limit waits for any page beneath it that is being written back.
func TestReadsOfAClonesOriginalHoldUpNoneOfTheHostsProcesses(t *testing.T) {
	const limit = 192 << 20
	y, whole := newYard(t), jailtest.Ceiling(t, limit)
	parent := y.create(t, nil)
	parent.sh("head -c 48M /dev/urandom >/db")
	services, err := whole.Child("services")
	check(t, err)
	ceiling, err := whole.Child("sandboxes")
	check(t, errors.Join(err, ceiling.SetCeiling(limit), ceiling.SetProcesses(4096)))
	host := y.another(t, 0, Config{Ceiling: ceiling, AvoidWriteBack: func() func() error { return whole.AvoidWriteBack(ceiling, services) }})
	b := host.start(t, parent.snapshot(), Options{Child: true})
	b.must(&api.ExecRequest{Target: key("reader"), Background: true, Script: crowdTheDisk})
	b.sh("until [ -e /ready ]; do sleep 0.01; done")
	said := &result{}
	go func() { _ = b.commands.Attach(t.Context(), &api.AttachRequest{Command: "reader"}, said.take) }() // it ends with the test
	flag, err := unix.Openat(int(b.Disks.root.Fd()), "go", unix.O_WRONLY|unix.O_CLOEXEC, 0)
	check(t, err)
	defer unix.Close(flag)

	check(t, proctest.Stop(y.env.ServerPID))
	defer func() { check(t, unix.Kill(y.env.ServerPID, unix.SIGCONT)) }()
	_, err = unix.Write(flag, []byte{1})
	check(t, err)
	eventually(t, "the readers have begun", func() bool { return said.out() == "!" })

	// It needs more than those pages leave of the limit.
	service := exec.Command("sh", "-c", "read line; exec dd if=/dev/zero of=/dev/null bs=160M count=1")
	begin, err := service.StdinPipe()
	check(t, errors.Join(err, service.Start()))
	check(t, services.Add(service.Process.Pid))
	_, err = io.Copy(begin, strings.NewReader("\n"))
	check(t, err)
	ended := make(chan error, 1)
	go func() { ended <- service.Wait() }()
	select {
	case err := <-ended:
		check(t, err)
	case <-time.After(30 * time.Second):
		stack, _ := os.ReadFile("/proc/" + strconv.Itoa(service.Process.Pid) + "/stack")
		t.Errorf("the host's process is still waiting:\n%s", stack)
	}

	time.Sleep(time.Second) // for the writer to get as far as it can
	if dirty := b.Disks.main.Used() >> 20; dirty > limit>>20 {
		t.Errorf("the disk has taken %d MiB that it cannot write", dirty)
	}
	check(t, b.Err())

	check(t, unix.Kill(y.env.ServerPID, unix.SIGCONT))
	eventually(t, "the host has its limit again", func() bool { return whole.Ceiling() == limit })
}
