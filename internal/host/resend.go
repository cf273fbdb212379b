package host

import (
	"context"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A save goes at the pace of the slowest disk that has a copy of one of its packs, and
// another try at that pack ends on the same disks. Only a new name places it elsewhere.
// So a small save that is late is written again, through a new upload, and
// whichever is stored first is committed. The collector removes the others.
const (
	// A save is late at lateFactor times the recent mean for its size, and no sooner than leastLate.
	lateFactor = 4
	leastLate  = 300 * time.Millisecond
	// lateUnit is how many bytes count for as much time as a request does.
	lateUnit = 4 << 20
	// mostResent bounds the bytes of a save that is written again, and mostTries how often it is in all.
	mostResent = 24 << 20
	mostTries  = 4
	// Each save earns resendShare of its units, up to resendBudget, so that a store that is slow for all gets little more to do.
	resendShare  = 0.1
	resendBudget = 8
)

// resender learns how long the store takes to finish a save.
type resender struct {
	mu    sync.Mutex
	mean  time.Duration // for each unit
	spent float64       // of the budget
}

func (r *resender) late(units float64) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Duration(float64(max(leastLate, lateFactor*r.mean)) * units)
}

func (r *resender) spend(units float64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.spent+units > resendBudget {
		return false
	}
	r.spent += units
	return true
}

func (r *resender) observe(took time.Duration, units float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.mean += (time.Duration(float64(took)/units) - r.mean) / 4
	r.spent = max(r.spent-resendShare*units, 0)
}

// A written is an upload, and the roots that were added to it.
type written struct {
	*upload
	roots []snapshot.Root
}

// flush returns once first, or another upload that write has filled likewise, is all in the store.
// The caller closes first and what is returned, which is first after an error.
func (h *Host) flush(ctx context.Context, first written, write func(context.Context, *upload) ([]snapshot.Root, error)) (written, error) {
	units := 1 + float64(first.Bytes())/lateUnit
	if first.Bytes() == 0 || first.Bytes() > mostResent {
		return first, first.Flush(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	var tries sync.WaitGroup
	defer tries.Wait() // they read scratch that only the caller holds
	defer cancel()
	began, done, stored := time.Now(), make(chan error, 1), make(chan written)
	tries.Go(func() { done <- first.Flush(ctx) })
	late := time.NewTicker(h.resender.late(units))
	defer late.Stop()
	for n := 1; ; {
		select {
		case err := <-done:
			if err == nil {
				h.resender.observe(time.Since(began), units)
			}
			return first, err
		case other := <-stored:
			h.resender.spend(-units * float64(n-1)) // they were no waste
			return other, nil
		case <-late.C:
			if n < mostTries && h.resender.spend(units) {
				n++
				tries.Go(func() { h.resend(ctx, units, write, stored) })
			}
		}
	}
}

// resend hands its upload over, or else closes it. Its failure only leaves the others to finish.
func (h *Host) resend(ctx context.Context, units float64, write func(context.Context, *upload) ([]snapshot.Root, error), stored chan<- written) {
	up, err := h.newUpload(ctx, pack.NewUploader)
	if err != nil {
		return
	}
	roots, err := write(ctx, up)
	if began := time.Now(); err == nil && up.Flush(ctx) == nil {
		h.resender.observe(time.Since(began), units)
		select {
		case stored <- written{up, roots}:
			return
		case <-ctx.Done():
		}
	}
	up.close()
}
