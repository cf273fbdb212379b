package policy

import (
	"math"
	"slices"
	"time"
)

// A host that starts every command at once runs them all slowly, and their own timers then fire. A command that waits
// to start has no timer yet. So the host has a few slots for each core, and commands queue for them (journal/admission-by-cores.md).
//
// A command fills a slot only as far as it wants a core. One that sleeps, serves or waits for another fills none, nor does one that cannot begin.
// One that computes for long keeps its slot, or long commands would pile up. But it may never end, so a third of the slots are
// always open to new commands, and a sixth more to the families that have no long one. And one sandbox may fill them all, so
// another's first command passes its queue.
//
// A quick command would wait many times its length for a slot. Nobody can tell it from a slow one beforehand, so further slots are kept
// for sandboxes that have lately had only quick ones, or none. A wrong guess takes up one of those, and is not made again for the
// commands that wait with it, so it starves nobody.

// A slotUse counts slots, by whether their commands are recent or long-running.
type slotUse struct {
	recent, long float64
	// ofSlowFamilies is the part of recent whose families have a long command.
	ofSlowFamilies float64
	// express counts the commands that have express slots, until they are long.
	express float64
	// bounded is how many cores commands with a bound have reserved, and demand how many the holders of slots are known to want.
	bounded, demand float64
	// first counts at most one slot for each sandbox.
	first float64
}

func (a *slotUse) add(b slotUse, times float64) {
	a.recent += times * b.recent
	a.long += times * b.long
	a.ofSlowFamilies += times * b.ofSlowFamilies
	a.express += times * b.express
	a.bounded += times * b.bounded
	a.demand += times * b.demand
	a.first += times * b.first
}

// slotHistory is what one sandbox has of the slots.
type slotHistory struct {
	// holders are its commands whose callers are waiting for them.
	holders []*request
	family  string
	// running, demand and blocked are as last sampled, but running leaves out the commands that have finished since.
	running int
	demand  float64
	blocked bool
	// detachedUntil is for how long its other commands count, which were left to run in the background.
	detachedUntil time.Duration
	use           slotUse
}

// slots is how many ordinary ones the host has.
func (p *Policy) slots() float64 {
	return max(float64(p.sample.Cores)*p.settings.SlotsPerCore, p.settings.MinSlots)
}

// fullOfLongOnes reports whether new commands have only the slots that are kept open for them.
func (p *Policy) fullOfLongOnes() bool { return p.queue.slots.long > p.slots()*2/3 }

// expressIsFree gives a sandbox one express slot at most. Once others have waited for long, it must have shown that it is quick.
// A few need not, if the commands that keep them waiting may never end.
func (p *Policy) expressIsFree(now time.Duration, r *request) bool {
	if r.Bounded || r.cameWithLongOne || p.queue.slowTexts[r.Text] || p.queue.slots.express+1 > p.settings.ExpressShare*p.slots() {
		return false
	}
	h := p.historyOf(r.Sandbox)
	mayGuess := now >= p.queue.behindUntil || p.fullOfLongOnes() && p.queue.slots.express+1 <= p.slots()/6+roundingError
	return len(h.slots.holders) == 0 && p.isQuick(r.Sandbox) && (mayGuess || h.cpu.commands >= 1)
}

func (p *Policy) slotIsFree(r *request) bool {
	use, slots := p.queue.slots, p.slots()
	if use.recent+use.long+1 <= slots || !p.historyOf(r.Sandbox).slots.computes() && use.first+1 <= slots {
		return true
	}
	if !p.fullOfLongOnes() {
		return false
	}
	if p.queue.slowFamilies[r.Family] {
		return use.ofSlowFamilies+1 <= slots/3+roundingError
	}
	return use.recent+1 <= slots/3+roundingError || use.recent-use.ofSlowFamilies+1 <= slots/6+roundingError
}

// roundingError is what sums of slots may keep of those that have been freed.
const roundingError = 1e-9

// computes reports whether the sandbox's commands fill the better part of a slot.
func (h *slotHistory) computes() bool { return math.Round(h.use.first) == 1 }

// waitsForHost is false for a command whose wait says nothing about the host's load.
func (p *Policy) waitsForHost(r *request) bool {
	switch {
	case r.Kind != Command:
		return r.Kind == Wake && r.why != Pausing
	case r.Replayed || r.why == Pausing:
		return false
	case r.Bounded && r.why == CoresBusy && p.queue.slots.demand < busyShare*float64(p.sample.Cores): // they are only reserved
		return false
	case r.why == Growth:
		return p.isKnownToGrow(r)
	}
	return r.why != CoresBusy || !p.historyOf(r.Sandbox).slots.computes() // or else it queues behind its own sandbox's
}

// takeSlot is for a command that has been granted.
func (p *Policy) takeSlot(r *request) {
	h := &p.historyOf(r.Sandbox).slots
	r.express = r.express || !p.slotIsFree(r)
	p.historyOf(r.Sandbox).cpu.commands++
	h.holders, h.family = append(h.holders, r), r.Family
	h.detachedUntil = r.grantedAt + p.settings.SlotTime
	r.unmeasuredUntil = r.grantedAt + p.settings.SlotIdle
	p.countSlots(r.grantedAt, h)
}

// freeSlot is for a command that has ended, or whose caller has left it running.
func (p *Policy) freeSlot(now time.Duration, r *request) {
	h := &p.historyOf(r.Sandbox).slots
	h.holders = slices.DeleteFunc(h.holders, func(other *request) bool { return other == r })
	h.running = max(h.running-1, 0)
	p.countSlots(now, h)
}

// countSlots brings one sandbox's part of the total up to date. Its demand is put down to its recent commands first.
func (p *Policy) countSlots(now time.Duration, h *slotHistory) {
	var unmeasured, measured slotUse
	for _, r := range h.holders {
		kind := &measured
		if r.unmeasuredUntil != 0 && !h.blocked {
			kind = &unmeasured
		}
		switch {
		case r.long:
			kind.long++
		case r.express:
			kind.express++
		default:
			kind.recent++
		}
	}
	if now < h.detachedUntil {
		measured.recent += float64(max(h.running-len(h.holders), 0))
	}
	measured.recent = min(measured.recent, h.demand)
	measured.express = min(measured.express, h.demand-measured.recent)
	measured.long = min(measured.long, h.demand-measured.recent-measured.express)

	use := slotUse{recent: unmeasured.recent + measured.recent, long: unmeasured.long + measured.long, express: unmeasured.express + measured.express}
	use.first = min(use.recent+use.long, 1)
	if measured.recent+measured.express+measured.long > 0 {
		use.demand = h.demand
	}
	use.bounded = p.reserved(now, h)
	if use.recent > 0 && p.queue.slowFamilies[h.family] {
		use.ofSlowFamilies = use.recent
	}
	p.queue.slots.add(h.use, -1)
	p.queue.slots.add(use, 1)
	h.use = use
}

// settleSlots counts the slots afresh for a new sample.
func (p *Policy) settleSlots(elapsed time.Duration) {
	now, q := p.sample.Now, &p.queue
	// Each command that turns out to be long lets another start. That must slow down until as many end as start.
	// A family's first answers only for the number of families that have one.
	longAfter := func(long float64) time.Duration {
		excess := max(long/p.slots(), 1)
		return time.Duration(excess * excess * float64(p.settings.SlotTime))
	}
	first, further := longAfter(float64(len(q.slowFamilies))), longAfter(q.slots.long)

	var slow []*request
	for i := range p.sample.Sandboxes {
		s := &p.sample.Sandboxes[i]
		h := &p.history[s.ID].slots
		h.running, h.demand, h.blocked = s.Commands, s.Demand, s.Blocked
		if h.blocked {
			h.demand = 0
		}
		for _, r := range h.holders {
			p.followHolder(r, s, elapsed)
			busy, age := math.Round(h.demand) > 0, now-r.grantedAt
			if !r.long && (age > further || age > first && !r.express && !q.slowFamilies[r.Family]) {
				if r.long = true; busy {
					p.noteLong(r)
				}
			}
			if r.long && busy {
				slow = append(slow, r)
			}
		}
	}
	clear(q.slowFamilies)
	clear(q.slowTexts)
	for _, r := range slow {
		q.slowFamilies[r.Family], q.slowTexts[r.Text] = true, r.Text != 0
	}
	q.slots, q.largestReservation = slotUse{}, 0
	for i := range p.sample.Sandboxes {
		h := &p.history[p.sample.Sandboxes[i].ID].slots
		h.use = slotUse{}
		p.countSlots(now, h)
		q.largestReservation = max(q.largestReservation, h.use.bounded)
	}
}

func (p *Policy) followHolder(r *request, s *Sandbox, elapsed time.Duration) {
	switch now := p.sample.Now; {
	case r.unmeasuredUntil == 0:
	case s.Waking || s.Blocked:
		r.unmeasuredUntil = now + p.settings.SlotIdle
	case s.DemandAt > r.grantedAt || now > r.unmeasuredUntil:
		r.unmeasuredUntil = 0
	}
	if r.Bounded && r.unmeasuredUntil == 0 {
		p.followReservation(r, p.history[s.ID].slots.demand, min(elapsed, p.sample.Now-r.grantedAt))
	}
}

// noteLong keeps the commands that came with a long one from the express slots, unless their texts tell which are like it.
func (p *Policy) noteLong(long *request) {
	if slices.ContainsFunc(p.queue.waiting, func(r *request) bool { return r.Text != 0 && r.Text == long.Text }) {
		return
	}
	for _, r := range p.queue.waiting {
		r.cameWithLongOne = r.cameWithLongOne || (r.askedAt-long.askedAt).Abs() < p.settings.SlotTime/3
	}
}

// startsInTime reports whether the sandboxes that are being started leave time for those of r, if its caller has set one.
func (p *Policy) startsInTime(now time.Duration, r *request) bool {
	if r.Within == 0 {
		return true
	}
	backlog := time.Duration(p.queue.starting) * p.settings.StartTime / time.Duration(max(p.sample.Cores, 1))
	return backlog <= max(r.askedAt+r.Within-now, 0)+p.settings.StartSlack
}
