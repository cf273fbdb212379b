package janitor

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/bubble"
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

// leavingBucket goes away at the first write of a pack.
type leavingBucket struct{ *farSide }

func (b leavingBucket) Put(ctx context.Context, name string, data []byte) error {
	if !strings.HasPrefix(name, pack.Prefix) {
		return b.bucket.Put(ctx, name, data)
	}
	b.cut.Store(true)
	<-ctx.Done()
	return ctx.Err()
}

func TestACollectionThatHasSweptDoesNotWaitOutAnOutage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		etcd, store := kvtest.New(), newBucket()
		y := newYard(t, etcd, store)
		setUp := y.snapshot("setup", y.image, map[string][]byte{"own": noise(1, 40<<10), "build": noise(2, 400<<10)})
		task := y.snapshot("task", setUp, map[string][]byte{"build": nil})
		y.remove(setUp, y.snapshot("garbage", y.image, nil))

		j := newJanitor(t, etcd, leavingBucket{&farSide{bucket: store}})
		check(t, j.renew(y.ctx))
		ctx, cancel := context.WithTimeout(y.ctx, time.Minute)
		defer cancel()
		if res, err := j.Collect(ctx, nil); err != nil || res.DeletedPacks != 1 || !res.Unfinished {
			t.Fatalf("got %v, %v", res, err)
		}
		check(t, j.renew(y.ctx))
		y.settle()
		y.wantFile(task, "own", noise(1, 40<<10))
	})
}
