package gateway

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// firstGeneration returns the one that a fork's children begin with, or began with.
func (g *Gateway) firstGeneration(ctx context.Context, req *api.ForkRequest) (uint64, error) {
	if !req.OwnKey {
		return 1, nil
	}
	return g.ledger.FirstGeneration(ctx, req.Key)
}

// isAsAsked compares what no later call can change.
func isAsAsked(child *ledger.Sandbox, asked *api.Spec) bool {
	has, wanted := inherit(child.Spec, nil), inherit(child.Spec, asked)
	wanted.Network, wanted.Services = has.Network, has.Services
	if wanted.HasContainersOf(has) { // a repeat has built its images under new names
		wanted.Containers = has.Containers
	}
	return child.Destroyed || proto.Equal(has, wanted)
}

// regroup finds where the children of an earlier try are now, keeping their order.
func (g *Gateway) regroup(ctx context.Context, req *api.ForkRequest, children []*ledger.Sandbox) (groups []*group, _ ledger.Try, err error) {
	if req.OwnKey && slices.ContainsFunc(children, func(child *ledger.Sandbox) bool { return !isAsAsked(child, req.Spec) }) {
		return nil, 0, api.Errorf(api.AlreadyExists, "this key has made sandboxes with other variables or limits")
	}
	first, err := g.firstGeneration(ctx, req)
	if err != nil {
		return nil, 0, err
	}
	try, stands, err := g.ledger.RetryFork(ctx, req.Key)
	if err != nil {
		return nil, 0, err
	}
	if !stands || !slices.ContainsFunc(children, func(child *ledger.Sandbox) bool { return !child.Destroyed }) {
		return nil, 0, api.Errorf(api.NotFound, "an earlier try with this key failed, or its sandboxes have been destroyed since")
	}
	for _, child := range children {
		owner, err := g.members.Owner(ctx, child)
		if err != nil {
			return nil, 0, err
		}
		p, _ := g.hostOf(child, owner) // without a host there is nothing to start
		if child.Failed != nil || child.Epoch > 1 || child.Generation > first {
			p = nil // it has begun a life of its own, whose troubles must not end its siblings
		}
		if n := len(groups); n == 0 || groups[n-1].peer != p {
			groups = append(groups, &group{peer: p, elsewhere: req.Host == "" && g.othersHaveTheStore(child.Needs, owner.Name)})
		}
		last := groups[len(groups)-1]
		last.children = append(last.children, child)
	}
	return groups, try, nil
}
