package policy

import (
	"cmp"
	"slices"
)

// While commands want most of the cores, sharing those equally would stretch every call by the same factor. But a quick call costs
// the others little, and a group waits only for its slowest rollout. So all other sandboxes get a lower weight until their
// commands end. They still have every core that is left. See journal/who-gives-way.md.

// givingWay returns the sandboxes that are to have a lower weight.
func (st *step) givingWay() map[ID]bool {
	if !st.coresAreBusy() {
		return nil
	}
	var slow []*request
	lowered := map[ID]bool{}
	for i := range st.sample.Sandboxes {
		id := st.sample.Sandboxes[i].ID
		holders := st.history[id].slots.holders
		// A job that nobody waits for must not outweigh the commands that have given way.
		if len(holders) == 0 && !st.sample.Sandboxes[i].InCall && st.history[id].cpu.unattended > st.settings.Window/4 {
			lowered[id] = true
		}
		// A command that has only waited for long takes nothing from others.
		if len(holders) > 0 && st.sample.Now-holders[len(holders)-1].grantedAt >= st.settings.QuickTime && !st.isQuick(id) {
			slow = append(slow, holders[0])
		}
	}
	// As in the queue, those come first whose commands have taken longest in all.
	slices.SortStableFunc(slow, func(a, b *request) int { return cmp.Compare(a.since, b.since) })
	room := st.settings.FavouredShare * float64(st.sample.Cores)
	for _, r := range slow {
		// One that wants very many cores would take too much from the others.
		if demand := st.history[r.Sandbox].slots.demand; room > 0 && demand <= 2*max(room, 1) {
			room -= demand
		} else {
			lowered[r.Sandbox] = true
		}
	}
	return lowered
}

// busyShare leaves a quarter of the cores for the host's own work.
const busyShare = 0.75

// coresAreBusy counts a core for each sandbox. A sandbox that is alone has nobody to give way to.
func (p *Policy) coresAreBusy() bool {
	return p.queue.slots.first > max(busyShare*float64(p.sample.Cores), 1)
}
