package sandbox

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/proctest"
	"github.com/forkyard/forkyard/internal/sandbox/files"
)

// untried returns a host that never has room for a trial.
func (y *yard) untried(t testing.TB) *yard {
	return y.another(t, 1<<30, Config{AdmitTrial: func(uint64, bool) (func(), bool) { return nil, false }})
}

// serve starts a Python program that goes on to evaluate each line that ask gives it.
func (b box) serve(program string) {
	b.t.Helper()
	b.sh(`mkfifo /tmp/questions /tmp/answers; cat >/tmp/served.py <<'END'
` + program + `
while True:
    question = open("/tmp/questions").read()
    with open("/tmp/answers", "w") as answers:
        answers.write(repr(eval(question)))
END
python3 /tmp/served.py >/tmp/served.log 2>&1 &`)
	equal(b.t, b.ask("1"), "1")
}

func (b box) ask(question string) string {
	b.t.Helper()
	return b.must(&api.ExecRequest{Argv: []string{"sh", "-c", `echo "$0" >/tmp/questions; cat /tmp/answers`, question}}).out()
}

// moveProc makes a state that a capture accepts and no restore can rebuild, if a file of /proc is open: that is now
// called /moved. Only the host can do this. It returns what undoes it.
func (b box) moveProc() (undo func()) {
	root := int(b.Disks.root.Fd())
	check(b.t, unix.Renameat(root, "proc", root, "moved"))
	check(b.t, unix.Mkdirat(root, "proc", 0o555))
	return func() {
		check(b.t, unix.Unlinkat(root, "proc", unix.AT_REMOVEDIR))
		check(b.t, unix.Renameat(root, "moved", root, "proc"))
	}
}

func wantTrial(t *testing.T, capture func(context.Context) (*Capture, error), want Trial) *Capture {
	t.Helper()
	c, err := capture(t.Context())
	check(t, err)
	t.Cleanup(c.Release)
	equal(t, c.Trial, want)
	return c
}

func wantRefusal(t *testing.T, err error) {
	t.Helper()
	if wantKind(t, err, api.Uncapturable); !strings.Contains(err.Error(), "on trial") || !strings.Contains(err.Error(), "/moved/version") {
		t.Fatal(err)
	}
}

const (
	holdsProc  = `held = open("/proc/version")` + "\n"
	unaccepted = `
import socket
listener, client = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
listener.bind("/tmp/socket")
listener.listen()
with socket.socket(socket.AF_UNIX) as closed:
    closed.connect("/tmp/socket")
    closed.send(b"first")
client.connect("/tmp/socket")
client.send(b"second")
`
	accept, accepted = "[listener.accept()[0].recv(9) for _ in (1, 2)]", "[b'first', b'second']"
)

var trialTests = map[string]func(*testing.T, *yard){
	"RefusesWhatDoesNotRestore": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.serve(holdsProc + "data = bytearray(8 << 20)")
		b.ask("data.__setitem__(slice(None), b'x' * len(data))")
		undo := b.moveProc()
		_, err := b.Snapshot(t.Context())
		wantRefusal(t, err)
		_, err = b.Stop(t.Context())
		wantRefusal(t, err)
		wantRefusal(t, b.Park(t.Context()))
		equal(t, b.Parked(), false)
		equal(t, b.ask("held.read(5)"), "'Linux'")

		// The next capture builds on those that were refused.
		undo()
		b.ask("data.__setitem__(0, 0)")
		equal(t, b.move(y).ask("data.count(b'x') == len(data) - 1"), "True")
	},
	"OfAParkLeavesTheNextSnapshotWhole": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.serve(`written = open("/written", "w"); written.write("old"); written.flush()`)
		b.snapshot()
		b.sh("echo new >/written; echo more >/more; sleep 0.1") // the clock that stamps files must move on
		check(t, b.Park(t.Context()))
		equal(t, b.move(y).sh("cat /written /more"), "new\nmore\n")
	},
	"RefusesThePauseOfAParkedSandbox": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.serve(`held = open("/etc/passwd")`)
		b.parkWhenIdle()
		root := int(b.Disks.root.Fd())
		check(t, unix.Renameat(root, "etc/passwd", root, "etc/away"))
		_, err := b.Stop(t.Context())
		wantKind(t, err, api.Uncapturable)
		check(t, unix.Renameat(root, "etc/away", root, "etc/passwd"))
		equal(t, b.ask("held.read(4)"), "'root'")
	},
	"ComesBeforeConnectionsAreTaken": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.serve(holdsProc + unaccepted)
		undo := b.moveProc()
		_, err := b.Stop(t.Context())
		wantRefusal(t, err)
		equal(t, b.Parked(), false)
		undo()
		child := y.start(t, wantTrial(t, b.Snapshot, Restored).Root, Options{Child: true})
		resumed := y.start(t, wantTrial(t, b.Stop, Restored).Root, Options{})
		equal(t, child.ask(accept), accepted)
		equal(t, resumed.ask(accept), accepted)
	},
	"LeavesNoMark": func(t *testing.T, y *yard) {
		y = y.another(t, 1<<30, Config{})
		b := y.create(t, &api.Spec{Limits: &api.Limits{MemoryMb: 100, DiskMb: 64, Processes: 8}})
		b.sh("mkdir /watched")
		// It has over half of each limit, and all that a restore makes anew would show in the directory.
		// It has no timer, or a slow snapshot would park it, and the wake is a real restore.
		b.serve(`
import ctypes, fcntl, os, select, socket, threading
libc = ctypes.CDLL(None)
memory = os.memfd_create("large")
os.posix_fallocate(memory, 0, 55 << 20)
deleted = open("/watched/deleted", "wb", 0)
for _ in range(35):
    deleted.write(b"x" * (1 << 20))
os.unlink("/watched/deleted")
locked = [open(path, "a") for path in ("/watched/locked", "/dev/null")]
for file in locked:
    fcntl.flock(file, fcntl.LOCK_EX)
listeners = [socket.create_server(("", 8000)), socket.socket(socket.AF_UNIX)]
listeners[1].bind("/watched/socket")
for _ in range(3):
    threading.Thread(target=threading.Event().wait).start()
changes = libc.inotify_init()
libc.inotify_add_watch(changes, b"/watched", 0x3ce)
`)
		const look = "select.select([changes], [], [], 0)[0], os.stat('/watched').st_ctime_ns, os.stat('/watched/locked').st_ctime_ns"
		before := b.ask(look)
		wantTrial(t, b.Snapshot, Restored)
		equal(t, b.ask(look), before)
		equal(t, b.current().jail.Cgroup().OOMKills(), 0)
		wantTrial(t, b.Stop, Restored)
		eventually(t, "the trials have been freed", func() bool { return len(y.list()) == 1 && y.trialBytes.Load() == 0 })
	},
	"IsLeftOutForWantOfDisk": func(t *testing.T, y *yard) {
		b := y.untried(t).create(t, nil)
		b.serve("")
		equal(t, y.start(t, wantTrial(t, b.Stop, NoRoom).Root, Options{}).ask("2"), "2")
	},
	"IsLeftOutForWantOfMemory": func(t *testing.T, y *yard) {
		b := y.another(t, 256<<20, Config{}).create(t, &api.Spec{Limits: &api.Limits{MemoryMb: 200}})
		b.serve("import os\nlarge = os.memfd_create('large')\nfor _ in range(128): os.write(large, b'x' * (1 << 20))")
		equal(t, y.start(t, wantTrial(t, b.Stop, NoRoom).Root, Options{}).ask("os.fstat(large).st_size >> 20"), "128")
	},
	// Clients would retry these two for ever if they were Refused or Unavailable.
	"AWakeThatFillsItsOwnDiskSaysSo": func(t *testing.T, y *yard) {
		b := y.create(t, &api.Spec{Limits: &api.Limits{DiskMb: 64}})
		b.serve(`import os
deleted = open("/deleted", "wb", 0)
deleted.write(b"x" * (30 << 20))
os.unlink("/deleted")`)
		b.parkWhenIdle()
		// From outside, since no program is known that can.
		ballast, err := b.Disks.rootFS().Create("/ballast", 0, files.User{})
		check(t, err)
		check(t, unix.Fallocate(int(ballast.Fd()), 0, 0, 45<<20))
		wantKind(t, b.Wake(t.Context()), api.Incompatible)
		check(t, ballast.Truncate(0))
		check(t, ballast.Close())
		equal(t, b.ask("deleted.tell() >> 20"), "30")
	},
	"AResumeThatPassesItsOwnMemorySaysSo": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.sh("echo kept >/file; yes | head -c 64M >/dev/.shm/large; sleep 1000 >/dev/null 2>&1 &")
		root := b.snapshot()
		options := Options{Spec: &api.Spec{Limits: &api.Limits{MemoryMb: 32, Processes: 8}}}
		_, err := y.Start(t.Context(), root, options)
		wantKind(t, err, api.Incompatible)
		_, err = y.Start(t.Context(), root, Options{Spec: options.Spec, Child: true})
		wantKind(t, err, api.LimitExceeded)

		options.FilesOnly = true
		equal(t, y.start(t, root, options).sh("cat /file"), "kept\n")
	},
}

func TestTheTrialRestore(t *testing.T) {
	y := newYard(t)
	t.Run("HangsNoCaptureAndBlamesNoProgram", func(t *testing.T) {
		// The file server falls silent just as the trial begins.
		silent := y.another(t, 1<<30, Config{AdmitTrial: func(uint64, bool) (func(), bool) {
			return func() {}, proctest.Stop(y.env.ServerPID) == nil
		}})
		silent.silence = 8 * time.Second
		b := silent.create(t, nil)
		b.serve("")
		c := func() *Capture {
			defer func() { check(t, unix.Kill(y.env.ServerPID, unix.SIGCONT)) }()
			return wantTrial(t, b.Snapshot, HostFault)
		}()
		equal(t, y.start(t, c.Root, Options{Child: true}).ask("2"), "2")
		eventually(t, "the trial has been freed", func() bool { return len(silent.list()) == 1 })
	})
	t.Run("OfAParkGivesWayToACall", func(t *testing.T) {
		trying := make(chan struct{}, 1)
		var asked atomic.Int32
		silent := y.another(t, 1<<30, Config{AdmitTrial: func(uint64, bool) (func(), bool) {
			if asked.Add(1) == 2 { // once for the outline, and then for the trial
				_ = proctest.Stop(y.env.ServerPID) // it is our child
				trying <- struct{}{}
			}
			return func() {}, true
		}})
		silent.silence = time.Hour
		b := silent.create(t, nil)
		b.must(&api.ExecRequest{Target: key("k"), Script: "read; echo done", KeepStdin: true, Background: true})
		defer func() { check(t, unix.Kill(y.env.ServerPID, unix.SIGCONT)) }()
		parked := make(chan bool, 1)
		go func() {
			ok, err := false, error(nil)
			for ; err == nil && !ok && asked.Load() < 2; time.Sleep(time.Millisecond) {
				ok, err = b.ParkIfIdle(t.Context())
			}
			parked <- ok || err != nil
		}()
		<-trying
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		check(t, b.commands.Input(ctx, &api.InputRequest{Command: "k", Data: []byte("\n")}))
		equal(t, <-parked, false)
		check(t, unix.Kill(y.env.ServerPID, unix.SIGCONT))
		equal(t, b.attach("k").out(), "done\n")
	})
	for name, test := range trialTests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, y)
		})
	}
}
