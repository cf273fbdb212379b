package reserve

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestItIsFilledOnlyBetweenBursts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var fills atomic.Int32
		r := New(8, func() { fills.Add(1) })
		// The process is busy for the first 20 windows, which the takes fill only half of.
		began := time.Now()
		r.used = func() time.Duration { return min(time.Since(began), 20*window) }
		for i := range 40 {
			if i < 20 {
				r.Take()
			}
			time.Sleep(window / 2)
			if r.Wants(0) || fills.Load() > 0 {
				t.Fatal("it is filled during a burst")
			}
		}
		time.Sleep(3 * window)
		if fills.Load() != 1 || !r.Wants(7) || r.Wants(8) {
			t.Fatalf("after a burst it was filled %d times, and has room for %d; want once, and 8", fills.Load(), r.Size())
		}
		r.Take()
		if r.Wants(0) {
			t.Fatal("a new burst does not stop the filling")
		}
		time.Sleep(3 * window)
	})
}

func TestItGrowsOnlyWithWhatIsInUseAtOnce(t *testing.T) {
	r := New(8, func() {})
	for range 100 {
		r.Take()
		r.Take()
		r.Return()
		r.Return()
	}
	if r.Size() != 2 {
		t.Fatalf("its size is %d, want 2", r.Size())
	}
}
