// Package tick has a host's periodic loops wake together. Waking an idle Go process costs more than most of them do in a round.
//
// Ticks come about every Interval, at random times, so that no program can be in step with them. There is no goroutine,
// so no loop can hold another up.
package tick

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// Interval is the mean time between two ticks. Each is within a quarter of that.
const Interval = 50 * time.Millisecond

// coming has the ticks that have been drawn and are still to come, in order.
var coming struct {
	sync.Mutex
	ticks []time.Time
}

// nearest returns the first tick to come that is no more than half an Interval before d from now.
func nearest(d time.Duration) time.Time {
	coming.Lock()
	defer coming.Unlock()
	now := time.Now()
	coming.ticks = slices.DeleteFunc(coming.ticks, func(at time.Time) bool { return !at.After(now) })
	if len(coming.ticks) > 0 && coming.ticks[0].Sub(now) > 2*Interval { // they are of another clock, as in testing/synctest
		coming.ticks = nil
	}
	earliest, last := now.Add(d-Interval/2), now
	for i := 0; ; i++ {
		if i == len(coming.ticks) {
			coming.ticks = append(coming.ticks, last.Add(Interval*3/4+rand.N(Interval/2)))
		}
		if last = coming.ticks[i]; !last.Before(earliest) {
			return last
		}
	}
}

// After is time.After, to within an Interval.
func After(d time.Duration) <-chan time.Time { return time.After(time.Until(nearest(d))) }

// Sleep waits for After, and reports whether ctx has lasted.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
