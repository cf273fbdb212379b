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

// CountedMicros is the CPU time that the last Count has covered.
func (l *Limiter) CountedMicros() uint64 { return l.countedMicros }
