package ledger

import (
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
)

// Waits are the times in which the cluster has kept an owner from renewing. They do not count towards a life.
// The zero value has none. It needs a lock of its user's.
type Waits struct{ spans []span }

type span struct{ from, until time.Time }

// mostSpans bounds the memory. Beyond it the two nearest are joined, which only makes lives longer.
const mostSpans = 64

// Add notes a wait from then until now.
func (w *Waits) Add(from time.Time) { w.add(from, time.Now()) }

// WaitAhead is for how long a wait is taken to go on after the last news of it.
const WaitAhead = 2 * time.Second

// AddUnfinished is Add for one that goes on.
func (w *Waits) AddUnfinished(from time.Time) { w.add(from, time.Now().Add(WaitAhead)) }

func (w *Waits) add(from, until time.Time) {
	for len(w.spans) > 0 && !w.spans[len(w.spans)-1].until.Before(from) {
		last := w.spans[len(w.spans)-1]
		if w.spans = w.spans[:len(w.spans)-1]; last.from.Before(from) {
			from = last.from
		}
		if last.until.After(until) {
			until = last.until
		}
	}
	if w.spans = append(w.spans, span{from, until}); len(w.spans) <= mostSpans {
		return
	}
	gap, nearest := func(i int) time.Duration { return w.spans[i].from.Sub(w.spans[i-1].until) }, 1
	for i := 2; i < mostSpans/2; i++ { // of the older half, so that the present stays exact
		if gap(i) < gap(nearest) {
			nearest = i
		}
	}
	w.spans[nearest-1].until = w.spans[nearest].until
	w.spans = slices.Delete(w.spans, nearest, nearest+1)
}

// Overdue returns for how long a life that a janitor has found over has been so without the waits too. It is negative if it is not.
func Overdue(life *api.Life, waits ...*Waits) time.Duration {
	now := time.Now()
	overdue := min(max(0, now.Sub(life.Expires.AsTime())), 1<<61) // by wall clocks, but its ttl has passed on any
	began := now.Add(-life.Ttl.AsDuration()).Add(-overdue)
	if life.Overdue != nil {
		overdue = min(overdue, life.Overdue.AsDuration())
	}
	for _, w := range waits {
		overdue -= w.Since(began)
	}
	return overdue
}

// Since returns how long those from then on have been.
func (w *Waits) Since(then time.Time) (total time.Duration) {
	for _, s := range w.spans {
		total += max(0, min(s.until.Sub(s.from), s.until.Sub(then)))
	}
	return total
}
