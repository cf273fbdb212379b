package process

import (
	"context"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/panics"
)

// prime spares the first answer its faults, beside the last stages of a restore. It gives each process what its bases have of
// its working set, and its early pages that have deltas. The clocks are running, so it does not wait for the store.
func (all restorers) prime() (wait func() error) {
	const patience = 50 * time.Millisecond // for a base that is evicted just then
	ctx, cancel := context.WithTimeout(all[0].ctx, patience)
	ended := make(chan error, 1)
	go func() {
		defer cancel()
		ended <- panics.Catch(func() error {
			for _, r := range all {
				for pid, space := range r.spaces {
					l := r.layouts[pid]
					if space.LoadOwn(ctx, l.early.intersect(l.patched)) == nil && ctx.Err() == nil { // or else a fault reports it
						space.MapFilled(r.likelyPages(pid))
					}
				}
			}
			return nil
		})
	}()
	return sync.OnceValue(func() error { return <-ended })
}

// likelyPages goes by what a waking process has written, as it has no working set.
func (r *restorer) likelyPages(pid int32) pages {
	const reach = 1 << 20
	if near := r.layouts[pid].early.coarse(reach); r.options.Occasion == Waking && near.bytes() <= guessMemory/uint64(len(r.spaces)) {
		return near
	}
	return r.hot[pid]
}
