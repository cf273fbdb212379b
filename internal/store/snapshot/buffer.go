package snapshot

import (
	"cmp"
	"slices"
)

// Scattered writes would have every list of extents written again, and an old heap's lists are far larger than a few
// writes. So, as in a buffered B-tree, the branch above keeps small changes to long lists, and passes them down once
// it has many. See journal/small-saves.md.
const (
	// A list of fewer extents than longList is simply written again.
	longList = 256
	// A branch buffers one page at most for this many of a child's extents, and maxBuffered pages in all. That also
	// bounds the overwritten data that stays reachable.
	extentsForBuffered = 4
	maxBuffered        = 2048
)

// bufferChanges closes those children of an opened branch whose changes it will keep itself, and returns the ones
// that have to be stored.
func (d *draft) bufferChanges(indexes []int) (changed []*draft) {
	type share struct {
		child *draft
		pages int
	}
	var shares []share
	total := 0
	for _, i := range indexes {
		child := d.children[i]
		if child.opened && !child.closeBuffered() {
			changed = append(changed, child)
		} else if pages := countPages(child.buffered); pages > 0 {
			shares, total = append(shares, share{child, pages}), total+pages
		}
	}
	slices.SortStableFunc(shares, func(a, b share) int { return cmp.Compare(b.pages, a.pages) })
	for ; total > maxBuffered; shares = shares[1:] {
		changed, total = append(changed, shares[0].child), total-shares[0].pages
	}
	return changed
}

// closeBuffered closes an opened draft without storing it, if it is a long list in which a little data was replaced.
func (d *draft) closeBuffered() bool {
	if len(d.beneath) < longList {
		return false
	}
	d.extents = rejoin(d.extents)
	newer, sameHoles := replacements(d.beneath, d.extents)
	if !sameHoles || countPages(newer)*extentsForBuffered > len(d.beneath) {
		return false
	}
	*d = draft{stored: d.stored, buffered: newer}
	return true
}

// replacements returns the extents of next that old lacks, provided that both cover the same bytes.
func replacements(old, next []extent) (newer []extent, sameHoles bool) {
	var at int64 // old's bytes before this have been matched
	for i := range next {
		x := &next[i]
		if len(old) > 0 && (x.to > old[0].to || !sameBytes(*x, old[0])) {
			newer = append(newer, *x)
		}
		for from := x.from; from < x.to; from = at {
			if len(old) == 0 || from != max(at, old[0].from) {
				return nil, false
			}
			if at = min(x.to, old[0].to); at == old[0].to {
				old = old[1:]
			}
		}
	}
	return newer, len(old) == 0
}

func countPages(extents []extent) (pages int) {
	for i := range extents {
		pages += int((extents[i].to - extents[i].from + PageSize - 1) / PageSize)
	}
	return pages
}

// overlay returns a new list, in which newer extents replace what they cover of older ones.
func overlay(older, newer []extent) []extent {
	// With some room, as the first write would have them all copied again.
	merged := make([]extent, 0, len(older)*9/8+2*len(newer)+4)
	keep := func(from, to int64) {
		for i, j := overlapping(older, from, to); i < j && from < to; i++ {
			merged = append(merged, older[i].clip(from, to))
		}
	}
	var at int64
	for _, x := range newer {
		keep(at, x.from)
		merged, at = append(merged, x), x.to
	}
	keep(at, span(0))
	return merged
}
