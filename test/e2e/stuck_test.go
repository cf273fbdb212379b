package e2e

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// leasedInterpreter holds an exec up for 45 s, and with it whoever attaches to that process.
const leasedInterpreter = `cp /bin/true /interpreter; echo '#!/interpreter' >/script; chmod +x /script
python3 -c '
import fcntl, os, signal, time
signal.signal(signal.SIGIO, lambda *_: open("/ready", "w"))
fcntl.fcntl(os.open("/interpreter", os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK)
if not os.fork(): os.execl("/script", "script")
while True: time.sleep(0.1) # a signal just before a sleep is handled only after it
' >/dev/null 2>&1 &
until [ -e /ready ]; do sleep 0.02; done`

func TestAStuckCaptureHoldsUpNeitherItsGroupNorADestroy(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "2GiB")
	ctx := t.Context()
	stuck, neighbour := must(c.Create(ctx, "base"))(t), must(c.Create(ctx, "base"))(t)
	sh(t, neighbour, "echo kept >/file")
	sh(t, stuck, leasedInterpreter)
	began := time.Now()
	var pausing sync.WaitGroup
	pausing.Go(func() { c.Pause(ctx, client.Batch{Sandboxes: []*client.Sandbox{stuck, neighbour}}) })
	eventually(t, "the neighbour is paused", func() bool { return must(neighbour.Get(ctx))(t).State == api.Sandbox_PAUSED })
	check(t, stuck.Destroy(ctx))
	pausing.Wait()
	if took := time.Since(began); took > 40*time.Second {
		t.Errorf("they waited for the capture, %v", took)
	}
	wantOutput(t, neighbour, "cat /file", "kept")
}

func TestAStoppingHostSavesOnAFullDisk(t *testing.T) {
	t.Parallel()
	c := clustertest.StartOnSmallDisk(t, 3000, "--hosts", "1", "--host-memory", "1GiB")
	box := must(c.Create(t.Context(), "base"))(t)
	sh(t, box, "echo kept >/file; sleep 1000 >/dev/null 2>&1 & echo $! >/pid")
	ballast := must(os.Create(filepath.Join(c.HostsDir(), "ballast")))(t)
	defer ballast.Close()
	var size int64
	// The host's cache gives way once, so the disk is filled until it stays so.
	for range 20 {
		var fs unix.Statfs_t
		check(t, unix.Fstatfs(int(ballast.Fd()), &fs))
		size += max(0, int64(fs.Bavail)*fs.Bsize-50<<20)
		check(t, unix.Fallocate(int(ballast.Fd()), 0, 0, size))
		time.Sleep(100 * time.Millisecond)
	}
	c.Stop()
	c.Start()
	wantOutput(t, c.Sandbox(box.ID), "cat /file /proc/$(cat /pid)/comm", "kept\nsleep")
}
