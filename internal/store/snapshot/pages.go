package snapshot

import (
	"context"
	"sync"

	"github.com/forkyard/forkyard/internal/store/pack"
)

// The methods here take the offsets of pages, in order. They pass once over all that lies between the first and the last,
// so they suit many pages that lie near each other. An Excerpt searches for each of its ranges.

// scanPages calls fn, in order, with the parts of extents that lie in the pages, and the index of each one's page.
func (b Blob) scanPages(ctx context.Context, r Reader, offsets []uint64, fn func(i int, x extent)) error {
	if len(offsets) == 0 {
		return nil
	}
	from, to := int64(offsets[0]), int64(offsets[len(offsets)-1])+PageSize
	if from < 0 || to <= from || to > b.size {
		return corrupt("a blob of %d bytes has nothing at %d", b.size, to)
	}
	next := 0
	return b.scan(ctx, r, from, to, func(x extent) error {
		for int64(offsets[next])+PageSize <= x.from {
			next++
		}
		for i := next; i < len(offsets) && int64(offsets[i]) < x.to; i++ {
			fn(i, x.clip(int64(offsets[i]), int64(offsets[i])+PageSize))
		}
		return nil
	})
}

var gathers = sync.Pool{New: func() any { return new(gather) }}

// ReadPages copies each page to its place. Holes read as zeros.
func (b Blob) ReadPages(ctx context.Context, r Reader, offsets []uint64, place func(i int) []byte) error {
	g := gathers.Get().(*gather)
	defer func() {
		clear(g.extents)
		clear(g.places)
		g.extents, g.places = g.extents[:0], g.places[:0]
		gathers.Put(g)
	}()
	// All before this byte of this page is planned for.
	page, at := 0, int64(0)
	clearUpTo := func(i int, end int64) {
		for ; page < i; page, at = page+1, 0 {
			clear(place(page)[at:PageSize])
		}
		if at < end {
			clear(place(i)[at:end])
		}
	}
	err := b.scanPages(ctx, r, offsets, func(i int, x extent) {
		start := int64(offsets[i])
		clearUpTo(i, x.from-start)
		g.extents, g.places, at = append(g.extents, x), append(g.places, place(i)[x.from-start:x.to-start]), x.to-start
	})
	if err != nil {
		return err
	}
	clearUpTo(len(offsets), 0)
	return g.read(ctx, r)
}

// AppendPageRefs appends the chunks that hold the pages, for prefetching. A chunk may appear more than once.
func (b Blob) AppendPageRefs(ctx context.Context, r Reader, refs []pack.Ref, offsets []uint64) ([]pack.Ref, error) {
	err := b.scanPages(ctx, r, offsets, func(_ int, x extent) { refs = appendRef(refs, x.chunk.Ref) })
	return refs, err
}
