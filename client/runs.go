package client

import (
	"context"
	"errors"
	"time"

	"github.com/forkyard/forkyard/api"
)

// HoldRun renews the lease of all that has the label run=name, until ctx ends or a renewal fails for good. Once the lease has
// lapsed the cluster pauses the sandboxes, and after keep it removes them and the snapshots. A keep of zero is a week.
func (c *Client) HoldRun(ctx context.Context, name string, lease, keep time.Duration) error {
	if lease < time.Second {
		return api.Errorf(api.Invalid, "a lease is at least a second")
	}
	req := &api.RenewRunRequest{Name: name, Lease: duration(lease), Keep: duration(keep)}
	for {
		var err error
		req.Last, err = Call(ctx, c, c.Yard.RenewRun, req)
		if err != nil && (api.KindOf(err) != api.Unavailable || errors.Is(err, errClosed)) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(min(lease/4, time.Minute)):
		}
	}
}

// DeleteSnapshots removes every snapshot that has all the labels.
func (c *Client) DeleteSnapshots(ctx context.Context, labels map[string]string) error {
	for {
		res, err := Call(ctx, c, c.Yard.DeleteSnapshots, &api.DeleteSnapshotsRequest{Labels: labels})
		if !res.GetMore() {
			return err
		}
	}
}
