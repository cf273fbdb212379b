package janitor

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// farSide is a store that stops answering once it is cut off.
type farSide struct {
	*bucket
	cut atomic.Bool
}

func (f *farSide) Get(ctx context.Context, name string, off, n int64) ([]byte, error) {
	if f.cut.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return f.bucket.Get(ctx, name, off, n)
}

func (f *farSide) List(ctx context.Context, prefix string, fn func(blob.Info) error) error {
	if f.cut.Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	return f.bucket.List(ctx, prefix, fn)
}

func TestAJanitorWithoutTheStoreLeavesItsTasksToAnother(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		etcd, store := kvtest.New(), newBucket()
		y, far := newYard(t, etcd, store), &farSide{bucket: store}
		garbage := y.snapshot("garbage", y.image, map[string][]byte{"file": noise(1, 10<<10)})
		for name, store := range map[string]blob.Store{"first": far, "second": store} {
			j := newJanitor(t, etcd, store)
			j.config.Self.Name = name
			go j.Run(t.Context())
		}
		time.Sleep(time.Minute)
		far.cut.Store(true)
		y.remove(garbage)
		time.Sleep(2 * time.Minute)
		for _, id := range garbage.Root.Packs {
			if id != y.image.Root.Packs[0] && store.has(id) {
				t.Errorf("%v is still there", id)
			}
		}
	})
}

// A host knows whether the store has kept an owner waiting. That a janitor cannot reach it says nothing of that.
func TestLivesEndWhileTheJanitorCannotReachTheStore(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		far := &farSide{bucket: s.bucket}
		go newJanitor(t, s.etcd, far).Run(t.Context())
		time.Sleep(3 * time.Second)
		left := s.mortals("key")
		far.cut.Store(true)
		if time.Sleep(testLife + 10*time.Second); left() != 0 {
			t.Errorf("%d have outlived their time", left())
		}
	})
}
