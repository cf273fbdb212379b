package sandbox

import (
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/proctest"
	"github.com/forkyard/forkyard/internal/sandbox/health"
)

func TestAHungImageServerLosesOnlyItsOwnSandboxes(t *testing.T) {
	disk := health.NewDisk(t.TempDir())
	disk.WedgedAfter = 2 * time.Second
	y := newYard(t).another(t, 1<<30, Config{Disk: disk})
	plain := y.create(t, nil)
	plain.sh("head -c 9M /dev/urandom >/db")
	served := y.start(t, plain.snapshot(), Options{Child: true})
	var server int
	y.disks.Knock(func(pid int) { server = pid })
	if server == 0 {
		t.Fatal("there is no image server")
	}
	var probes sync.WaitGroup
	t.Cleanup(probes.Wait)
	probes.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(health.DiskProbeInterval) {
			disk.Probe()
		}
	})
	check(t, proctest.Stop(server))
	wake := time.AfterFunc(40*time.Second, func() { _ = unix.Kill(server, unix.SIGCONT) }) // which fails the test
	defer wake.Stop()
	_, err := served.exec(&api.ExecRequest{Script: "echo x | dd of=/db conv=notrunc,fsync"})
	wantKind(t, err, api.SandboxLost)
	eventually(t, "the other sandbox works", func() bool {
		r, err := plain.exec(&api.ExecRequest{Script: "echo well"})
		return err == nil && r.out() == "well\n"
	})
}
