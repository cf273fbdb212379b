package janitor

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// fullEtcd refuses a transaction that has a put in either branch, as etcd does at its quota.
type fullEtcd struct {
	kv.Store
	compacted atomic.Int64
}

func hasPut(txn kv.Txn) bool {
	return slices.ContainsFunc(slices.Concat(txn.Then, txn.Else), func(op kv.Op) bool { return op.Kind == kv.KindPut || op.Kind == kv.KindTxn && hasPut(*op.Txn) })
}

func (f *fullEtcd) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	if hasPut(txn) {
		return kv.Result{}, errors.New("database space exceeded")
	}
	return f.Store.Txn(ctx, txn)
}

func (f *fullEtcd) Space(context.Context) (kv.Space, error) { return kv.Space{Spent: true}, nil }

func (f *fullEtcd) Compact(_ context.Context, rev int64) error {
	f.compacted.Store(max(rev, f.compacted.Load()))
	return nil
}

func TestAJanitorThatStartsBesideAFullEtcdCompactsIt(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		etcd, began := &fullEtcd{Store: s.etcd}, must(s.ledger.Revision(t.Context()))
		go newJanitor(t, etcd, s.bucket).Run(t.Context())
		time.Sleep((historyKept + 1) * historyInterval)
		if rev := etcd.compacted.Load(); rev < began {
			t.Errorf("it has compacted up to revision %d of %d", rev, began)
		}
	})
}
