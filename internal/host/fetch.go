package host

import (
	"context"
	"errors"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

const (
	// fetchesAtOnce sandboxes are read ahead, each in steps of fetchStep bytes, and no further than mostFetched.
	fetchesAtOnce          = 4
	fetchStep, mostFetched = 1 << 20, 256 << 20
)

var errEnough = errors.New("enough has been fetched")

// Fetch implements Host.
func (h *Host) Fetch(ctx context.Context, req *api.FetchRequest) (*api.Empty, error) {
	if _, err := h.files.Stats(ctx); err != nil {
		return nil, err
	}
	record, err := h.ledger.GetSandbox(ctx, req.Id)
	if err != nil {
		return nil, err
	}
	ctx = blob.Optional(ctx)
	// A large manifest is decoded only by a start, which has a turn for that.
	manifest, err := snapshot.OpenGuarded(ctx, h.chunks, record.Root, func() error { return errEnough })
	if err == nil && req.Data {
		err = h.fetchData(ctx, record.Root, manifest)
	}
	if errors.Is(err, errEnough) {
		err = nil
	}
	return &api.Empty{}, err
}

func (h *Host) fetchData(ctx context.Context, root snapshot.Root, manifest *snapshot.Manifest) error {
	_ = snapshot.Prefetch(ctx, h.chunks, manifest, manifest.WorkingSet) // hints may name what is gone
	if err := take(ctx, h.fetching); err != nil {
		return err
	}
	defer func() { <-h.fetching }()
	var step []pack.Ref
	var seen, fetched int64
	err := snapshot.Walk(ctx, h.chunks, root, func(ref pack.Ref, isLeaf bool) (descend bool, err error) {
		if ref.Pack.IsShared() || !isLeaf {
			return !ref.Pack.IsShared(), ctx.Err()
		}
		if step, seen = append(step, ref), seen+int64(ref.Length); seen > mostFetched {
			return false, errEnough
		}
		if seen-fetched >= fetchStep {
			step, fetched, err = nil, seen, h.chunks.Prefetch(ctx, step)
		}
		return false, err
	})
	if err != nil {
		return err
	}
	return h.chunks.Prefetch(ctx, step)
}
