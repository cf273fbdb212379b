package ledger

import (
	"context"
	"slices"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// HoldCollection stops collection and compaction, or lets them go on. From a hold on, no pack is deleted that a record holds then
// or later, so a copy of the store that is made meanwhile has all that an earlier backup of etcd needs. once is as in Commit.
func (l *Ledger) HoldCollection(ctx context.Context, hold bool, once string) error {
	ch := new(change)
	ch.spend(once, nil)
	if hold {
		ch.put(holdKey, nil)
	} else {
		ch.delete(holdKey)
	}
	_, err := l.conn.apply(ctx, ch)
	return err
}

// BackupIsRunning reports whether a backup has locked collection, which works as a hold does.
// A lock from before the last restore came back with etcd's snapshot, and does not count.
func (l *Ledger) BackupIsRunning(ctx context.Context) (bool, error) {
	res, err := l.conn.read(ctx, kv.Get(eraKey), kv.Prefix(BackupPrefix).Keys())
	if err != nil {
		return false, err
	}
	restored := res.Replies[0].One().Rev
	return slices.ContainsFunc(res.Replies[1].Pairs, func(lock kv.Pair) bool { return lock.Rev > restored }), nil
}
