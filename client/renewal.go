package client

import (
	"context"
	"time"

	"github.com/forkyard/forkyard/api"
)

// keepRenewing keeps the time to live of a sandbox that its owner has yet to be given from ending, until stop. Zero is for ever.
func (s *Sandbox) keepRenewing(ctx context.Context, ttl time.Duration) (stop func()) {
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for ttl > 0 {
			select {
			case <-ctx.Done():
				return
			case <-time.After(ttl / 3):
				// The other calls report a sandbox that is gone.
				_, _ = Call(ctx, s.client, s.client.Yard.Update, &api.UpdateRequest{Target: &api.Target{Sandbox: s.ID, Key: NewKey()}, Ttl: duration(ttl)})
			}
		}
	}()
	return stop
}
