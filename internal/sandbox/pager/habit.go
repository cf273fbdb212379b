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
}

// noteFault reports whether to follow the habit now.
func (h *habit) noteFault(addr uint64, diskIsBusy func() bool) bool {
	if h.due {
		h.due = false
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

func (s *Space) noteOffload() {
	s.seenMu.Lock()
	defer s.seenMu.Unlock()
	s.habit.due = true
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
