package cache

import (
	"errors"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
)

// failureLife is how long a failed read counts as silence. Those who need the chunk try again sooner.
const failureLife = 2 * time.Second

// storeReads tells a store that does not answer from one that is merely busy.
type storeReads struct {
	mu   sync.Mutex
	open map[*blob.Progress]struct{}
	// Every read since failingSince has failed, the last one at lastFailure.
	failingSince, lastFailure time.Time
}

func (r *storeReads) begin() *blob.Progress {
	progress := blob.NewProgress()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open == nil {
		r.open = map[*blob.Progress]struct{}{}
	}
	r.open[progress] = struct{}{}
	return progress
}

func (r *storeReads) end(progress *blob.Progress, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.open, progress)
	if err == nil || errors.Is(err, blob.ErrNotFound) {
		r.lastFailure = time.Time{}
		return
	}
	if time.Since(r.lastFailure) > failureLife {
		r.failingSince = time.Now().Add(-progress.Silence())
	}
	r.lastFailure = time.Now()
}

// StoreSilence returns the longest that any read now waiting for the store has gone without a byte.
// Time in the cache's own queues does not count.
func (c *Cache) StoreSilence() time.Duration {
	r := &c.storeReads
	r.mu.Lock()
	defer r.mu.Unlock()
	var longest time.Duration
	if time.Since(r.lastFailure) < failureLife {
		longest = time.Since(r.failingSince)
	}
	for progress := range r.open {
		longest = max(longest, progress.Silence())
	}
	return longest
}
