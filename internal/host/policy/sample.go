package policy

import "time"

// An ID names a sandbox for as long as it is on the host. None is zero.
type ID uint64

// A Sample is the host at one moment. Sizes are in bytes, and moments count from any fixed start.
type Sample struct {
	Now    time.Duration
	Memory Memory
	// DiskFree leaves out what has been written but is not on the disk yet, and what pausing the largest sandbox needs.
	DiskFree uint64
	// DiskAwaited is the DiskFree for which a large write has been waiting.
	DiskAwaited uint64
	Store       Store
	// DiskUsed is what anybody has of the host's disk, and StoreUsed what the cluster had of the store when that was last short.
	DiskUsed, StoreUsed uint64

	Cores int
	// Threads are the sandboxes'.
	Threads, MaxThreads uint64
	// MaxSandboxes is how many the host has descriptors for.
	MaxSandboxes int

	Sandboxes []Sandbox
}

// Memory is the host's memory.
type Memory struct {
	// Used counts everything, page cache included.
	Used, Limit uint64
	// Private is the part of the sandboxes' memory that the kernel cannot reclaim. Ceiling is the most that it may be.
	Private, Ceiling uint64
	// Names is the most of Private that may be the kernel's records of files, which parking does not free.
	Names uint64
	// Services is the anonymous memory of the host's own processes, their scratch packs in memory, and what is Unwritten.
	Services uint64
	// Unwritten is the offloaded pages that the disk has yet to take, compressed.
	Unwritten uint64
	// SharedInUse is the memory that families share, for those that have been called lately. Each counts with the
	// most that it has had loaded, whether or not that has since been dropped.
	SharedInUse uint64
	// SharedEvicted is how much such memory has ever been dropped. No decision depends on it; it shows in a
	// recording when the host was thrashing.
	SharedEvicted uint64
	// Stalled is for how long, in all, sandboxes have stood still for want of memory.
	Stalled time.Duration
}

// Store says whether the store has room for what a pause would write.
type Store int

// The states of the store.
const (
	// StoreHasRoom is the usual state.
	StoreHasRoom Store = iota
	// StoreShort: the host has been refused more, but has not used up what it had reserved.
	StoreShort
	// StoreSpent: it has.
	StoreSpent
)

// Sandbox is one sandbox in a Sample. Its sizes are kept fresh only as far as Plan.Watch asks.
type Sandbox struct {
	ID     ID
	Parked bool
	// ResidentSince is when it last started or woke.
	ResidentSince time.Duration
	// Waking says that a wake is waiting or under way.
	Waking bool
	// Blocked says that its calls wait for a capture or for the store, and so use no core. Stopped says that they wait for a pause to be saved.
	Blocked, Stopped bool
	// Connected says that a caller has a connection to one of its ports, which a park would reset.
	Connected bool
	// InCall says that a call is under way, and Queued that one waits to begin. LastCall is when the last one ended.
	InCall, Queued bool
	LastCall       time.Duration
	// Acting is the slow action that is under way, if any.
	Acting Verb

	// Private is its part of Memory.Private. Offloadable is what it has written since it was last offloaded, and
	// Offloaded what it has on the disk from that, which a park must write again.
	Private, Offloadable, Offloaded uint64
	// Cached is the page cache that it has brought in.
	Cached uint64
	// Files is the size of the files that it has written. Local is all that it takes of the host's disk.
	Files, Local uint64
	// Taken is the part of Local that its files have on the host's disk already, and Dirty what they will add once they are written back.
	Taken, Dirty uint64
	// WantsCompaction says that most of its scratch is dead, and that parking would free that.
	WantsCompaction bool
	// Uncapturable says that it has refused its last park, for a reason of its own.
	Uncapturable bool
	// Held is why it has been stopped from growing, if it has.
	Held Reason

	// CPU and RefusedForks are totals.
	CPU          time.Duration
	RefusedForks uint64
	// Hindered is for how long, in all, it has had work to do and has waited for a core or for the host.
	Hindered time.Duration
	// Commands counts those that are running. Demand is how many cores it wanted when it was last measured with one, at DemandAt.
	Commands int
	Demand   float64
	DemandAt time.Duration
	// ManyThreads says that it has over half of the threads that it may have.
	ManyThreads bool
	// Weight is its share of the CPU. The usual one is 100.
	Weight   uint32
	Priority Priority
}

// A Priority says how a sandbox competes for cores.
type Priority int

// The priorities.
const (
	// Normal has its full weight.
	Normal Priority = iota
	// Lowered has a small part of it.
	Lowered
	// Background has every core that no other sandbox wants.
	Background
	// Throttled is Background with a tiny quota, for a fork bomb.
	Throttled
)
