package host

import (
	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/governor"
)

// displace pauses the sandboxes that the governor has no room for, as a drain would.
// Each carries on wherever there is room when it is next called, and at once if a call is under way.
func (h *Host) displace() {
	for {
		select {
		case asked := <-h.governor.Displacements():
			go func() { asked.Done(h.displaceOne(asked)) }()
		case <-h.life.Done():
			return
		}
	}
}

func (h *Host) displaceOne(asked governor.Displacement) error {
	failure := h.pauseAll(h.life, []string{asked.Sandbox}, pause{displaces: true})[0].Failure
	switch {
	case failure == nil:
		return nil
	case failure.Kind != api.Uncapturable || asked.OrEnd == nil:
		return failure.Err()
	}
	asked.OrEnd.Message += ", so its files were saved but not its processes: " + failure.Message
	return h.saveFilesOfAll(map[string]*api.Failure{asked.Sandbox: asked.OrEnd})
}
