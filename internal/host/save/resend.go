package save

import (
	"context"
	"sync"
	"time"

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

// CanMove reports whether a Flush may yet write the upload's roots again, under another ID.
func (u *Upload) CanMove() bool { return u.Bytes() <= mostResent }

// Flush returns once all that was added is in the store. If that is late, it may instead store the movable roots through
// another upload, which then takes this one's place. So name all that are still to be committed, or none.
func (u *Upload) Flush(ctx context.Context, movable ...*Saved) error {
	p, first := u.pipeline, u.attempt
	if first.Bytes() == 0 || !u.CanMove() || len(movable) == 0 {
		return first.Flush(ctx)
	}
	other, err := u.race(ctx, movable)
	if other.attempt != nil {
		p.end(first)
		u.attempt = other.attempt
		for i, s := range movable {
			s.Root = other.roots[i]
		}
	}
	return err
}

// A resent is a later attempt, and the roots that were added to it.
type resent struct {
	attempt *attempt
	roots   []snapshot.Root
}

// race returns a later attempt if that was stored before the first.
func (u *Upload) race(ctx context.Context, saves []*Saved) (resent, error) {
	r, units := &u.pipeline.resender, 1+float64(u.Bytes())/lateUnit
	ctx, cancel := context.WithCancel(ctx)
	var tries sync.WaitGroup
	defer tries.Wait() // they read scratch that only the caller holds
	defer cancel()
	began, done, stored := time.Now(), make(chan error, 1), make(chan resent)
	tries.Go(func() { done <- u.attempt.Flush(ctx) })
	late := time.NewTicker(r.late(units))
	defer late.Stop()
	for n := 1; ; {
		select {
		case err := <-done:
			if err == nil {
				r.observe(time.Since(began), units)
			}
			return resent{}, err
		case other := <-stored:
			r.spend(-units * float64(n-1)) // they were no waste
			return other, nil
		case <-late.C:
			if n < mostTries && r.spend(units) {
				n++
				tries.Go(func() { u.resend(ctx, units, saves, stored) })
			}
		}
	}
}

// resend hands its attempt over, or else ends it. Its failure only leaves the others to finish.
func (u *Upload) resend(ctx context.Context, units float64, saves []*Saved, stored chan<- resent) {
	p := u.pipeline
	a, err := p.begin(ctx, u.options)
	if err != nil {
		return
	}
	roots := make([]snapshot.Root, len(saves))
	for i := 0; i < len(saves) && err == nil; i++ {
		roots[i], err = a.rewriter.Rewrite(ctx, saves[i].captured, saves[i].known...)
	}
	if began := time.Now(); err == nil && a.Flush(ctx) == nil {
		p.resender.observe(time.Since(began), units)
		select {
		case stored <- resent{a, roots}:
			return
		case <-ctx.Done():
		}
	}
	p.end(a)
}
