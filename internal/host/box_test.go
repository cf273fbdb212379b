package host

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// rejecting is an etcd that can be made to reject every batch of changes.
type rejecting struct {
	kv.Store
	on atomic.Bool
}

func (r *rejecting) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	if r.on.Load() && txn.Then[0].Kind == kv.KindTxn {
		return kv.Result{}, kv.ErrRejected
	}
	return r.Store.Txn(ctx, txn)
}

// SG-1.
func TestALossThatEtcdRejectsEndsOnlyItsSandbox(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, etcd := t.Context(), &rejecting{Store: kvtest.New()}
	records, err := ledger.OpenStore(ctx, etcd)
	check(err)
	defer records.Close()
	h := &Host{ledger: records}
	h.life, h.die = context.WithCancelCause(ctx)
	h.self, err = records.Register(ctx, ledger.Member{Name: "a", Role: ledger.Host})
	check(err)
	upload, err := records.Uploads.OpenUpload(ctx, h.self)
	check(err)
	id := pack.ID{Upload: upload}
	image := &ledger.Image{Name: "base", Root: snapshot.Root{Manifest: pack.Ref{Location: pack.Location{Pack: id, Length: 1}}, Packs: []pack.ID{id}}}
	check(h.commit(ledger.Commit{Upload: upload, Put: []ledger.Record{image}}))
	children, _, err := records.Fork(ctx, "key", image, []*ledger.Sandbox{{Incarnation: h.self.ID}})
	check(err)

	b := &box{id: children[0].ID, record: children[0]}
	etcd.on.Store(true)
	h.failLocked(b, api.Errorf(api.SandboxLost, "it has crashed"))
	check(context.Cause(h.life))
	check(h.rereadLocked(b))
	if err := h.ownLocked(b); api.KindOf(err) != api.SandboxLost {
		t.Errorf("a start in the same generation gives %v", err)
	}
}
