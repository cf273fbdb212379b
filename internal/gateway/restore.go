package gateway

import (
	"context"
	"slices"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// DeclareRestore implements Yard.
func (g *Gateway) DeclareRestore(ctx context.Context, req *api.DeclareRestoreRequest) (*api.Empty, error) {
	return g.onceDone(ctx, "declare restore", "", req.Key, func(once string) error {
		if !req.Force {
			if err := g.refuseWhileSandboxesRun(ctx); err != nil {
				return err
			}
		}
		return g.ledger.Guard.DeclareRestore(ctx, once)
	})
}

// refuseWhileSandboxesRun keeps a repeated or mistaken declaration from ending the sandboxes of a healthy cluster. Hosts that etcd lists
// only because they were in its backup do not count, as they have never been seen to renew here.
func (g *Gateway) refuseWhileSandboxesRun(ctx context.Context) error {
	hosts, err := g.hosts(ctx, "")
	if err != nil {
		return err
	}
	hosts = slices.DeleteFunc(hosts, func(s ledger.Status) bool {
		return s.State != ledger.Live && !s.Suspected || !g.inherited.mayCall(s.ID)
	})
	// A sandbox may have started since its host last renewed. A host that does not answer keeps the load that it last reported.
	_ = g.eachHost(ctx, hosts, func(ctx context.Context, i int, p *peer) error {
		ctx, cancel := context.WithTimeout(ctx, loadTimeout)
		defer cancel()
		load, err := p.host.GetLoad(ctx, &api.Empty{})
		if err == nil {
			hosts[i].Load = load
		}
		return err
	})
	var running uint32
	for _, s := range hosts {
		running += s.Load.GetResident() + s.Load.GetParked()
	}
	if running > 0 {
		return invalid("hosts are running %d sandboxes, which would lose what they have not saved. If this restore has been declared already, "+
			"run `forkyard fsck` without --restored. If they have run since before etcd was restored, add --force", running)
	}
	return nil
}
