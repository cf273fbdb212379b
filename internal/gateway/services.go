package gateway

import (
	"cmp"
	"time"

	"github.com/forkyard/forkyard/api"
)

func checkSavesAndServices(spec *api.Spec) error {
	every := spec.GetSaveEvery().AsDuration()
	if every > 0 && every < time.Second {
		return invalid("save_every must be at least a second, or zero for never")
	}
	return cmp.Or(checkDuration("save_every", spec.GetSaveEvery(), maxTTL), api.CheckServices(spec.GetServices()))
}
