package bench

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAWaitingPreemptionHoldsUpNoBranch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate forkGate
		start := time.Now()
		fork := func(at, takes time.Duration) {
			time.Sleep(at)
			gate.enter()
			defer gate.leave()
			if late := time.Since(start) - at; late != 0 {
				t.Errorf("a fork that was due at %v began %v late", at, late)
			}
			time.Sleep(takes)
		}
		go fork(0, 300*time.Second) // it sits in a host's queue
		go fork(20*time.Second, time.Second)
		go fork(299*time.Second, 2*time.Second)

		time.Sleep(10 * time.Second)
		var began time.Duration
		gate.between(func() { began = time.Since(start) })
		if began != 301*time.Second {
			t.Errorf("the preemption began at %v, and not as the last fork ended", began)
		}
	})
}
