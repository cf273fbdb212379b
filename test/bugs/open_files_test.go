package bugs

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

// A restore copies the files that are open for writing. The disk has room for a new sandbox, but not for that and a pause.
func TestAResumeIsRefusedWhereItsOpenFilesDoNotFit(t *testing.T) {
	c := clustertest.StartOnSmallDisk(t, 4000, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "64MiB")
	ctx := t.Context()
	large, small := must(c.Create(ctx, "base"))(t), must(c.Create(ctx, "base"))(t)
	sh(t, large, "yes | head -c 700M >/db; sleep 999 3<>/db &>/dev/null &")
	must(c.Pause(ctx, client.Batch{Sandboxes: []*client.Sandbox{large, small}}))(t)
	ballast := must(os.Create(filepath.Join(c.HostsDir(), "ballast")))(t)
	defer ballast.Close()
	var size int64
	eventually(t, "the ballast has all but 2,200 MiB", func() bool {
		var fs syscall.Statfs_t
		check(t, syscall.Statfs(c.HostsDir(), &fs))
		size += max(int64(fs.Bavail)*fs.Bsize-2200<<20, 0)
		check(t, syscall.Fallocate(int(ballast.Fd()), 0, 0, size+1))
		return size > 1400<<20 && must(c.Status(ctx, false))(t).Hosts[0].Load.DiskFree < 2300<<20
	})
	if err := large.Resume(ctx); api.KindOf(err) != api.Refused {
		t.Errorf("the resume gave %v", err)
	}
	check(t, small.Resume(ctx))
}
