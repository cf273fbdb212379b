package janitor

import (
	"cmp"
	"maps"
	"slices"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	// Packs are rewritten, the most wasteful first, until waste is down to this
	// share of what is live; those that are mostly waste, until it is negligible.
	tolerableWaste  = 0.1
	negligibleWaste = 0.02
	// A root is scattered if it reaches this many packs smaller than smallPack.
	scatteredPacks = 32
	smallPack      = 1 << 20
	// Gathering frees nothing, and rewrites every node above what it moves. It is
	// done if those take at most this much, or tolerableWaste of what is live.
	gatherNodeBytes = 32 << 20
)

// A window is the packs that one step of compaction looks at, oldest first. It
// bounds the step's memory, and is as far as duplicates are looked for.
type window struct {
	packs []pack.ID
	sizes listing
	// movable packs may be rewritten. Doing so frees those that are not pinned.
	movable, pinned map[pack.ID]bool
	wasteOnly       bool
}

// only returns the window of some of w's packs.
func (w window) only(packs []pack.ID) window {
	movable := map[pack.ID]bool{}
	for _, id := range packs {
		movable[id] = w.movable[id]
	}
	w.packs, w.movable = packs, movable
	return w
}

// promising reports whether a survey, which reads every node, could find work.
// While a job runs, its sandboxes pin nearly everything.
func (w window) promising(records []ledger.Record) bool {
	var free, all int64
	for _, id := range w.packs {
		if all += w.sizes[id].Size; w.movable[id] && !w.pinned[id] {
			free += w.sizes[id].Size
		}
	}
	return float64(free) > tolerableWaste*float64(all-free) ||
		slices.ContainsFunc(records, func(r ledger.Record) bool { return len(w.small(r)) >= scatteredPacks })
}

// small returns the small packs of r that may be gathered.
func (w window) small(r ledger.Record) []pack.ID {
	return slices.DeleteFunc(slices.Clone(ledger.RootOf(r).Packs), func(id pack.ID) bool {
		return w.wasteOnly || !w.movable[id] || w.sizes[id].Size >= smallPack
	})
}

// A plan says which packs to empty.
type plan struct {
	move map[pack.ID]bool
	// order has the same packs, the most wasteful first.
	order []pack.ID
	// kept locates leaves in packs that stay, which need no second copy.
	kept map[chunk.Hash]pack.Location
}

func makePlan(w window, s *survey, records []ledger.Record) plan {
	// A leaf's oldest copy is the live one. Equal nodes differ in their
	// locations, so each counts as live until its duplicate leaves have moved.
	first := map[chunk.Hash]pack.Location{}
	waste := map[pack.ID]int64{}
	var live, wasted int64
	var candidates []pack.ID
	for _, id := range w.packs {
		used := int64(0)
		for _, ref := range s.chunks[id] {
			if _, duplicate := first[ref.Hash]; duplicate {
				continue
			}
			if used += int64(ref.Length); !ref.Hash.IsNode() {
				first[ref.Hash] = ref.Location
			}
		}
		if live += used; w.movable[id] && !w.pinned[id] {
			waste[id] = w.sizes[id].Size - used
			wasted, candidates = wasted+waste[id], append(candidates, id)
		}
	}
	share := func(id pack.ID) float64 { return float64(waste[id]) / float64(max(w.sizes[id].Size, 1)) }
	slices.SortStableFunc(candidates, func(a, b pack.ID) int { return cmp.Compare(share(b), share(a)) })

	p := plan{move: map[pack.ID]bool{}, kept: first}
	for _, id := range candidates {
		if left := float64(wasted) / float64(max(live, 1)); left <= negligibleWaste || left <= tolerableWaste && share(id) <= 0.5 {
			break
		}
		p.move[id], p.order, wasted = true, append(p.order, id), wasted-waste[id]
	}
	if small, nodeBytes := scattered(w, s, records); float64(nodeBytes) <= max(gatherNodeBytes, tolerableWaste*float64(live)) {
		for _, id := range w.packs {
			if small[id] && !p.move[id] {
				p.move[id], p.order = true, append(p.order, id)
			}
		}
	}
	maps.DeleteFunc(p.kept, func(_ chunk.Hash, at pack.Location) bool { return p.move[at.Pack] })
	return p
}

// scattered returns the small packs of scattered roots, and the size of the live
// nodes in them. Pinned packs count too: a deep chain's forks resume from them,
// and its tip is pinned for as long as it runs.
func scattered(w window, s *survey, records []ledger.Record) (packs map[pack.ID]bool, nodeBytes int64) {
	packs = map[pack.ID]bool{}
	for _, r := range records {
		if small := w.small(r); len(small) >= scatteredPacks {
			for _, id := range small {
				packs[id] = true
			}
		}
	}
	for id := range packs {
		for _, ref := range s.chunks[id] {
			if ref.Hash.IsNode() {
				nodeBytes += int64(ref.Length)
			}
		}
	}
	return packs, nodeBytes
}
