package memlimit

import "github.com/forkyard/forkyard/api"

// Kills counts the processes that have been killed for memory, by the kernel or by us.
func (l *Limiter) Kills() uint64 { return l.Jail.Cgroup().OOMKills() + l.ownKills.Load() }

// Loss returns why the sandbox must end, if it has lost a process for want of memory, and not at its own limit.
func (l *Limiter) Loss() error {
	switch {
	case l.OOM.FromOutside():
		return api.Errorf(api.SandboxLost, "the sandbox was stopped, as its host ran out of memory and killed one of its processes")
	case l.Limit.HostIsTooSmall() && l.Kills() > 0:
		return l.Limit.OutgrewHost()
	case l.fellShort():
		return api.Errorf(api.SandboxLost, "the sandbox was stopped, as its host ran out of memory for the copies that it gave to forked processes")
	}
	return nil
}
