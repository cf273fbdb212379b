package snapshot

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// The blob's holes and extents begin and end anywhere, and it lies across two nodes.
func TestPagesAreReadToTheirPlaces(t *testing.T) {
	const pages, size = 96, 96 * PageSize
	r, start := newRig(t), span(0)-size/2
	rapid.Check(t, func(t *rapid.T) {
		model := make([]byte, size)
		e := Edit(r.cache, r.sink, Blob{})
		check(e.Truncate(ctx, start+size))
		for seed := range rapid.Uint64Range(0, 12).Draw(t, "edits") {
			from := rapid.IntRange(0, size-1).Draw(t, "from")
			part := model[from:][:rapid.IntRange(1, min(size-from, 2*SlotSize)).Draw(t, "length")]
			if rapid.Bool().Draw(t, "hole") {
				clear(part)
				check(e.Zero(ctx, start+int64(from), int64(len(part))))
			} else {
				copy(part, generate(seed, len(part)))
				check(e.Write(ctx, start+int64(from), part))
			}
		}
		blob := must(e.Finish(ctx))

		var offsets []uint64
		var ranges []Range
		var want []byte
		for page := range int64(pages) {
			if rapid.Bool().Draw(t, "wanted") {
				offsets, ranges = append(offsets, uint64(start+page*PageSize)), append(ranges, Range{start + page*PageSize, PageSize})
				want = append(want, model[page*PageSize:][:PageSize]...)
			}
		}
		got := bytes.Repeat([]byte{1}, len(want))
		if err := blob.ReadPages(ctx, r.cache, offsets, func(i int) []byte { return got[i*PageSize:] }); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("read the wrong bytes, or: %v", err)
		}
		refs := must(blob.AppendPageRefs(ctx, r.cache, []pack.Ref(nil), offsets))
		if x := (Excerpt{blob, Select(ranges)}); !slices.Equal(refs, must(x.Refs(ctx, r.cache, 0, x.Size()))) {
			t.Fatal("the pages and an excerpt of them need different chunks")
		}
	})

	page := make([]byte, PageSize)
	short := r.blob(generate(1, 2*PageSize-1))
	if err := short.ReadPages(ctx, r.cache, []uint64{PageSize}, func(int) []byte { return page }); !errors.Is(err, chunk.ErrCorrupt) {
		t.Errorf("reading past the blob gave %v", err)
	}
}
