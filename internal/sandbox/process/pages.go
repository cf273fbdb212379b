package process

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A span is a range of addresses, in whole pages.
type span = tracee.Range

// pages is a set of addresses: spans in order, none empty and no two touching. Operations leave their operands alone.
type pages []span

// add appends a span that starts no earlier than the last.
func (p pages) add(s span) pages {
	switch last := len(p) - 1; {
	case s.Start >= s.End:
	case last >= 0 && s.Start <= p[last].End:
		p[last].End = max(p[last].End, s.End)
	default:
		p = append(p, s)
	}
	return p
}

func (p pages) bytes() (n uint64) {
	for _, s := range p {
		n += s.Size()
	}
	return n
}

// addAll is add for a set.
func (p pages) addAll(q pages) pages {
	if len(q) > 0 && q[0].Start < q[0].End { // an empty set stays nil
		p = slices.Grow(p, len(q))
	}
	for _, s := range q {
		p = p.add(s)
	}
	return p
}

// union also takes spans that overlap, or are out of order.
func (p pages) union(q pages) (out pages) {
	if order := func(a, b span) int { return cmp.Compare(a.Start, b.Start) }; !slices.IsSortedFunc(p, order) || !slices.IsSortedFunc(q, order) {
		p, q = slices.Concat(p, q), nil
		slices.SortFunc(p, order)
	}
	for len(p) > 0 && len(q) > 0 {
		if q[0].Start < p[0].Start {
			p, q = q, p
		}
		out, p = out.add(p[0]), p[1:]
	}
	return out.addAll(p).addAll(q)
}

func (p pages) intersect(q pages) pages { return p.minus(p.minus(q)) }

func (p pages) minus(q pages) (out pages) {
	for _, s := range p {
		for len(q) > 0 && q[0].Start < s.End {
			out = out.add(span{Start: s.Start, End: q[0].Start})
			s.Start = max(s.Start, q[0].End)
			if q[0].End > s.End {
				break
			}
			q = q[1:]
		}
		out = out.add(s)
	}
	return out
}

func (p pages) within(limit span) (out pages) {
	p = p[sort.Search(len(p), func(i int) bool { return p[i].End > limit.Start }):]
	p = p[:sort.Search(len(p), func(i int) bool { return p[i].Start >= limit.End })]
	out = slices.Grow(out, len(p))
	for _, s := range p {
		out = append(out, span{Start: max(s.Start, limit.Start), End: min(s.End, limit.End)})
	}
	return out
}

// each yields the address of every page.
func (p pages) each(yield func(uint64) bool) {
	for _, s := range p {
		for addr := s.Start; addr < s.End; addr += pageSize {
			if !yield(addr) {
				return
			}
		}
	}
}

// shifted returns the set at other addresses. The distance wraps around for lower ones.
func (p pages) shifted(distance uint64) (out pages) {
	for _, s := range p {
		out = append(out, span{Start: s.Start + distance, End: s.End + distance})
	}
	return out
}

// coarse fills the gaps of up to gap bytes.
func (p pages) coarse(gap uint64) (out pages) {
	for _, s := range p {
		if len(out) > 0 && s.Start-out[len(out)-1].End <= gap {
			s.Start = out[len(out)-1].End
		}
		out = out.add(s)
	}
	return out
}

func roundUp(size uint64) uint64 { return (size + pageSize - 1) &^ (pageSize - 1) }

// encode returns alternating counts of the pages outside and inside the set, from start on.
func (p pages) encode(start uint64) (counts []uint64) {
	counts = slices.Grow(counts, 2*len(p))
	for _, s := range p {
		counts = append(counts, (s.Start-start)/pageSize, s.Size()/pageSize)
		start = s.End
	}
	return counts
}

func decodePages(counts []uint64, area span) (out pages, err error) {
	at := area.Start
	if len(counts) > 1 && counts[1] > 0 {
		out = make(pages, 0, len(counts)/2)
	}
	for i, count := range counts {
		if count > (area.End-at)/pageSize {
			return nil, corrupt("pages outside the area at %#x", area.Start)
		}
		if at += count * pageSize; i%2 == 1 {
			out = out.add(span{Start: at - count*pageSize, End: at})
		}
	}
	return out, nil
}

// batches splits the set into parts of at most size bytes and count spans. Where it can, it cuts a span between two
// chunks of a blob. The same bytes then give the same chunks in every capture, and are not stored again.
func (p pages) batches(size uint64, count int) iter.Seq[pages] {
	return func(yield func(pages) bool) {
		part, room := pages(nil), size
		for _, s := range p {
			for s.Start < s.End {
				end := min(s.Start+room, s.End)
				cut := end < s.End
				if aligned := end - end%snapshot.SlotSize; cut && (aligned > s.Start || part != nil) {
					end = max(aligned, s.Start)
				}
				if end > s.Start {
					part = append(part, span{Start: s.Start, End: end})
				}
				room -= end - s.Start
				s.Start = end
				if cut || room == 0 || len(part) == count {
					if !yield(part) {
						return
					}
					part, room = nil, size
				}
			}
		}
		if part != nil {
			yield(part)
		}
	}
}
