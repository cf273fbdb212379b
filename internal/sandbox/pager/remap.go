package pager

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// The kernel reports which pages an mremap has moved, and nothing of the addresses that it has added. As a rule those
// are zero, and the table has nothing there. There are two exceptions, for which the caller must use Space.Remap:
//   - A fork's child starts with its parent's table, which includes what MADV_DONTFORK has kept from the child, and what
//     the parent has just unmapped (fork.go).
//   - A segment stands for a file, and grows into more of that file.

// A Remapping is the arguments of an mremap.
type Remapping struct {
	From    Range
	NewSize uint64
	// KeepsSource is MREMAP_DONTUNMAP.
	KeepsSource bool
}

// NeedsRemap reports whether events may not be enough to follow an mremap by some process of the sandbox.
func (g *Group) NeedsRemap(m Remapping) bool {
	grows := m.NewSize > m.From.Size()
	if !grows && !m.KeepsSource {
		return false
	}
	growsOver := func(l loss) bool { return overlap(l.Range, Range{Start: m.From.End, End: m.From.Start + m.NewSize}) }
	g.mu.RLock()
	defer g.mu.RUnlock()
	return slices.ContainsFunc(g.spaces, func(s *Space) bool {
		return grows && (s.inherited || slices.ContainsFunc(s.recentLosses(), growsOver)) || len(s.table.segmentsIn(m.From)) > 0
	})
}

// Remap runs call, which must make the mremap and return its result, while no other thread of the process runs.
func (s *Space) Remap(m Remapping, call func() (to uint64, err error)) (to uint64, err error) {
	g := s.group
	g.mu.RLock()
	segments := s.table.segmentsIn(m.From)
	g.mu.RUnlock()
	if n := len(segments); n > 0 && segments[n-1].End == m.From.End && m.NewSize > m.From.Size() {
		// Beyond its file it would read as zeros, and not give SIGBUS.
		if last := segments[n-1]; last.fileOffset(m.From.Start+m.NewSize-pageSize) >= last.segment.Size {
			return 0, &tracee.CallError{Errno: unix.ENOMEM}
		}
	}
	if to, err = call(); err != nil {
		return to, err
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	s.clearLosses()
	if m.KeepsSource {
		for _, r := range segments {
			s.table.replaceRegions(r.Range, r)
		}
	}
	if m.NewSize > m.From.Size() {
		added := Range{Start: to + m.From.Size(), End: to + m.NewSize}
		s.table.unmap(added)
		s.forget(added)
		if last, _ := s.table.regionAt(added.Start - pageSize); last.segment != nil {
			last.End = added.End
			s.table.replaceRegions(last.Range, last)
		}
	}
	return to, nil
}

// segmentsIn returns the parts of r that stand for files.
func (t *table) segmentsIn(r Range) []region {
	return slices.DeleteFunc(t.regionsIn(r), func(part region) bool { return part.segment == nil })
}
