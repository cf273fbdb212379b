package policy

import (
	"slices"
	"time"
)

// The rollouts of a dead host are recovered together, and each then repeats its commands with no think time. So that those who were
// here already do not wait for that, replays get only a share of the cores while any other command has lately run (journal/recover.md).

type replayState struct {
	// running has the replayed commands that have been granted.
	running []*request
	// othersUntil is a Window after another command was last granted.
	othersUntil time.Duration
}

// waitsForReplays counts cores as slots do. A command that is long-running, or may be waiting for this one, keeps nobody out.
func (p *Policy) waitsForReplays(now time.Duration, r *request) bool {
	if !r.Replayed || now >= p.replays.othersUntil || p.historyOf(r.Sandbox).commands > 0 {
		return false
	}
	var cores float64
	for _, other := range p.replays.running {
		switch {
		case other.long:
		case other.unmeasuredUntil != 0:
			cores++
		default:
			cores += min(p.historyOf(other.Sandbox).slots.demand, 1)
		}
	}
	return cores+0.5 > max(1, p.settings.ReplayShare*float64(p.sample.Cores))
}

func (p *Policy) beginReplay(now time.Duration, r *request) {
	if r.Replayed {
		p.replays.running = append(p.replays.running, r)
	} else {
		p.replays.othersUntil = now + p.settings.Window
	}
}

func (p *Policy) endReplay(r *request) {
	p.replays.running = slices.DeleteFunc(p.replays.running, func(other *request) bool { return other == r })
}
