package pager

import "slices"

// PROTOTYPE, for BenchmarkTurns only. It gives wrong bytes if the base lacks a page, or after a discard.
// While a process has all its private pages, the kernel maps the base's by itself. See journal/host-cpu.md.
// The kernel ignores a request for fewer traps, but not one for others, so each state has a trap that the other lacks.
const (
	whileAbsent  = trapMinor | trapWrites
	whilePresent = trapMissing | trapWrites
)

func (s *Space) largeRegionsLocked() []region {
	return slices.DeleteFunc(slices.Clone(s.table.regions), func(r region) bool { return r.base == nil || r.Size() < 64<<20 })
}

func (s *Space) trapLargeLocked(traps uint64) {
	for _, r := range s.largeRegionsLocked() {
		if err := s.uffd.register(r.Range, traps); err != nil {
			panic(err)
		}
	}
	s.trapsBase.Store(traps == whileAbsent)
}

// untrap reports whether addr lies in a large region, and the process has been given all its private pages there.
func (s *Space) untrap(addr uint64) bool {
	s.group.mu.RLock()
	large := s.largeRegionsLocked()
	s.group.mu.RUnlock()
	if !s.trapsBase.Load() || !slices.ContainsFunc(large, func(r region) bool { return contains(r.Range, addr) }) {
		return false
	}
	for _, r := range large {
		s.sweep(s.group.life, s.piecesIn([]Range{r.Range}))
	}
	s.group.mu.Lock()
	defer s.group.mu.Unlock()
	s.trapLargeLocked(whilePresent)
	return true
}

func (s *Space) isLarge(addr uint64) bool {
	s.group.mu.RLock()
	defer s.group.mu.RUnlock()
	r, _ := s.table.regionAt(addr)
	return r.Size() >= 64<<20
}
