package jail

import (
	"testing"
	"time"
)

func TestForksLeaveTheLastJailsOfALargePool(t *testing.T) {
	for size, kept := range map[int]int{1: 0, 16: 0, 96: 20} {
		f := &Factory{ready: make(chan *Jail, size), wanted: make(chan time.Time, size)}
		for range size {
			f.ready <- &Jail{}
		}
		for f.takeReady(false) != nil {
		}
		if len(f.ready) != kept {
			t.Errorf("forks have left %d of %d jails, want %d", len(f.ready), size, kept)
		}
		for f.takeReady(true) != nil {
		}
		if len(f.ready) != 0 {
			t.Errorf("wakes could not take the last %d of %d jails", len(f.ready), size)
		}
	}
}
