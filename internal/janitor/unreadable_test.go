package janitor

import (
	"context"
	"io/fs"
	"strings"
	"syscall"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// badSectors is a store that cannot read one of its objects.
type badSectors struct {
	*bucket
	name string
}

func (b *badSectors) Get(ctx context.Context, name string, off, n int64) ([]byte, error) {
	if name == b.name {
		return nil, &fs.PathError{Op: "read", Path: name, Err: syscall.EIO}
	}
	return b.bucket.Get(ctx, name, off, n)
}

func TestFsckListsAPackThatTheDiskCannotRead(t *testing.T) {
	store := &badSectors{bucket: newBucket()}
	y := newYard(t, kvtest.New(), store)
	store.name = y.snapshot("a", y.image, map[string][]byte{"a": noise(1, 9000)}).Root.Manifest.Pack.String()
	res := must(y.Fsck(y.ctx, new(api.FsckRequest)))
	if len(res.Damaged) == 0 || !strings.Contains(strings.Join(res.Damaged, "\n"), store.name) {
		t.Fatal(res)
	}
}
