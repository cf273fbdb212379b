package policy

import "time"

// Where the kernel's records of files count as pinned, they cannot be told from its page tables and buffers. So the host
// reclaims when there may be many, and does so ever more seldom while they do not grow again.

const firstNamesRest, longestNamesRest = time.Second, 2 * time.Minute

type namesState struct {
	// left is the least of Memory.Names since the last reclaim, at lastAt. The next waits for rest, unless they have grown.
	left         uint64
	lastAt, rest time.Duration
}

func (st *step) reclaimNames() {
	now, m, state, capacity := st.sample.Now, st.sample.Memory, &st.names, st.memory.capacity
	state.left = min(state.left, m.Names)
	spent := m.Private > st.ofCapacity(Critical)
	// However few there are, they may be what keeps the last sandboxes from going on.
	stuck := spent && m.Names > 0 && (now-st.memory.roomAt > st.settings.Turn || st.residents() <= 1)
	wanted, _, _ := st.wanted()
	if !stuck && (m.Names < capacity/8 || st.pinned()+wanted <= st.ofCapacity(Low)) {
		return
	}
	rest := state.rest
	if spent {
		rest = min(rest, 2*st.settings.Turn)
	}
	switch since := now - state.lastAt; {
	case m.Names > state.left+capacity/32 && since >= st.settings.Interval:
		state.rest = firstNamesRest
	case since >= rest:
		state.rest = min(max(2*state.rest, firstNamesRest), longestNamesRest)
	default:
		return
	}
	state.left, state.lastAt = m.Names, now
	most := capacity / 4
	if stuck {
		most = 0
	}
	st.plan.Actions = append(st.plan.Actions, Action{Verb: ReclaimNames, Why: PinnedMemory, Bytes: most})
}

func (st *step) residents() (n int) {
	for i := range st.sample.Sandboxes {
		if !st.sample.Sandboxes[i].Parked {
			n++
		}
	}
	return n
}
