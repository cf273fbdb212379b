package bugs

import (
	"context"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/test/clustertest"
)

// OP-12
func TestReadingAFileWhosePackIsMissingIsCorrupt(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB")
	ctx := t.Context()
	box := must(c.Create(ctx, "base"))(t)
	sh(t, box, "mkdir /dir; head -c 40M /dev/urandom >/dir/state; ln -s /moved/state /link")
	before := packsOf(t, c)
	check(t, box.Pause(ctx))
	packs := slices.DeleteFunc(packsOf(t, c), func(path string) bool { return slices.Contains(before, path) })
	check(t, c.Evict(ctx, ""))
	check(t, os.Remove(packs[len(packs)/2]))
	sh(t, box, "mv /dir /moved")
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for _, path := range []string{"/moved/state", "/link"} {
		if err := box.Download(ctx, path, io.Discard); api.KindOf(err) != api.Corrupt {
			t.Errorf("reading %s gave %v", path, err)
		}
	}
}
