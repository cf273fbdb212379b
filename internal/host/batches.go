package host

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
)

// othersTimeout is the longest that a batch which is ready waits for others, which may be held up by anything.
const othersTimeout = 15 * time.Second

// batches follows the batch resumes that are under way.
//
// After a preemption all arrive together. If the first were answered at once, their commands would compete with the
// loading of the rest, and the whole would take twice as long (journal/full-host-again.md).
type batches struct {
	mu       sync.Mutex
	underWay map[chan struct{}]bool
}

// begin returns what to call once a batch has loaded, or has failed. It may be called again.
func (b *batches) begin() (end func()) {
	ended := make(chan struct{})
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.underWay == nil {
		b.underWay = map[chan struct{}]bool{}
	}
	b.underWay[ended] = true
	return sync.OnceFunc(func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		delete(b.underWay, ended)
		close(ended)
	})
}

// await waits for the batches that are under way now, and not for those that begin later.
func (b *batches) await(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, api.WaitBefore(ctx, othersTimeout))
	defer cancel()
	b.mu.Lock()
	others := slices.Collect(maps.Keys(b.underWay))
	b.mu.Unlock()
	for _, ended := range others {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}
