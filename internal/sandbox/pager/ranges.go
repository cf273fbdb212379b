package pager

import (
	"iter"
	"math/bits"
	"sort"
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
func runsOf(addrs []uint64) []Range {
	runs := make([]Range, 0, countRuns(addrs))
	for _, addr := range addrs {
		runs = extend(runs, pageAt(addr))
	}
	return runs
}

func countRuns(addrs []uint64) (n int) {
	for i, addr := range addrs {
		if i == 0 || addr != addrs[i-1]+pageSize {
			n++
		}
	}
	return n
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

func (b bitmap) without(other bitmap) bitmap {
	for i := range b {
		b[i] &^= other[i]
	}
	return b
}

func (b *bitmap) setAll(r Range) {
	for addr := r.Start; addr < r.End; addr += pageSize {
		b.set(addr)
	}
}

func bitmapOf(addrs []uint64) (b bitmap) {
	for _, addr := range addrs {
		b.set(addr)
	}
	return b
}

// runs yields its pages, taken to be those of the window that holds addr.
func (b *bitmap) runs(addr uint64) iter.Seq[Range] {
	start := around(addr, windowSize).Start
	return func(yield func(Range) bool) {
		for from := b.next(0, 0); from < windowPages; {
			to := b.next(from, ^uint64(0))
			if !yield(Range{Start: start + from*pageSize, End: start + to*pageSize}) {
				return
			}
			from = b.next(to, 0)
		}
	}
}

// next returns the first index from an index on whose bit differs from those of passed, or windowPages.
func (b *bitmap) next(from, passed uint64) uint64 {
	for ; from < windowPages; from = from/64*64 + 64 {
		if word := (b[from/64] ^ passed) >> (from % 64); word != 0 {
			return from + uint64(bits.TrailingZeros64(word))
		}
	}
	return windowPages
}
