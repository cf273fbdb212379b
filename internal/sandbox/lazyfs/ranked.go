package lazyfs

import (
	"cmp"
	"context"
	"runtime/debug"
	"slices"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A ranked directory is not listed by name, so each entry may need another page. A large one is listed from a table instead,
// without attributes.
type rankedName struct {
	name       string
	ino        uint64
	mode, rank uint32
}

// Tables of more than largeTable names are made one at a time.
const largeTable = 16 << 10

// rankedTables keeps the tables of the directories that were lately listed, in a quarter of the heap.
type rankedTables struct {
	cache *otter.Cache[chunk.Hash, []rankedName]
	turn  *semaphore.Weighted
}

func newRankedTables() rankedTables {
	most := min(debug.SetMemoryLimit(-1)/4, 1<<30)
	return rankedTables{turn: semaphore.NewWeighted(1), cache: otter.Must(&otter.Options[chunk.Hash, []rankedName]{
		MaximumWeight: uint64(most),
		Weigher: func(_ chunk.Hash, names []rankedName) uint32 {
			const bytesPerName = 40
			var bytes int64
			for _, n := range names {
				bytes += bytesPerName + int64(len(n.name))
			}
			return uint32(min(bytes, most*3/4)) // one that never fitted would be made again for each request
		},
	})}
}

// namesOf returns the size entries of tree, whose contents are c, in the order of its listing. All who ask wait for the
// first, so life must not be one request's context.
func (r rankedTables) namesOf(life context.Context, tree snapshot.Tree, c contents, size int) ([]rankedName, error) {
	return r.cache.Get(life, tree.Hash(), otter.LoaderFunc[chunk.Hash, []rankedName](func(ctx context.Context, _ chunk.Hash) ([]rankedName, error) {
		ctx, cancel := context.WithTimeout(ctx, patience/3)
		defer cancel()
		if size > largeTable {
			if err := r.turn.Acquire(ctx, 1); err != nil {
				return nil, err
			}
			defer r.turn.Release(1)
		}
		names := make([]rankedName, 0, size)
		err := c.each(ctx, 0, func(entries []snapshot.Entry) bool {
			for i := range entries {
				e := &entries[i]
				names = append(names, rankedName{e.Name, e.Ino, e.Mode, e.Rank})
			}
			return true
		})
		slices.SortStableFunc(names, func(a, b rankedName) int { return cmp.Compare(a.rank, b.rank) })
		return names, err
	}))
}
