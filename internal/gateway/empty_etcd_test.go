package gateway

import (
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

func TestNoCallFindsNothingInAnEtcdThatHasJustLostItsData(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	y.save(&ledger.Snapshot{ID: "s"})
	if got := must(y.Yard.ListSnapshots(ctx, &api.ListRequest{})); len(got.Snapshots) != 1 {
		t.Fatalf("the control has %v", got)
	}
	var wipe kv.Txn
	for _, pair := range must(y.etcd.Txn(ctx, kv.Txn{Then: []kv.Op{kv.Prefix("fy/")}})).Replies[0].Pairs {
		wipe.Then = append(wipe.Then, kv.Delete(pair.Key))
	}
	must(y.etcd.Txn(ctx, wipe))
	if got, err := y.Yard.ListSnapshots(ctx, &api.ListRequest{}); api.KindOf(err) != api.Unavailable {
		t.Errorf("a listing gives %d snapshots, and %v", len(got.GetSnapshots()), err)
	}
}
