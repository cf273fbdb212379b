package gateway

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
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
	answer, err := g.once(ctx, "renew run", req.Name, req.Key, false, func(once string) (*api.Answer, error) {
		renewal, err := g.ledger.RenewRun(ctx, req.Name, req.Lease.AsDuration(), keep, req.Last, once)
		return &api.Answer{Renewal: renewal}, err
	})
	return answer.GetRenewal(), err
}

// ForgetRun implements Yard.
func (g *Gateway) ForgetRun(ctx context.Context, req *api.GetRequest) (*api.Empty, error) {
	return g.onceDone(ctx, "forget run", req.Id, req.Key, func(once string) error { return g.ledger.ForgetRun(ctx, req.Id, once) })
}

// DeleteSnapshots implements Yard.
func (g *Gateway) DeleteSnapshots(ctx context.Context, req *api.DeleteSnapshotsRequest) (*api.DeleteSnapshotsResponse, error) {
	if len(req.Labels) == 0 {
		return nil, invalid("name the snapshots by label")
	}
	if err := cmp.Or(checkNeededKey(ctx, g.ledger.Level(), req.Key), checkLabels(req.Labels)); err != nil {
		return nil, err
	}
	more, err := g.ledger.DeleteSnapshots(ctx, req.Labels, ledger.Once("delete snapshots", fmt.Sprintf("%q", req.Labels), req.Key))
	return &api.DeleteSnapshotsResponse{More: more}, err
}
