package api

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

func TestSketchCountsSharedChunksOnce(t *testing.T) {
	var a, b Sketch
	want := 0.0
	for i := range 60_000 {
		hash, length := sha256.Sum256(fmt.Append(nil, i)), uint32(2000+i%7*9000)
		want += float64(length)
		if i < 40_000 {
			a.Add(hash, length)
		}
		if i >= 20_000 {
			b.Add(hash, length)
		}
	}
	a.Merge(b)
	if got := a.Bytes(); got < 0.9*want || got > 1.1*want {
		t.Errorf("estimated %.0f bytes, of %.0f", got, want)
	}
}
