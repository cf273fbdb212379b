package pager

import (
	"iter"
	"maps"
	"slices"
	"sort"
)

// A kind says where a page can be had.
type kind uint32

const (
	// none is zeros, or in a segment the bytes of its file.
	none kind = iota
	inBase
	inOwnBlob
	asDelta  // the value is an offset in the leaf's deltas
	onDisk   // the value is a slot
	resident // only the process has it
)

// isHeld reports whether the pager has such a page.
func (k kind) isHeld() bool { return k != none && k != resident }

// isCopied reports whether a process that lacks such a page gets a private copy.
func (k kind) isCopied() bool { return k == inOwnBlob || k == asDelta || k == onDisk }

// An entry is a kind, a value, and whether the last capture holds the page whole at this address.
type entry uint32

const (
	valueBits       = 28
	saved     entry = 1 << valueBits
	kindShift       = valueBits + 1
)

func entryOf(k kind, value uint32) entry { return entry(k)<<kindShift | entry(value) }

func (e entry) kind() kind    { return kind(e >> kindShift) }
func (e entry) value() uint32 { return uint32(e & (saved - 1)) }

// A leaf describes one window. It never changes once its editor has finished, so tables share it freely.
type leaf struct {
	entries [windowPages]entry
	deltas  []byte
}

// at may be called on a nil leaf, which has no pages.
func (l *leaf) at(addr uint64) entry {
	if l == nil {
		return 0
	}
	return l.entries[indexOf(addr)]
}

// uniformLeaves spare a large untouched area a table of its own.
var uniformLeaves = map[kind]*leaf{inBase: uniformLeaf(inBase), inOwnBlob: uniformLeaf(inOwnBlob)}

func uniformLeaf(k kind) *leaf {
	l := new(leaf)
	for i := range l.entries {
		l.entries[i] = entryOf(k, 0)
	}
	return l
}

// A region is a range that is known to be registered, and what lies behind it. A mapping that has grown in place
// reaches beyond its region, as the kernel reports no such growth.
type region struct {
	Range
	backing
}

// A backing is empty for anonymous memory.
type backing struct {
	base, own *Source
	segment   *Segment
	// moved is how far mremap has moved the region since it was restored.
	moved uint64
}

// origin returns where a page is in the blobs and the base.
func (b backing) origin(addr uint64) uint64 { return addr - b.moved }

// A table describes one address space.
type table struct {
	regions []region
	leaves  map[uint64]*leaf // by the start of their windows
}

func (t *table) clone() table { return table{slices.Clone(t.regions), maps.Clone(t.leaves)} }

func (t *table) leafAt(addr uint64) *leaf { return t.leaves[around(addr, windowSize).Start] }

// firstRegion returns the index of the first region that ends after addr.
func (t *table) firstRegion(addr uint64) int {
	return sort.Search(len(t.regions), func(i int) bool { return t.regions[i].End > addr })
}

// regionAt returns the region that holds addr, or else an anonymous one from addr up to the next.
func (t *table) regionAt(addr uint64) (r region, known bool) {
	i := t.firstRegion(addr)
	switch {
	case i == len(t.regions):
		return region{Range: Range{Start: addr, End: around(addr, windowSize).End}}, false
	case t.regions[i].Start > addr:
		return region{Range: Range{Start: addr, End: t.regions[i].Start}}, false
	}
	return t.regions[i], true
}

// regionsIn returns the parts of regions that lie in r.
func (t *table) regionsIn(r Range) (parts []region) {
	for _, found := range t.regions[t.firstRegion(r.Start):] {
		if found.Start >= r.End {
			break
		}
		parts = append(parts, region{common(found.Range, r), found.backing})
	}
	return parts
}

// replaceRegions makes regions, which lie in r, all that r has. It returns the parts that they replace.
func (t *table) replaceRegions(r Range, regions ...region) (old []region) {
	first := t.firstRegion(r.Start)
	end := first
	for ; end < len(t.regions) && t.regions[end].Start < r.End; end++ {
		old = append(old, region{common(t.regions[end].Range, r), t.regions[end].backing})
	}
	if first < end {
		if head := t.regions[first]; head.Start < r.Start {
			head.End = r.Start
			regions = slices.Insert(slices.Clone(regions), 0, head)
		}
		if tail := t.regions[end-1]; tail.End > r.End {
			tail.Start = r.End
			regions = append(slices.Clone(regions), tail)
		}
	}
	t.regions = slices.Replace(t.regions, first, end, regions...)
	return old
}

// windowsIn returns, in order, the starts of the windows in r that are keys of m. r may be vast.
func windowsIn[V any](m map[uint64]V, r Range) (starts []uint64) {
	if r.Size()/windowSize < uint64(len(m)) {
		for part := range byWindow(r) {
			start := around(part.Start, windowSize).Start
			if _, found := m[start]; found {
				starts = append(starts, start)
			}
		}
		return starts
	}
	for start := range m {
		if overlap(around(start, windowSize), r) {
			starts = append(starts, start)
		}
	}
	slices.Sort(starts)
	return starts
}

// A piece is the part of a table that lies in one window and one region.
type piece struct {
	region
	leaf *leaf
}

func (t *table) pieceAt(addr uint64) piece {
	r, _ := t.regionAt(addr)
	r.Range = common(r.Range, around(addr, windowSize))
	return piece{r, t.leafAt(addr)}
}

// pieces returns those in r whose windows have any pages.
func (t *table) pieces(r Range) (found []piece) {
	for _, start := range windowsIn(t.leaves, r) {
		for rest := common(r, around(start, windowSize)); rest.Start < rest.End; {
			p := t.pieceAt(rest.Start)
			p.Range = common(p.Range, rest)
			found = append(found, p)
			rest.Start = p.End
		}
	}
	return found
}

// pages yields the address and the entry of each page.
func (p piece) pages() iter.Seq2[uint64, entry] {
	return func(yield func(uint64, entry) bool) {
		for addr := p.Start; addr < p.End; addr += pageSize {
			if !yield(addr, p.leaf.at(addr)) {
				return
			}
		}
	}
}

// An editor changes a table's entries, copying each leaf once. It works best in the order of addresses.
type editor struct {
	table *table
	start uint64
	leaf  *leaf // the copy that is being changed, if any
	// deltas is the leaf's once it has been given one. finish copies them out, and the next leaf uses it again.
	deltas []byte
	grown  bool
}

func (e *editor) open(addr uint64) *leaf {
	start := around(addr, windowSize).Start
	if e.leaf != nil && e.start == start {
		return e.leaf
	}
	e.finish()
	e.start = start
	e.leaf = new(leaf)
	if old := e.table.leaves[start]; old != nil {
		e.leaf.entries = old.entries
		e.leaf.deltas = slices.Clip(old.deltas)
	}
	return e.leaf
}

func (e *editor) set(addr uint64, to entry) { e.open(addr).entries[indexOf(addr)] = to }

func (e *editor) setDelta(addr uint64, delta []byte, flags entry) {
	l := e.open(addr)
	if !e.grown {
		e.deltas, e.grown = append(e.deltas[:0], l.deltas...), true
	}
	l.entries[indexOf(addr)] = entryOf(asDelta, uint32(len(e.deltas))) | flags
	e.deltas = append(e.deltas, delta...)
	l.deltas = e.deltas
}

// fill gives every page of r a kind that has no value.
func (e *editor) fill(r Range, k kind) {
	for part := range byWindow(r) {
		if uniform := uniformLeaves[k]; uniform != nil && part.Size() == windowSize {
			e.finish()
			e.table.leaves[part.Start] = uniform
			continue
		}
		for addr := part.Start; addr < part.End; addr += pageSize {
			e.set(addr, entryOf(k, 0))
		}
	}
}

// finish puts the changed leaf into the table, without the deltas that it no longer uses.
func (e *editor) finish() {
	l := e.leaf
	if l == nil {
		return
	}
	grown := e.grown
	e.leaf, e.grown = nil, false
	if l.entries == [windowPages]entry{} {
		delete(e.table.leaves, e.start)
		return
	}
	used := 0
	for _, page := range l.entries {
		if page.kind() == asDelta {
			used += len(l.delta(page))
		}
	}
	if grown || used < cap(l.deltas) {
		kept := make([]byte, 0, used)
		for i, page := range l.entries {
			if page.kind() == asDelta {
				l.entries[i] = entryOf(asDelta, uint32(len(kept))) | page&saved
				kept = append(kept, l.delta(page)...)
			}
		}
		l.deltas = kept
	}
	e.table.leaves[e.start] = l
}

// discard forgets the pages in r.
func (t *table) discard(r Range) {
	e := editor{table: t}
	for _, start := range windowsIn(t.leaves, r) {
		part := common(r, around(start, windowSize))
		if part.Size() == windowSize {
			delete(t.leaves, start)
		} else {
			e.fill(part, none)
		}
	}
	e.finish()
}

// unmap forgets the pages in r, and that it was registered.
func (t *table) unmap(r Range) {
	t.discard(r)
	t.replaceRegions(r)
}

// move follows an mremap.
func (t *table) move(from Range, to uint64) {
	distance := to - from.Start // wraps around for a move downwards
	target := Range{Start: to, End: to + from.Size()}
	pieces := t.pieces(from)
	t.discard(from)
	t.discard(target)
	t.cover(from)
	regions := t.replaceRegions(from)
	for i := range regions {
		regions[i].Start += distance
		regions[i].End += distance
		regions[i].moved += distance
	}
	t.replaceRegions(target, regions...)
	t.put(pieces, distance)
}

// put adds the pages of some pieces, that far from where they were.
func (t *table) put(pieces []piece, distance uint64) {
	e := editor{table: t}
	for _, p := range pieces {
		for addr, page := range p.pages() {
			switch page.kind() {
			case none:
			case asDelta:
				e.setDelta(addr+distance, p.leaf.delta(page), 0)
			default:
				e.set(addr+distance, page&^saved)
			}
		}
	}
	e.finish()
}

// cover adds anonymous regions wherever r has none.
func (t *table) cover(r Range) {
	var known []Range
	for i := t.firstRegion(r.Start); i < len(t.regions) && t.regions[i].Start < r.End; i++ {
		known = append(known, t.regions[i].Range)
	}
	for _, gap := range gaps(known, r) {
		t.replaceRegions(gap, region{Range: gap})
	}
}
