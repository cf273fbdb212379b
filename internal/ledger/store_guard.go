package ledger

import (
	"context"
	"encoding/binary"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// PartOf returns the cluster's own part of a store. A pack counts as stored only if the endpoint that has taken it then shows the
// cluster's mark, or its last save (store_saved.go). A proof cannot say that: any endpoint may lead to another copy, or come to.
func (l *Ledger) PartOf(store blob.Store) blob.Store {
	return blob.Guarded(store, l.cluster, pack.Prefix, l.findMark, l.findLatest)
}

// noteStoredMark takes in the pairs of storedMarkKey and savedKey, and returns the mark's count.
func (l *Ledger) noteStoredMark(p, saved kv.Pair) uint64 {
	l.proof.saved.note(saved, p)
	count, _ := binary.Uvarint(p.Value)
	l.proof.stored.Store(count)
	return count
}

// findMark asks nothing of etcd, as uploads go on without it.
func (l *Ledger) findMark(ctx context.Context, endpoint blob.View) error {
	stored := l.proof.stored.Load()
	if stored == 0 || endpoint.Has(ctx, StoreMarkName(stored)) {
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
