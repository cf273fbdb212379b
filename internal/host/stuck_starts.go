package host

import (
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/cache"
)

// A start's turn shares out the cores. Starts that wait for one slow storage node use none, and would soon have all the turns.
// So such a start gives its turn up, and goes on without one. It keeps it if the store is busy for all reads alike.
// See journal/slow-storage-node.md.
const (
	// stuckAfter is how long a read of one of its packs must have taken.
	stuckAfter = stall.Tolerated
	// stuckShare is how many may be stuck for each turn. If the whole store is away, all are.
	stuckShare = 16
)

// stuckStarts bounds the starts, and the batches of them, that have given their turns up.
type stuckStarts chan struct{}

// watch calls leave once: when the records' starts are stuck, or else from the function that it returns, which ends the watch.
func (room stuckStarts) watch(chunks *cache.Cache, leave func(), records ...*ledger.Sandbox) (end func()) {
	var mu sync.Mutex
	var look *time.Timer
	mu.Lock()
	defer mu.Unlock()
	look = time.AfterFunc(stuckAfter/4, func() {
		mu.Lock()
		defer mu.Unlock()
		if leave == nil {
			return
		}
		for _, r := range records {
			if chunks.Overdue(r.Root.Packs, stuckAfter) && chunks.StoreWaits().All().Outage() > 0 && room.enter() {
				leave()
				leave = func() { <-room }
				return
			}
		}
		look.Reset(stuckAfter / 4)
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		look.Stop()
		leave()
		leave = nil
	}
}

func (room stuckStarts) enter() bool {
	select {
	case room <- struct{}{}:
		return true
	default:
		return false
	}
}
