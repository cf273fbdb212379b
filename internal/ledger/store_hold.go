package ledger

import (
	"context"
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
	_, err := l.apply(ctx, ch)
	return err
}
