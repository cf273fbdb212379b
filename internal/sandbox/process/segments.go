package process

import (
	"iter"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A segment is the data of a program or library. A restore pages a large one, so that siblings share it, and a
// capture must then turn it back into written pages of its file. The process has no mapping of that part of the file, so
// init keeps one (fds.Original), from which the pager reads the other pages and by which a capture finds the file.

// splitAtSegments yields mappings, cut where segments begin and end, since the kernel joins a segment's last pages
// with the zeroed variables that follow them. A part that is a segment has the offset in its file. paged may be nil.
func splitAtSegments(maps []tracee.Mapping, paged *pager.Space) iter.Seq2[*tracee.Mapping, *pager.SegmentPart] {
	var segments []pager.SegmentPart
	if paged != nil {
		segments = paged.Segments()
	}
	return func(yield func(*tracee.Mapping, *pager.SegmentPart) bool) {
		for _, m := range maps {
			for end := m.End; m.Start < end; m.Start, m.End = m.End, end {
				for len(segments) > 0 && segments[0].End <= m.Start {
					segments = segments[1:]
				}
				var segment *pager.SegmentPart
				switch {
				case len(segments) == 0 || !isPaged(&m):
				case segments[0].Start > m.Start:
					m.End = min(end, segments[0].Start)
				default:
					segment = &segments[0]
					m.End = min(end, segment.End)
					m.Offset = segment.Offset + m.Start - segment.Start
				}
				if !yield(&m, segment) {
					return
				}
			}
		}
	}
}

// isHeader reports whether a mapping can be the start of a segment's file.
func isHeader(m *tracee.Mapping) bool { return m.Inode != 0 && m.Offset == 0 && !m.Shared }
