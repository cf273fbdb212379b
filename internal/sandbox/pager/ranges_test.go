package pager

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestABitmapHasTheRunsOfItsPages(t *testing.T) {
	const start = 5 * windowSize
	rapid.Check(t, func(t *rapid.T) {
		var addrs []uint64
		wanted := rapid.Bool().Draw(t, "first")
		for addr := uint64(start); addr < start+windowSize; wanted = !wanted {
			for n := rapid.IntRange(1, windowPages).Draw(t, "pages"); n > 0 && addr < start+windowSize; n, addr = n-1, addr+pageSize {
				if wanted {
					addrs = append(addrs, addr)
				}
			}
		}
		pages := bitmapOf(addrs)
		if got, want := slices.Collect(pages.runs(start+pageSize)), runsOf(addrs); !slices.Equal(got, want) || countRuns(addrs) != len(want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}
