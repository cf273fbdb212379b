package sandbox

import "time"

const (
	// leastDropped is the least shared memory for which a family is disturbed.
	leastDropped = 16 << 20
	// leastShared is the shared memory that sandboxes can have however much they have written, so that they make progress.
	leastShared = 32 << 20
)

// SharedBytes returns the memory that families share. It is charged to this process, and only DropShared frees it.
func (rt *Runtime) SharedBytes() uint64 { return rt.pager.SharedBytes() }

// PagingBytes returns the page tables that the pager has made for sandboxes. They are charged to this process, but count
// as the sandboxes' private memory.
func (rt *Runtime) PagingBytes() uint64 { return rt.pager.OverheadBytes() }

// DropUnusedShared frees the shared memory that no sandbox has any more, which would otherwise stay for a moment.
func (rt *Runtime) DropUnusedShared() { rt.pager.DropUnused() }

// sharedShortage is by how much shared memory passes what the sandboxes' own leaves of their capacity.
func (rt *Runtime) sharedShortage() uint64 {
	capacity := rt.memoryCapacity()
	room := max(capacity-min(capacity, rt.private.Load()), leastShared)
	return max(rt.SharedBytes(), room) - room
}

// allowReadAhead follows each reading of the sandboxes' private memory, and is given what the pager had copied before it.
// Until the next reading the pager may fill half of the room that is left, as the programs may fill the other half.
func (rt *Runtime) allowReadAhead(private, copied uint64) {
	mark := uint64(releaseBelow * float64(rt.memoryCapacity()))
	rt.copyUpTo.Store(copied + (mark-min(mark, private))/2)
}

func (rt *Runtime) readAheadRoom() uint64 {
	upTo := rt.copyUpTo.Load()
	return upTo - min(upTo, rt.pager.CopiedBytes())
}

// SpareCores has offloads leave their pages uncompressed, for as long as the disk keeps up.
func (rt *Runtime) SpareCores(on bool) { rt.pager.SpareCores(on) }

// LimitUnwritten says how much memory offloaded pages may take while they wait for the disk.
func (rt *Runtime) LimitUnwritten(bytes uint64) { rt.pager.LimitUnwritten(bytes) }

// UnwrittenBytes returns how much they take. It is charged to this process.
func (rt *Runtime) UnwrittenBytes() uint64 { return rt.pager.UnwrittenBytes() }

// noteUse tells the pager when each sandbox was last in a call, since pages that are mapped cause no faults.
func (rt *Runtime) noteUse() {
	for _, s := range rt.list() {
		if s.Rest() != 0 {
			continue
		}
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

// SharedEvicted returns how much shared memory has ever been dropped, in use or not, because nothing else would do.
func (rt *Runtime) SharedEvicted() uint64 { return rt.pager.RelievedBytes() }

// DropShared frees the shared memory of the family that has gone unused for longest, unless it has been used lately.
// It returns how much that was.
func (rt *Runtime) DropShared(lately time.Duration) uint64 {
	unusedSince := time.Now().Add(-lately)
	rt.noteUse()
	freed, _ := rt.pager.Evict(leastDropped, unusedSince)
	return freed
}
