package pager

import (
	"slices"

	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// After an offload some sixty faults are served one after another before they prove that a sweep is worth it. So a process
// that has come to one once is given it at its first fault. See journal/quick-return.md.

const (
	// mostEarly is how many windows a habit remembers.
	mostEarly = 16
	// trustedReturns is how often a habit is followed before the process must show it again.
	trustedReturns = 3
)

// A habit is what a process has done after its offloads. Space.seenMu guards it.
type habit struct {
	// early has the first fault in each window, up to the sweep of the region swept.
	early []uint64
	swept Range
	trust int
	// due is set from an offload until the next fault. watched is set while faults are left to show what is wanted.
	due, watched bool
	// written says that the last offload has shown the habit, which is surer than a sweep that may have been in vain.
	written bool
}

// noteFault reports whether to follow the habit now.
func (h *habit) noteFault(addr uint64, diskIsBusy func() bool) bool {
	if h.due {
		if h.due = false; h.written {
			h.watched = false
			return true
		}
		if h.watched = h.trust == 0 || diskIsBusy(); !h.watched {
			h.trust--
			return true
		}
		h.early, h.trust = nil, 0
	}
	sameWindow := func(other uint64) bool { return other/windowSize == addr/windowSize }
	if h.watched && len(h.early) < mostEarly && !slices.ContainsFunc(h.early, sameWindow) {
		h.early = append(h.early, addr)
	}
	return false
}

func (h *habit) noteSweep(r Range) {
	if h.watched && r.Size() >= windowsForSweep*windowSize {
		h.swept, h.trust, h.watched = r, trustedReturns, false
	}
}

// noteWritten takes the pieces in which an offload has found written pages. Having written here and there all over a region
// shows the habit too. Having filled it, as a program that loads its data does, shows nothing.
func (h *habit) noteWritten(written []selection, regionOf func(addr uint64) Range) {
	sparse := map[Range]int{}
	var widest Range
	for _, some := range written {
		if r := regionOf(some.Start); countRuns(some.addrs) >= faultsForWindow {
			if sparse[r]++; sparse[r] > sparse[widest] {
				widest = r
			}
		}
	}
	if h.written = sparse[widest] >= windowsForSweep && widest.Size() <= maxSweep; !h.written {
		return
	}
	h.swept, h.early = widest, nil
	for _, some := range written {
		if !contains(widest, some.Start) && len(h.early) < mostEarly {
			h.early = append(h.early, some.Start)
		}
	}
}

func (s *Space) noteOffload(written []batch) {
	g := s.group
	g.mu.RLock()
	defer g.mu.RUnlock()
	s.seenMu.Lock()
	defer s.seenMu.Unlock()
	s.habit.due = true
	s.habit.noteWritten(slices.Concat(written...), func(addr uint64) Range {
		r, _ := s.table.regionAt(addr)
		return r.Range
	})
}

// followHabit is for each fault that takes work.
func (s *Space) followHabit(addr uint64) {
	s.seenMu.Lock()
	follow := s.habit.noteFault(addr, pagecache.Busy)
	h := s.habit
	s.seenMu.Unlock()
	if !follow {
		return
	}
	var first []piece
	from := h.swept.Start
	for _, early := range h.early {
		if contains(h.swept, early) {
			from = early
		} else {
			first = append(first, s.pieceAt(early))
		}
	}
	s.startSweep(h.swept, from, first...)
}
