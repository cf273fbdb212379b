package janitor

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// slowListing is a store of which each listing of packs takes some minutes.
type slowListing struct {
	blob.Store
	minutesPass func()
}

func (s *slowListing) List(ctx context.Context, prefix string, fn func(blob.Info) error) error {
	if s.minutesPass != nil && strings.HasPrefix(prefix, pack.Prefix) {
		s.minutesPass()
	}
	return s.Store.List(ctx, prefix, fn)
}

func TestFsckOutlastsEtcdsHistory(t *testing.T) {
	etcd, store := kvtest.New(), &slowListing{Store: newBucket()}
	y := newYard(t, etcd, store)
	y.colleagues(etcd)
	y.snapshot("task", y.image, map[string][]byte{"own": noise(2, 40<<10)})
	store.minutesPass = func() {
		minutely := &history{ledger: y.ledger}
		for range historyKept + 1 {
			if err := errors.Join(y.ledger.Renew(y.ctx, y.host, nil), minutely.step(y.ctx)); err != nil {
				t.Error(err)
			}
		}
	}
	y.partBytes = 1 << 40
	must(y.Fsck(y.ctx, new(api.FsckRequest))) // the control: one janitor alone
	y.partBytes = 1
	if _, err := y.Fsck(y.ctx, new(api.FsckRequest)); err != nil {
		t.Errorf("dealt out among janitors: %v", err)
	}
}
