package e2b

import (
	"context"
	"time"

	"github.com/forkyard/forkyard/api"
)

// E2B's timeouts are exact, and a janitor ends a sandbox a second or two after its own. It does not if the cluster has
// kept the owner from renewing, which no gateway can tell. So a look at one that is just overdue waits for the verdict.
const verdictPatience, verdictInterval = 5 * time.Second, 100 * time.Millisecond

// find reads a sandbox that has not ended.
func (h *Handler) find(ctx context.Context, id string) (*api.Sandbox, error) {
	for began := time.Now(); ; {
		box, err := h.findAtOnce(ctx, id)
		if err != nil || box.State != api.Sandbox_LIVE || box.Expires == nil || box.Spec.GetPauseOnExpiry() {
			return box, err
		}
		if overdue := time.Since(box.Expires.AsTime()); overdue < 0 || max(overdue, time.Since(began)) > verdictPatience {
			return box, nil
		}
		select {
		case <-time.After(verdictInterval):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
