package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// Most of a failover is silence and rule 5's wait. So that no more is then spent on the
// store, a sandbox's failover target fetches its saved state during the wait. This is all advice: nothing is claimed or run.

// proofTimeout is how long a host has to show that it can take a lost sandbox, if there is another to ask.
const proofTimeout = 500 * time.Millisecond

// failoverWait is the least that a sandbox's callers have waited when its dead host is fenced.
var failoverWait = ledger.ShortTerm + ledger.RenewInterval + ledger.FenceDelay(ledger.ShortTerm)

// failoverTarget returns the host that a sandbox should go to once its own has died.
// Gateways agree on it without talking, and it is the same for siblings.
func (g *Gateway) failoverTarget(s *ledger.Sandbox) (target ledger.Status, ok bool) {
	if s.Failed != nil || s.Destroyed {
		return target, false
	}
	hosts, _ := g.candidates(wish{needs: s.Needs}) // without any there is no failover target
	var best string
	for _, host := range g.preferLarge(without(hosts, g.placer.isCrowded), s.Spec.GetLimits()) {
		if score := ledger.DeriveID(cmp.Or(s.Parent, s.ID), string(host.ID)); score > best {
			target, best = host, score
		}
	}
	return target, best != ""
}

// sendAhead has the failover target of a sandbox whose host is dead fetch its saved state, until that
// host is fenced. From then on the sandbox reads for itself, and the two would want the same bytes twice.
func (g *Gateway) sendAhead(s *ledger.Sandbox, dead ledger.Status) {
	digest := s.Root.Digest()
	if _, sent := g.sentAhead.LoadOrStore(digest, true); sent {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer g.sentAhead.Delete(digest)
		defer cancel()
		g.awaitFence(ctx, dead)
	}()
	if target, ok := g.failoverTarget(s); ok {
		go func() { _, _ = g.peer(target).host.Fetch(ctx, &api.FetchRequest{Id: s.ID, Data: true}) }()
	}
}

// canTake reports whether p soon shows that it could start s. A host that is cut off from us or from the store
// looks live and idle, and a resume that is sent there cannot be taken back.
func (p *peer) canTake(ctx context.Context, s *ledger.Sandbox) bool {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	_, err := p.host.Fetch(ctx, &api.FetchRequest{Id: s.ID})
	return api.KindOf(err) != api.Unavailable // the resume reports anything else
}
