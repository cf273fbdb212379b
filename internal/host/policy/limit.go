package policy

import "time"

// At the host's hard limit every thread that allocates must reclaim, from hundreds of cgroups, and so must the offloads that
// would end that. What the kernel takes is in use, and is read again. These are the last steps before it. See journal/write-behind.md.

// leavingShare is the least part of the host's memory that is worth waiting for.
const leavingShare = 64

// halfwayTo returns the memory between a mark and the one below it.
func (p *Policy) halfwayTo(mark Watermark) uint64 { return (p.ofLimit(mark-1) + p.ofLimit(mark)) / 2 }

// nearLimit is false of a host that is full only of page cache, which the kernel frees cheaply.
func (p *Policy) nearLimit() bool {
	return p.sample.Memory.Used > p.halfwayTo(Emergency) && p.workingSet() > p.ofLimit(Low)
}

// mostUnwritten is for the Plan. An offload frees more than it adds to that, but only at its end, so it gets half of the room.
func (p *Policy) mostUnwritten() uint64 {
	m := p.sample.Memory
	return min(m.Unwritten+less(p.halfwayTo(Emergency), p.workingSet())/2, m.Limit/4)
}

// waitsForOffloads reports whether a command must wait, because programs write faster than the host can offload, and the
// rest of its memory is needed for the files that they read. The programs then go at the pace of the disk, or of the cores.
// One command goes ahead in each Interval, since the disk may have stopped.
func (p *Policy) waitsForOffloads(now time.Duration, r *request) bool {
	others := less(p.memory.leaving, p.historyOf(r.Sandbox).leaving)
	if p.workingSet() <= p.halfwayTo(Critical) || others <= p.sample.Memory.Limit/leavingShare {
		return false
	}
	if now < p.memory.passedAt+p.settings.Interval {
		return true
	}
	p.memory.passedAt = now
	return false
}

// namesAreWorthDropping takes what an offload would leave of a sandbox for a sign of how many it has.
func (p *Policy) namesAreWorthDropping(s *Sandbox) bool {
	return p.short() && p.idleFor(s) > p.queue.longIdle || p.nearLimit() && !s.Queued && less(s.Private, s.Offloadable) > p.settings.StartCost
}
