package jail

import (
	"context"
	"sync"
)

// A Reserve has ready jails beyond the pool's. Starts take those first, and only its owner makes more.
// It is safe for concurrent use.
type Reserve struct {
	factory *Factory
	mu      sync.Mutex
	jails   []*Jail
}

// Reserve returns the factory's. Nobody may add to it once Close has been called.
func (f *Factory) Reserve() *Reserve { return &f.reserve }

// Len returns how many jails it has.
func (r *Reserve) Len() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.jails)
}

// Add builds one more.
func (r *Reserve) Add(ctx context.Context) error {
	j, err := r.factory.build(ctx, nil)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.jails = append(r.jails, j)
	return nil
}

// Trim closes all but keep, and waits for that.
func (r *Reserve) Trim(keep int) {
	const atOnce = 8 // each waits for the kernel's grace periods
	var closing sync.WaitGroup
	for range atOnce {
		closing.Go(func() {
			for j := r.takeBeyond(keep); j != nil; j = r.takeBeyond(keep) {
				j.Close()
			}
		})
	}
	closing.Wait()
}

// takeBeyond returns nil unless it has more than keep.
func (r *Reserve) takeBeyond(keep int) *Jail {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := len(r.jails) - 1
	if last < keep {
		return nil
	}
	j := r.jails[last]
	r.jails[last], r.jails = nil, r.jails[:last]
	return j
}
