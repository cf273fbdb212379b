package host

import (
	"context"

	"github.com/forkyard/forkyard/api"
)

// giveUp is Destroy with HostBatch.gives_up. It ends sandboxes and records them as lost, which keeps their last saves.
func giveUp(ctx context.Context, h *Host, req *api.HostBatch) (*api.HostOutcomes, error) {
	return h.batch(ctx, req.Ids, func(boxes []*box) ([]*api.Outcome, error) {
		return h.each(boxes, func(b *box) error {
			if err := h.ownLocked(b); err != nil {
				return err
			}
			if err := b.record.Check(req.Generations[b.id]); err != nil {
				return err
			}
			h.failLocked(b, api.Errorf(api.SandboxLost, "a caller has given it up, to recover it in a new sandbox"))
			return nil
		}), nil
	})
}
