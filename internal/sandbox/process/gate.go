package process

import (
	"context"
	"slices"
	"sync"
)

// A gate admits one party at a time to stop a sandbox's threads.
//
// A thread that waits for our answer to its call cannot stop until it has it. So whoever waits at the gate for it must
// give way when the holder interrupts its thread, or the two would wait for each other.
// Those who enter for a thread let all others go first, or a flood of calls would keep a capture out.
type gate struct {
	mu          sync.Mutex
	changed     sync.Cond
	held        bool
	heldFor     int   // a thread, if the holder acts for one
	waiting     int   // in enter and enterOr
	waitingFor  []int // the threads of those in enterFor
	interrupted map[int]bool
	// caughtAll says that no thread can run an instruction of its own before the holder has restarted its call.
	caughtAll bool
}

func (g *gate) enter(ctx context.Context) error {
	_, err := g.enterOr(ctx, nil)
	return err
}

// enterOr is enter, unless the holder has caught all threads. Then it calls thaw, if there is one, before any is let go.
func (g *gate) enterOr(ctx context.Context, thaw func()) (entered bool, err error) {
	defer context.AfterFunc(ctx, g.wake)()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waiting++
	defer func() {
		g.waiting--
		g.changed.Broadcast()
	}()
	for g.held {
		if g.caughtAll && thaw != nil {
			thaw()
			return false, nil
		}
		if err := ctx.Err(); err != nil {
			return false, err
		}
		g.changed.Wait()
	}
	g.held, g.heldFor, g.interrupted = true, 0, map[int]bool{}
	return true, nil
}

// enterFor takes the gate on behalf of a thread, unless the holder interrupts that thread first. Then it calls
// giveWay, during which the interruption is certain to be still pending, and returns false.
// It also returns false if it finds that ctx has ended: see wake.
func (g *gate) enterFor(ctx context.Context, tid int, giveWay func()) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.waitingFor = append(g.waitingFor, tid)
	defer func() {
		i := slices.Index(g.waitingFor, tid)
		g.waitingFor = slices.Delete(g.waitingFor, i, i+1)
	}()
	for g.held || g.waiting > 0 {
		if g.hasInterrupted(tid) {
			giveWay()
			return false
		}
		if ctx.Err() != nil {
			return false
		}
		g.changed.Wait()
	}
	g.held, g.heldFor, g.interrupted = true, tid, map[int]bool{}
	return true
}

// hasInterrupted needs mu. A leader that was interrupted may since have lost its id to the exec of a thread that was not.
func (g *gate) hasInterrupted(tid int) bool { return g.held && g.interrupted[tid] && isTracedByUs(tid) }

// isWanted reports whether anybody waits who goes before calls.
func (g *gate) isWanted() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.waiting > 0
}

// isAwaited reports whether anybody waits at all.
func (g *gate) isAwaited() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.waiting+len(g.waitingFor) > 0
}

// isAwaitedFor reports whether somebody waits on behalf of a thread.
func (g *gate) isAwaitedFor(tid int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Contains(g.waitingFor, tid)
}

// holder returns the thread for which the gate was last taken, or zero.
func (g *gate) holder() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.heldFor
}

// giveWayFor calls giveWay, as enterFor would, if the holder has interrupted a thread. It reports whether it did.
func (g *gate) giveWayFor(tid int, giveWay func()) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.hasInterrupted(tid) {
		return false
	}
	giveWay()
	return true
}

// wake has all who wait look at their contexts.
func (g *gate) wake() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.changed.Broadcast()
}

func (g *gate) noteInterrupted(tid int, interrupted bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.interrupted[tid] = interrupted
	g.changed.Broadcast()
}

func (g *gate) noteCaughtAll(caught bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.caughtAll = caught
	g.changed.Broadcast()
}

// letGo calls resume, which lets the stopped threads go.
func (g *gate) letGo(resume func()) {
	g.mu.Lock()
	clear(g.interrupted)
	g.caughtAll = false
	g.mu.Unlock()
	resume()
}

// leave is letGo, and gives up the gate.
func (g *gate) leave(resume func()) {
	g.letGo(resume)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.held = false
	g.changed.Broadcast()
}
