package host

import (
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/sandbox/tick"
)

// reportStalls tells running commands of the time that they lose to the fence,
// and to a daemon or a machine that stands still (rule 9). It also ends their connections at the fence.
func (h *Host) reportStalls() {
	stalls := h.runtime.Stalls()
	var reopened func() // nil while the fence is open
	for lastOpen := time.Now(); tick.Sleep(h.life, 0); {
		stalls.Beat()
		if !h.runtime.Health().Idle() {
			stalls.KeepVigil()
		}
		if h.cutOff() && reopened == nil {
			h.runtime.NoteCutOff(lastOpen)
		}
		switch open := h.given.Fence.Open(); {
		case !open && reopened == nil:
			reopened = stalls.BeginAt(lastOpen, stall.Fence, "its host could not reach etcd, and froze its sandboxes")
			h.runtime.ResetConnections()
		case open && reopened != nil:
			reopened()
			reopened = nil
		case open:
			lastOpen = time.Now()
		}
	}
}
