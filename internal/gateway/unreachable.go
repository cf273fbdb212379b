package gateway

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

func (g *Gateway) ping(ctx context.Context, host ledger.Status) error {
	ctx, cancel := context.WithTimeout(ctx, lostAfter)
	defer cancel()
	return g.dialer.Ping(ctx, host.Address)
}

// pingUntilReached follows up a ping that has failed, for as long as the host renews. That host cannot know of it, so the gateway reports it.
func (g *Gateway) pingUntilReached(ctx context.Context, host ledger.Status) {
	if _, followed := g.unreached.LoadOrStore(host.ID, ""); followed {
		return
	}
	defer g.unreached.Delete(host.ID)
	for began := time.Now(); sleep(ctx, time.Second) == nil; {
		err := g.ping(ctx, host)
		if now, _ := g.members.Get(host.ID); err == nil || now.State != ledger.Live {
			return
		}
		if time.Since(began) >= lostAfter {
			g.unreached.Store(host.ID, fmt.Sprintf("the gateway cannot reach it at %s: %v", host.Address, err))
		}
	}
}

// loadOf is what a host has last reported, with any problem of reaching it.
func (g *Gateway) loadOf(host ledger.Status) *api.Load {
	problem, _ := g.unreached.Load(host.ID)
	if problem == nil || problem == "" {
		return host.Load
	}
	load := proto.CloneOf(cmp.Or(host.Load, new(api.Load)))
	load.Problems = append(load.Problems, problem.(string))
	return load
}
