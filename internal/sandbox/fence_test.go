package sandbox

import (
	"sync"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// blockedWrite counts the bytes of one write, which blocks halfway until there is a /go.
const blockedWrite = `python3 -c '
import fcntl, os, struct, termios, time
source, sink = os.pipe()
writer = os.fork()
if not writer: os.write(sink, bytes(1000000)); os._exit(0)
os.close(sink)
while struct.unpack("i", fcntl.ioctl(source, termios.FIONREAD, bytes(4)))[0] < 65536: time.sleep(0.01)
open("/writer", "w").write(str(writer))
open("/ready", "w")
while not os.path.exists("/go"): time.sleep(0.01)
print(len(open(source, "rb").read()))'`

func (b box) blockAWrite() (finish func() *result) {
	b.must(&api.ExecRequest{Target: key("write"), Script: blockedWrite, Background: true})
	b.sh("until [ -e /ready ]; do sleep 0.02; done")
	return func() *result {
		b.sh("touch /go")
		return b.attach("write")
	}
}

// fence does what the warden and the daemon do.
func (y *yard) fence(t *testing.T, beforeTakeOver func()) {
	check(t, y.cfg.Ceiling.Freeze())
	eventually(t, "all have stopped", func() bool { return !y.cfg.Ceiling.Freezing() })
	beforeTakeOver()
	release := y.TakeOverFreeze()
	check(t, y.cfg.Ceiling.Thaw())
	release()
}

// trace has a debugger attach to the process that pid names.
func (b box) trace(pid string) {
	b.must(&api.ExecRequest{Background: true, Script: `python3 -c '
import ctypes, sys, time
assert ctypes.CDLL(None).ptrace(0x4206, int(sys.argv[1]), 0, 0) == 0
open("/traced", "w")
time.sleep(1000)' ` + pid})
	b.sh("until [ -e /traced ]; do sleep 0.02; done")
}

func TestFreezesCutNoCallShort(t *testing.T) {
	y := newYard(t)
	t.Run("AFence", func(t *testing.T) {
		finish := y.create(t, nil).blockAWrite()
		y.fence(t, func() {})
		y.fence(t, func() {})
		equal(t, finish().out(), "1000000\n")
	})
	t.Run("AFenceDuringACapture", func(t *testing.T) {
		b := y.create(t, nil)
		finish := b.blockAWrite()
		var snapshot sync.WaitGroup
		y.fence(t, func() {
			snapshot.Go(func() {
				if c, err := b.Snapshot(t.Context()); err != nil {
					t.Error(err)
				} else {
					c.Release()
				}
			})
			eventually(t, "the capture has begun", func() bool {
				for _, pid := range b.current().jail.Cgroup().PIDs() {
					if status, _ := tracee.ReadFields(pid, "status"); status.Uint("TracerPid", 10) != 0 {
						return true
					}
				}
				return false
			})
		})
		snapshot.Wait()
		equal(t, finish().out(), "1000000\n")
	})
	t.Run("OrElseTheFenceInterrupts", func(t *testing.T) {
		b := y.create(t, nil)
		finish := b.blockAWrite()
		b.trace("$(cat /writer)")
		y.fence(t, func() {})
		equal(t, b.must(&api.ExecRequest{Script: "true"}).exit.Stalled.GetInterrupted(), true)
		equal(t, finish().exit.Stalled.GetInterrupted(), true)
	})
	t.Run("ARefusedCapture", func(t *testing.T) {
		b := y.create(t, nil)
		finish := b.blockAWrite()
		// A grandchild is stopped after the writer.
		b.must(&api.ExecRequest{Script: "(sleep 1000 & echo $! >/sleeper; wait); true", Background: true})
		b.sh("until [ -s /sleeper ]; do sleep 0.02; done")
		b.trace("$(cat /sleeper)")
		if _, err := b.current().processes.Freeze(t.Context()); err == nil {
			t.Fatal("a traced process was frozen")
		}
		equal(t, finish().out(), "1000000\n")
	})
}
