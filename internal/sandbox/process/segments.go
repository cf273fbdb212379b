package process

import (
	"iter"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A segment is the data of a program or library, where a restore has mapped a blob over the file. The blob then stands
// for written pages of that file, and not for anonymous memory: a capture must say so, and a discard must bring back
// the file's bytes. The process has no descriptor for the file, so both find it through the mapping of its first page.
type segment struct {
	span
	offset, header uint64
}

// noteSegments must be called for each restored process. Precondition: Sandbox.mu is held.
func (r *restorer) noteSegments(memory *state.Memory, l *layout) {
	headers := map[uint32]uint64{}
	for _, a := range l.areas {
		if a.File != 0 && a.Offset == 0 {
			headers[a.File] = a.Start
		}
		for i, number := range []uint32{memory.Base, memory.Own} {
			if id := r.blobFiles[number].id; a.Segment && []pages{a.base, a.own}[i] != nil {
				r.sandbox.segments[id] = append(r.sandbox.segments[id], segment{span{Start: a.Start, End: a.End}, a.Offset, headers[a.File]})
			}
		}
	}
}

// segmentOf returns the segment that a mapping of a blob starts in, if any.
func (s *Sandbox) segmentOf(m tracee.Mapping) *segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments[fileID{m.Dev, m.Inode}] {
		if seg.Start <= m.Start && m.Start < seg.End {
			return &seg
		}
	}
	return nil
}

// splitAtSegments cuts a mapping of a blob where a segment ends. The kernel joins its last pages with the zeroed
// variables that follow them.
func (s *Sandbox) splitAtSegments(m tracee.Mapping) (parts []tracee.Mapping) {
	for seg := s.segmentOf(m); seg != nil && seg.End < m.End; seg = s.segmentOf(m) {
		part := m
		part.End, m.Start, m.Offset = seg.End, seg.End, m.Offset+seg.End-m.Start
		parts = append(parts, part)
	}
	return append(parts, m)
}

// piecesOf is splitAtSegments for many mappings, of which few are in a segment.
func (s *Sandbox) piecesOf(maps []tracee.Mapping) iter.Seq[*tracee.Mapping] {
	return func(yield func(*tracee.Mapping) bool) {
		for i := range maps {
			parts := maps[i : i+1]
			if s.segmentOf(maps[i]) != nil {
				parts = s.splitAtSegments(maps[i])
			}
			for k := range parts {
				if !yield(&parts[k]) {
					return
				}
			}
		}
	}
}

// isHeader reports whether a mapping can be the start of a segment's file.
func isHeader(m *tracee.Mapping) bool { return m.Inode != 0 && m.Offset == 0 && !m.Shared }
