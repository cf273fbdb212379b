package sandbox

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"runtime"
	"slices"
	"time"
)

// The ceiling must stall sandboxes and never harm them. On cgroup v1 a limit
// cannot do that: it either kills, or makes system calls fail with ENOMEM or
// EFAULT. So a brake freezes sandboxes until the host has parked some, and the
// hard limit lies well above it (overrun.go). See journal/ceiling.md.
//
// These are shares of the ceiling, in memory that the kernel cannot reclaim.
const (
	releaseBelow = 0.90
	brakeAbove   = 0.92
	// Below crawlBelow, a brake that brings no relief lets one sandbox run at a time.
	crawlBelow = 0.96
	// stretch is how far beyond the ceiling a late brake and captures are expected to go.
	stretch = 1.0 / 16
)

const (
	// coreFillRate is about the most bytes a second that one core can fault in.
	coreFillRate = 2 << 30
	// lateness is how long the brake may go without being run. Sandboxes get no
	// more cores than would fill the room that is left in that time.
	lateness   = 50 * time.Millisecond
	crawlAfter = time.Second
	crawlTurn  = 50 * time.Millisecond
)

type brake struct {
	rt    *Runtime
	limit uint64
	since time.Time // zero unless braking
	order []*Sandbox
	cores float64 // zero for all
}

// guardCeiling reads one total for the whole host, the more often the less room is left.
func (rt *Runtime) guardCeiling(ctx context.Context, limit uint64) {
	b := &brake{rt: rt, limit: limit}
	defer b.step(0)
	for timer := time.NewTimer(0); ; {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		memory, _ := rt.cfg.Ceiling.Memory() // a group that is gone holds nothing
		share := float64(memory.Private) / float64(b.limit)
		b.step(share)
		// Look again before half the room can be gone.
		seconds := (1 - share) / 2 * float64(b.limit) / coreFillRate / cmp.Or(b.cores, float64(runtime.NumCPU()))
		timer.Reset(max(time.Duration(min(seconds, 1)*float64(time.Second)), 2*time.Millisecond))
	}
}

func (b *brake) step(share float64) {
	b.setCores((1 + stretch - share) * float64(b.limit) / coreFillRate / lateness.Seconds())
	braking := !b.since.IsZero()
	if !braking && share <= brakeAbove {
		return
	}
	if !braking {
		b.since = time.Now()
		// Those called last are the likeliest to be growing.
		called := map[*Sandbox]time.Time{}
		b.order = b.rt.list()
		for _, s := range b.order {
			called[s] = s.IdleSince()
		}
		slices.SortFunc(b.order, func(x, y *Sandbox) int { return called[y].Compare(called[x]) })
	}
	var resident []*run
	for _, s := range b.order {
		if r := s.current(); r != nil {
			resident = append(resident, r)
		}
	}
	release, waited := share < releaseBelow, time.Since(b.since)
	for i, r := range resident {
		crawls := waited > crawlAfter && share < crawlBelow && int(waited/crawlTurn)%len(resident) == i
		r.jail.Stall(!release && !crawls)
	}
	if release {
		b.since, b.order = time.Time{}, nil
	} else {
		b.addNewcomers()
	}
}

func (b *brake) addNewcomers() {
	known := make(map[*Sandbox]bool, len(b.order))
	for _, s := range b.order {
		known[s] = true
	}
	b.order = append(b.order, slices.DeleteFunc(b.rt.list(), func(s *Sandbox) bool { return known[s] })...)
}

func (b *brake) setCores(cores float64) {
	// On a small host even one core could fill what is left.
	if cores >= 1 {
		cores = math.Floor(cores)
	} else {
		cores = max(math.Floor(cores*4), 1) / 4
	}
	if cores >= float64(runtime.NumCPU()) {
		cores = 0
	}
	if cores != b.cores {
		b.cores = cores
		if err := b.rt.jails.SetCPULimit(cores); err != nil {
			slog.Warn("cannot slow the sandboxes", "err", err)
		}
	}
}

// Stretched returns the most that sandboxes under a ceiling are expected to use.
func Stretched(ceiling uint64) uint64 { return ceiling + uint64(stretch*float64(ceiling)) }

// slack is how far the hard limit lies above a ceiling: at most half of what the warden leaves the host's own processes.
func slack(ceiling uint64) uint64 { return min(max(Stretched(ceiling)-ceiling, 256<<20), 2<<30) }
