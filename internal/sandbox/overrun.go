package sandbox

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/tick"
)

// The kernel kills a process at the ceiling's hard limit, at any limit above it, and when the machine is out of memory.
// Its sandbox must then end as a whole (rule 6): a shell that has lost a child would go on to a wrong answer.

// checkOverrun ends a sandbox that has lost a process for want of memory, unless that was at its own limit.
// Call it between making a result and giving it out. It also fails for a sandbox that has failed meanwhile,
// as that takes the evidence with it.
func (s *Sandbox) checkOverrun() error {
	if r := s.current(); r != nil {
		if loss := r.limiter.Loss(); loss != nil {
			s.end(loss)
		}
	}
	if err := s.Err(); !errors.Is(err, ErrClosed) {
		return err
	}
	return nil
}

// watchFrozen is for a sandbox whose processes have just been stopped. It gives them headroom, and returns a function,
// to be called before they run again, that ends the sandbox if one has been killed for memory all the same.
// That was our doing, even at its own limit, and another try would save the sandbox without it.
func (cs *captures) watchFrozen(r *run) (check func() error) {
	s := cs.sandbox
	settle := r.limiter.RaiseHeadroom()
	kills := r.jail.Cgroup().OOMKills()
	return func() error {
		settle()
		if r.jail.Cgroup().OOMKills() <= kills {
			return nil
		}
		s.end(api.Errorf(api.SandboxLost, "the sandbox was stopped, as it ran out of memory while it was being captured or offloaded, and one of its processes was killed"))
		return s.Err()
	}
}

// MostMemory is the highest memory limit that this host can honour.
func (rt *Runtime) MostMemory() uint64 { return rt.mostMemory }

const killsInterval = 250 * time.Millisecond

// watchKills ends the victims that nobody is calling. It visits sandboxes only while the machine is killing.
func (rt *Runtime) watchKills(ctx context.Context) {
	// The machine counts a kill before the victim's group does, and a dying process can still overrun its limit.
	const lookFor = 2 * time.Second
	overruns := rt.overruns.Count()
	kills := cgroup.MachineKills()
	var lastOverrun, lastKill time.Time
	for tick.Sleep(ctx, killsInterval) {
		if n := rt.overruns.Count(); n != overruns {
			overruns = n
			if time.Since(lastOverrun) > cgroup.KillDelay {
				slog.Warn("the host has reached its hard limit on memory, or one above it")
			}
			lastOverrun = time.Now()
		}
		if n := cgroup.MachineKills(); n != kills {
			kills = n
			lastKill = time.Now()
		}
		if time.Since(lastKill) > lookFor {
			continue
		}
		for _, s := range rt.list() {
			_ = s.checkOverrun() // its calls are told
			if r := s.current(); r != nil {
				r.kills.Observe()
			}
		}
	}
}
