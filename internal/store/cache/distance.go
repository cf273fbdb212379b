package cache

import (
	"cmp"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	// A store is distant if no request has lately taken less than leastDistance. A busy one nearby still answers some at once.
	leastDistance, distanceWindow = 10 * time.Millisecond, 500 * time.Millisecond
	// A read of up to tinyRead takes as long as a round trip, on any link.
	tinyRead = 16 << 10
	// A pack is taken to arrive in usualPackTime, which is 100 MB/s, unless one was timed in the last packTimeLife.
	usualPackTime, packTimeLife = 40 * time.Millisecond, 10 * time.Second
)

// distance learns what a request to the store costs, beside what its bytes do.
type distance struct {
	mu sync.Mutex
	// least and earlier are the quickest tiny reads since windowAt, and in the window before. The latter may be zero.
	least, earlier time.Duration
	windowAt       time.Time
	probing        bool
	packTime       time.Duration
	packTimeAt     time.Time
}

// note takes a read of the store that has succeeded.
func (d *distance) note(size int, took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch age := time.Since(d.windowAt); {
	case size > maxRequest:
		d.packTime, d.packTimeAt = max((took-d.least)*pack.Size/time.Duration(size), usualPackTime), time.Now()
	case size > tinyRead:
	case age < distanceWindow:
		d.least = min(d.least, took)
	case age < 2*distanceWindow:
		d.earlier, d.least, d.windowAt = d.least, took, time.Now()
	default:
		d.earlier, d.least, d.windowAt = 0, took, time.Now()
	}
}

// worth returns how many bytes take as long as one more request does. It is zero unless the store is distant.
func (d *distance) worth() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	trip, packTime := min(d.least, cmp.Or(d.earlier, d.least)), usualPackTime
	if trip < leastDistance {
		return 0
	}
	if time.Since(d.packTimeAt) < packTimeLife {
		packTime = d.packTime
	}
	return int64(pack.Size * trip / packTime)
}

// measure reads a byte of a pack in the background, if nothing has lately shown the store's distance.
func (c *Cache) measure(id pack.ID) {
	d := &c.distance
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.probing || time.Since(d.windowAt) < 2*distanceWindow {
		return
	}
	d.probing = true
	go func() {
		_, _ = c.readStore(span{id, 0, 1}) // whoever needs the pack hears of a failure
		d.mu.Lock()
		defer d.mu.Unlock()
		d.probing = false
	}()
}

// Distant reports whether requests to the store are slow enough to be worth saving with bytes that may go unread.
func (c *Cache) Distant() bool { return c.distance.worth() > 0 && c.mirror.hasRoom() }
