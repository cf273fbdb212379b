package bench

import "sync"

// A forkGate lets the preemption begin at an instant at which no rollout is being snapshotted or forked.
//
// It is not a sync.RWMutex, whose waiting writer keeps new readers out. With that, one fork that sat in
// a host's queue held up every rollout that wanted to branch, and the benchmark measured its own lock.
type forkGate struct {
	mu       sync.Mutex
	underWay int
	// waiting is what to run when the last one under way ends.
	waiting func()
}

// enter never waits for another fork.
func (g *forkGate) enter() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.underWay++
}

func (g *forkGate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.underWay--
	g.runWaitingLocked()
}

// between runs f at the first instant at which no fork is under way, and returns after that. It is called once.
func (g *forkGate) between(f func()) {
	done := make(chan struct{})
	g.mu.Lock()
	g.waiting = func() {
		f()
		close(done)
	}
	g.runWaitingLocked()
	g.mu.Unlock()
	<-done
}

func (g *forkGate) runWaitingLocked() {
	if g.underWay == 0 && g.waiting != nil {
		g.waiting()
		g.waiting = nil
	}
}
