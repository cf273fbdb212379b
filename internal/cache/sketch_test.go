package cache

import (
	"fmt"
	"testing"

	"github.com/forkyard/forkyard/internal/chunk"
	"github.com/forkyard/forkyard/internal/pack"
)

func TestSketchCountsSharedChunksOnce(t *testing.T) {
	var a, b Sketch
	want := 0.0
	for i := range 60_000 {
		ref := pack.Ref{Hash: chunk.Sum(fmt.Append(nil, i)), Location: pack.Location{Length: uint32(2000 + i%7*9000)}}
		want += float64(ref.Length)
		if i < 40_000 {
			a.add(ref)
		}
		if i >= 20_000 {
			b.add(ref)
		}
	}
	a.Merge(b)
	if got := a.Bytes(); got < 0.9*want || got > 1.1*want {
		t.Errorf("estimated %.0f bytes, of %.0f", got, want)
	}
}
