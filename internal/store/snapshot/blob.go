package snapshot

import (
	"context"
	"errors"
	"slices"
	"sort"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	// PageSize is the grain at which zeros become holes and changes are told apart.
	PageSize = 4 << 10
	// SlotSize is the most that one chunk of a blob holds. No chunk crosses a multiple of it.
	SlotSize = 64 << 10
	// MaxBlobSize leaves room for any address space.
	MaxBlobSize = 1 << 48

	bottomBits = 22 // a node at level 0 spans 4 MiB
	fanoutBits = 9
	fanout     = 1 << fanoutBits
	topLevel   = 3 // spans MaxBlobSize
)

// span returns how many bytes a node of this level covers.
func span(level int) int64 { return 1 << (bottomBits + fanoutBits*level) }

// Blob is an immutable, sparse run of bytes: a file, or an address space. The zero Blob is empty.
//
// It is a radix tree by offset, just tall enough for its size, with lists of extents at level 0. Where such a list
// would hold one whole chunk at its start, the link leads straight to the chunk, so a small file has no nodes.
// A branch at level 1 may buffer extents that replace parts of its children's: see buffer.go.
type Blob struct {
	size int64
	root link
}

// Range is a run of bytes in a blob.
type Range struct{ Offset, Length int64 }

// End returns the offset just after the range.
func (r Range) End() int64 { return r.Offset + r.Length }

// appendRange adds r, which starts no earlier than the last range does, merging the two if they touch.
func appendRange(ranges []Range, r Range) []Range {
	if n := len(ranges); n > 0 && ranges[n-1].End() >= r.Offset {
		ranges[n-1].Length = max(ranges[n-1].End(), r.End()) - ranges[n-1].Offset
		return ranges
	}
	return append(ranges, r)
}

// Size returns the blob's length, holes included.
func (b Blob) Size() int64 { return b.size }

// DataBytes returns the blob's length without its holes.
func (b Blob) DataBytes() int64 { return b.root.bytes }

// Hash identifies the blob wherever it is stored. Equal hashes mean equal bytes; but equal bytes that were
// written in different pieces may have different hashes.
func (b Blob) Hash() chunk.Hash {
	return chunk.Sum(append(appendUints(nil, uint64(b.size)), b.root.Hash[:]...))
}

// Packs returns, sorted, the packs that the blob reaches.
func (b Blob) Packs() []pack.ID { return reach([]link{b.root}) }

// Marshal returns the blob's size, hash and locations, for another process.
func (b Blob) Marshal() []byte {
	e := encoder{kind: kindBranch}
	e.blob(b)
	return e.marshal()
}

// Unmarshal undoes Marshal.
func (b *Blob) Unmarshal(data []byte) error { return unmarshal(kindBranch, data, b, (*decoder).blob) }

func (b Blob) level() int {
	level := 0
	for span(level) < b.size {
		level++
	}
	return level
}

// extent says that the bytes [from, to) are those of a chunk from skip on. In a node, offsets count from its start.
type extent struct {
	from, to int64
	chunk    *link // shared, and never changed
	skip     int64
}

func (x extent) isWholeChunk() bool { return x.to-x.from == x.chunk.bytes }

// clip returns the part of x in [from, to), which it must overlap.
func (x extent) clip(from, to int64) extent {
	if from > x.from {
		x.from, x.skip = from, x.skip+from-x.from
	}
	x.to = min(x.to, to)
	return x
}

func (x extent) shift(by int64) extent {
	x.from, x.to = x.from+by, x.to+by
	return x
}

func (x extent) read(ctx context.Context, r Reader) ([]byte, error) {
	data, err := r.Get(ctx, x.chunk.Ref)
	if err != nil {
		return nil, err
	}
	return x.cut(data)
}

// cut returns x's bytes, given its chunk's.
func (x extent) cut(data []byte) ([]byte, error) {
	if int64(len(data)) != x.chunk.bytes {
		return nil, corrupt("chunk %s has %d bytes, not %d", x.chunk.Hash, len(data), x.chunk.bytes)
	}
	return data[x.skip : x.skip+x.to-x.from], nil
}

// overlapping returns the bounds of those sorted extents that have bytes in [from, to).
func overlapping(extents []extent, from, to int64) (i, j int) {
	i = sort.Search(len(extents), func(k int) bool { return extents[k].to > from })
	return i, i + sort.Search(len(extents)-i, func(k int) bool { return extents[i+k].from >= to })
}

// within returns a copy of the parts of sorted extents that lie in [from, to).
func within(extents []extent, from, to int64) []extent {
	i, j := overlapping(extents, from, to)
	parts := make([]extent, j-i)
	for k := range parts {
		parts[k] = extents[i+k].clip(from, to)
	}
	return parts
}

func loadExtents(ctx context.Context, r Reader, l link) ([]extent, error) {
	if l.isZero() {
		return nil, nil
	}
	if !l.Hash.IsNode() {
		return []extent{{to: l.bytes, chunk: new(l)}}, nil
	}
	n, err := loadKind(ctx, r, l, kindExtents)
	if err != nil {
		return nil, err
	}
	return n.extents, nil
}

func loadBranch(ctx context.Context, r Reader, l link, level int) (*node, error) {
	n, err := load(ctx, r, l)
	if err == nil && n.kind != kindBranch && (n.kind != kindBuffered || level != 1) {
		return nil, corrupt("node %s is of kind %d, and no branch at level %d", l.Hash, n.kind, level)
	}
	return n, err
}

// extents adds a list of them to a node, and returns their size.
func (e *encoder) extents(extents []extent) (dataBytes int64) {
	e.links, e.body = slices.Grow(e.links, len(extents)), slices.Grow(e.body, 8*len(extents))
	e.uint(uint64(len(extents)))
	index := make(map[chunk.Hash]int, len(extents))
	var end int64
	for _, x := range extents {
		i, seen := index[x.chunk.Hash]
		if !seen {
			i, index[x.chunk.Hash] = len(e.links), len(e.links)
			e.links = append(e.links, *x.chunk)
		}
		e.uint(uint64(x.from-end), uint64(x.to-x.from), uint64(len(e.links)-1-i)<<1|bit(!seen), uint64(x.skip))
		end, dataBytes = x.to, dataBytes+x.to-x.from
	}
	return dataBytes
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

func decodeExtents(d *decoder, size int64) []extent {
	links := d.links
	count := d.count(4)
	extents := make([]extent, 0, min(count, 4*len(links))) // the count is untrusted, and an extent is large
	var end int64
	for range count {
		x := extent{from: end + int64(d.uint(uint64(size)))}
		x.to = x.from + int64(d.uint(SlotSize))
		which := d.uint(2 * uint64(len(links)))
		if which&1 == 1 {
			d.link()
		}
		at := len(links) - len(d.links) - 1 - int(which>>1)
		x.skip = int64(d.uint(SlotSize))
		if d.err != nil || at < 0 || links[at].Hash.IsNode() || x.from == x.to || x.to > size ||
			x.from/SlotSize != (x.to-1)/SlotSize || x.skip+x.to-x.from > links[at].bytes {
			d.fail("an impossible extent")
			return nil
		}
		x.chunk, end = &links[at], x.to
		extents = append(extents, x)
	}
	return extents
}

func decodeBranch(d *decoder, count int) []int {
	var indexes []int
	for at := -1; len(indexes) < count && d.err == nil; d.link() {
		at = d.index(at+1, fanout)
		indexes = append(indexes, at)
	}
	return indexes
}

// errStop ends a scan early.
var errStop = errors.New("stop")

// scan calls fn, in order, with the parts of the blob's extents that lie in [from, to).
func (b Blob) scan(ctx context.Context, r Reader, from, to int64, fn func(extent) error) error {
	if from, to = max(from, 0), min(to, b.size); from >= to || b.root.isZero() {
		return nil
	}
	if err := (scanner{ctx, r, fn}).visit(b.root, b.level(), 0, from, to); !errors.Is(err, errStop) {
		return err
	}
	return nil
}

// A scanner is one scan. Its methods take the offset at which a node starts, and the part of the blob that is wanted.
type scanner struct {
	ctx    context.Context
	reader Reader
	fn     func(extent) error
}

func (s scanner) visit(l link, level int, base, from, to int64) error {
	if level == 0 {
		extents, err := loadExtents(s.ctx, s.reader, l)
		for i, j := overlapping(extents, from-base, to-base); i < j && err == nil; i++ {
			err = s.fn(extents[i].shift(base).clip(from, to))
		}
		return err
	}
	n, err := loadBranch(s.ctx, s.reader, l, level)
	if err != nil {
		return err
	}
	i, j := overlapping(n.extents, from-base, to-base)
	if i < j {
		s.reader = &pathReader{Reader: s.reader} // a child is visited once for each gap
	}
	for ; i < j; i++ {
		x := n.extents[i].shift(base).clip(from, to)
		if err := s.visitChildren(n, level, base, from, x.from); err != nil {
			return err
		}
		if err := s.fn(x); err != nil {
			return err
		}
		from = x.to
	}
	return s.visitChildren(n, level, base, from, to)
}

func (s scanner) visitChildren(n *node, level int, base, from, to int64) (err error) {
	step := span(level - 1)
	i, _ := slices.BinarySearch(n.indexes, int(max(from-base, 0)/step))
	for ; from < to && i < len(n.indexes) && base+int64(n.indexes[i])*step < to && err == nil; i++ {
		err = s.visit(n.links[i], level-1, base+int64(n.indexes[i])*step, from, to)
	}
	return err
}

// ReadAt is Excerpt.ReadAt for all of b.
func (b Blob) ReadAt(ctx context.Context, r Reader, p []byte, off int64) (int, error) {
	return Excerpt{Blob: b}.ReadAt(ctx, r, p, off)
}

// DataRanges is Excerpt.DataRanges for all of b.
func (b Blob) DataRanges(ctx context.Context, r Reader, off, n int64) ([]Range, error) {
	return Excerpt{Blob: b}.DataRanges(ctx, r, off, n)
}

// Refs is Excerpt.Refs for all of b.
func (b Blob) Refs(ctx context.Context, r Reader, off, n int64) ([]pack.Ref, error) {
	return Excerpt{Blob: b}.Refs(ctx, r, off, n)
}

// IsMostlyHoles reports whether it pays to copy only the data of a file.
func IsMostlyHoles(size, dataBytes int64) bool {
	const leastHoles = 16 << 20
	holes := size - dataBytes
	return holes >= leastHoles && holes > dataBytes
}

// LeastCloned is the size from which a clone of a file costs less than a copy.
const LeastCloned = 8 << 20

// IsWorthCloning reports whether it pays to clone a file. Its holes would take room in the clone.
func IsWorthCloning(size, dataBytes int64) bool { return dataBytes >= max(LeastCloned, size/8*7) }

// NextData returns the first offset from off on that is not in a hole, or the blob's size if there is none.
func (b Blob) NextData(ctx context.Context, r Reader, off int64) (int64, error) {
	next := b.size
	err := b.scan(ctx, r, off, b.size, func(x extent) error {
		next = x.from
		return errStop
	})
	return next, err
}

// NextHole returns the first offset from off on that is in a hole, or the blob's size if there is none.
func (b Blob) NextHole(ctx context.Context, r Reader, off int64) (int64, error) {
	next := min(max(off, 0), b.size)
	err := b.scan(ctx, r, off, b.size, func(x extent) error {
		if x.from > next {
			return errStop
		}
		next = x.to
		return nil
	})
	return next, err
}
