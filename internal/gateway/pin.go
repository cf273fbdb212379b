package gateway

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// A loss or a rollback takes a sandbox's keys with it, so only a generation stops a late try then. A call by id alone
// has none. So its first try notes the sandbox's under the call's key, and every try carries that (rule 14).

// pinTimeout is how long a call waits for etcd, which a running sandbox must do without.
const pinTimeout = time.Second

// pin gives target its call's generation, unless it has one, or etcd is silent.
func (g *Gateway) pin(ctx context.Context, target *api.Target) {
	g.pinWith(ctx, target, g.generationOf)
}

// pinEarly is for a call that is pinned again just before it reaches a host. Each try at a held sandbox would cost etcd a read and a write.
func (g guest) pinEarly(ctx context.Context, target *api.Target) {
	if (waiter{records: g.watcher, target: target}).knownHold() == nil {
		g.pin(ctx, target)
	}
}

// pinOwnKey is pin for a command whose key a user has chosen. That is meant to run anew once the command has been undone,
// so only a ticket can tell a new call from a delayed retry.
func (g *Gateway) pinOwnKey(ctx context.Context, target *api.Target) (refusal error) {
	if attemptOf(ctx) == nil {
		return nil
	}
	g.pinWith(ctx, target, func(ctx context.Context, target *api.Target) uint64 {
		record, err := g.ledger.GetSandbox(ctx, target.Sandbox)
		if err != nil {
			return 0
		}
		if record.Generation > 1 {
			refusal = g.tickets.checkAfter(ctx, record)
		}
		return record.Generation
	})
	return refusal
}

func (g *Gateway) pinWith(ctx context.Context, target *api.Target, generationOf func(context.Context, *api.Target) uint64) {
	if checkTarget(target) != nil || target.Generation != 0 || target.Key == "" {
		return
	}
	if failed := g.pinFailed.Load(); failed != nil && g.ledger.Silence() > time.Since(*failed) {
		return
	}
	asking, cancel := context.WithTimeout(ctx, pinTimeout)
	defer cancel()
	target.Generation = generationOf(asking, target)
	if target.Generation == 0 && asking.Err() != nil && ctx.Err() == nil {
		g.pinFailed.Store(new(time.Now()))
	}
}

// generationOf is zero if it cannot be had. The call itself then finds out why.
func (g *Gateway) generationOf(ctx context.Context, target *api.Target) uint64 {
	record, err := g.ledger.GetSandbox(ctx, target.Sandbox)
	if err != nil {
		return 0
	}
	var first *api.Answer
	if once := ledger.OnceFor("generation", target); g.ledger.Space.CheckSpace() == nil {
		first, err = g.ledger.Keys.Settle(ctx, once, &api.Answer{Generation: record.Generation})
	} else {
		first, err = g.ledger.Keys.AnswerOf(ctx, once)
	}
	if err != nil {
		return 0
	}
	return first.GetGeneration()
}

// change is ask for a call that changes a sandbox.
func (g guest) change(ctx context.Context, target *api.Target, call func(context.Context, *peer) (*api.GuestResponse, error)) (*api.GuestResponse, error) {
	g.pinEarly(ctx, target)
	return ask(ctx, g.Gateway, target, func(ctx context.Context, p *peer) (*api.GuestResponse, error) {
		g.pin(ctx, target) // etcd may be back
		return call(ctx, p)
	})
}

// rollbackByID is pinned only once it has failed, as one that succeeds spends its key. Until then it follows any other that overtakes it.
func (g *Gateway) rollbackByID(ctx context.Context, p *peer, req *api.RollbackRequest) (res *api.GuestResponse, lost error) {
	for try := proto.CloneOf(req); ; {
		record, err := g.ledger.GetSandbox(ctx, req.Target.Sandbox)
		if err != nil {
			return nil, orNotFound(err, "sandbox", req.Target.Sandbox)
		}
		if record.RolledBackBy(req.Target.Key) {
			return p.host.Rollback(ctx, req)
		}
		pinned, err := g.ledger.Keys.AnswerOf(ctx, ledger.OnceFor("generation", req.Target))
		if err != nil {
			return nil, err
		}
		generation := cmp.Or(pinned.GetGeneration(), record.Generation)
		if lost != nil && generation == try.Target.Generation {
			return nil, lost
		}
		try.Target.Generation = generation
		if res, lost = p.host.Rollback(ctx, try); api.KindOf(lost) != api.SandboxLost {
			return res, lost
		}
	}
}
