package janitor

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// lateStore answers no listing until it is back.
type lateStore struct {
	*bucket
	back atomic.Bool
}

func (l *lateStore) List(ctx context.Context, prefix string, fn func(blob.Info) error) error {
	if !l.back.Load() {
		return context.DeadlineExceeded
	}
	return l.bucket.List(ctx, prefix, fn)
}

func TestAJanitorVouchesForEtcdOnlyOnceItHasSeenTheStore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store := &lateStore{bucket: newBucket()}
		j := newJanitor(t, kvtest.New(), store)
		members := must(j.ledger.WatchMembers(t.Context()))
		go j.Run(t.Context())
		t.Cleanup(func() { time.Sleep(time.Minute) })
		if time.Sleep(2 * ledger.ShortTerm); members.Vouched() {
			t.Error("it cannot know of a restore, and vouches")
		}
		store.back.Store(true)
		if time.Sleep(2 * probeInterval); !members.Vouched() {
			t.Error("it does not vouch with the store back")
		}
	})
}
