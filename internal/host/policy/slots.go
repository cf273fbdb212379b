package policy

import (
	"math"
	"slices"
	"time"
)

// A host that starts every command at once runs them all slowly, and their own timers then fire. A command that waits
// to start has no timer yet. So the host has a few slots for each core, and commands queue for them (journal/admission-by-cores.md).
//
// A command fills a slot only as far as it wants a core. One that sleeps, serves or waits for another fills none.
// One that computes for long keeps its slot, or long commands would pile up. But it may never end, so a third of the
// slots are always open to new commands. And one sandbox may fill them all, so another's first command passes its queue.
//
// A quick command would wait many times its length for a slot. Nobody can tell it from a slow one beforehand, so further slots are kept
// for sandboxes that have lately had only quick ones, or none. A wrong guess takes up one of those, so it starves nobody.
//
// Commands with a bound on lost time all have a raised CPU weight, so they would take time from each other, and be
// interrupted. Such a command therefore also waits until the others that have a bound leave it a whole core (journal/max-lost.md).

// A slotUse counts slots, by whether their commands are recent or long-running.
type slotUse struct {
	recent, long float64
	// express counts the commands that have express slots, until they are long.
	express float64
	// bounded is how many cores are wanted by the sandboxes in which a command with a bound runs.
	bounded float64
	// first counts at most one slot for each sandbox.
	first float64
}

// slotHistory is what one sandbox has of the slots.
type slotHistory struct {
	// holders are its commands whose callers are waiting for them.
	holders []*request
	// running and demand are as last sampled, but running leaves out the commands that have finished since.
	running int
	demand  float64
	// detachedUntil is for how long its other commands count, which were left to run in the background.
	detachedUntil time.Duration
	use           slotUse
}

// slots is how many ordinary ones the host has.
func (p *Policy) slots() float64 {
	return max(float64(p.sample.Cores)*p.settings.SlotsPerCore, p.settings.MinSlots)
}

// openSlots is how many of those it fills.
func (p *Policy) openSlots() float64 {
	if p.settings.Follow == 0 {
		return p.slots()
	}
	fed := 1 - p.queue.starved
	return max(float64(p.sample.Cores)*p.settings.Follow*fed*fed, p.settings.MinSlots)
}

// noteStarved follows the share of their time that recent commands spend waiting for a core.
func (p *Policy) noteStarved(elapsed time.Duration) {
	const window = 300 * time.Millisecond
	starved, all := 0.0, 1.0
	for i := range p.sample.Sandboxes {
		s := &p.sample.Sandboxes[i]
		if use := p.history[s.ID].slots.use; use.recent+use.express > 0 && s.Priority < Background && p.sample.Now-s.DemandAt < window {
			starved, all = starved+min(s.Demand, 1)*s.Starved, all+min(s.Demand, 1)
		}
	}
	kept := fade(elapsed, window)
	p.queue.starved = kept*p.queue.starved + (1-kept)*starved/all
}

// expressIsFree gives a sandbox one express slot at most. Once others have waited for long, it must have shown that it is quick.
func (p *Policy) expressIsFree(now time.Duration, r *request) bool {
	if r.Bounded || p.queue.slots.express+1 > p.settings.ExpressShare*p.slots() {
		return false
	}
	h := p.historyOf(r.Sandbox)
	return len(h.slots.holders) == 0 && p.isQuick(r.Sandbox) && (now >= p.queue.behindUntil || h.cpu.commands >= 1)
}

func (p *Policy) slotIsFree(r *request) bool {
	use, slots := p.queue.slots, p.openSlots()
	h := &p.historyOf(r.Sandbox).slots
	// A sandbox that has the raised weight already takes no more from the others, and its commands may wait for each other.
	if r.Bounded && !slices.ContainsFunc(h.holders, func(other *request) bool { return other.Bounded }) &&
		int(math.Round(use.bounded)) >= max(p.sample.Cores, 1) {
		return false
	}
	return use.recent+use.long+1 <= slots || use.recent+1 <= slots/3 || !h.computes() && use.first+1 <= slots
}

// computes reports whether the sandbox's commands fill the better part of a slot.
func (h *slotHistory) computes() bool { return math.Round(h.use.first) == 1 }

// waitsForHost is false for a command that queues behind its own sandbox's, or is replayed, which says nothing about the host's load.
func (p *Policy) waitsForHost(r *request) bool {
	return r.Kind == Wake || r.Kind == Command && !r.Replayed && (r.why != CoresBusy || !p.historyOf(r.Sandbox).slots.computes())
}

// takeSlot is for a command that has been granted.
func (p *Policy) takeSlot(r *request) {
	h := &p.historyOf(r.Sandbox).slots
	r.express = r.express || !p.slotIsFree(r)
	p.historyOf(r.Sandbox).cpu.commands++
	h.holders = append(h.holders, r)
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
		if r.unmeasuredUntil != 0 {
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
		if r.Bounded && now-r.grantedAt < p.settings.BoundedTime {
			kind.bounded++
		}
	}
	if now < h.detachedUntil {
		measured.recent += float64(max(h.running-len(h.holders), 0))
	}
	measured.recent = min(measured.recent, h.demand)
	measured.express = min(measured.express, h.demand-measured.recent)
	measured.long = min(measured.long, h.demand-measured.recent-measured.express)

	if measured.bounded > 0 { // the raised weight is the whole sandbox's
		measured.bounded = h.demand
	}

	use := slotUse{recent: unmeasured.recent + measured.recent, long: unmeasured.long + measured.long, express: unmeasured.express + measured.express}
	use.first = min(use.recent+use.long, 1)
	// One grader that never ends must leave a core to the others.
	use.bounded = min(unmeasured.bounded+measured.bounded, float64(max(p.sample.Cores-1, 1)))
	p.queue.slots.first += use.first - h.use.first
	p.queue.slots.bounded += use.bounded - h.use.bounded
	p.queue.slots.recent += use.recent - h.use.recent
	p.queue.slots.express += use.express - h.use.express
	p.queue.slots.long += use.long - h.use.long
	h.use = use
}

// settleSlots counts the slots afresh for a new sample.
func (p *Policy) settleSlots() {
	now := p.sample.Now
	// Each command that turns out to be long lets another start. That must slow down until as many end as start.
	excess := max(p.queue.slots.long/p.slots(), 1)
	longAfter := time.Duration(excess * excess * float64(p.settings.SlotTime))

	p.queue.slots = slotUse{}
	for i := range p.sample.Sandboxes {
		s := &p.sample.Sandboxes[i]
		h := &p.history[s.ID].slots
		for _, r := range h.holders {
			r.long = r.long || now-r.grantedAt > longAfter
			switch {
			case r.unmeasuredUntil == 0:
			case s.Waking:
				r.unmeasuredUntil = now + p.settings.SlotIdle
			case s.DemandAt > r.grantedAt || now > r.unmeasuredUntil:
				r.unmeasuredUntil = 0
			}
		}
		h.running = s.Commands
		h.demand = s.Demand
		h.use = slotUse{}
		p.countSlots(now, h)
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
