package gateway

import (
	"context"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
)

func TestWhatAHostDoesNotSoonDestroyGetsATombstone(t *testing.T) {
	for name, first := range map[string]func(context.Context, *api.HostBatch) (*api.HostOutcomes, error){
		"silent": func(ctx context.Context, _ *api.HostBatch) (*api.HostOutcomes, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
		"in use": func(_ context.Context, req *api.HostBatch) (*api.HostOutcomes, error) {
			return &api.HostOutcomes{Outcomes: allFailed(req.Ids, api.Errorf(api.Moved, "in use"))}, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			y, ctx := newYard(t), t.Context()
			box := must(y.save(&ledger.Snapshot{ID: "s"}).Fork(ctx, 2, client.Options{Host: "a"}))[0]
			a := y.hosts["a"]
			a.destroying.Store(new(func(ctx context.Context, req *api.HostBatch) (*api.HostOutcomes, error) {
				if req.IfIdle {
					return first(ctx, req)
				}
				if !y.record(box).Destroyed {
					t.Error("the host is told to end it, and it has no tombstone")
				}
				return a.each(ctx, req, func(s *ledger.Sandbox) ledger.Commit { return ledger.Commit{By: a.self, Delete: []ledger.Record{s}} })
			}))
			if err := box.Destroy(ctx); err != nil || y.record(box) != nil {
				t.Errorf("got %v, and the record %v", err, y.record(box))
			}
		})
	}
}
