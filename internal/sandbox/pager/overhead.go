package pager

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// Serving a sandbox takes memory that the kernel charges to the daemon: the tables of its spaces, and the page tables
// into which pages are installed. A program chooses how much, so each Group has a limit,
// and the host counts the sum as its sandboxes' memory.
const (
	// These are about the bytes that one entry of a table takes.
	regionCost, leafCost, windowCost = 48, 32, 256
	// pageTableCost is what the kernel needs to map one window.
	pageTableCost = pageSize
)

// ErrOverhead says that a sandbox's address spaces take more of the host's own memory than they may.
var ErrOverhead = errors.New("its processes' address spaces are too large or too many for its memory limit")

// overhead is a Group's count.
type overhead struct {
	used, limit atomic.Int64
	exceeded    sync.Once

	// deltas is at least the size of the deltas that have been made and are still in use. Group.mu guards both.
	deltas    int64
	countedAt time.Time
}

// LimitOverhead fails the Group if serving it takes more than that many bytes of the daemon's memory.
func (g *Group) LimitOverhead(bytes uint64) { g.overhead.limit.Store(int64(bytes)) }

// OverheadBytes returns how much it takes now. That is freed only when the processes unmap it, or end.
func (g *Group) OverheadBytes() uint64 { return uint64(max(g.overhead.used.Load(), 0)) }

// OverheadBytes returns the sum for all groups.
func (p *Pager) OverheadBytes() uint64 { return uint64(max(p.overheadBytes.Load(), 0)) }

// hasRoomForDeltas lets them take half of the limit, beside it. That suffices for all the memory of one process.
// Processes that have shared a page since a fork would each get a delta of their own. Further pages are kept whole.
func (g *Group) hasRoomForDeltas() bool {
	o := &g.overhead
	room := o.limit.Load() / 2
	g.mu.Lock()
	defer g.mu.Unlock()
	if room > 0 && o.deltas >= room && time.Since(o.countedAt) > tidyDelay {
		o.deltas, o.countedAt = 0, time.Now()
		for l := range g.leaves() {
			o.deltas += int64(len(l.deltas))
		}
	}
	return room == 0 || o.deltas < room
}

// charge adds to what the Space has taken, or with a negative count gives back.
func (s *Space) charge(bytes int64) {
	o := &s.group.overhead
	s.charged.Add(bytes)
	s.group.pager.overheadBytes.Add(bytes)
	if used, limit := o.used.Add(bytes), o.limit.Load(); limit > 0 && used > limit {
		o.exceeded.Do(func() { go s.group.fail(ErrOverhead) })
	}
}

// chargePageTable counts the page table of the window at addr, once.
func (s *Space) chargePageTable(addr uint64) {
	start := around(addr, windowSize).Start
	s.seenMu.Lock()
	defer s.seenMu.Unlock()
	// A Space that has finished has no map.
	if s.pageTables != nil && !s.pageTables[start] {
		s.pageTables[start] = true
		s.charge(pageTableCost)
	}
}

// freePageTables gives back those of the windows that lie wholly in r, which has been unmapped.
func (s *Space) freePageTables(r Range) {
	s.seenMu.Lock()
	defer s.seenMu.Unlock()
	for _, start := range windowsIn(s.pageTables, r) {
		if r.Start <= start && start+windowSize <= r.End {
			delete(s.pageTables, start)
			s.charge(-pageTableCost)
		}
	}
}

// freeOverhead gives back all that the Space has taken.
func (s *Space) freeOverhead() {
	s.seenMu.Lock()
	defer s.seenMu.Unlock()
	s.pageTables = nil
	s.charge(-s.charged.Load())
}

// chargeLeaves counts the leaves that an event has left in r, which the Space no longer shares with its relatives.
// Each counts as its window's page table, which is larger. The caller holds Group.mu.
func (s *Space) chargeLeaves(r Range) {
	for _, start := range windowsIn(s.table.leaves, r) {
		s.chargePageTable(start)
	}
}
