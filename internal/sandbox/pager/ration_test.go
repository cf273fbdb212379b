package pager

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestARationServesInOrderAndHoldsNobodyForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = 10 * time.Millisecond
		var r ration
		var waited [5]time.Duration
		began := time.Now()
		for i := range waited {
			go func() {
				r.await(t.Context(), 10)
				waited[i] = time.Since(began)
			}()
			synctest.Wait()
			r.set(0)
		}
		for _, bytes := range []uint64{11, 1} {
			time.Sleep(step)
			r.set(bytes)
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		if want := [...]time.Duration{0, step, step, 2 * step, longestRationWait}; waited != want || len(r.waiting) > 0 {
			t.Errorf("they waited %v, and %d still do; want %v", waited, len(r.waiting), want)
		}
	})
}
