package cache

import (
	"sync"
	"time"
)

// A network or a proxy can spoil every reply for a moment, and believing in damage costs a sandbox its unsaved work.
const (
	// doubtFor is how long a store across a network must go on giving bad bytes, and doubtPause the time between its tries.
	doubtFor, doubtPause = 5 * time.Second, 250 * time.Millisecond
	// doubtLife is the gap after which bad bytes are doubted afresh.
	doubtLife = 30 * time.Second
)

// doubt is for a whole cache, so that a pack of many damaged chunks is waited for once.
type doubt struct {
	mu          sync.Mutex
	since, last time.Time
}

// believes notes that every endpoint has given bad bytes, and reports whether that has gone on for long enough.
func (d *doubt) believes() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if now.Sub(d.last) > doubtLife {
		d.since = now
	}
	d.last = now
	return now.Sub(d.since) >= doubtFor
}

// clear notes that a chunk which had been bad has come right.
func (d *doubt) clear() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.last = time.Time{}
}
