package policy

import (
	"math"
	"time"
)

// At the host's hard limit every thread that allocates must reclaim, from hundreds of cgroups, and so must the offloads that
// would end that. What the kernel takes is in use, and is read again. These are the last steps before it. See journal/write-behind.md.

// leavingShare is the least part of the host's memory that is worth waiting for.
const leavingShare = 64

// lastMark lies between Critical and Emergency.
func (p *Policy) lastMark() uint64 { return (p.ofLimit(Critical) + p.ofLimit(Emergency)) / 2 }

// nearLimit is false of a host that is full only of page cache, which the kernel frees cheaply.
func (p *Policy) nearLimit() bool {
	return p.sample.Memory.Used > p.lastMark() && p.workingSet() > p.ofLimit(Low)
}

// mostUnwritten is for the Plan. An offload frees more than it adds to that, but only at its end, so it gets half of the room.
func (p *Policy) mostUnwritten() uint64 {
	m := p.sample.Memory
	return min(m.Unwritten+less(p.lastMark(), p.workingSet())/2, m.Limit/4)
}

// allowCommands says how many more commands may start before the next sample, while much is on its way out. Above Critical
// the host has freed the page cache that is cheap to have back. From there its slots dwindle, until at Emergency it has none.
func (p *Policy) allowCommands() {
	p.memory.allowed = math.Inf(1)
	if used := p.sample.Memory.Used; used > p.ofLimit(Critical) && p.workingSet() > p.ofLimit(Low) {
		p.memory.allowed = p.slots() * float64(less(p.ofLimit(Emergency), used)) / float64(p.ofLimit(Emergency)-p.ofLimit(Critical))
	}
	for _, r := range p.queue.granted {
		if r.Kind == Command && !r.long {
			p.memory.allowed--
		}
	}
}

// waitsForOffloads reports whether a command must wait, because programs write faster than the host can offload. They then go at
// the pace of the disk, or of the cores. One command goes ahead in each Interval, since the disk may have stopped.
func (p *Policy) waitsForOffloads(now time.Duration, r *request) bool {
	state := &p.memory
	behind := less(state.leaving, p.historyOf(r.Sandbox).leaving) > p.sample.Memory.Limit/leavingShare
	if behind && state.allowed < 1 && now < state.passedAt+p.settings.Interval {
		if r.express = p.passesOffloads(now, r); r.express {
			return false
		}
		return true
	}
	state.allowed--
	state.passedAt = now
	return false
}

// passesOffloads reports whether a command may take an express slot in place of that wait. It must be unlikely to touch much memory:
// its sandbox's first on this host, or one of many quick ones. At Emergency none does.
func (p *Policy) passesOffloads(now time.Duration, r *request) bool {
	const many = 8
	return p.sample.Memory.Used < p.ofLimit(Emergency) && p.expressIsFree(now, r) && (r.Gap == 0 || p.historyOf(r.Sandbox).cpu.commands >= many)
}

// namesAreWorthDropping takes what an offload would leave of a sandbox for a sign of how many it has.
func (p *Policy) namesAreWorthDropping(s *Sandbox) bool {
	return p.short() && p.idleFor(s) > p.queue.longIdle || p.nearLimit() && !s.Queued && less(s.Private, s.Offloadable) > p.settings.StartCost
}
