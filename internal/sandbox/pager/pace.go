package pager

import (
	"sync/atomic"
	"time"
)

// Under Throttle a fault waits for a share of the time that has passed, within these bounds. So a process gets about
// 3 MiB in the first 8 s, and a chunk a second from then on: an offload that is late loses no race.
const (
	shortestThrottle, longestThrottle = 5 * time.Millisecond, time.Second
	throttleShare                     = 8
)

var epoch = time.Now()

// pace is what decides, and tells, how fast a Group's faults are answered.
type pace struct {
	throttle atomic.Pointer[throttle]
	// stopping counts those who wait for its threads to stop.
	stopping   atomic.Int32
	answeredAt atomic.Int64 // since epoch
}

type throttle struct {
	since time.Time
	over  chan struct{}
}

// Throttle has private pages given ever more slowly, and none ahead of need, so that there is time for an offload.
func (g *Group) Throttle(on bool) {
	if on {
		g.throttle.CompareAndSwap(nil, &throttle{time.Now(), make(chan struct{})})
	} else if t := g.throttle.Swap(nil); t != nil {
		close(t.over)
	}
}

func (g *Group) awaitThrottle() {
	if t := g.throttle.Load(); t != nil {
		select {
		case <-time.After(min(shortestThrottle+time.Since(t.since)/throttleShare, longestThrottle)):
		case <-t.over:
		case <-g.life.Done():
		}
	}
}

// Stopping has faults read nothing ahead until done is called. A thread that has faulted inside a call cannot stop
// until it is answered, and would wait behind whole windows that nobody is about to use.
func (g *Group) Stopping() (done func()) {
	g.stopping.Add(1)
	return func() { g.stopping.Add(-1) }
}

// AnsweredWithin reports whether a fault has been answered so lately.
func (g *Group) AnsweredWithin(d time.Duration) bool {
	at := g.answeredAt.Load()
	return at != 0 && time.Since(epoch)-time.Duration(at) < d
}
