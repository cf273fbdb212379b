package janitor

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// busyBucket lets something happen whenever a pack is written through it.
type busyBucket struct {
	*bucket
	onPack func()
}

func (b busyBucket) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, pack.Prefix) {
		b.onPack()
	}
	return b.bucket.Put(ctx, name, data)
}

// A sandbox goes on running on the packs that it started from, so each of its snapshots is as scattered as the last.
func TestACollectionDoesNotChaseARunningChain(t *testing.T) {
	etcd, store := kvtest.New(), newBucket()
	y := newYard(t, etcd, store)
	tip := ledger.Record(y.image)
	for i := range 2 * scatteredPacks {
		tip = y.snapshot(fmt.Sprint(i), tip, map[string][]byte{fmt.Sprint(i): noise(uint64(i+1), 20<<10)})
	}
	running := &ledger.Sandbox{Incarnation: y.host.ID}
	_, _, err := y.ledger.Fork(y.ctx, "key", tip, []*ledger.Sandbox{running})
	check(t, err)

	written := 0
	j := newJanitor(t, etcd, busyBucket{store, func() {
		written++
		y.snapshot(fmt.Sprint("later", written), running, nil)
	}})
	check(t, j.renew(y.ctx))
	must(j.Collect(y.ctx, nil))
	if packs := ledger.RootOf(must(y.ledger.Reread(y.ctx, tip))).Packs; written > 2 || len(packs) > 4 {
		t.Errorf("%d packs were written, where the image and the chain need one each; the tip is in %d", written, len(packs))
	}
}
