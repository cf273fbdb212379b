package sandbox

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/health"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// Most sandboxes of a host are doing nothing, and cannot change until they run or are called. So the host keeps one set of
// the active ones, which the meter walks. The others rest, and whoever measures one keeps the result for as long as Rest
// says the same. A call makes a sandbox active at once. One that runs by itself is found by its CPU time, as soon as the
// meter would have looked at it. See journal/idle-cost.md.

// A Rest identifies a period in which a sandbox has been neither called nor found to run. Zero says that it is active.
type Rest uint64

// Rest makes no system call and takes no lock.
func (s *Sandbox) Rest() Rest { return Rest(s.reading.rest.Load()) }

// Renew reports whether what was measured in r may have changed, and sets r for the measurement that is to follow.
func (r *Rest) Renew(s *Sandbox) (stale bool) {
	was := *r
	*r = s.Rest()
	return *r == 0 || *r != was
}

// activateLocked is for whatever is about to change the sandbox from outside, or has just done so.
func (g *reading) activateLocked() {
	g.activeAt = time.Now()
	if g.rest.Swap(0) != 0 {
		g.sandbox.rt.arrivals.add(g)
	}
}

func (g *reading) activate() {
	g.sandbox.mu.Lock()
	defer g.sandbox.mu.Unlock()
	g.activateLocked()
}

// arrivals are the sandboxes that have become active since the meter's last tick. The lock is a leaf.
type arrivals struct {
	mu   sync.Mutex
	list []*reading
	// attended counts the sandboxes that are active, or that rest with a running command.
	attended atomic.Int64
}

// Idle reports whether all sandboxes rest, and none has a running command.
func (rt *Runtime) Idle() bool { return rt.arrivals.attended.Load() == 0 }

func (a *arrivals) add(g *reading) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.list = append(a.list, g)
	a.attended.Add(1)
}

func (a *arrivals) take() (list []*reading) {
	a.mu.Lock()
	defer a.mu.Unlock()
	list, a.list = a.list, nil
	return list
}

// recount is told how many the meter has, beside those that it has yet to take.
func (a *arrivals) recount(taken int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.attended.Store(int64(taken + len(a.list)))
}

// An activeSet belongs to the meter's loop.
type activeSet struct {
	rt     *Runtime
	active []*reading
	// Of the resting sandboxes, watched has those with a running command, and unwatched the other resident ones.
	watched, unwatched resting
	rests              uint64
	// seen is the CPU time that looks have found, from the second of each run on. unexplained is at most what the sandboxes'
	// total was beyond that when each resting one was last read.
	seen, unexplained time.Duration
}

// resting sandboxes are known not to have run until checked, when the host had that status.
type resting struct {
	members map[*reading]struct{}
	checked time.Time
	status  *health.Status
}

func (r *resting) remove(g *reading) {
	if _, ok := r.members[g]; ok {
		delete(r.members, g)
		r.skipOver(g)
	}
}

// skipOver makes g as a look at the last check would have left it.
func (r *resting) skipOver(g *reading) {
	if r.checked.After(g.at) {
		g.at, g.status = r.checked, r.status
	}
}

func newActiveSet(rt *Runtime) *activeSet {
	set := &activeSet{rt: rt}
	set.watched.members, set.unwatched.members = map[*reading]struct{}{}, map[*reading]struct{}{}
	return set
}

// update adds the sandboxes that have been called or have run, and takes out those that have ended or come to rest.
func (set *activeSet) update(status *health.Status) {
	set.active = slices.DeleteFunc(set.active, func(g *reading) bool { return g.freed.Load() || set.rest(g) })
	set.findRunning(status)
	for _, g := range set.rt.arrivals.take() {
		set.watched.remove(g)
		set.unwatched.remove(g)
		if g.run == nil { // it has had no processes
			set.unwatched.skipOver(g)
		}
		if g.run != nil && !g.sandbox.inCall() { // a call has done this
			g.run.limiter.LookSoon()
		}
		set.active = append(set.active, g)
	}
	set.rt.arrivals.recount(len(set.active) + len(set.watched.members))
}

// rest reports whether g has come to rest, which it does once it has done nothing for a stall.JobInterval.
func (set *activeSet) rest(g *reading) bool {
	s := g.sandbox
	if g.threads.awake || g.look.Restoring || g.at.Sub(s.rt.began)-time.Duration(g.lastRan.Load()) < stall.JobInterval {
		return false
	}
	if !g.whileQuiet(func() {}) {
		return false
	}
	s.Disks.atRest.Store(s.DiskBytes())
	if g.run != nil {
		g.run.memory.Touch(s.IdleSince()) // noteUse leaves it out from here on
	}
	set.rests++
	rests := g.whileQuiet(func() { g.rest.Store(set.rests) })
	switch {
	case !rests || g.run == nil:
	case s.stalls.Charging():
		set.watched.members[g] = struct{}{}
	default:
		set.unwatched.members[g] = struct{}{}
	}
	return rests
}

// whileQuiet calls f under Sandbox.mu, and reports true, unless anything from outside has come since well before the last look.
func (g *reading) whileQuiet(f func()) bool {
	s := g.sandbox
	s.mu.Lock()
	defer s.mu.Unlock()
	quiet := s.calls == 0 && s.parking.wakes == 0 && s.run == g.run && g.at.Sub(g.activeAt) >= stall.JobInterval
	if quiet {
		f()
	}
	return quiet
}

// findRunning activates the resting sandboxes that have used CPU, among those that are due for a look.
func (set *activeSet) findRunning(status *health.Status) {
	now, interval := time.Now(), stall.JobInterval
	if isTroubled(status) {
		interval = min(interval, time.Duration(len(set.unwatched.members)/runtime.NumCPU())*threadInterval)
	}
	due, count := []*resting{&set.watched}, len(set.watched.members)
	all := now.Sub(set.unwatched.checked) >= interval
	if all {
		due, count = append(due, &set.unwatched), count+len(set.unwatched.members)
	}
	// If the active ones explain all that the host's sandboxes have used, no other has run.
	least, most := time.Duration(-1), time.Duration(-2)
	if count > len(set.active)+2 {
		least, most = set.measureUnexplained()
	}
	for _, group := range due {
		if most != set.unexplained {
			for g := range group.members {
				if g.run.jail.Cgroup().CPUTime() != g.threads.used {
					g.activate()
					group.remove(g)
					g.overdue = true
				}
			}
		}
		group.checked, group.status = now, status
	}
	if all && most != set.unexplained {
		set.unexplained = least
	}
}

// measureUnexplained bounds the CPU time of all sandboxes that the active ones do not account for. It only grows: as jails
// are made and closed, and as resting sandboxes run.
func (set *activeSet) measureUnexplained() (least, most time.Duration) {
	total, explained := set.rt.cfg.Ceiling.CPUTime, set.seen
	before := total()
	for _, g := range set.active {
		if g.run != nil {
			explained += max(g.run.jail.Cgroup().CPUTime()-g.threads.used, 0)
		}
	}
	return before - explained, total() - explained
}
