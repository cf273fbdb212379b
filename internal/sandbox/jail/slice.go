package jail

import (
	"time"

	"golang.org/x/sys/unix"
)

// On a busy core a thread that wakes waits until the running one has used its slice, which is a few milliseconds,
// unless its own slice is shorter. A call wakes dozens of the host's threads in turn, each for microseconds.
// A short slice gives them no more processor time, only an earlier turn (journal/latency.md).
const shortSlice = 200 * time.Microsecond

// Hasten gives a short slice to the calling thread, and so to the processes that it starts. Sandboxes do not inherit it.
func Hasten() {
	if attr, err := unix.SchedGetAttr(0, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		attr.Runtime = uint64(shortSlice)
		_ = unix.SchedSetAttr(0, attr, 0) // going without only costs time
	}
}

// setSlice gives the caller a slice, or the usual one for zero, that its children do not inherit.
func (t *table) setSlice(slice time.Duration) {
	t.call("set slice", unix.SYS_SCHED_SETATTR, 0, t.words(unix.SizeofSchedAttr, unix.SCHED_FLAG_RESET_ON_FORK, 0, int(slice), 0, 0, 0), 0).tolerated = uint32(unix.EPERM)
}
