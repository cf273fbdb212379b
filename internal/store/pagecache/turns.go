package pagecache

import (
	"context"
	"sync"
	"time"
)

// A disk serves requests in the order of their arrival, so a program that misses one page after another waits behind all the
// large ones that are in flight, each time. A process therefore keeps only a few in flight. But on a busy host a request spends most
// of its time waiting for a core or for the file system, and a few would leave a fast disk idle. So there are more turns for as
// long as requests are quick. See journal/write-behind.md.
const (
	smallRead           = 192 << 10
	readStep, writeStep = 512 << 10, 1 << 20
	mostTurns           = 16
	// QuickTurn is the longest that a turn lasts at a disk which keeps up.
	QuickTurn = 15 * time.Millisecond
)

var reading, writing = newTurns(4), newTurns(3)

type turns struct {
	// taken also has an element for each turn that is withheld.
	taken chan struct{}
	least int

	mu       sync.Mutex
	withheld int
	addedAt  time.Time
}

func newTurns(least int) *turns {
	t := &turns{taken: make(chan struct{}, mostTurns), least: least, withheld: mostTurns - least}
	for range t.withheld {
		t.taken <- struct{}{}
	}
	return t
}

// take waits for a turn, which lasts until done is called. done is nil if stop is closed first.
func (t *turns) take(stop <-chan struct{}) (done func()) {
	if !queue.take(t.taken, stop) {
		return nil
	}
	began := time.Now()
	return func() { t.giveBack(began) }
}

// giveBack withholds a turn that was slow. After a quick one it adds another, if all are taken and the last that it added has been tried.
func (t *turns) giveBack(began time.Time) {
	took := time.Since(began)
	t.mu.Lock()
	defer t.mu.Unlock()
	if took > QuickTurn && mostTurns-t.withheld > t.least {
		t.withheld++
		return
	}
	if took <= QuickTurn && len(t.taken) == mostTurns && t.withheld > 0 && !began.Before(t.addedAt) {
		t.withheld--
		t.addedAt = time.Now()
		<-t.taken
	}
	<-t.taken
}

// Writing waits for a turn to make one large write, which lasts until done is called. A turn that is free is given even if ctx has ended.
func Writing(ctx context.Context) (done func(), err error) {
	if done = writing.take(ctx.Done()); done == nil {
		return nil, ctx.Err()
	}
	return done, nil
}

// Reading waits for a turn to read n bytes, which lasts until done is called. A small read need not wait.
func Reading(n int) (done func()) {
	if n <= smallRead {
		return func() {}
	}
	return reading.take(nil)
}
