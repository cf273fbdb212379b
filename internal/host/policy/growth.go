package policy

import "time"

// A command that is parked halfway is interrupted, and one that has not begun loses nothing. So a command starts only while memory
// covers what the running ones may still add. That is learnt from their siblings. See journal/growth-waits.md.
//
// Commands that add little never wait for this. Once the host is overfull, turns take its place.
//
// Only a command with the same text is good evidence. Any other may well add nothing, so it waits only for the first seconds of
// those that run, however long they go on growing.

// A family is the sandboxes that came from one snapshot or image.
type family struct {
	// growth is what one of its commands is expected to add to private memory. It is only a guess until one has been measured.
	growth  uint64
	isGuess bool
	// needed is what its commands have added, if that counts for anything.
	needed byText[uint64]
	// largest is the most private memory that a member has been seen to have.
	largest uint64
	// seen is the last sample that had a member.
	seen time.Duration
}

// growthHistory follows one sandbox from the start of a command, until just after the end of its last.
type growthHistory struct {
	family *family
	// text is that command's, and beganAt its start.
	text    uint64
	beganAt time.Duration
	// from is its private memory at that start, and peak the most since.
	from, peak uint64
	// pledged says that it may still grow. It last showed that at busyAt.
	pledged bool
	busyAt  time.Duration
	// counted is its part of growthState.use.
	counted growthUse
	// until is how long its memory still counts as its command's, which is measured once more after its end.
	until    time.Duration
	hindered time.Duration
}

// A growthUse sums up running commands.
type growthUse struct {
	// pledged is what they may still add.
	pledged uint64
	// growers counts those that are young and may add anything, and large those that have added much, and have lately grown.
	growers, large int
}

type growthState struct {
	families map[string]*family
	use      growthUse
	// grewAt is when a young command was last both a grower and large.
	grewAt time.Duration
}

// joinFamily is for each Command that asks.
func (p *Policy) joinFamily(now time.Duration, r *request) {
	h := &p.historyOf(r.Sandbox).growth
	if h.family != nil || r.Family == "" {
		return
	}
	if p.growth.families[r.Family] == nil {
		p.growth.families[r.Family] = &family{growth: p.settings.FirstGrowth, isGuess: true, needed: byText[uint64]{}, seen: now}
	}
	h.family = p.growth.families[r.Family]
}

// expectedGrowth is zero for the commands of most families. f may be nil.
func (p *Policy) expectedGrowth(f *family, text uint64) uint64 {
	switch {
	case f == nil:
		return 0
	case f.growth < p.settings.LeastGrowth:
		return f.needed[text]
	}
	return max(f.growth, f.needed[text])
}

// isKnownToGrow reports whether a command has added much before, and others that may do so are running.
func (p *Policy) isKnownToGrow(r *request) bool {
	f := p.historyOf(r.Sandbox).growth.family
	return f != nil && f.needed[r.Text] > 0 && p.growth.use.growers+p.growth.use.large > 0
}

func (p *Policy) isYoung(now time.Duration, h *growthHistory) bool {
	return now-h.beganAt < p.patience()
}

// mayStillAdd takes a young command that has outgrown its siblings to be halfway.
func (p *Policy) mayStillAdd(now time.Duration, h *growthHistory) uint64 {
	expected, grown := p.expectedGrowth(h.family, h.text), h.peak-h.from
	switch {
	case !h.pledged || expected == 0:
		return 0
	case !p.isYoung(now, h):
		return less(h.family.needed[h.text], grown)
	case grown >= expected:
		return grown
	}
	return expected - grown
}

// waitsForGrowth reports whether a command must wait for others to have grown, or for what they have left to be freed.
func (p *Policy) waitsForGrowth(now time.Duration, r *request) bool {
	f, use := p.historyOf(r.Sandbox).growth.family, p.growth.use
	need := p.expectedGrowth(f, r.Text)
	switch {
	// A sandbox's commands may wait for each other.
	case need == 0 || p.overfull() || p.historyOf(r.Sandbox).commands > 0:
		return false
	case p.pinned()+use.pledged+need <= p.ofCapacity(Critical):
		return false
	case f.isGuess: // it must not keep a small host's few slots empty
		return use.growers >= p.settings.LeastGrowers
	case p.isKnownToGrow(r):
		return true
	}
	// Parks are tried for it meanwhile.
	freeing := p.memory.evicting || p.memory.leaving > 0
	return use.growers > 0 || freeing || now < max(p.growth.grewAt, r.askedAt)+p.settings.GrowthPause
}

// wantedForGrowth is the memory that idle sandboxes should make way for.
func (p *Policy) wantedForGrowth() uint64 {
	for _, r := range p.queue.waiting {
		if f := p.historyOf(r.Sandbox).growth.family; r.why == Growth && f != nil && !f.isGuess {
			return p.growth.use.pledged + p.expectedGrowth(f, r.Text)
		}
	}
	return 0
}

// beginGrowth is for a command that has been granted.
func (p *Policy) beginGrowth(now time.Duration, r *request) {
	h := p.historyOf(r.Sandbox)
	if h.commands > 1 {
		return
	}
	h.growth = growthHistory{family: h.growth.family, text: r.Text, beganAt: now, from: h.private, peak: h.private, pledged: true, busyAt: now, hindered: h.hindered}
	p.countGrowth(now, h)
}

// countGrowth brings one sandbox's part of the total up to date.
func (p *Policy) countGrowth(now time.Duration, whole *history) {
	h, use := &whole.growth, growthUse{}
	if whole.commands > 0 && h.family != nil {
		if use.pledged = p.mayStillAdd(now, h); use.pledged > 0 && p.isYoung(now, h) {
			use.growers = 1
		}
		if h.peak-h.from >= p.settings.LeastGrowth && now-h.busyAt < p.patience() {
			use.large = 1
		}
	}
	if use.growers > 0 && use.large > 0 {
		p.growth.grewAt = now
	}
	total := &p.growth.use
	total.pledged = less(total.pledged, h.counted.pledged) + use.pledged
	total.growers += use.growers - h.counted.growers
	total.large += use.large - h.counted.large
	h.counted = use
}

// endGrowth is for a command that has ended, or whose caller has left it running.
func (p *Policy) endGrowth(now time.Duration, whole *history) {
	h := &whole.growth
	if whole.commands > 0 || h.family == nil {
		return
	}
	h.until = now + p.settings.GrowthPause
	if h.pledged {
		h.settle()
	}
	if needed, grown := h.family.needed[h.text], h.peak-h.from; needed > grown {
		if needed -= (needed - grown) / 8; needed >= p.settings.LeastGrowth {
			h.family.needed[h.text] = needed
		} else {
			delete(h.family.needed, h.text)
		}
	}
	p.countGrowth(now, whole)
}

// settle ends a pledge, and lets its family learn from it.
func (h *growthHistory) settle() {
	h.pledged = false
	if f, grown := h.family, h.peak-h.from; f.isGuess || grown > f.growth {
		f.growth, f.isGuess = grown, false
	} else {
		f.growth -= (f.growth - grown) / 4
	}
}

// settleGrowth learns from a new sample, and counts the pledges afresh.
func (p *Policy) settleGrowth() {
	now, state := p.sample.Now, &p.growth
	for i := range p.sample.Sandboxes {
		s := &p.sample.Sandboxes[i]
		if h := p.history[s.ID]; h.growth.family != nil {
			h.growth.family.seen, h.growth.family.largest = now, max(h.growth.family.largest, s.Private)
			if h.commands > 0 || now < h.growth.until {
				p.followGrowth(s, h)
			}
		}
	}
	state.use = growthUse{}
	for i := range p.sample.Sandboxes {
		h := p.history[p.sample.Sandboxes[i].ID]
		h.growth.counted = growthUse{}
		p.countGrowth(now, h)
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
		grown := h.peak - h.from
		if grown >= p.settings.LeastGrowth {
			h.pledged = whole.commands > 0
			if h.text != 0 {
				h.family.needed.set(h.text, max(h.family.needed[h.text], grown))
			}
		}
		if p.isYoung(now, h) {
			h.family.growth = max(h.family.growth, grown)
		}
	}
	// One that has not been able to run has not shown that it is done.
	if s.Hindered > h.hindered && now-h.beganAt < p.settings.Turn {
		h.busyAt = now
	}
	h.hindered = s.Hindered
	if h.pledged && now-h.busyAt > p.settings.GrowthPause {
		h.settle()
	}
}
