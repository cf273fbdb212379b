package policy

import "math"

// At the host's hard limit every thread that allocates must reclaim, from hundreds of cgroups, and so must the offloads that
// would end that. These are the last steps before it. See journal/short-of-the-limit.md.

// nearLimit is false of a host that is full only of page cache, which the kernel frees cheaply.
func (p *Policy) nearLimit() bool {
	return p.sample.Memory.Used > (p.ofLimit(Critical)+p.ofLimit(Emergency))/2 && p.workingSet() > p.ofLimit(Low)
}

// returns is Plan.Returns. Waiting helps only while much is on its way out. What is granted takes a few steps to show.
func (st *step) returns() uint64 {
	const stepsToShow, leavingShare = 4, 64
	if m := st.sample.Memory; st.nearLimit() && st.count[Offload] > 0 && st.freeing > m.Limit/leavingShare {
		return less(st.ofLimit(Emergency), m.Used) / stepsToShow
	}
	return math.MaxUint64
}

// namesAreWorthDropping takes what an offload would leave of a sandbox for a sign of how many it has.
func (p *Policy) namesAreWorthDropping(s *Sandbox) bool {
	return p.short() && p.idleFor(s) > p.queue.longIdle || p.nearLimit() && !s.Queued && less(s.Private, s.Offloadable) > p.settings.StartCost
}
