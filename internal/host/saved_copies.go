package host

import (
	"context"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A sandbox that has been parked reads its memory from scratch, also once a snapshot has put that in the store. So a chunk that is
// damaged there is looked for, by its hash, in the sandbox's last save. See journal/bugs/saved-memory-is-read-from-scratch.md.

const findCopyTimeout, savedCopiesLife = 10 * time.Second, time.Minute

// savedCopies has the chunks of the memory of one save, as damage seldom hits only one.
type savedCopies struct {
	mu     sync.Mutex
	of     pack.Ref
	byHash map[chunk.Hash]pack.Location
}

// findSavedCopy suits cache.Cache.SetOtherCopy.
func (h *Host) findSavedCopy(ctx context.Context, damaged pack.Ref) (pack.Location, bool) {
	ctx, cancel := context.WithTimeout(ctx, findCopyTimeout)
	defer cancel()
	for _, id := range h.runtime.PagedFrom(damaged.Pack) {
		if record, err := h.ledger.GetSandbox(ctx, id); err == nil { // the reader reports the damage itself
			if at, found := h.savedCopies.find(ctx, h.chunks, record.Root, damaged.Hash); found {
				return at, true
			}
		}
	}
	return pack.Location{}, false
}

func (c *savedCopies) find(ctx context.Context, chunks snapshot.Reader, root snapshot.Root, hash chunk.Hash) (pack.Location, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.of != root.Manifest {
		byHash, err := memoryChunks(ctx, chunks, root)
		if err != nil {
			return pack.Location{}, false
		}
		c.of, c.byHash = root.Manifest, byHash
		time.AfterFunc(savedCopiesLife, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.of, c.byHash = pack.Ref{}, nil
		})
	}
	at, found := c.byHash[hash]
	return at, found
}

func memoryChunks(ctx context.Context, chunks snapshot.Reader, root snapshot.Root) (map[chunk.Hash]pack.Location, error) {
	manifest, err := snapshot.Open(ctx, chunks, root)
	if err != nil {
		return nil, err
	}
	byHash := map[chunk.Hash]pack.Location{}
	for _, blob := range manifest.Memory {
		refs, err := blob.Refs(ctx, chunks, 0, blob.Size())
		if err != nil {
			return nil, err
		}
		for _, ref := range refs {
			byHash[ref.Hash] = ref.Location
		}
	}
	return byHash, nil
}
