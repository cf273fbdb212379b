package sandbox

import "github.com/forkyard/forkyard/internal/sandbox/stall"

// The guard has no time to find out who is growing, so it first freezes everybody. But parking a large sandbox takes seconds, and
// so long a freeze would interrupt its small neighbours too. If those hold little between them, they are let go again at once.
// They stay so only while the total does not rise.

const (
	// A sandbox is small if it has under smallShare of what the largest has. All small ones together may have sparedShare of what is held.
	smallShare, sparedShare = 1.0 / 16, 1.0 / 4
	// These are shares of the ceiling, as the capacity falls during a park. The total may rise by spareGrowth before they
	// are frozen again, and none is spared from spareBelow on. That lies above what large ones reach as they crawl.
	spareGrowth, spareBelow = 0.01, 0.98
)

// A sparing is the part of a freeze during which small sandboxes run.
type sparing struct {
	// large has those that stay frozen, or is nil if all do.
	large map[*Sandbox]bool
	// from is the host's share of its ceiling when the sizes were last read.
	from float64
	// ends end the reports of the freeze, to the large ones or else to all.
	ends []func()
}

func (sp *sparing) spares(s *Sandbox) bool { return sp.large != nil && !sp.large[s] }

// review is called at each step of a freeze, before its sandboxes are frozen or let go.
func (sp *sparing) review(g *guard, private uint64) {
	switch share := float64(private) / float64(g.rt.ceiling); {
	case sp.large != nil && share > sp.from+spareGrowth:
		sp.large, sp.from = nil, 0
		sp.report(g.rt)
	case sp.large == nil && share < spareBelow && (sp.from == 0 || share < sp.from-spareGrowth):
		if sp.large, sp.from = findLarge(g.order), share; sp.large != nil {
			sp.report(g.rt)
		}
	}
}

// findLarge returns nil if the small sandboxes hold too much to be spared.
func findLarge(all []*Sandbox) map[*Sandbox]bool {
	sizes := make([]float64, len(all))
	var total, largest, small float64
	for i, s := range all {
		sizes[i] = float64(s.Resources.PrivateBytes())
		total, largest = total+sizes[i], max(largest, sizes[i])
	}
	large := map[*Sandbox]bool{}
	for i, s := range all {
		if sizes[i] < smallShare*largest {
			small += sizes[i]
		} else {
			large[s] = true
		}
	}
	if len(large) == 0 || small > sparedShare*total {
		return nil
	}
	return large
}

// report replaces the earlier reports with no gap.
func (sp *sparing) report(rt *Runtime) {
	const reason = "its host is short of memory"
	var ends []func()
	if sp.large == nil {
		ends = append(ends, rt.stalls.Begin(stall.Host, reason))
	}
	for s := range sp.large {
		ends = append(ends, s.stalls.Begin(stall.Host, reason))
	}
	sp.end()
	sp.ends = ends
}

func (sp *sparing) end() {
	for _, end := range sp.ends {
		end()
	}
}
