package janitor

import (
	"context"
	"errors"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
)

var errStoreAway = errors.New("the store does not answer")

// Collect runs one whole cycle of expiry, compaction and collection. Once the garbage has gone, it does not wait
// out an outage of the store: what is left only saves space, and is also done in the background.
func (j *Janitor) Collect(ctx context.Context, req *api.CollectRequest) (*api.CollectResponse, error) {
	if req.GetHold() { // the gateway has taken it, and waits until every sweep has noticed
		j.sweeping.Lock()
		defer j.sweeping.Unlock()
		return &api.CollectResponse{Held: true}, nil
	}
	// A record that etcd will not change is a problem in the status, and no reason to keep others' garbage.
	if err := errors.Join(j.expire(ctx), j.expireSnapshots(ctx), j.ledger.Tidy(ctx, j.clock)); err != nil && !errors.Is(err, ledger.ErrInvalid) {
		return nil, err
	}
	// Collecting first makes room for compaction, and shows that the store is ours.
	res := new(api.CollectResponse)
	packs, err := j.collect(ctx, res)
	if blob.IsFull(err) {
		return nil, api.Errorf(api.Refused, "%d packs were deleted, and the store is still full: %v", res.DeletedPacks, err)
	} else if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go j.stopWithoutStore(ctx, stop)
	for round := 0; round < maxCompactions || round < maxCrampedCompactions && j.config.Capacity > 0; round++ {
		stored := res.StoredBytes
		// Each new snapshot of a deep sandbox that still runs is scattered again, so gathering would never be done.
		written, err := j.compactTogether(ctx, packs, scope{wasteOnly: round > 0})
		if res.RewrittenBytes += written; err == nil && written > 0 {
			packs, err = j.collect(ctx, res)
		}
		switch {
		case blob.IsFull(err), err != nil && errors.Is(context.Cause(ctx), errStoreAway):
			res.Unfinished, res.StoredBytes = true, stored+written
			return res, nil
		case err != nil:
			return nil, err
		case written == 0:
			return res, nil
		}
	}
	return res, nil
}

func (j *Janitor) stopWithoutStore(ctx context.Context, stop func(error)) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(probeInterval):
			if blob.Probe(ctx, j.store) != nil {
				stop(errStoreAway)
			}
		}
	}
}
