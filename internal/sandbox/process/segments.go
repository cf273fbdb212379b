package process

import (
	"iter"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A segment is the data of a program or library. A restore pages a large one, so that siblings share it, and a
// capture must then turn it back into written pages of its file. The process has no mapping of that part of the file, so
// init keeps one (fds.Original), from which the pager reads the other pages and by which a capture finds the file.

// segmentEnds returns, for each file of a paged segment, the size that it is sure to keep.
func (r *restorer) segmentEnds() (map[uint32]uint64, error) {
	ends := map[uint32]uint64{}
	for _, l := range r.plan.layouts {
		for _, a := range l.areas {
			if a.File == 0 || !a.isPaged() {
				continue
			}
			if _, known := ends[a.File]; known {
				continue
			}
			size, fixed, err := r.files.FixedSize(a.File)
			if err != nil {
				return nil, err
			}
			if ends[a.File] = 0; fixed || r.sandbox.disk.Load() == nil { // with no Disk, nothing is known of layers
				ends[a.File] = roundUp(size)
			}
		}
	}
	return ends, nil
}

// copyShortSegments returns layouts in which those are copied that reach past the end of their files, or may come to.
// Only a mapping of the file itself gives SIGBUS there, and loses its written pages when the file is cut.
func copyShortSegments(layouts map[int32]*layout, ends map[uint32]uint64) map[int32]*layout {
	layouts = cloneLayouts(layouts)
	for _, l := range layouts {
		for i, a := range l.areas {
			if a.File != 0 && a.isPaged() && a.Offset+a.End-a.Start > ends[a.File] {
				l.areas[i] = a.allCopied()
			}
		}
		l.sumAreas()
		l.early = l.early.minus(l.copied)
	}
	return layouts
}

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
