package ledger

import (
	"context"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// PartOf returns the cluster's own part of a store. A pack counts as stored only if the endpoint that has taken it then shows the
// cluster's mark and its last save (store_saved.go). A proof cannot say that: any endpoint may lead to another copy, or come to.
func (g *StoreGuard) PartOf(store blob.Store) blob.Store {
	return blob.Guarded(store, g.conn.cluster, pack.Prefix, g.findMark, g.findLatest)
}

// findMark asks nothing of etcd, as uploads go on without it.
func (g *StoreGuard) findMark(ctx context.Context, endpoint blob.View) error {
	stored, _ := g.newest.sought()
	// A janitor deletes each mark once it has made the next, which this process may have yet to hear of.
	if stored == 0 || endpoint.Has(ctx, StoreMarkName(stored)) || endpoint.Has(ctx, StoreMarkName(stored+1)) {
		return nil
	}
	for range 2 { // a listing can miss both the mark that went and the one that came
		names, err := endpoint.Names(ctx, StoreMarkPrefix)
		if _, top := StoreMarkCounts(names); err != nil || top >= stored {
			return err
		}
	}
	return ErrWrongStore
}
