package sandbox

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/health"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// This is the one meter of the time that sandboxes lose without being held on purpose (rule 9). Their threads say who waits,
// package health says how what they wait for is doing, and stall.Judge gives the verdict. See journal/one-meter.md.

// threadInterval keeps the looks at a sandbox with very many threads to about a twentieth of a core.
const threadInterval = 500 * time.Microsecond

// A reading is what the meter knows of one sandbox, as of its last look. Only the meter's loop changes it.
type reading struct {
	sandbox *Sandbox
	at      time.Time
	status  *health.Status
	look    stall.Look
	// waitingSince is when the present run of looks that have found it waiting began.
	waitingSince time.Time
	run          *run
	threads      threadWatch
	callTime     stall.CallTime
	disk         diskWatch
	// overdue says that it has been found to run while it rested.
	overdue bool
	// rest is a Rest. It changes under Sandbox.mu, which also guards activeAt: when it was last activated.
	rest     atomic.Uint64
	activeAt time.Time
	freed    atomic.Bool
	// lastRan is for Activity, and counts from Runtime.began.
	lastRan atomic.Int64
	// hindered is for Activity too.
	hindered atomic.Int64
	// demand is for Activity too.
	demand atomic.Pointer[demand]
}

// A demand is how many cores a sandbox wanted at a look.
type demand struct {
	cores float64
	at    time.Time
}

// waiters counts the threads of all sandboxes that wait for each part.
type waiters struct{ store, disk int }

// Health reports on the host's parts.
func (rt *Runtime) Health() *health.Monitor { return rt.health }

func (rt *Runtime) meter(ctx context.Context) {
	var all waiters
	var standstills int
	set := newActiveSet(rt)
	for {
		select {
		case <-ctx.Done():
			return
		case <-rt.health.Ticks():
		}
		if count := rt.stalls.Standstills(); count != standstills {
			standstills = count
			for _, s := range rt.list() {
				s.jobs.reviewStandstill()
			}
		}
		var next waiters
		set.update(rt.health.Status())
		for _, g := range set.active {
			if status := rt.health.Status(); g.isDueForALook(status) {
				set.seen += g.measure(status, all)
			}
			next.store += g.look.Loading()
			next.disk += g.look.Writing()
		}
		all = next
	}
}

func (g *reading) isDueForALook(status *health.Status) bool {
	elapsed := time.Since(g.at)
	if elapsed < time.Duration(len(g.threads.threads))*threadInterval {
		return false
	}
	// Other waits, as those of a capture, count only while the host is troubled.
	waits := g.look.Waiting() > g.look.Threads[stall.ForOther]
	return elapsed >= stall.JobInterval || g.overdue || isTroubled(status) || waits || g.sandbox.stalls.Charging()
}

// isTroubled leaves out a slow disk. It is often slow for a moment, and costs a job nothing until that has lasted.
func isTroubled(status *health.Status) bool { return status.Outage.Reason != "" || status.Store.Slow }

// measure looks at the sandbox, and charges it for the time since the last look. It returns the CPU time used since then,
// if that look was of the same run.
func (g *reading) measure(status *health.Status, all waiters) (used time.Duration) {
	s := g.sandbox
	r, now := s.current(), time.Now()
	since, conditions := g.at, status.Since(g.status)
	conditions.Store.Waiting, conditions.Disk.Waiting = all.store, all.disk
	conditions.FileHeld = s.rt.cfg.Files.HoldsAFile()
	same := r == g.run
	if !same {
		g.run, g.threads = r, threadWatch{}
	}
	look := stall.Look{Elapsed: now.Sub(since)}
	if r != nil {
		look = g.threads.look(r, now, look.Elapsed)
		g.disk.explain(&look, conditions, s.Disks.current())
		look.CPUs = min(int(s.limits.Cpus), runtime.NumCPU())
		if r.jail.Priority() == jail.Throttled { // by its own doing
			look.Delayed = 0
		}
		look.Ordinary = g.callTime.Ordinary(look, r.processes.Calls())
	}
	look.Restoring = s.launcher.restoring()
	if g.look.Waiting() == 0 && !g.look.Restoring {
		g.waitingSince = since
	}
	g.at, g.status, g.look, g.overdue = now, status, look, false
	if same {
		used = look.Used
	}
	if look.Used > 0 {
		g.lastRan.Store(int64(time.Since(s.rt.began)))
		s.Disks.measurePeak()
	}
	g.hindered.Add(int64(look.Hindered()))

	verdict := stall.Judge(look, conditions)
	if s.stalls.Charging() {
		g.demand.Store(&demand{look.Demand(conditions), now})
	}
	var waiting []command.Thread
	if (verdict.Fault || verdict.Late > 0) && r != nil && !look.Restoring && !r.jail.Frozen() { // frozen threads may only seem to wait
		waiting = g.threads.waiters(r)
	}
	if verdict.Fault {
		began := later(g.waitingSince, status.Outage.Since)
		s.stalls.Await(status.Outage, began, status.At)
		s.commands.MarkHeldUp(began, sessionsOf(waiting))
		return used
	}
	s.stalls.Charge(since, verdict)
	if verdict.Late > 0 {
		s.commands.NoteLate(waiting)
	}
	return used
}

func sessionsOf(threads []command.Thread) (sessions []uint32) {
	for _, t := range threads {
		sessions = append(sessions, t.Session)
	}
	return sessions
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// Stalls is where to report that the sandbox is held up.
func (s *Sandbox) Stalls() *stall.Meter { return s.stalls }

// Stalls is where to report that all sandboxes are held up.
func (rt *Runtime) Stalls() *stall.Tracker { return rt.stalls }
