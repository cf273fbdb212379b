package janitor

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/pack"
)

type watchedDeletions struct {
	*bucket
	before func()
}

func (s *watchedDeletions) Delete(ctx context.Context, name string) error {
	if strings.HasPrefix(name, pack.Prefix) {
		s.before()
	}
	return s.bucket.Delete(ctx, name)
}

// OPR-5: a sweep that was under way went on after `gc --hold` had returned.
func TestNothingIsDeletedOnceAHoldHasReturned(t *testing.T) {
	store := &watchedDeletions{bucket: newBucket()}
	y := newYard(t, kvtest.New(), store)
	for i := range 4 * storeCalls {
		y.remove(y.snapshot(fmt.Sprint("garbage-", i), nil, nil))
	}
	listed := make(chan int, 1)
	store.before = sync.OnceFunc(func() {
		check(t, y.ledger.HoldCollection(y.ctx, true, ""))
		go func() {
			_, _ = y.Collect(y.ctx, &api.CollectRequest{Hold: true})
			listed <- len(store.names(pack.Prefix))
		}()
		time.Sleep(recheckInterval + 100*time.Millisecond) // a slow deletion
	})
	_, _ = y.Collect(y.ctx, nil)
	if before, now := <-listed, len(store.names(pack.Prefix)); now != before || now < storeCalls {
		t.Errorf("%d packs were listed under the hold, and %d are left", before, now)
	}
}

// OPR-8: any bucket that answered let snapshots' times to live run.
func TestNoSnapshotExpiresWhileTheStoreIsTheWrongOne(t *testing.T) {
	etcd := kvtest.New()
	y := newYard(t, etcd, newBucket())
	must(y.Collect(y.ctx, nil)) // which marks the store
	y.save(&ledger.Snapshot{ID: "mortal", Created: time.Now(), Expires: time.Now().Add(time.Millisecond)}, nil, nil)
	check(t, y.ledger.Retire(y.ctx, y.host.ID))
	mistyped := newJanitor(t, etcd, newBucket())
	check(t, mistyped.renew(y.ctx))
	check(t, mistyped.members.Refresh(y.ctx))
	check(t, mistyped.noteRefusals(y.ctx))
	if mistyped.storeServes(y.ctx) || mistyped.refusals.storeAway.Since(time.Now().Add(-time.Second)) == 0 {
		t.Error("the time counts")
	}
}
