package sandbox

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// A sandbox's clocks run while an offload stops it, and nothing puts them back. So a long offload ends once a program has
// something to do, and frees what it has stored by then. If a slow disk keeps it from ending in time, the jobs are marked (rule 9).
// See journal/bugs/offload-stops-a-job.md.

const (
	offloadRan = "a timer of its own fell due while its memory was offloaded to a slow disk"
	// smallOffload is how much takes long only for want of cores or of the disk. The program would wait for a core too.
	smallOffload = 64 << 20
)

// An offloadWatch is for one offload. A nil one does nothing.
type offloadWatch struct {
	run     *run
	giveWay context.CancelCauseFunc
	large   bool
	// asOf is the last time at which the programs had nothing to do, and next how long their sleeps had left then.
	asOf time.Time
	next time.Duration
	// due says that they have had something to do since asOf, and slowDisk that the disk has been slow.
	due, slowDisk bool
}

func newOffloadWatch(r *run, next time.Duration, giveWay context.CancelCauseFunc) *offloadWatch {
	return &offloadWatch{run: r, giveWay: giveWay, large: r.privateBytes() > smallOffload, asOf: time.Now(), next: next}
}

// begin follows the stop. end must come before the programs run again, so that no command can end unreported.
func (w *offloadWatch) begin(s *Sandbox, hasNews func() bool) (end func()) {
	if w == nil {
		return func() {}
	}
	began, stop, stopped := w.asOf, make(chan struct{}), make(chan struct{})
	first := time.AfterFunc(stall.Tolerated/2-time.Since(began), func() {
		defer close(stopped)
		for {
			if w.look(s, hasNews) && (w.large || w.slowDisk) {
				w.giveWay(pager.ErrEnough)
			}
			select {
			case <-stop:
				return
			case <-time.After(2 * stall.Interval):
			}
		}
	})
	return func() {
		close(stop)
		if !first.Stop() {
			<-stopped
		}
		if time.Since(began) > stall.Tolerated && w.look(s, hasNews) && w.slowDisk && time.Since(w.asOf) > stall.Tolerated {
			sessions := slices.Compact(slices.Sorted(maps.Values(w.run.threads())))
			s.commands.Mark(s.commands.MarksFor(began, sessions, offloadRan))
		}
	}
}

// look reports whether a program has something to do.
func (w *offloadWatch) look(s *Sandbox, hasNews func() bool) bool {
	w.slowDisk = w.slowDisk || pagecache.Busy() || s.rt.health.Status().Disk.Slow
	if w.due {
		return true
	}
	quiet := min(time.Since(w.asOf), w.next)
	if w.due = hasNews(); !w.due {
		w.asOf, w.next = w.asOf.Add(quiet), w.next-quiet
		w.due = w.next == 0
	}
	return w.due
}
