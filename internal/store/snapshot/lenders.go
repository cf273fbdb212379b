package snapshot

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	// sampleBytes is how much data one hash of a Sample stands for, on average.
	sampleBytes = 128 << 10
	// minMatches keeps a chance likeness from tying a snapshot to a stranger's packs, and scattering its reads.
	minMatches = 4
	maxLenders = 3
	// maxSamples remembers about 16 GiB of data.
	maxSamples = 1 << 17
)

// Sample is a few of a snapshot's chunks, chosen by hash, so that whoever has the same data has chosen the same ones.
type Sample []uint64

// SampleUnsaved samples the data that root has in scratch packs. It reads only nodes, which Rewrite will read anyway.
func SampleUnsaved(ctx context.Context, r Reader, root Root) (Sample, error) {
	var sample Sample
	held := heldPool.Open()
	defer held.Close()
	seen := map[chunk.Hash]bool{}
	for level := []*node{{links: []link{root.link()}}}; len(level) > 0; {
		var read []link
		for _, n := range level {
			for i := range n.links {
				switch l := &n.links[i]; {
				case !l.reaches(pack.ID.IsScratch):
				case !l.Hash.IsNode():
					if int64(binary.LittleEndian.Uint32(l.Hash[8:])%sampleBytes) < l.bytes {
						sample = append(sample, binary.LittleEndian.Uint64(l.Hash[:]))
					}
				case !seen[l.Hash]:
					read, seen[l.Hash] = append(read, *l), true
				}
			}
		}
		var err error
		if level, err = loadAll(ctx, r, held, read, len(read)); err != nil {
			return nil, err
		}
	}
	slices.Sort(sample)
	return slices.Compact(sample), nil
}

// Lenders remembers which saved snapshots hold which data, so that packages installed by many unrelated sandboxes
// are stored once. It keeps names and no locations, so it can be stale but never wrong: the caller reads the records
// that it suggests, gives their roots to Rewrite as known, and names them in the commit. It is safe for concurrent use.
type Lenders struct {
	mu sync.Mutex
	// A hash has one slot, and takes it from whatever was there. Few need survive for a match.
	slots [maxSamples]struct {
		hash uint64
		name *string
	}
}

// NewLenders returns an empty Lenders, which takes 2 MiB.
func NewLenders() *Lenders { return new(Lenders) }

// Add notes that the named snapshot has been saved with this data. It takes over from older holders, which are
// likely to be deleted sooner.
func (ls *Lenders) Add(name string, sample Sample) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for _, s := range sample {
		slot := &ls.slots[s%maxSamples]
		slot.hash, slot.name = s, &name
	}
}

// Suggest returns the few snapshots, if any, that hold enough of the sampled data to be worth borrowing from.
func (ls *Lenders) Suggest(sample Sample) []string {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	matches := map[string]int{}
	for _, s := range sample {
		if slot := ls.slots[s%maxSamples]; slot.name != nil && slot.hash == s {
			matches[*slot.name]++
		}
	}
	maps.DeleteFunc(matches, func(_ string, n int) bool { return n < minMatches })
	names := slices.SortedFunc(maps.Keys(matches), func(a, b string) int { return cmp.Compare(matches[b], matches[a]) })
	return names[:min(len(names), maxLenders)]
}
