package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/forkyard/forkyard/api"
)

// defaultKeep outlasts a preemption over a weekend.
const defaultKeep = 7 * 24 * time.Hour

// RenewRun implements Yard.
func (g *Gateway) RenewRun(ctx context.Context, req *api.RenewRunRequest) (*api.Renewal, error) {
	if req.Name == "" {
		return nil, invalid("a run needs a name")
	}
	if err := cmp.Or(checkLabels(map[string]string{api.LabelRun: req.Name}),
		checkDuration("lease", req.Lease, maxTTL), checkDuration("keep", req.Keep, maxTTL)); err != nil {
		return nil, err
	}
	keep := defaultKeep
	if req.Keep != nil {
		keep = req.Keep.AsDuration()
	}
	return &api.Renewal{}, g.ledger.RenewRun(ctx, req.Name, req.Lease.AsDuration(), keep)
}

// ForgetRun implements Yard.
func (g *Gateway) ForgetRun(ctx context.Context, req *api.GetRequest) (*api.Empty, error) {
	return &api.Empty{}, g.ledger.ForgetRun(ctx, req.Id)
}

// DeleteSnapshots implements Yard.
func (g *Gateway) DeleteSnapshots(ctx context.Context, req *api.DeleteSnapshotsRequest) (*api.DeleteSnapshotsResponse, error) {
	if len(req.Labels) == 0 {
		return nil, invalid("name the snapshots by label")
	}
	if err := checkLabels(req.Labels); err != nil {
		return nil, err
	}
	more, err := g.ledger.DeleteSnapshots(ctx, req.Labels)
	return &api.DeleteSnapshotsResponse{More: more}, err
}
