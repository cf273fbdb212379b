package pagecache

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Each request waits for a core, and then has the disk to itself.
func TestTurnsFollowTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer func() { queue = waitingLine{} }() // its times are this test's
		turns, disk := newTurns(3), make(chan struct{}, 1)
		inFlight := func(forCore, onDisk time.Duration) int {
			var all sync.WaitGroup
			var sum, samples int
			for range 2 * mostTurns {
				all.Go(func() {
					for range 30 {
						done := turns.take(nil)
						time.Sleep(forCore)
						disk <- struct{}{}
						time.Sleep(onDisk)
						turns.mu.Lock()
						sum, samples = sum+mostTurns-turns.withheld, samples+1
						turns.mu.Unlock()
						<-disk
						done()
					}
				})
			}
			all.Wait()
			return sum / samples
		}
		if n := inFlight(8*time.Millisecond, 100*time.Microsecond); n < mostTurns*3/4 {
			t.Errorf("a fast disk on a busy host gets %d requests at once", n)
		}
		if n := inFlight(0, 12*time.Millisecond); n != 3 {
			t.Errorf("a slow disk gets %d requests at once", n)
		}
		if n := inFlight(0, 2*time.Millisecond); n < 4 || n > 8 {
			t.Errorf("a disk that takes 7 requests in a quick turn gets %d at once", n)
		}
	})
}
