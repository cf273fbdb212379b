package host

import (
	"context"
	"errors"
	"fmt"
	"math"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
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

// checkStillStored comes before a start from root. A restored etcd names packs that have been collected since its backup. A cache may
// still have them, but every later save would lean on them. Nothing more is collected until fsck has found nothing missing.
func (h *Host) checkStillStored(ctx context.Context, root snapshot.Root) error {
	if !h.afterRestore.Load() {
		return nil
	}
	if mark, err := h.ledger.Guard.GetStoreMark(ctx); err == nil && !mark.Restored {
		h.afterRestore.Store(false)
		h.stillStored.Clear()
		return nil
	}
	ctx = blob.WithCheck(ctx, func([]byte) bool { return true })
	for _, id := range root.Packs {
		if _, found := h.stillStored.Load(id); found {
			continue
		}
		if err := lookFor(ctx, h.config.Store, id); errors.Is(err, blob.ErrNotFound) {
			return api.Errorf(api.Corrupt, "etcd was restored from a backup, and the store no longer has %v, which this state needs; "+
				"`forkyard fsck` finds the state if it has only been compacted", id)
		} else if err != nil {
			return api.Errorf(api.Unavailable, "host %s cannot look for %v in the store: %v", h.config.Name, id, err)
		}
		h.stillStored.Store(id, true)
	}
	return nil
}

// lookFor asks the store for a pack. Like the cache, it believes that one across a network lacks it only after cache.DoubtFor.
func lookFor(ctx context.Context, store blob.Store, id pack.ID) error {
	const pause = 250 * time.Millisecond
	for doubted := time.Duration(0); ; doubted += pause {
		_, err := store.Get(ctx, id.String(), 0, 1)
		if !errors.Is(err, blob.ErrNotFound) || !blob.Replicated(store) || doubted >= cache.DoubtFor {
			return err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
