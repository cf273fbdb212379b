package policy

import (
	"cmp"
	"slices"
)

// Sandboxes that cannot be captured cannot take turns. If they fill the host it stays frozen, and so they never finish.

// stuck reports whether memory has been spent for longer than parks take, beside a sandbox that refuses them.
func (p *Policy) stuck() bool {
	return p.sample.Now-p.memory.roomAt > 2*p.settings.Turn && p.anyUncapturable(&Sandbox{})
}

func (p *Policy) anyUncapturable(besides *Sandbox) bool {
	return slices.ContainsFunc(p.sample.Sandboxes, func(s Sandbox) bool { return s.Uncapturable && s.ID != besides.ID })
}

// unfreeze first moves away the sandboxes that have a call waiting, and in the end gives up one that cannot be moved.
func (st *step) unfreeze() {
	frozenFor := st.sample.Now - st.memory.ranAt
	if !st.stuck() || frozenFor < st.settings.Turn {
		return
	}
	for _, s := range st.candidates(func(s *Sandbox) bool { return !s.Uncapturable && (s.InCall || s.Queued || s.Waking) }) {
		if (s.Parked || s.Private < st.settings.MinPark) && st.mayDisplace(s) { // the others are parked first
			st.start(s, Displace, FrozenHost)
		}
	}
	// If the others hold what is too much, the host waits for whatever keeps them from leaving.
	var held uint64
	var largest *Sandbox
	for i := range st.sample.Sandboxes {
		if s := &st.sample.Sandboxes[i]; s.Uncapturable && !s.Parked {
			if held += s.Private; s.Private > cmp.Or(largest, &Sandbox{}).Private {
				largest = s
			}
		}
	}
	if frozenFor >= st.settings.EndAfter && held > st.ofCapacity(High) && st.count[End] == 0 && st.acting[largest.ID] == NoVerb {
		st.start(largest, End, FrozenHost)
	}
	if st.count[End] > 0 { // the next has a turn's time to see the room
		st.memory.ranAt = st.sample.Now - st.settings.EndAfter + st.settings.Turn
	}
}
