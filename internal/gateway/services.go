package gateway

import (
	"cmp"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
)

// checkLevelTwo is for the settings that a host of level 1 would pass over in silence.
func (g *Gateway) checkLevelTwo(spec *api.Spec) error {
	every := spec.GetSaveEvery().AsDuration()
	if (len(spec.GetServices()) > 0 || every != 0) && g.ledger.Level() < level.Two {
		return invalid("services and save_every need the cluster's level to have been raised")
	}
	if every > 0 && every < time.Second {
		return invalid("save_every must be at least a second, or zero for never")
	}
	return cmp.Or(checkDuration("save_every", spec.GetSaveEvery(), maxTTL), api.CheckServices(spec.GetServices()))
}
