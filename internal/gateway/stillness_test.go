package gateway

import (
	"context"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

func (y *yard) standStill() {
	s := &y.gateway.stillness
	s.mu.Lock()
	defer s.mu.Unlock()
	s.checked -= ledger.KeyMemory
}

// CO-1: the try's key has been forgotten, so nothing in etcd would stop it.
func TestAGatewayThatHasStoodStillDropsItsTries(t *testing.T) {
	y, ctx := newYard(t), t.Context()
	req := &api.BatchRequest{Key: "key", Labels: map[string]string{"run": "r"}}
	box := must(y.save(&ledger.Snapshot{ID: "s", Labels: req.Labels}).Fork(ctx, 1))[0]
	untouched := func(where string) {
		if record := y.record(box); record == nil || record.Destroyed || record.Paused() {
			t.Fatalf("a try that has waited in %s has left %v", where, record)
		}
	}
	list := func(ctx context.Context, labels map[string]string, page string, limit int) ([]*ledger.Sandbox, string, error) {
		defer y.standStill()
		return y.ledger.ListSandboxes(ctx, labels, page, limit)
	}
	for kind, act := range map[string]round{destroying: y.gateway.destroyRound, pausing: y.gateway.pauseRound} {
		_ = y.gateway.runBatch(ctx, req, list, act, kind, func(*api.Progress) error { return nil })
		untouched("a handler")
	}

	y.standStill()
	if _, err := y.Yard.DeleteSnapshot(ctx, &api.GetRequest{Id: "s", Key: "key"}); api.KindOf(err) != api.Unavailable {
		t.Errorf("a try that has waited in a socket gives %v", err)
	}
	must(y.ledger.GetSnapshot(ctx, "s"))

	s := &y.gateway.stillness
	s.mu.Lock()
	s.emptied = 0
	s.mu.Unlock()
	must(0, box.Destroy(ctx))
}
