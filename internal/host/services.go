package host

import (
	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// moveServicesLocked gives new addresses to the services of a sandbox that is ours already. A claim does that for any other.
func (h *Host) moveServicesLocked(b *box, req *api.HostBatch) error {
	if h.ownLocked(b) != nil || b.record.ResumedBy(req.Key) || b.record.Spec.WithMoved(req.Services) == b.record.Spec {
		return nil
	}
	if err := h.rereadLocked(b); err != nil { // gateways label without the host
		return err
	}
	err := h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
		next.Spec = next.Spec.WithMoved(req.Services)
		return ledger.Commit{}, next.Declines(ledger.Resuming, req.Key, req.Labels)
	})
	if in := b.live.Load(); err == nil && in != nil {
		in.Services().Set(b.record.Spec.Services)
	}
	return err
}
