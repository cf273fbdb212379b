package sandbox

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// Most sandboxes compute in short bursts that a trainer waits for. An equal share for one that computes
// without end would make all of those late, so a hog gives way to all others until it has rested.
// On a host that serves nobody else it can still use every core. See journal/hogs.md.
const (
	// CPU time fades with this time constant. A sandbox is a hog from when it has hogAbove until it has hogBelow.
	// So however busy its host, it gets about a ninth of a core. These are for the usual weight, and scale with it.
	fading             = 30 * time.Second
	hogAbove, hogBelow = 4 * time.Second, 3 * time.Second
	// No more than mostRecent counts, so that even a long build is forgotten in half a minute.
	mostRecent = 2 * hogAbove
	// Refused forks fade likewise. Only a program that retries without a pause has this many.
	bombAbove  = 1000
	weighEvery = 500 * time.Millisecond
	// A sandbox has company for this long after a call to another, unless that is a hog. It outlasts a turn's thinking.
	lull = time.Minute
	// A hog with company is penned once it has had mostRecent for this long. A short build is over by then.
	penAfter = 5 * time.Second
	// mostBoost is how many usual weights a host may have against others on its machine.
	mostBoost = 16
)

type hogs struct {
	// count is how many there are, and others how many calls to other sandboxes are under way.
	count, others atomic.Int64
	changed       chan struct{}

	mu sync.Mutex
	// The last such call was to the sandbox lastID. The last to any other was at beforeAt.
	lastID           string
	lastAt, beforeAt time.Time
}

// cpuAccount belongs to weighHogs, but for hog.
type cpuAccount struct {
	hog    atomic.Bool
	run    *run
	micros uint64 // of run, when last read
	recent time.Duration
	rested time.Time // when recent was last below its most
	// These are the same for forks that its limit has refused.
	refusals uint64
	refused  float64
	rank     jail.Rank
}

// serve counts a call to a sandbox that is no hog.
func (h *hogs) serve(id string) (done func()) {
	h.mu.Lock()
	if id != h.lastID {
		h.lastID, h.beforeAt = id, h.lastAt
	}
	h.lastAt = time.Now()
	h.mu.Unlock()
	add := func(n int64) {
		if h.others.Add(n); h.count.Load() > 0 {
			select {
			case h.changed <- struct{}{}:
			default:
			}
		}
	}
	add(1)
	return func() { add(-1) }
}

// hasCompany reports whether the host has lately served calls that this sandbox could make late.
func (s *Sandbox) hasCompany() bool {
	h := &s.rt.hogs
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.id == h.lastID {
		return time.Since(h.beforeAt) < lull
	}
	return time.Since(h.lastAt) < lull
}

// weighHogs reads one total, and each sandbox's only once the host has used enough to make a hog.
func (rt *Runtime) weighHogs(ctx context.Context) {
	tick := time.NewTicker(weighEvery)
	defer tick.Stop()
	total, weighed, boost := rt.cfg.Ceiling.CPUMicros(), time.Now(), int64(1)
	for {
		select {
		case <-ctx.Done():
			return
		case <-rt.hogs.changed:
		case <-tick.C:
			now, since := rt.cfg.Ceiling.CPUMicros(), time.Since(weighed)
			if micros(now-total) > hogAbove/2 || rt.hogs.count.Load() > 0 && since > fading/8 {
				rt.findHogs(math.Exp(-since.Seconds() / fading.Seconds()))
				total, weighed = now, time.Now()
			}
		}
		// Hosts that share a machine have equal shares of it, even one that runs nothing but hogs.
		want := int64(1)
		if rt.hogs.count.Load() > 0 {
			want = min(1+rt.hogs.others.Load(), mostBoost)
		}
		if want != boost && rt.cfg.Whole != nil && rt.cfg.Whole.SetCPUWeight(100*uint64(want)) == nil {
			boost = want
		}
	}
}

func micros(n uint64) time.Duration { return time.Duration(n) * time.Microsecond }

func (rt *Runtime) findHogs(kept float64) {
	var count int64
	for _, s := range rt.list() {
		if d := s.currentDisk(); d != nil {
			d.Pace()
		}
		was := s.cpu.hog.Load()
		if s.cpu.update(s.current(), kept, s.limits.CpuWeight, s.hasCompany()); s.cpu.hog.Load() {
			if count++; !was {
				slog.Info("a sandbox has computed for long, and now gives way to others", "sandbox", s.id)
			}
		}
	}
	rt.hogs.count.Store(count)
}

// update adds what r, which is nil while parked, has done since the last time.
func (a *cpuAccount) update(r *run, kept float64, weight uint32, company bool) {
	a.recent, a.refused = time.Duration(kept*float64(a.recent)), kept*a.refused
	if r != a.run {
		a.run, a.micros, a.refusals, a.rank, a.rested = r, 0, 0, jail.Usual, time.Now()
	}
	if r == nil {
		a.hog.Store(false)
		return
	}
	group := r.jail.Cgroup()
	if now := group.CPUMicros(); now > a.micros { // it is zero if the run has just ended
		refusals := max(group.RefusedForks(), a.refusals)
		a.recent, a.refused = a.recent+micros(now-a.micros), a.refused+float64(refusals-a.refusals)
		a.micros, a.refusals = now, refusals
	}
	most := mostRecent * time.Duration(weight) / 100
	if a.recent = min(a.recent, most); a.recent < most {
		a.rested = time.Now()
	}
	rank := jail.Usual
	switch weighed := a.recent * 100 / time.Duration(weight); {
	case a.refused > bombAbove && group.Threads() > group.MaxProcesses()/2:
		rank = jail.Bomb
	case weighed > hogAbove, a.rank != jail.Usual && weighed > hogBelow:
		if rank = jail.Hog; company && time.Since(a.rested) > penAfter {
			rank = jail.Penned
		}
	}
	if rank != a.rank {
		a.rank = rank
		a.hog.Store(rank != jail.Usual)
		r.jail.SetRank(rank)
	}
}
