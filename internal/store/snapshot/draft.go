package snapshot

import (
	"context"
	"maps"
	"runtime"
	"slices"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// draft is a blob's node in a form that can be changed. Offsets given to its methods count from its start, and may
// lie outside it. A nil draft is a hole.
type draft struct {
	level  int
	stored link // what it was made from
	// buffered are the extents that its parent lays over stored, at level 0.
	buffered []extent
	opened   bool // children or extents are filled in, and may differ from stored

	children map[int]*draft
	extents  []extent
	// beneath are the extents of stored, once opened. They are shared.
	beneath []extent
}

// same reports whether two drafts are known to have the same contents, without reading them.
func (d *draft) same(other *draft) bool {
	return !d.opened && !other.opened && d.stored.Hash == other.stored.Hash &&
		slices.EqualFunc(d.buffered, other.buffered, func(a, b extent) bool { return a.from == b.from && a.to == b.to && sameBytes(a, b) })
}

// draftOf returns a blob as a tree of full height, so that blobs of different sizes line up.
func draftOf(b Blob) *draft {
	d := &draft{level: b.level(), stored: b.root}
	for d.level < topLevel {
		d = &draft{level: d.level + 1, opened: true, children: map[int]*draft{0: d}}
	}
	return d
}

func (d *draft) open(ctx context.Context, r Reader) error {
	if d.opened {
		return nil
	}
	if d.level == 0 {
		extents, err := loadExtents(ctx, r, d.stored)
		d.beneath, d.extents, d.opened = extents, overlay(extents, d.buffered), err == nil
		return err
	}
	d.children = map[int]*draft{}
	if !d.stored.isZero() {
		n, err := loadBranch(ctx, r, d.stored, d.level)
		if err != nil {
			return err
		}
		for i, index := range n.indexes {
			d.children[index] = &draft{level: d.level - 1, stored: n.links[i]}
		}
		for _, x := range n.extents {
			index := x.from / span(0)
			child := d.child(int(index))
			child.buffered = append(child.buffered, x.shift(-index*span(0)))
		}
	}
	d.opened = true
	return nil
}

// child returns a child of an opened draft, making an empty one if need be.
func (d *draft) child(i int) *draft {
	if d.children[i] == nil {
		d.children[i] = &draft{level: d.level - 1}
	}
	return d.children[i]
}

// bottom returns the opened draft at level 0 that covers off.
func (d *draft) bottom(ctx context.Context, r Reader, off int64) (*draft, error) {
	for {
		if err := d.open(ctx, r); err != nil || d.level == 0 {
			return d, err
		}
		d = d.child(int(off / span(d.level-1) % fanout))
	}
}

// replace makes extents the whole of [from, to) in an opened draft at level 0.
func (d *draft) replace(from, to int64, extents []extent) {
	i, j := overlapping(d.extents, from, to)
	if i < j && d.extents[i].from < from {
		extents = slices.Insert(extents, 0, d.extents[i].clip(0, from))
	}
	if i < j && d.extents[j-1].to > to {
		extents = append(extents, d.extents[j-1].clip(to, span(0)))
	}
	d.extents = slices.Replace(d.extents, i, j, extents...)
}

// openPair opens two drafts of one level, and returns the children in [from, to) that either has.
func openPair(ctx context.Context, r Reader, a, b *draft, from, to int64) ([]int, error) {
	var indexes []int
	for _, d := range []*draft{a, b} {
		if err := d.open(ctx, r); err != nil {
			return nil, err
		}
		for i := range d.children {
			if step := span(d.level - 1); int64(i)*step < to && int64(i+1)*step > from {
				indexes = append(indexes, i)
			}
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes), nil
}

// copyFrom gives [from, to) the contents that it has in src, taking over whole subtrees unread.
func (d *draft) copyFrom(ctx context.Context, r Reader, src *draft, from, to int64) error {
	if d.same(src) {
		return nil
	}
	if !src.opened && from <= 0 && to >= span(d.level) {
		*d = draft{level: d.level, stored: src.stored, buffered: src.buffered}
		return nil
	}
	indexes, err := openPair(ctx, r, d, src, from, to)
	if err == nil && d.level == 0 {
		d.replace(from, to, within(src.extents, from, to))
	}
	for k := 0; k < len(indexes) && err == nil; k++ {
		i := indexes[k]
		base := int64(i) * span(d.level-1)
		err = d.child(i).copyFrom(ctx, r, src.child(i), from-base, to-base)
	}
	return err
}

// store writes whatever has changed or is buffered for it, and closes the draft.
func (d *draft) store(ctx context.Context, r Reader, sink pack.Sink) (link, error) {
	if !d.opened && d.buffered == nil {
		return d.stored, nil
	}
	if err := d.open(ctx, r); err != nil {
		return link{}, err
	}
	e := encoder{kind: kindExtents}
	var dataBytes int64
	if d.level == 0 {
		d.extents = rejoin(d.extents)
		dataBytes = e.extents(d.extents)
	} else {
		indexes := slices.Sorted(maps.Keys(d.children))
		changed := d.bufferChanges(indexes)
		if err := inParallel(ctx, len(changed), runtime.GOMAXPROCS(0), 4, func(k int) error {
			_, err := changed[k].store(ctx, r, sink)
			return err
		}); err != nil {
			return link{}, err
		}
		dataBytes = e.branch(d, indexes)
	}
	var l link
	if len(d.extents) == 1 && d.extents[0].from == 0 && d.extents[0].isWholeChunk() {
		l = *d.extents[0].chunk
	} else if len(e.links) > 0 {
		var err error
		if l, err = e.store(ctx, sink, d.stored, dataBytes); err != nil {
			return link{}, err
		}
	}
	*d = draft{level: d.level, stored: l}
	return l, nil
}

// branch makes the node of a draft whose children are closed, and returns the size of their data.
func (e *encoder) branch(d *draft, indexes []int) (dataBytes int64) {
	var buffered []extent
	for _, i := range indexes {
		for _, x := range d.children[i].buffered {
			buffered = append(buffered, x.shift(int64(i)*span(0)))
		}
	}
	indexes = slices.DeleteFunc(indexes, func(i int) bool { return d.children[i].stored.isZero() })
	if e.kind = kindBranch; buffered != nil {
		e.kind = kindBuffered
		e.uint(uint64(len(indexes)))
	}
	next := 0
	for _, i := range indexes {
		l := d.children[i].stored
		e.uint(uint64(i - next))
		e.links, next, dataBytes = append(e.links, l), i+1, dataBytes+l.bytes
	}
	if buffered != nil {
		e.extents(buffered) // they only replace data
	}
	return dataBytes
}

// rejoin merges neighbouring parts of one chunk, so that cutting a blob up and pasting it back keeps its hash.
func rejoin(extents []extent) []extent {
	joined := extents[:0]
	for _, x := range extents {
		if n := len(joined); n > 0 && joined[n-1].to == x.from && x.from%SlotSize != 0 && sameBytes(joined[n-1], x) {
			joined[n-1].to = x.to
		} else {
			joined = append(joined, x)
		}
	}
	return joined
}

// sameBytes reports whether two extents lay the same chunk at the same place.
func sameBytes(a, b extent) bool {
	return a.chunk.Hash == b.chunk.Hash && a.from-a.skip == b.from-b.skip
}

// Diff returns, in order, ranges outside which a and b hold the same bytes, taking zeros to follow the end of each.
// It reads no data, and skips the subtrees that they share.
func Diff(ctx context.Context, r Reader, a, b Blob) ([]Range, error) {
	var ranges []Range
	var visit func(a, b *draft, base int64) error
	visit = func(a, b *draft, base int64) error {
		if a.same(b) {
			return nil
		}
		indexes, err := openPair(ctx, r, a, b, 0, span(a.level))
		if err == nil && a.level == 0 {
			ranges = diffExtents(ranges, a.extents, b.extents, base)
		}
		for k := 0; k < len(indexes) && err == nil; k++ {
			i := indexes[k]
			err = visit(a.child(i), b.child(i), base+int64(i)*span(a.level-1))
		}
		return err
	}
	err := visit(draftOf(a), draftOf(b), 0)
	return ranges, err
}

// diffExtents appends the ranges where two lists of extents differ. It uses the lists up.
func diffExtents(ranges []Range, a, b []extent, base int64) []Range {
	for len(a) > 0 || len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].from < a[0].from {
			a, b = b, a
		}
		from, to, same := a[0].from, a[0].to, false
		if len(b) > 0 && b[0].from > from {
			to = min(to, b[0].from)
		} else if len(b) > 0 {
			to, same = min(to, b[0].to), sameBytes(a[0], b[0])
			b = dropBefore(b, to)
		}
		if a = dropBefore(a, to); !same {
			ranges = appendRange(ranges, Range{base + from, to - from})
		}
	}
	return ranges
}

// dropBefore cuts the first extent at off, which is inside it or at its end.
func dropBefore(extents []extent, off int64) []extent {
	if extents[0].to == off {
		return extents[1:]
	}
	extents[0] = extents[0].clip(off, extents[0].to)
	return extents
}
