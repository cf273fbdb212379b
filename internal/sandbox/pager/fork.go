package pager

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A fork's event is sent after the address space has been copied and unlocked, and a discard's before it is carried
// out. So a child may have memory that its parent's table has lost by the time that we hear of the fork. A Space
// therefore keeps its latest losses, and a child gets back those that may have come after it was copied:
//   - What was unmapped, always. If the child has no such mapping, its table has a range too many; see Space.inherited.
//   - What was discarded, if the child still has one of the pages that were present. If none is known, the discard
//     is taken to have come first. journal/bugs/child-loses-pages.md has what that leaves open.

const (
	// maxLosses bounds their memory, and the work at a fork.
	maxLosses = 256
	// discardTime is how long after its event a discard is taken to have been carried out.
	discardTime = time.Second
)

// A loss is what an event has taken from a table.
type loss struct {
	Range
	pieces []piece
	// regions are set if it was unmapped. Otherwise witness is a page that was present.
	regions []region
	witness uint64
	at      time.Time
}

// noteUnmap comes before the table is changed. The caller holds Group.mu.
func (s *Space) noteUnmap(r Range) {
	if regions := s.table.regionsIn(r); regions != nil {
		s.addLoss(loss{Range: r, pieces: s.table.pieces(r), regions: regions})
	}
}

// noteDiscard comes before the table is changed. The caller holds Group.mu.
func (s *Space) noteDiscard(r Range) {
	s.seenMu.Lock()
	s.endDiscards(r)
	pieces := s.table.pieces(r)
	witness, found := s.presentPage(pieces)
	s.seenMu.Unlock()
	if found {
		s.addLoss(loss{Range: r, pieces: pieces, witness: witness, at: time.Now()})
	}
}

func (s *Space) addLoss(l loss) {
	s.seenMu.Lock()
	defer s.seenMu.Unlock()
	s.losses = append(slices.Delete(s.losses, 0, len(s.losses)/maxLosses), l)
}

// presentPage returns a page that the process has, and that would be zeros after a discard. It requires seenMu.
func (s *Space) presentPage(pieces []piece) (addr uint64, found bool) {
	for _, p := range pieces {
		state := s.seen[around(p.Start, windowSize).Start]
		for addr, e := range p.pages() {
			if p.segment == nil && (e.kind() == resident || state != nil && state.present.has(addr)) {
				return addr, true
			}
		}
	}
	return 0, false
}

// endDiscards forgets those that overlap r, which is about to change again. It requires seenMu.
func (s *Space) endDiscards(r Range) {
	s.losses = slices.DeleteFunc(s.losses, func(l loss) bool { return l.regions == nil && overlap(l.Range, r) })
}

// beforeZeros must come before zeros are mapped in r, which could pass for a witness.
func (s *Space) beforeZeros(r Range) error {
	s.seenMu.Lock()
	defer s.seenMu.Unlock()
	if !slices.ContainsFunc(s.losses, func(l loss) bool { return overlap(l.Range, r) }) {
		return nil
	}
	if s.uffd.isChanging() { // a fork may be on its way
		return errStale
	}
	s.endDiscards(r)
	return nil
}

// expireLosses forgets those that no fork can need any more, and reports whether some are left. Only serve calls it.
func (s *Space) expireLosses() (left bool) {
	s.seenMu.Lock()
	before := len(s.losses)
	if before > 0 && !s.uffd.isChanging() {
		s.losses = slices.DeleteFunc(s.losses, func(l loss) bool { return l.regions != nil || time.Since(l.at) >= discardTime })
	}
	after := len(s.losses)
	s.seenMu.Unlock()
	if after < before {
		s.group.mu.Lock()
		defer s.group.mu.Unlock()
		s.group.tidySoon()
	}
	return after > 0
}

// clearLosses is for when no thread of the process can be in a fork.
func (s *Space) clearLosses() {
	s.seenMu.Lock()
	defer s.seenMu.Unlock()
	s.losses = nil
}

func (s *Space) recentLosses() []loss {
	s.seenMu.Lock()
	defer s.seenMu.Unlock()
	return slices.Clone(s.losses)
}

// fork begins to serve a child, which has its parent's pages. The caller holds Group.mu.
func (s *Space) fork(fd int) {
	g, uffd := s.group, newUserfault(fd)
	t := s.tableForChild(uffd.keeps) // at once, since the child may be running
	child, err := g.newSpace(fd, uffd)
	if err != nil {
		go g.fail(err)
	}
	if len(g.spaces) >= g.reapAt {
		g.reap()
	}
	child.inherited, s.forked = true, true
	child.versions, s.ownVersion = s.versions, rand.Uint64()
	s.seenMu.Lock()
	for start, state := range s.seen {
		child.seen[start] = &windowState{present: state.present}
	}
	s.seenMu.Unlock()
	child.charge(int64(len(child.seen)) * windowCost)
	g.start(child, t)
	s.noteChild(child)
}

func (s *Space) tableForChild(keeps func(addr uint64) bool) table {
	t := s.table.clone()
	for _, l := range slices.Backward(s.recentLosses()) {
		if l.regions != nil {
			t.replaceRegions(l.Range, l.regions...)
			t.put(l.pieces, 0)
		} else if keeps(l.witness) {
			t.put(l.pieces, 0)
		}
	}
	return t
}

// keeps reports whether a page is present. If not, it maps zeros there.
func (u userfault) keeps(addr uint64) bool {
	if u.unprotect(pageAt(addr)) != nil { // see Space.mapZeros
		return false
	}
	_, err := u.mapZeros(pageAt(addr))
	return errors.Is(err, unix.EEXIST)
}
