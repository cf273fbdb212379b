package policy

import "time"

// A command that is parked halfway is interrupted, and one that has not begun loses nothing. So a command starts only while memory
// covers what the running ones may still add. That is learnt from their siblings. See journal/growth-waits.md.
//
// Commands that add little never wait for this. Once the host is overfull, turns take its place.

// A family is the sandboxes that came from one snapshot or image.
type family struct {
	// growth is what one of its commands is expected to add to private memory. It is only a guess until one has been measured.
	growth  uint64
	isGuess bool
	// seen is the last sample that had a member.
	seen time.Duration
}

// growthHistory follows one sandbox from the start of a command, until just after the end of its last.
type growthHistory struct {
	family *family
	// from is its private memory at that start, and peak the most since.
	from, peak uint64
	// pledged says that it may still grow. It began to at pledgedAt, and last showed that at busyAt.
	pledged           bool
	pledgedAt, busyAt time.Duration
	// counted is its part of growthState.pledged.
	counted uint64
	// until is how long its memory still counts as its command's, which is measured once more after its end.
	until    time.Duration
	hindered time.Duration
}

type growthState struct {
	families map[string]*family
	// pledged is what running commands may still add, and growers how many of them may add anything.
	pledged uint64
	growers int
	// grewAt is when there last was any.
	grewAt time.Duration
	// watched says that sandboxes' memory is being measured.
	watched bool
}

// joinFamily is for each Command that asks.
func (p *Policy) joinFamily(now time.Duration, r *request) {
	h := &p.historyOf(r.Sandbox).growth
	if h.family != nil || r.Family == "" {
		return
	}
	if p.growth.families[r.Family] == nil {
		p.growth.families[r.Family] = &family{growth: p.settings.FirstGrowth, isGuess: true, seen: now}
	}
	h.family = p.growth.families[r.Family]
}

// expectedGrowth is zero for the commands of most families.
func (p *Policy) expectedGrowth(h *growthHistory) uint64 {
	if h.family == nil || h.family.growth < p.settings.LeastGrowth {
		return 0
	}
	return h.family.growth
}

// mayStillAdd takes one that has outgrown its siblings to be halfway.
func (p *Policy) mayStillAdd(h *growthHistory) uint64 {
	expected, grown := p.expectedGrowth(h), h.peak-h.from
	switch {
	case !h.pledged || expected == 0:
		return 0
	case grown >= expected:
		return grown
	}
	return expected - grown
}

// waitsForGrowth reports whether a command must wait for others to have grown, or for what they have left to be freed.
func (p *Policy) waitsForGrowth(now time.Duration, r *request) bool {
	h, state := &p.historyOf(r.Sandbox).growth, &p.growth
	need := p.expectedGrowth(h)
	switch {
	// A sandbox's commands may wait for each other.
	case need == 0 || p.overfull() || p.historyOf(r.Sandbox).commands > 0:
		return false
	case p.pinned()+state.pledged+need <= p.ofCapacity(Critical):
		return false
	case h.family.isGuess: // it must not keep a small host's few slots empty
		return state.growers >= p.settings.LeastGrowers
	}
	freeing := p.memory.evicting || p.memory.leaving > 0
	return state.growers > 0 || now < max(state.grewAt, r.askedAt)+p.growthPatience(freeing)
}

// growthPatience is how long a command waits for room while no other is growing. Parks are tried for it meanwhile.
func (p *Policy) growthPatience(freeing bool) time.Duration {
	if freeing {
		return 2 * p.settings.Turn
	}
	return p.settings.GrowthPause
}

// wantedForGrowth is the memory that idle sandboxes should make way for.
func (p *Policy) wantedForGrowth() uint64 {
	for _, r := range p.queue.waiting {
		if h := &p.historyOf(r.Sandbox).growth; r.why == Growth && h.family != nil && !h.family.isGuess {
			return p.growth.pledged + p.expectedGrowth(h)
		}
	}
	return 0
}

// beginGrowth is for a command that has been granted.
func (p *Policy) beginGrowth(now time.Duration, h *history) {
	if h.commands > 1 {
		return
	}
	h.growth = growthHistory{family: h.growth.family, from: h.private, peak: h.private, pledged: true, pledgedAt: now, busyAt: now, hindered: h.hindered}
	p.countGrowth(now, &h.growth)
}

func (p *Policy) countGrowth(now time.Duration, h *growthHistory) {
	if h.counted = p.mayStillAdd(h); h.counted > 0 {
		p.growth.pledged += h.counted
		p.growth.growers++
		p.growth.grewAt = now
	}
}

// endGrowth is for a command that has ended, or whose caller has left it running.
func (p *Policy) endGrowth(now time.Duration, h *history) {
	if h.commands > 0 {
		return
	}
	h.growth.until = now + p.settings.GrowthPause
	if h.growth.counted > 0 {
		p.growth.pledged, p.growth.growers = less(p.growth.pledged, h.growth.counted), max(p.growth.growers-1, 0)
		h.growth.counted = 0
	}
	if h.growth.pledged {
		h.growth.settle()
	}
}

// settle ends a pledge, and lets its family learn from it. What is expected falls slowly, as too low a figure costs more.
func (h *growthHistory) settle() {
	h.pledged = false
	switch f, grown := h.family, h.peak-h.from; {
	case f == nil:
	case f.isGuess || grown > f.growth:
		f.growth, f.isGuess = grown, false
	default:
		f.growth -= (f.growth - grown) / 8
	}
}

// settleGrowth learns from a new sample, and counts the pledges afresh.
func (p *Policy) settleGrowth() {
	now, state := p.sample.Now, &p.growth
	for i := range p.sample.Sandboxes {
		s := &p.sample.Sandboxes[i]
		if h := p.history[s.ID]; h.growth.family != nil {
			h.growth.family.seen = now
			if h.commands > 0 || now < h.growth.until {
				p.followGrowth(s, h)
			}
		}
	}
	state.pledged, state.growers = 0, 0
	for i := range p.sample.Sandboxes {
		p.countGrowth(now, &p.history[p.sample.Sandboxes[i].ID].growth)
	}
	for name, f := range state.families {
		if now-f.seen > p.settings.OverfullFor {
			delete(state.families, name)
		}
	}
}

func (p *Policy) followGrowth(s *Sandbox, whole *history) {
	now, h := p.sample.Now, &whole.growth
	if s.Private > h.peak+p.settings.MinGrowth {
		h.peak, h.busyAt = s.Private, now
		if !h.pledged && whole.commands > 0 && h.peak-h.from >= p.settings.LeastGrowth {
			h.pledged, h.pledgedAt = true, now
		}
		h.family.growth = max(h.family.growth, h.peak-h.from)
	}
	// One that has not been able to run, or has not been measured, has not shown that it is done.
	if !p.growth.watched || s.Hindered > h.hindered && now-h.pledgedAt < p.settings.Turn {
		h.busyAt = now
	}
	h.hindered = s.Hindered
	if h.pledged && now-h.busyAt > p.settings.GrowthPause {
		h.settle()
	}
}
