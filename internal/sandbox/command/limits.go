package command

// LimitsMet counts, since the sandbox's fork, the processes that were killed for memory and the forks that were refused.
func (t *Table) LimitsMet() (kills, refusals uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.limitsMetLocked()
}

func (t *Table) limitsMetLocked() (kills, refusals uint64) {
	if t.run != nil {
		refusals = max(t.run.Jail.Cgroup().RefusedForks(), t.forks.refused) // its cgroup may be gone
	}
	return t.earlierKills + t.kills(), t.earlierRefusals + refusals
}
