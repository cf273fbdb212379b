package host

import (
	"maps"
	"slices"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// wholePacks returns the packs of many small siblings, images' aside, or none for any other batch.
// Those will want most of them, and the store is shorter of requests than of bytes.
func wholePacks(records []*ledger.Sandbox) []pack.ID {
	packs := map[pack.ID]bool{}
	for _, r := range records {
		for _, id := range r.Root.Packs {
			if !id.IsShared() {
				packs[id] = true
			}
		}
	}
	if len(records) < leastSiblings || len(packs) > len(records) {
		return nil
	}
	return slices.Collect(maps.Keys(packs))
}

// recordsOf returns the records of the claims that have succeeded.
func recordsOf(claimed map[*box]error) (records []*ledger.Sandbox) {
	for b, err := range claimed {
		if err == nil {
			records = append(records, b.record)
		}
	}
	return records
}
