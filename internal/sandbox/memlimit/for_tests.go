package memlimit

// These are for tests that run whole sandboxes, and so lie in the package above.

// LatestLook is the longest time between two looks at a sandbox that needs them.
const LatestLook = latestLook

// CountAfterMicros is the CPU time after which a count is made again.
const CountAfterMicros = countAfterMicros

// Suspend holds the limiter up, as a loaded machine can.
func (l *Limiter) Suspend() (resume func()) {
	l.mu.Lock()
	return l.mu.Unlock
}

// OwnKills is Kills without the kernel's.
func (l *Limiter) OwnKills() uint64 { return l.ownKills.Load() }
