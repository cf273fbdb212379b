package gateway

import (
	"context"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/level"
)

// A replacement is a fork with ForkRequest.replaces (ledger/replace.go, journal/recover.md). The old sandbox's state may be nowhere
// else afterwards, so the new one is never given up, as another fork's children are.
type replacement struct {
	gateway *Gateway
	req     *api.ForkRequest
}

func (r replacement) check() error {
	switch req := r.req; {
	case r.gateway.ledger.Level() < level.Four:
		return api.Errorf(api.Incompatible, "recovering a sandbox needs `forkyard raise-level`")
	case req.Count != 1 || req.Spec != nil || len(req.Labels) > 0 || len(req.Grafts) > 0 || req.Ttl != nil || req.OwnKey:
		return invalid("a fork that replaces a sandbox makes one, and inherits everything")
	default:
		return checkID("sandbox", req.GetReplaces().Sandbox)
	}
}

func reachesOutside(spec *api.Spec) bool {
	return spec.GetNetwork().GetOpen() || len(spec.GetNetwork().GetAllow()) > 0 || len(spec.GetServices()) > 0
}

// mustHaveEnded reports whether others could notice that old runs beside its heir.
func (r replacement) mustHaveEnded(old *ledger.Sandbox) bool {
	return reachesOutside(old.Spec) || r.req.GetReplaces().Forwarded
}

// source is Gateway.source for it.
func (r replacement) source(ctx context.Context) (source, error) {
	g, asked := r.gateway, r.req.GetReplaces()
	if err := g.awaitVouched(ctx); err != nil {
		return source{}, err
	}
	old, owner, err := g.read(ctx, asked.Sandbox)
	switch {
	case err != nil:
		return source{}, err
	case old.Destroyed:
		return source{}, orNotFound(ledger.ErrNotFound, "sandbox", old.ID)
	case old.WentBack():
		return source{}, old.Lost("etcd was restored from a backup, which may lack its latest saves")
	case asked.Generation != 0 && asked.Generation != old.Generation:
		return source{}, old.Check(asked.Generation)
	case asked.ToReplay && r.mustHaveEnded(old):
		return source{}, invalid("sandbox %s has a network, a service or a forwarded port, so its calls must not run twice; recover it without a replay", old.ID)
	case old.Paused() && old.OnHold:
		return source{}, errHeld(old.ID)
	case owner.State == ledger.Dead && old.Failed == nil && r.mustHaveEnded(old):
		_, err := g.hostOf(old, owner)
		return source{}, err
	}
	if err := r.checkNotHeld(ctx, old, owner); err != nil {
		return source{}, err
	}
	w := wish{parent: old.Parent, source: old.ID, packs: ownPacks(old.Root), needs: old.Needs, host: r.req.Host}
	if !old.Paused() && (owner.State != ledger.Live || isLate(g.members, owner)) {
		if owner.State != ledger.Fenced && !hasSuccessor(g, owner) {
			w.avoid = []string{owner.Name}
		}
		if target, ok := g.failoverTarget(old); ok && target.ID != owner.ID { // so that siblings share their memory again
			w.home, w.fresh = target.ID, true
		}
	}
	return source{old, old.Spec, old.Labels, w}, nil
}

// checkNotHeld fails if a hold has yet to pause old. Below level 5 it goes by a host that answers at once, as a recovery is for one that does not.
func (r replacement) checkNotHeld(ctx context.Context, old *ledger.Sandbox, owner ledger.Status) error {
	recorded := ledger.Holds{Ledger: r.gateway.ledger}.Recorded()
	if old.Paused() || !recorded && (owner.State != ledger.Live || isLate(r.gateway.members, owner)) {
		return nil
	}
	if !recorded {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, slowAnswer)
		defer cancel()
	}
	held, err := holds{r.gateway}.pending(ctx, []*ledger.Sandbox{old})
	switch {
	case held[old.ID]:
		return errHeld(old.ID)
	case recorded:
		return err
	}
	return nil
}

func hasSuccessor(g *Gateway, host ledger.Status) bool {
	newest, live := g.peerNamed(host.Name)
	return live && newest.id != host.ID
}

// endIfNeeded comes once there is room for the heir. It has a host that answers end the old sandbox, and then fails with ErrConflict.
func (r replacement) endIfNeeded(ctx context.Context, old *ledger.Sandbox) error {
	if !r.mustHaveEnded(old) || old.Paused() || old.Failed != nil {
		return nil
	}
	owner, err := r.gateway.members.Owner(ctx, old)
	if err != nil || owner.State == ledger.Fenced {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, reserveTimeout)
	defer cancel()
	err = r.gateway.peer(owner).do(ctx, func(ctx context.Context, p *peer) error {
		_, err := p.host.Destroy(ctx, &api.HostBatch{Ids: []string{old.ID}, GivesUp: true, Generations: map[string]uint64{old.ID: old.Generation}})
		return err
	})
	if err != nil {
		return api.Errorf(api.Unavailable, "sandbox %s can reach the outside, so it is recovered only once host %s has ended it, or is fenced: %v", old.ID, owner.Name, err)
	}
	return ledger.ErrConflict
}

// tellHost spares a host that answers the wait for the janitor, which tells it of the tombstone too.
func (r replacement) tellHost(ctx context.Context, old *ledger.Sandbox) {
	g := r.gateway
	g.routes.Invalidate(old.ID)
	owner, _ := g.members.Get(old.Incarnation)
	if owner.State != ledger.Live || isLate(g.members, owner) {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reserveTimeout)
	go func() {
		defer cancel()
		_, _ = g.peer(owner).host.Destroy(ctx, &api.HostBatch{Ids: []string{old.ID}})
	}()
}

// keepsHeir reports whether a fork is answered although its start has failed. The heir's first call then says why.
func keepsHeir(req *api.ForkRequest, err error) bool {
	return req.GetReplaces() != nil && api.KindOf(err) != api.Unavailable
}
