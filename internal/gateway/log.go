package gateway

import (
	"context"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// GetLog implements Yard. A running sandbox's log is on its host. Any host can read a saved one.
func (g *Gateway) GetLog(ctx context.Context, req *api.GetRequest) (*api.CommandLog, error) {
	if err := checkID("sandbox", req.Id); err != nil {
		return nil, err
	}
	log, err := g.presentLog(ctx, req)
	if api.KindOf(err) == api.NotFound {
		return g.pastLog(ctx, req)
	}
	return log, err
}

func (g *Gateway) presentLog(ctx context.Context, req *api.GetRequest) (log *api.CommandLog, err error) {
	record, owner, err := g.read(ctx, req.Id)
	switch {
	case api.KindOf(err) == api.NotFound: // it may be a snapshot
	case err != nil:
		return nil, err
	case record.Destroyed:
		return nil, orNotFound(ledger.ErrNotFound, "sandbox", req.Id)
	case owner.State == ledger.Live:
		err = g.peer(owner).do(ctx, func(ctx context.Context, p *peer) error {
			log, err = p.host.GetLog(ctx, req)
			return err
		})
		if api.KindOf(err) != api.Moved {
			return log, err
		}
	}

	hosts, err := g.place(ctx, wish{})
	if err != nil {
		return nil, err
	}
	host, _ := hosts.offer()
	err = g.peer(host).do(ctx, func(ctx context.Context, p *peer) error {
		log, err = p.host.GetSavedLog(ctx, req)
		return err
	})
	return log, err
}
