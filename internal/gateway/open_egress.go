package gateway

import (
	"context"
	"math"
	"net/netip"
	"slices"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
)

// yardService is the whole Yard service.
type yardService struct {
	*Gateway
	*silences
	reports
}

// yard returns the Yard service under the operator's rules.
func (g *Gateway) yard() apiconnect.YardHandler {
	whole := yardService{g, &silences{gateway: g}, reports{g}}
	if g.noOpenEgress {
		return listedEgressOnly{whole}
	}
	return whole
}

// listedEgressOnly gives no sandbox open egress, but for the steps of a build.
//
// It refuses, and does not narrow: a task whose downloads failed would be scored.
type listedEgressOnly struct{ yardService }

func (g listedEgressOnly) Fork(ctx context.Context, req *api.ForkRequest) (*api.ForkResponse, error) {
	if req.BuildStep {
		return g.Gateway.Fork(ctx, req)
	}
	network := req.Spec.GetNetwork()
	if network == nil {
		from, err := g.source(ctx, req)
		if err != nil && api.KindOf(err) != api.NotFound { // an earlier try may have forked it
			return nil, err
		}
		network = from.spec.GetNetwork()
	}
	if err := checkNotOpen(network); err != nil {
		return nil, err
	}
	return g.Gateway.Fork(ctx, req)
}

func (g listedEgressOnly) Update(ctx context.Context, req *api.UpdateRequest) (*api.Sandbox, error) {
	if err := checkNotOpen(req.Network); err != nil {
		return nil, err
	}
	return g.Gateway.Update(ctx, req)
}

// A list that covers openShare of one of addressSpaces names no task's needs.
const openShare = 1.0 / 8

var addressSpaces = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::ffff:0:0/96"), netip.MustParsePrefix("2000::/3")}

// shareOf returns how much of all the ranges add up to.
func shareOf(all netip.Prefix, ranges []netip.Prefix) (share float64) {
	for _, r := range ranges {
		if r.Overlaps(all) {
			share += math.Ldexp(1, all.Bits()-r.Bits())
		}
	}
	return share
}

func checkNotOpen(network *api.Network) error {
	ranges, _, err := network.Parse()
	if slices.ContainsFunc(addressSpaces, func(all netip.Prefix) bool { return shareOf(all, ranges) >= openShare }) {
		return invalid("this cluster forbids open egress: close the sandbox's network, or list what it needs. " +
			"With E2B's SDKs that is allow_internet_access=False, and allow_out")
	}
	return err
}
