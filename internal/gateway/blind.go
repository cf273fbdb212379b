package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// While etcd is away, calls to running sandboxes go on, by routes that the hosts themselves give. A route is only ever
// advice: a host answers for a sandbox only if it has it, and only within its term (rule 5).

const (
	// blindAfter is how long etcd is silent before hosts are asked. They are asked again every surveyEvery.
	blindAfter  = 3 * time.Second / 2
	surveyEvery = 2 * time.Second
)

// surveyHosts keeps the routes up to date while etcd is silent.
func (g *Gateway) surveyHosts(ctx context.Context) {
	for sleep(ctx, pingInterval) == nil {
		if g.ledger.Silence() < blindAfter {
			continue
		}
		var all sync.WaitGroup
		for _, s := range g.lastSeenHosts() {
			if s.State == ledger.Live {
				all.Go(func() { g.survey(ctx, g.peer(s)) })
			}
		}
		_ = sleep(ctx, surveyEvery) // the loop asks
		all.Wait()
	}
}

func (g *Gateway) survey(ctx context.Context, p *peer) {
	ctx, cancel := context.WithTimeout(ctx, lostAfter)
	defer cancel()
	res, err := p.host.ListRunning(ctx, &api.Empty{})
	if err != nil || res.Incarnation != string(p.id) {
		// Nobody will tell us that it has died. Its callers are better off with a gateway that can know.
		if g.ledger.Silence() > lostAfter {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.buryLocked(p)
		}
		return
	}
	for _, id := range res.Ids {
		if known, _ := g.routes.GetIfPresent(id); known != p {
			g.routes.Set(id, p)
			g.watcher.Wake(id)
		}
	}
}

// locateUnlessRouted is locate for a call that needs etcd only for lack of a route. It gives up if a host says
// meanwhile that it has the sandbox, and then returns no record; or if the call's spell ends, when it fails.
func (g *Gateway) locateUnlessRouted(ctx context.Context, id string) (*ledger.Sandbox, *peer, error) {
	reading, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(pingInterval, func() {
		defer cancel()
		for g.blindRoute(id) == nil && checkSpell(ctx) == nil && sleep(reading, pingInterval/2) == nil {
		}
	}).Stop()
	record, owner, err := g.locate(reading, id)
	if err == nil || reading.Err() == nil || ctx.Err() != nil {
		return record, owner, err
	}
	if g.blindRoute(id) != nil {
		return nil, nil, nil
	}
	return nil, nil, checkSpell(ctx)
}

// blindRoute returns the host of a sandbox if that is known, and etcd is silent.
func (g *Gateway) blindRoute(id string) *peer {
	if p, ok := g.routes.GetIfPresent(id); ok && p.alive() == nil && g.ledger.Silence() >= blindAfter {
		return p
	}
	return nil
}
