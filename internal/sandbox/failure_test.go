package sandbox

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/command"
)

var failureTests = map[string]func(*testing.T, *yard){
	"ADamagedCaptureIsNotBuiltOn": testADamagedCaptureIsNotBuiltOn,
	"APanicEndsOnlyItsSandbox": func(t *testing.T, y *yard) {
		victim, neighbour := y.create(t, nil), y.create(t, nil)
		err := victim.commands.Exec(t.Context(), &api.ExecRequest{Script: "sleep 600"}, func(*api.ExecEvent) error { panic("planted") })
		wantKind(t, err, api.SandboxLost)
		wantKind(t, victim.Err(), api.SandboxLost)
		equal(t, neighbour.sh("echo well"), "well\n")
	},
	"AStartThatHasRunIsALoss": func(t *testing.T, y *yard) {
		parent := y.create(t, nil)
		parent.sh(startCounter)
		other := y.another(t, 1<<30, Config{})
		other.connect = func(*command.Table, *command.Run, map[uint64]*os.File) error { return unix.EMFILE }
		wantKind(t, other.start(t, parent.snapshot(), Options{Child: true}).Err(), api.SandboxLost)
	},
	"ACommandHearsThatEveryWakeIsDenied": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		started, ended := make(chan struct{}), make(chan error)
		go func() {
			ended <- b.commands.Exec(t.Context(), &api.ExecRequest{Target: key("k"), Argv: []string{"cat"}, KeepStdin: true}, func(e *api.ExecEvent) error {
				if e.GetStarted() != nil {
					close(started)
				}
				return nil
			})
		}()
		<-started
		rename := func(from, to string) {
			check(t, unix.Renameat(int(b.Disks.root.Fd()), from, int(b.Disks.root.Fd()), to))
		}
		_, err := b.Stop(t.Context()) // unlike Park, it keeps wakes out meanwhile
		check(t, err)
		rename("proc", "old")
		rename("etc/group", "proc")
		b.Continue()
		wantKind(t, <-ended, api.Incompatible)

		rename("proc", "etc/group")
		rename("old", "proc")
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("still here"), Close: true}))
		equal(t, b.attach("k").out(), "still here")
	},
	"AStartThatIsAlwaysDeniedSaysSo": func(t *testing.T, y *yard) {
		y = y.untried(t)
		b := y.create(t, nil)
		// From outside, where nothing is mounted on it.
		check(t, unix.Renameat(int(b.Disks.root.Fd()), "etc/passwd", int(b.Disks.root.Fd()), "dev/file"))
		check(t, b.Park(t.Context()))
		check(t, unix.Renameat(int(b.Disks.root.Fd()), "proc", int(b.Disks.root.Fd()), "old"))
		check(t, unix.Renameat(int(b.Disks.root.Fd()), "dev/file", int(b.Disks.root.Fd()), "proc"))
		root := b.snapshot()
		wantKind(t, b.Wake(t.Context()), api.Incompatible)
		_, err := y.Start(t.Context(), root, Options{Child: true})
		wantKind(t, err, api.Incompatible)
		_, err = b.Stop(t.Context())
		wantKind(t, err, api.Uncapturable)
	},
	"AHostBelowTheLimitLosesTheSandbox": func(t *testing.T, y *yard) {
		const grow = `python3 -c 'x = b"x" * (400 << 20)'`
		y = y.another(t, 256<<20, Config{})
		// In the second the shell gets over the kill, so its exit code would pass for a result.
		for _, script := range []string{grow, grow + " || exit 1"} {
			r, err := y.create(t, nil).exec(&api.ExecRequest{Script: script})
			if wantKind(t, err, api.SandboxLost); !strings.Contains(err.Error(), "its host can give") {
				t.Error(err)
			}
			equal(t, r.exit, nil)
		}
		small := y.create(t, &api.Spec{Limits: &api.Limits{MemoryMb: 64}})
		_, err := small.exec(&api.ExecRequest{Script: grow})
		wantKind(t, err, api.OutOfMemory)
		equal(t, small.sh("echo fine"), "fine\n")
	},
	"ASlowCallerGetsNoResultFromASandboxThatIsLost": func(t *testing.T, y *yard) {
		y = y.another(t, 256<<20, Config{})
		for range 3 { // the loss may be noticed before the command's end
			b := y.create(t, nil)
			err := b.commands.Exec(t.Context(), &api.ExecRequest{Script: `exec 2>/dev/null; python3 -c 'x = b"x" * (400 << 20)' || exit 1`}, func(e *api.ExecEvent) error {
				if e.GetExit() != nil {
					t.Errorf("it ended with %v", e.GetExit())
				}
				eventually(t, "the sandbox has been freed", func() bool { return b.Err() != nil && b.current() == nil })
				return nil
			})
			wantKind(t, err, api.SandboxLost)
		}
	},
	"AFullHostDiskFailsTheSandbox": func(t *testing.T, y *yard) {
		dir := t.TempDir()
		check(t, unix.Mount("small", dir, "tmpfs", 0, ""))
		t.Cleanup(func() { check(t, unix.Unmount(dir, unix.MNT_DETACH)) })
		b := y.another(t, 1<<30, Config{Dir: dir}).create(t, &api.Spec{Limits: &api.Limits{DiskMb: 128}})
		var fs unix.Statfs_t
		check(t, unix.Statfs(dir, &fs))
		check(t, unix.Mount("small", dir, "tmpfs", unix.MS_REMOUNT, fmt.Sprintf("nr_blocks=%d", fs.Blocks-fs.Bfree+4096)))
		// Reading past the page cache has it written back first.
		r, err := b.exec(&api.ExecRequest{Script: "yes | head -c 100M >/f; dd if=/f iflag=direct bs=1M | sha256sum"})
		wantKind(t, err, api.SandboxLost)
		equal(t, r.exit, nil)
		_, err = b.Snapshot(t.Context())
		wantKind(t, err, api.SandboxLost)
	},
}
