package snapshot

import (
	"context"
	"runtime/debug"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A rewrite holds all the directories that it moves, and a sandbox chooses how large those are. So all rewrites and samples of
// a process share one pool for them. One that finds it empty waits for the turn, with which it goes on outside the pool.
// Whoever has the turn waits for no other holder, so this cannot deadlock.
var (
	heldPool = semaphore.NewWeighted(min(debug.SetMemoryLimit(-1)/16, 1<<30))
	heldTurn = semaphore.NewWeighted(1)
)

const (
	// heldAllowance needs no pool, so that large saves cannot hold up ordinary ones.
	heldAllowance = 1 << 20
	// heldPerLink is about what a link takes in its node, and in the lists and maps of a rewrite.
	heldPerLink = 512
)

// A holding is the pages of directories that one call keeps in memory. It is safe for concurrent use.
type holding struct {
	mu           sync.Mutex
	bytes, drawn int64
	hasTurn      bool
}

// add counts a node, and returns it without its decoded entries, which are most of its size.
func (h *holding) add(ctx context.Context, n *node) (*node, error) {
	if n.kind != kindEntries {
		return n, nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.bytes += int64(len(n.content) + heldPerLink*len(n.links))
	switch more := h.bytes - heldAllowance - h.drawn; {
	case h.hasTurn || more <= 0:
	case heldPool.TryAcquire(more):
		h.drawn += more
	default:
		if err := heldTurn.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		h.hasTurn = true
	}
	return &node{kind: n.kind, content: n.content, links: n.links, hints: n.hints}, nil
}

func (h *holding) release() {
	heldPool.Release(h.drawn)
	if h.hasTurn {
		heldTurn.Release(1)
	}
}
