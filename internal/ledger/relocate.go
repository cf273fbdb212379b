package ledger

import (
	"context"
	"errors"
	"slices"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Relocate gives each record the root that moved returns for its own, which must have the same digest. No record holds those
// packs, against rule 3. That is safe only while nothing is collected, so it fails with ErrConflict unless the restore
// that m has seen is still declared. The packs must have been listed after m was read.
func (l *Ledger) Relocate(ctx context.Context, m StoreMark, moved func(snapshot.Root) (snapshot.Root, bool)) error {
	var errs []error
	for _, prefix := range []string{imagePrefix, snapshotPrefix, sandboxPrefix} {
		errs = append(errs, l.conn.sweep(ctx, kv.Prefix(prefix), func(pairs []kv.Pair) error { return l.relocate(ctx, m, pairs, moved) }))
	}
	return errors.Join(errs...)
}

var errRewritten = errors.New("the record has been written meanwhile")

func (l *Ledger) relocate(ctx context.Context, m StoreMark, pairs []kv.Pair, moved func(snapshot.Root) (snapshot.Root, bool)) error {
	move := func(r Record) bool {
		to, ok := moved(*RootOf(r))
		if ok {
			*RootOf(r) = to
		}
		return ok
	}
	var changes []*change
	for _, p := range pairs {
		records, err := decodeRecords(p)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(records, move) {
			continue
		}
		ch := new(change)
		ch.require(kv.Unchanged(p.Key, p.Rev), errRewritten)
		ch.require(kv.Exists(restoredKey), ErrConflict)
		ch.require(kv.Unchanged(restoredKey, m.restoredRev), ErrConflict)
		if _, isSandbox := records[0].(*Sandbox); isSandbox {
			err = ch.rewrite(p, func(all []*Sandbox) []*Sandbox {
				for _, s := range all {
					move(s)
				}
				return all
			})
		} else {
			err = ch.putRecord(records[0])
		}
		if err != nil {
			return err
		}
		changes = append(changes, ch)
	}
	errs := l.conn.applyEach(ctx, changes)
	for i, err := range errs {
		if !errors.Is(err, errRewritten) {
			continue
		}
		var now kv.Reply
		if now, errs[i] = l.conn.readOne(ctx, kv.Get(changes[i].guards[0].Key)); errs[i] == nil {
			errs[i] = l.relocate(ctx, m, now.Pairs, moved)
		}
	}
	return errors.Join(errs...)
}
