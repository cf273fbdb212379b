package janitor

import (
	"context"
	"syscall"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
)

// brimming takes only empty objects once it is full.
type brimming struct {
	*bucket
	full bool
}

func (b *brimming) Put(ctx context.Context, name string, data []byte) error {
	if b.full && len(data) > 0 {
		return syscall.ENOSPC
	}
	return b.bucket.Put(ctx, name, data)
}

// OW-9.
func TestAFullStoreCanBeTakenOver(t *testing.T) {
	memory, store := kvtest.New(), &brimming{bucket: newBucket()}
	etcd := kvtest.NewSwappable(memory)
	y := newYard(t, etcd, store)
	backup := memory.Backup()
	y.settle()
	etcd.Store(backup)
	store.full = true
	_, err := y.Fsck(y.ctx, &api.FsckRequest{TakeOver: true})
	check(t, err)
}
