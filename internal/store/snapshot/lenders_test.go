package snapshot

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A host never hears that a snapshot is deleted, so what it remembers of them must be small.
func TestLendersDoNotGrowAndStillKnowOldData(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	sample := func(bytes int) (s Sample) {
		for range bytes / sampleBytes {
			s = append(s, rng.Uint64())
		}
		return s
	}
	lenders, packages := NewLenders(), sample(16<<20)
	lenders.Add("old", packages)
	others := []Sample{sample(8 << 30), sample(8 << 30)}
	allocations := testing.AllocsPerRun(1, func() {
		lenders.Add("other", others[0])
		others = others[1:]
	})
	if got := lenders.Suggest(packages); allocations > 100 || !slices.Equal(got, []string{"old"}) {
		t.Errorf("%v allocations, and it suggests %q", allocations, got)
	}
}
