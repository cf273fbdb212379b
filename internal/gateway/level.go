package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/level"
)

// RaiseLevel implements Yard.
func (g *Gateway) RaiseLevel(ctx context.Context, req *api.RaiseLevelRequest) (*api.RaiseLevelResponse, error) {
	err := g.ledger.RaiseLevel(ctx, req.Force)
	if older := (*ledger.OlderRolesError)(nil); errors.As(err, &older) {
		return nil, api.Errorf(api.Incompatible, "%v. Upgrade or stop them first; a gateway is listed for a day after it has stopped. "+
			"--force shuts them out, and loses what such a host has not saved", older)
	}
	if err != nil {
		return nil, err
	}
	return &api.RaiseLevelResponse{Level: uint32(level.Top)}, nil
}

// addLevel adds the cluster's level to res, and the members that are too old for it.
func (g *Gateway) addLevel(ctx context.Context, res *api.StatusResponse) error {
	now, err := g.ledger.GetLevel(ctx)
	res.Level, res.TopLevel = uint32(now), uint32(level.Top)
	for _, s := range g.members.List() {
		if s.State == ledger.Live && s.Level < now {
			res.Problems = append(res.Problems, fmt.Sprintf("%s %s is too old for the cluster's level, and does nothing: upgrade it", s.Role, s.Name))
		}
	}
	return err
}
