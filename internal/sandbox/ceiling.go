package sandbox

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// The ceiling must stall sandboxes and never harm them. A cgroup's limit cannot do that: it either kills, or makes
// system calls fail with ENOMEM or EFAULT. So a guard freezes sandboxes until the host has parked some, and the hard
// limit lies well above it (overrun.go). The guard must act within milliseconds, so it is a loop of its own and not
// a decision of the host's policy. See journal/ceiling.md.
//
// These are shares of the capacity, in memory that the kernel cannot reclaim.
const (
	releaseBelow = 0.90
	freezeAbove  = 0.92
	// Below crawlBelow, a freeze that brings no relief lets one sandbox run at a time.
	crawlBelow = 0.96
	// stretch is how far beyond the ceiling a late guard and captures are expected to go.
	stretch = 1.0 / 16
)

const (
	// coreFillRate is about the most bytes a second that one core can fault in.
	coreFillRate = 2 << 30
	// lateness is how long the guard may go without being run. Sandboxes get no
	// more cores than would fill the room that is left in that time.
	lateness   = 50 * time.Millisecond
	crawlAfter = time.Second
	crawlTurn  = 50 * time.Millisecond
)

// LimitMemory has sandboxes frozen short of a capacity, where that is less than the ceiling.
func (rt *Runtime) LimitMemory(capacity uint64) { rt.capacity.Store(capacity) }

func (rt *Runtime) memoryCapacity() uint64 { return min(rt.ceiling, rt.capacity.Load()) }

// Frozen returns for how long, in all, sandboxes have been frozen for want of memory.
func (rt *Runtime) Frozen() time.Duration { return time.Duration(rt.frozen.Load()) }

type guard struct {
	rt    *Runtime
	since time.Time // zero unless sandboxes are frozen
	// counted is how much of this freeze is in Runtime.frozen.
	counted time.Duration
	order   []*Sandbox
	// endStalls end the reports of this freeze to the sandboxes that have caused it.
	endStalls []func()
	sparing   sparing
	cores     float64 // zero for all
}

// guardCeiling reads one total for the whole host, the more often the less room is left.
func (rt *Runtime) guardCeiling(ctx context.Context) {
	ceiling := rt.ceiling
	g := &guard{rt: rt}
	defer g.setCores(math.Inf(1))
	defer g.step(0, ceiling)
	// An eviction waits for its base's readers, which the guard must not.
	relieve := make(chan struct{}, 1)
	defer close(relieve)
	rt.work.Go(func() {
		for range relieve {
			rt.pager.Relieve()
		}
	})
	for timer := time.NewTimer(0); ; {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		copied, readAt := rt.pager.CopiedBytes(), time.Now()
		memory, _ := rt.cfg.Ceiling.Memory() // a group that is gone holds nothing
		memory.Private += rt.PagingBytes()
		capacity := rt.memoryCapacity()
		rt.private.Store(memory.Private)
		rt.allowReadAhead(memory.Private, copied)
		// The freeze comes first. A quota is set under a lock for the whole machine.
		g.step(memory.Private, capacity)
		g.setCores((float64(Stretched(ceiling)) - float64(memory.Private)) / coreFillRate / lateness.Seconds())
		if rt.sharedShortage() > 0 {
			select {
			case relieve <- struct{}{}:
			default:
			}
		}
		// Look again before half the room can be gone, counted from the reading.
		room := float64(min(capacity, Stretched(capacity)-min(rt.SharedBytes(), capacity))) - float64(memory.Private)
		seconds := room / 2 / coreFillRate / cmp.Or(g.cores, float64(runtime.NumCPU()))
		timer.Reset(max(time.Duration(min(seconds, 1)*float64(time.Second))-time.Since(readAt), 2*time.Millisecond))
	}
}

func (g *guard) step(private, capacity uint64) {
	share := float64(private) / float64(capacity)
	frozen := !g.since.IsZero()
	if !frozen && share <= freezeAbove {
		return
	}
	if !frozen {
		g.since = time.Now()
		// Those called last are the likeliest to be growing.
		called := map[*Sandbox]time.Time{}
		g.order = g.rt.list()
		for _, s := range g.order {
			called[s] = s.IdleSince()
		}
		slices.SortFunc(g.order, func(x, y *Sandbox) int { return called[y].Compare(called[x]) })
	}
	release, waited := share < releaseBelow, time.Since(g.since)
	if frozen && !release {
		g.sparing.review(g, private)
	}
	var resident []*run
	for _, s := range g.order {
		switch r := s.current(); {
		case r == nil:
		case g.sparing.spares(s):
			r.jail.Freeze(false)
		default:
			resident = append(resident, r)
		}
	}
	for i, r := range resident {
		crawls := waited > crawlAfter && share < crawlBelow && int(waited/crawlTurn)%len(resident) == i
		r.jail.Freeze(!release && !crawls)
	}
	g.rt.frozen.Add(int64(waited - g.counted))
	g.counted = waited
	switch {
	case release:
		g.sparing.end() // first, or it would be in force for those to blame
		for _, end := range slices.Backward(g.endStalls) {
			end()
		}
		*g = guard{rt: g.rt, cores: g.cores}
	case !frozen:
		g.report(private)
	default:
		g.addNewcomers()
	}
}

// report tells running commands why they stand still (rule 9). It is the host's fault, except for a sandbox that has
// more than all the others together, or has lately grown by more.
func (g *guard) report(private uint64) {
	for _, s := range g.order {
		r := s.current()
		if r == nil {
			continue
		}
		// Only the total is cheap enough to read of all that are between commands.
		if total := r.jail.Cgroup().MemoryTotal(); !s.stalls.Charging() && total <= private/2 && total < r.lastTotal.Load()+leastBlamedGrowth {
			continue
		}
		if s.Resources.Memory().Private > private/2 {
			g.endStalls = append(g.endStalls, s.stalls.Begin(stall.Own, "it has most of its host's memory, and none is left"))
		}
	}
	for _, s := range g.order {
		if s.Resources.CauseOf(MemoryShortage) == stall.Growth {
			g.endStalls = append(g.endStalls, s.stalls.Begin(stall.Growth, "it has grown by more than its host had free"))
		}
	}
	g.sparing.report(g.rt)
}

func (g *guard) addNewcomers() {
	known := make(map[*Sandbox]bool, len(g.order))
	for _, s := range g.order {
		known[s] = true
	}
	g.order = append(g.order, slices.DeleteFunc(g.rt.list(), func(s *Sandbox) bool { return known[s] })...)
}

func (g *guard) setCores(cores float64) {
	// On a small host even one core could fill what is left.
	if cores >= 1 {
		cores = math.Floor(cores)
	} else {
		cores = max(math.Floor(cores*4), 1) / 4
	}
	if cores >= float64(runtime.NumCPU()) {
		cores = 0
	}
	if cores != g.cores {
		g.cores = cores
		if err := g.rt.jails.SetCPULimit(cores); err != nil {
			slog.Warn("cannot slow the sandboxes", "err", err)
		}
	}
}

// Stretched returns the most that sandboxes under a ceiling are expected to use.
func Stretched(ceiling uint64) uint64 { return ceiling + uint64(stretch*float64(ceiling)) }

// slack is how far the hard limit lies above a ceiling: at most half of what the warden leaves the host's own processes.
func slack(ceiling uint64) uint64 { return min(max(Stretched(ceiling)-ceiling, 256<<20), 2<<30) }
