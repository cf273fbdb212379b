package sandbox

import (
	"sync/atomic"

	"github.com/forkyard/forkyard/api"
)

// If the brake is so late that the hard limit is reached, the kernel kills a process. Its sandbox must then end as
// a whole (rule 6): a shell that has lost a child would go on to a wrong answer. The kernel counts the overrun, then
// the kill, and only then sends the signal, so whatever is checked after it was made cannot have been affected.

// kills tells a run's deaths at its own limit from those at the host's.
type kills struct {
	overruns uint64        // the host's count when the run began
	own      atomic.Uint64 // as last seen before that count rose
}

// excuseKills notes the deaths so far as the sandbox's own doing, if they cannot be the host's.
func (s *Sandbox) excuseKills() {
	if r := s.current(); r != nil {
		if killed := r.jail.Cgroup().OOMKills(); s.rt.overruns.Count() == r.kills.overruns {
			r.kills.own.Store(killed)
		}
	}
}

// checkOverrun ends a sandbox that may have lost a process to the host's hard limit.
// Call it between making a result and giving it out.
func (s *Sandbox) checkOverrun() error {
	r := s.current()
	if r == nil || s.rt.overruns.Count() == r.kills.overruns || r.jail.Cgroup().OOMKills() <= r.kills.own.Load() {
		return nil
	}
	s.end(api.Errorf(api.SandboxLost, "the sandbox was stopped, as its host ran out of memory and killed one of its processes"))
	return s.Err()
}
