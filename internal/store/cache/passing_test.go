package cache

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

func TestPassingReadsAreLargeAndCheckedAndLeaveNoCopy(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		store, refs := fill(t, 3*maxRequest/chunkSize, pack.NewUploader)
		var spoilt atomic.Bool
		store.onRead = func(_ int64, data []byte) {
			if damaged && !spoilt.Swap(true) {
				data[len(data)/2]++
			}
		}
		c := must(New(Config{Dir: t.TempDir(), Store: store}))
		right := make([]bool, len(refs))
		err := c.Each(Passing(t.Context()), refs, func(i int, data []byte) bool {
			right[i] = chunk.Sum(data) == refs[i].Hash
			return false
		})
		if err != nil || slices.Contains(right, false) {
			t.Fatalf("with damage %v, some chunks are wrong or missing: %v", damaged, err)
		}
		if reads, kept := store.reads.Load(), c.Mirrored(refs[0].Pack); !damaged && (reads != 1 || kept) {
			t.Errorf("%d reads; a copy is on the disk: %v", reads, kept)
		}
	}
}
