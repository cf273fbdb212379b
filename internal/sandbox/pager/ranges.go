package pager

import (
	"iter"
	"math/bits"
	"sort"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func pageAt(addr uint64) Range { return Range{Start: addr, End: addr + pageSize} }

// around returns the aligned range of that size which holds addr.
func around(addr, size uint64) Range {
	start := addr - addr%size
	return Range{Start: start, End: start + size}
}

func contains(r Range, addr uint64) bool { return r.Start <= addr && addr < r.End }

func overlap(a, b Range) bool { return a.Start < b.End && b.Start < a.End }

// common returns the part that two overlapping ranges share.
func common(a, b Range) Range { return Range{Start: max(a.Start, b.Start), End: min(a.End, b.End)} }

// extend appends a range that starts no earlier than the list ends.
func extend(list []Range, r Range) []Range {
	if r.Start >= r.End {
		return list
	}
	if last := len(list) - 1; last >= 0 && list[last].End == r.Start {
		list[last].End = r.End
		return list
	}
	return append(list, r)
}

// within returns the parts of a list that lie in limits.
func within(list []Range, limits Range) (parts []Range) {
	first := sort.Search(len(list), func(i int) bool { return list[i].End > limits.Start })
	for _, r := range list[first:] {
		if r.Start >= limits.End {
			break
		}
		parts = append(parts, common(r, limits))
	}
	return parts
}

// gaps returns the parts of limits that lie outside a list.
func gaps(list []Range, limits Range) (parts []Range) {
	at := limits.Start
	for _, r := range within(list, limits) {
		parts = extend(parts, Range{Start: at, End: r.Start})
		at = r.End
	}
	return extend(parts, Range{Start: at, End: limits.End})
}

// byWindow cuts a range where windows end.
func byWindow(r Range) iter.Seq[Range] {
	return func(yield func(Range) bool) {
		for r.Start < r.End {
			part := common(r, around(r.Start, windowSize))
			if !yield(part) {
				return
			}
			r.Start = part.End
		}
	}
}

// runsOf joins the addresses of pages, which are in order, into ranges.
func runsOf(addrs []uint64) (runs []Range) {
	for _, addr := range addrs {
		runs = extend(runs, pageAt(addr))
	}
	return runs
}

// excerpt returns the pages of a blob at addrs, end to end.
func excerpt(blob snapshot.Blob, addrs []uint64) snapshot.Excerpt {
	var ranges []snapshot.Range
	for _, r := range runsOf(addrs) {
		ranges = append(ranges, snapshot.Range{Offset: int64(r.Start), Length: int64(r.Size())})
	}
	return snapshot.Excerpt{Blob: blob, Selection: snapshot.Select(ranges)}
}

// A bitmap has a bit for each page of a window, which it finds by the page's address.
type bitmap [windowPages / 64]uint64

func indexOf(addr uint64) uint64 { return addr / pageSize % windowPages }

func (b *bitmap) has(addr uint64) bool { return b[indexOf(addr)/64]&(1<<(indexOf(addr)%64)) != 0 }
func (b *bitmap) set(addr uint64)      { b[indexOf(addr)/64] |= 1 << (indexOf(addr) % 64) }
func (b *bitmap) unset(addr uint64)    { b[indexOf(addr)/64] &^= 1 << (indexOf(addr) % 64) }

func (b *bitmap) count() (n uint64) {
	for _, word := range b {
		n += uint64(bits.OnesCount64(word))
	}
	return n
}

func (b *bitmap) add(other bitmap) {
	for i := range b {
		b[i] |= other[i]
	}
}
