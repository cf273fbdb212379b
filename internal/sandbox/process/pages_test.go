package process

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

func pagesOf(bits uint64) (p pages) {
	for i := range uint64(64) {
		if bits>>i&1 != 0 {
			p = p.add(span{Start: i * pageSize, End: (i + 1) * pageSize})
		}
	}
	return p
}

func TestPagesAgreeWithBitSets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := rapid.Uint64().Draw(t, "a"), rapid.Uint64().Draw(t, "b")
		p, q := pagesOf(a), pagesOf(b)
		decoded, _ := decodePages(p.encode(0), span{End: 64 * pageSize})
		enclosed := (a << 1) & (a >> 1)
		for name, pair := range map[string][2]pages{
			"union":     {p.union(q), pagesOf(a | b)},
			"jumbled":   {slices.Concat(q, p).union(q), pagesOf(a | b)},
			"intersect": {p.intersect(q), pagesOf(a & b)},
			"minus":     {p.minus(q), pagesOf(a &^ b)},
			"within":    {p.within(span{Start: 8 * pageSize, End: 24 * pageSize}), pagesOf(a & 0xffff00)},
			"encode":    {decoded, p},
			"batches":   {slices.Concat(slices.Collect(p.batches(3*pageSize, 2))...).union(nil), p},
			"coarse":    {p.coarse(pageSize), pagesOf(a | enclosed)},
		} {
			if !slices.Equal(pair[0], pair[1]) {
				t.Fatalf("%s: got %v, want %v", name, pair[0], pair[1])
			}
		}
	})
}

func TestBatchesAreCutBetweenChunks(t *testing.T) {
	heap := span{Start: 1<<30 + 3*pageSize, End: 1<<30 + 10<<20}
	for before := uint64(1); before <= bufferSize/pageSize; before++ {
		for part := range (pages{{Start: 0, End: before * pageSize}, heap}).batches(bufferSize, maxIovecs) {
			if end := part[len(part)-1].End; end > heap.Start && end%snapshot.SlotSize != 0 || part.bytes() > bufferSize {
				t.Fatalf("after %d other pages there is the batch %v", before, part)
			}
		}
	}
}
