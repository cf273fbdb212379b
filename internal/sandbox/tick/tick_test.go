package tick

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLoopsWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		var loops sync.WaitGroup
		wakes := map[time.Time]bool{}
		const span = 100 * time.Second
		for _, period := range []time.Duration{Interval, 70 * time.Millisecond, 250 * time.Millisecond, time.Second} {
			loops.Go(func() {
				for began, last := time.Now(), time.Now(); time.Since(began) < span && Sleep(t.Context(), period); last = time.Now() {
					if slept := time.Since(last); slept < period-Interval/2 || slept > period+Interval {
						t.Errorf("a sleep of %v took %v", period, slept)
					}
					mu.Lock()
					wakes[time.Now()] = true
					mu.Unlock()
				}
			})
		}
		loops.Wait()
		if ticks := int(span / Interval); len(wakes) < ticks*9/10 || len(wakes) > ticks*11/10 {
			t.Errorf("the loops woke at %d times, where about %d ticks came", len(wakes), ticks)
		}
	})
}
