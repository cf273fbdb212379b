package host

import (
	"context"
	"errors"
	"fmt"
	"math"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// packsVerified is how many packs one call of verifyStored reads at once.
const packsVerified = 4

func isDamage(err error) bool {
	return errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, blob.ErrNotFound) || errors.Is(err, syscall.EIO)
}

// verifyStored reads from the store, past every cache, root's wanted chunks. It looks only beneath
// nodes that are wanted or fresh. Whoever has good bytes in hand must do so before it leans on a stranger's copy instead.
func (h *Host) verifyStored(ctx context.Context, root snapshot.Root, wanted func(pack.Ref) bool, fresh pack.UploadID) error {
	byPack := map[pack.ID]map[pack.Ref]bool{}
	err := snapshot.Walk(blob.Optional(ctx), h.chunks, root, func(ref pack.Ref, _ bool) (bool, error) {
		if !wanted(ref) {
			return ref.Pack.Upload == fresh, ctx.Err()
		}
		if byPack[ref.Pack] == nil {
			byPack[ref.Pack] = map[pack.Ref]bool{}
		}
		again := byPack[ref.Pack][ref]
		byPack[ref.Pack][ref] = true
		return !again, ctx.Err()
	})
	if err != nil {
		return err
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(packsVerified)
	for id, refs := range byPack {
		reads.Go(func() error { return verifyPack(ctx, h.config.Store, id, refs) })
	}
	return reads.Wait()
}

func verifyPack(ctx context.Context, store blob.Store, id pack.ID, refs map[pack.Ref]bool) error {
	from, to := int64(math.MaxInt64), int64(0)
	for ref := range refs {
		from, to = min(from, int64(ref.Offset)), max(to, int64(ref.Offset)+int64(ref.Length))
	}
	data, err := store.Get(ctx, id.String(), from, to-from)
	if err != nil {
		return err
	}
	if int64(len(data)) < to-from {
		return fmt.Errorf("%v: %w: truncated", id, chunk.ErrCorrupt)
	}
	for ref := range refs {
		if _, err := chunk.Decode(ref.Hash, data[int64(ref.Offset)-from:][:ref.Length]); err != nil {
			return fmt.Errorf("%v: %w", id, err)
		}
	}
	return nil
}
