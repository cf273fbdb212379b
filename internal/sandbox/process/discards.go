package process

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A discardWatch finds the threads that do not stop because they are in one long madvise. The kernel waits for the pager at
// each mapping, and only SIGKILL ends that.
type discardWatch struct {
	next time.Time
	// waits has how often each thread had blocked at the first look.
	waits map[*thread]uint64
	// calls has those that are known. /proc shows one only while its thread is blocked, which on a loaded host is seldom.
	calls map[*thread]int
}

func timesBlocked(t *thread) uint64 {
	status, _ := tracee.ReadFields(t.TID, "status") // empty if it has gone
	return status.Uint("voluntary_ctxt_switches", 10)
}

// look takes threads that have been interrupted, and so stay in their calls until they stop.
func (w *discardWatch) look(threads []*thread) {
	const interval = 100 * time.Millisecond
	if time.Now().Before(w.next) {
		return
	}
	if w.waits == nil {
		w.waits, w.calls = map[*thread]uint64{}, map[*thread]int{}
		for _, t := range threads {
			if !t.Stopped() {
				w.waits[t] = timesBlocked(t)
			}
		}
	}
	for t := range w.waits {
		if _, known := w.calls[t]; !known && !t.Stopped() {
			if o := observe(t.TID); o.blocked {
				w.calls[t] = o.call.nr
			}
		}
	}
	w.next = time.Now().Add(interval)
}

// goOn reports whether a thread is still in one madvise, though it has been answered many times since the first look.
func (w *discardWatch) goOn() bool {
	const many = 16
	for t, nr := range w.calls {
		if nr == unix.SYS_MADVISE && !t.Stopped() && timesBlocked(t) > w.waits[t]+many {
			return true
		}
	}
	return false
}
