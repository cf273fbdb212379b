package sandbox

import (
	"context"
	"time"
)

const (
	// leastDropped is the least shared memory for which a family is disturbed.
	leastDropped = 16 << 20
	// leastShared is the shared memory that sandboxes can have however much they have written, so that they make progress.
	leastShared = 32 << 20
)

// SharedBytes returns the memory that families share. It is charged to this process, and only DropShared frees it.
func (rt *Runtime) SharedBytes() uint64 { return rt.pager.SharedBytes() }

// DropUnusedShared frees the shared memory that no sandbox has any more, which would otherwise stay for a moment.
func (rt *Runtime) DropUnusedShared() { rt.pager.DropUnused() }

// sharedShortage is by how much shared memory passes what the sandboxes' own leaves of their capacity.
func (rt *Runtime) sharedShortage() uint64 {
	capacity := rt.memoryCapacity()
	room := max(capacity-min(capacity, rt.private.Load()), leastShared)
	return max(rt.SharedBytes(), room) - room
}

// mayReadAhead reports whether the sandboxes are far enough from their ceiling to be given more than they ask for.
func (rt *Runtime) mayReadAhead() bool {
	return float64(rt.private.Load()) < releaseBelow*float64(rt.memoryCapacity())
}

// noteUse tells the pager when each sandbox was last in a call, since pages that are mapped cause no faults.
func (rt *Runtime) noteUse() {
	for _, s := range rt.list() {
		if r := s.current(); r != nil {
			r.memory.Touch(s.IdleSince())
		}
	}
}

// SharedInUse returns the shared memory of the families that have been used lately, as it was before
// any of it was dropped.
func (rt *Runtime) SharedInUse(lately time.Duration) uint64 {
	rt.noteUse()
	return rt.pager.SharedBytesUsedSince(time.Now().Add(-lately))
}

// DropShared frees the shared memory of the family that has gone unused for longest, and returns how much that was,
// and whether it had been used lately. It spares those with a call under way, which would only read it again, and
// unless evenActive those used lately.
func (rt *Runtime) DropShared(_ context.Context, lately time.Duration, evenActive bool) (freed uint64, inUse bool) {
	began := time.Now()
	rt.noteUse()
	unusedSince := began.Add(-lately)
	if evenActive {
		unusedSince = began
	}
	freed, lastUsed := rt.pager.Evict(leastDropped, unusedSince)
	return freed, lastUsed.After(began.Add(-lately))
}
