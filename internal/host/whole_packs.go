package host

import (
	"context"
	"maps"
	"slices"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"github.com/forkyard/forkyard/internal/wire/phase"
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

// loadingAtOnce is how many batches fetch their packs at a time. If all did, a busy store would finish none until late.
const loadingAtOnce = 3

// loadBatch waits for those of a batch's wholePacks that its processes need, until ctx or reachable ends.
// Others may be a stranger's packages, which many batches share and few read. Whoever needs one that has failed tries again.
func loadBatch(ctx, reachable context.Context, chunks *cache.Cache, turns chan struct{}, stuck stuckStarts, records []*ledger.Sandbox) {
	if len(wholePacks(records)) == 0 {
		return
	}
	defer phase.Enter(ctx, phase.Fetch)()
	ctx, cancel := context.WithCancel(blob.Optional(ctx))
	defer cancel()
	defer context.AfterFunc(reachable, cancel)()
	if take(ctx, turns) != nil {
		return
	}
	defer stuck.watch(chunks, func() { <-turns }, records...)()
	packs := map[pack.ID]bool{}
	load := func() error {
		return chunks.LoadWhole(ctx, slices.DeleteFunc(slices.Collect(maps.Keys(packs)), pack.ID.IsShared))
	}
	for _, r := range records {
		packs[r.Root.Manifest.Pack] = true
	}
	if load() != nil {
		return
	}
	for _, r := range records {
		needed, err := snapshot.ProcessPacks(ctx, chunks, r.Root)
		if err != nil {
			return
		}
		for _, id := range needed {
			packs[id] = true
		}
	}
	_ = load()
}
