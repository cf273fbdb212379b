package policy

// An Action is one thing for the governor to do.
type Action struct {
	Verb Verb
	Why  Reason
	// Sandbox is zero for the verbs that act on the host.
	Sandbox ID
	// Bytes is how much to free for YieldCache, and the used memory at which to stop for the verbs of Plan.Reclaim.
	Bytes uint64
	// Priority is for SetPriority.
	Priority Priority
	// SelfInflicted is for Hold. It says that this sandbox has used up the room, so that its deadlines run on (rule 9).
	SelfInflicted bool
}

// A Verb says what an Action does.
type Verb int

// The verbs.
const (
	NoVerb Verb = iota

	// These are slow actions on one sandbox.

	// DropCache drops the page cache that no relative of the sandbox could use.
	DropCache
	// WriteBack writes the sandbox's files to the disk, and drops their page cache.
	WriteBack
	// DropNames drops the kernel's records of the files that the sandbox has looked at.
	DropNames
	// Offload moves an idle sandbox's written memory to the disk, and leaves it running.
	Offload
	// ParkIdle parks the sandbox unless a program could notice.
	ParkIdle
	// ParkBusy parks it whatever it is doing. It then queues to wake.
	ParkBusy
	// Displace pauses it to storage. Its next call, or the one under way, resumes it wherever there is room.
	Displace
	// End is Displace for a sandbox that cannot be captured. If it still cannot, its processes are killed and its files saved.
	End

	// These take effect at once.

	// Hold freezes the sandbox, so that it does not use up room which a pause needs.
	Hold
	// Release undoes Hold.
	Release
	// CallOff ends the sandbox's ParkBusy, which leaves it running.
	CallOff
	// SetPriority changes how it competes for cores.
	SetPriority

	// These act on the host.

	// YieldCache gives back disk that the chunk cache has.
	YieldCache
	// DropCopies drops the page cache of packs, which mostly repeats what sandboxes have.
	DropCopies
	// ReclaimNames frees the records of files that count as pinned. If more than Bytes may be left, all sandboxes lose their page cache for it.
	ReclaimNames
	// DropUnused drops the page cache of files that nobody has attached, or has missed for minutes.
	DropUnused
	// DropFiles drops that of large files in use.
	DropFiles
	// DropIdleFamily drops the shared memory of a family that has not been called lately.
	DropIdleFamily

	verbCount
)

var verbNames = [verbCount]string{
	DropCache: "drop_cache", WriteBack: "write_back", DropNames: "drop_names", Offload: "offload",
	ParkIdle: "park_idle", ParkBusy: "park_busy", Displace: "displace", End: "end",
	Hold: "hold", Release: "release", CallOff: "call_off", SetPriority: "set_priority",
	YieldCache: "yield_cache", DropCopies: "drop_copies", DropUnused: "drop_unused", DropFiles: "drop_files",
	DropIdleFamily: "drop_idle_family", ReclaimNames: "reclaim_names",
}

func (v Verb) String() string { return verbNames[v] }

// A Reason says why an action is taken, or why a request waits. It is a label in metrics.
type Reason string

// The reasons.
const (
	NoReason Reason = ""

	UsedMemory   Reason = "used_memory"
	WorkingSet   Reason = "working_set"
	PinnedMemory Reason = "pinned_memory"
	Growth       Reason = "growth"
	MemoryStall  Reason = "memory_stall"
	FrozenHost   Reason = "frozen"
	Compaction   Reason = "compaction"
	LongIdle     Reason = "long_idle"

	OffloadsBehind Reason = "offloads"

	DiskShort          Reason = "disk"
	MemoryAndDiskShort Reason = "memory_and_disk"
	StorageShort       Reason = "storage"
	RoomAgain          Reason = "room_again"

	ThreadsShort     Reason = "threads"
	DescriptorsShort Reason = "descriptors"
	CoresBusy        Reason = "cores"
	StartsBusy       Reason = "starts"
	Replays          Reason = "replays"
	Backlog          Reason = "backlog"
	Pausing          Reason = "pausing"

	LongJob  Reason = "long_job"
	ForkBomb Reason = "fork_bomb"
	Rested   Reason = "rested"
)
