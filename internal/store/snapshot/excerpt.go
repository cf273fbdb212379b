package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sort"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// A Selection picks ranges out of a blob, and lays them end to end. The nil Selection picks everything.
type Selection struct {
	from []int64 // where each range starts in the blob
	at   []int64 // where it starts once picked, and last their total
}

// Select returns the Selection of ranges, which must be in order and not overlap.
func Select(ranges []Range) *Selection {
	s := &Selection{from: make([]int64, 0, len(ranges)), at: make([]int64, 1, len(ranges)+1)}
	for i, r := range ranges {
		if i > 0 && ranges[i-1].End() == r.Offset {
			s.at[len(s.from)] += r.Length
		} else {
			s.from, s.at = append(s.from, r.Offset), append(s.at, s.at[len(s.from)]+r.Length)
		}
	}
	return s
}

// An Excerpt is what a Selection picks from a Blob.
type Excerpt struct {
	Blob      Blob
	Selection *Selection
}

// Size returns the excerpt's length, holes included.
func (x Excerpt) Size() int64 {
	if s := x.Selection; s != nil {
		return s.at[len(s.from)]
	}
	return x.Blob.size
}

// Source returns the longest run of the blob that the excerpt has at off.
func (x Excerpt) Source(off int64) Range {
	s := x.Selection
	switch {
	case off < 0 || off >= x.Size():
		return Range{}
	case s == nil:
		return Range{off, x.Blob.size - off}
	}
	i := sort.Search(len(s.from), func(i int) bool { return s.at[i+1] > off })
	return Range{s.from[i] + off - s.at[i], s.at[i+1] - off}
}

// scan is Blob.scan, with the excerpt's offsets. fn may not stop it.
func (x Excerpt) scan(ctx context.Context, r Reader, from, to int64, fn func(extent) error) error {
	if x.Selection != nil {
		r = &pathReader{Reader: r}
	}
	for from, to = max(from, 0), min(to, x.Size()); from < to; {
		source := x.Source(from)
		if source.Offset+min(source.Length, to-from) > x.Blob.size {
			return corrupt("a blob of %d bytes has nothing at %d", x.Blob.size, source.End())
		}
		n, shift := min(source.Length, to-from), from-source.Offset
		err := x.Blob.scan(ctx, r, source.Offset, source.Offset+n, func(e extent) error {
			e.from, e.to = e.from+shift, e.to+shift
			return fn(e)
		})
		if from += n; err != nil {
			return err
		}
	}
	return nil
}

// A pathReader remembers the last nodes that one scan has loaded, as the next range mostly lies below the same ones.
type pathReader struct {
	Reader
	refs  [2 * topLevel]pack.Ref
	nodes [2 * topLevel]*node
	next  int
}

func (p *pathReader) load(ctx context.Context, l link) (*node, error) {
	if i := slices.Index(p.refs[:], l.Ref); i >= 0 {
		return p.nodes[i], nil
	}
	n, err := load(ctx, p.Reader, l)
	if err == nil {
		p.refs[p.next], p.nodes[p.next], p.next = l.Ref, n, (p.next+1)%len(p.refs)
	}
	return n, err
}

// ReadAt is like io.ReaderAt: it returns io.EOF if the excerpt ends before p is full. Holes read as zeros.
func (x Excerpt) ReadAt(ctx context.Context, r Reader, p []byte, off int64) (int, error) {
	if off < 0 {
		return 0, fmt.Errorf("cannot read a blob at %d", off)
	}
	n := min(int64(len(p)), max(x.Size()-off, 0))
	var g gather
	if err := g.add(ctx, r, x, p[:n], off); err != nil {
		return 0, err
	}
	if err := g.read(ctx, r); err != nil {
		return 0, err
	}
	if n < int64(len(p)) {
		return int(n), io.EOF
	}
	return int(n), nil
}

// ReadAll reads small blobs whole, in few requests, into parts of room, which must hold them all.
func ReadAll(ctx context.Context, r Reader, blobs []Blob, room []byte) ([][]byte, error) {
	var g gather
	contents := make([][]byte, len(blobs))
	for i, b := range blobs {
		contents[i], room = room[:b.size], room[b.size:]
		if err := g.add(ctx, r, Excerpt{Blob: b}, contents[i], 0); err != nil {
			return nil, err
		}
	}
	if err := g.read(ctx, r); err != nil {
		return nil, err
	}
	return contents, nil
}

// A gather reads many extents at once, each to a place of its own.
type gather struct {
	extents []extent
	places  [][]byte
}

// add plans to fill p from off. It fills in the holes at once.
func (g *gather) add(ctx context.Context, r Reader, x Excerpt, p []byte, off int64) error {
	var filled int64
	err := x.scan(ctx, r, off, off+int64(len(p)), func(e extent) error {
		clear(p[filled : e.from-off])
		g.extents, g.places, filled = append(g.extents, e), append(g.places, p[e.from-off:e.to-off]), e.to-off
		return nil
	})
	clear(p[filled:])
	return err
}

// fewExtents is the most that a reader asks for who will probably be back for the rest of their chunks.
const fewExtents = 3

// read asks once for a chunk that neighbouring extents share.
func (g *gather) read(ctx context.Context, r Reader) error {
	var refs []pack.Ref
	var firsts []int // of each chunk's extents
	for i, e := range g.extents {
		if i == 0 || e.chunk.Ref != refs[len(refs)-1] {
			refs, firsts = append(refs, e.chunk.Ref), append(firsts, i)
		}
	}
	firsts = append(firsts, len(g.extents))
	var misfit error
	err := each(ctx, r, refs, func(k int, data []byte) (partly bool) {
		copied := 0
		for i := firsts[k]; i < firsts[k+1]; i++ {
			part, err := g.extents[i].cut(data)
			misfit, copied = cmp.Or(misfit, err), copied+copy(g.places[i], part)
		}
		return copied < len(data) && len(g.extents) <= fewExtents
	})
	return cmp.Or(err, misfit)
}

// DataRanges returns the parts of the n bytes at off that are not holes. It reads no data.
func (x Excerpt) DataRanges(ctx context.Context, r Reader, off, n int64) ([]Range, error) {
	var ranges []Range
	err := x.scan(ctx, r, off, off+min(n, MaxBlobSize), func(e extent) error {
		ranges = appendRange(ranges, Range{e.from, e.to - e.from})
		return nil
	})
	return ranges, err
}

// Refs returns the chunks that hold the n bytes at off, for prefetching. A chunk may appear more than once.
func (x Excerpt) Refs(ctx context.Context, r Reader, off, n int64) ([]pack.Ref, error) {
	var refs []pack.Ref
	err := x.scan(ctx, r, off, off+min(n, MaxBlobSize), func(e extent) error {
		refs = appendRef(refs, e.chunk.Ref)
		return nil
	})
	return refs, err
}

func appendRef(refs []pack.Ref, ref pack.Ref) []pack.Ref {
	if n := len(refs); n > 0 && refs[n-1] == ref {
		return refs
	}
	return append(refs, ref)
}
