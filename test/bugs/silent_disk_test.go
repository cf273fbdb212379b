//go:build known

package bugs

import (
	"context"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/test/clustertest"
)

// DIS-7
func TestACallIsDecidedWhileItsHostsDiskIsSilent(t *testing.T) {
	const freeze, thaw = 0xc0045877, 0xc0045878 // FIFREEZE, FITHAW
	c := clustertest.StartOnSmallDisk(t, 4000, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB", "--wedged-after", "8s")
	box := must(c.Create(t.Context(), "base"))(t)
	sh(t, box, "head -c 64M /dev/urandom >/file")
	disk := must(os.Open(c.HostsDir()))(t)
	defer disk.Close()
	check(t, unix.IoctlSetInt(int(disk.Fd()), freeze, 0))
	defer func() { check(t, unix.IoctlSetInt(int(disk.Fd()), thaw, 0)) }()

	// The host is unfit after 30 s, and --wedged-after and its lease would follow that.
	ctx, cancel := context.WithTimeout(t.Context(), 70*time.Second)
	defer cancel()
	_, err := box.Snapshot(ctx) // the freeze does not stop the sandbox's own writes, which go through a loop device
	if ctx.Err() != nil {
		t.Fatal("it has no answer")
	}
	if api.KindOf(err) != api.SandboxLost {
		t.Fatalf("it gave %v", err)
	}
}
