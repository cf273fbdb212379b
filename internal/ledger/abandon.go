package ledger

import (
	"context"
	"errors"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// AbandonFork destroys the children of the fork with this key. If there has been none,
// it uses the key up with a family of no children, so that a late try makes nothing.
func (l *Ledger) AbandonFork(ctx context.Context, key string) error {
	family := familyName(key)
	for {
		res, err := l.conn.read(ctx, kv.Get(familyPrefix+family), kv.Get(pendingPrefix+family))
		if err != nil {
			return err
		}
		switch receipt, pending := res.Replies[0].One(), res.Replies[1].One(); {
		case receipt.Rev != 0:
			return l.destroyFamily(ctx, receipt)
		case pending.Rev != 0:
			err = l.AbortFork(ctx, PendingFork{family, pending.Rev})
		default:
			ch := &change{hints: []string{shrunkPrefix + family}}
			ch.require(kv.Absent(familyPrefix+family), errKeyTaken)
			ch.require(kv.Absent(pendingPrefix+family), errKeyTaken)
			ch.put(familyPrefix+family, mustMarshal(new(recordpb.Family)))
			_, err = l.conn.apply(ctx, ch)
		}
		if err != nil && !errors.Is(err, errKeyTaken) {
			return err
		}
	}
}

// A Try numbers the tries of one fork that have found it recorded. The one that recorded it is zero.
type Try uint32

// RetryFork makes the caller the latest try of a recorded fork, so that no earlier one can give it up. If one has
// already, it finishes destroying the children and returns false.
func (l *Ledger) RetryFork(ctx context.Context, key string) (try Try, stands bool, err error) {
	receipt, stands, err := l.changeReceipt(ctx, key, func(m *recordpb.Family) bool {
		m.Retries++
		try = Try(m.Retries)
		return !m.GivenUp
	})
	if err == nil && !stands && receipt.Rev != 0 {
		err = l.destroyFamily(ctx, receipt)
	}
	return try, stands, err
}

// GiveUpFork destroys the children of a fork, and reports whether it did. It does not if there has been a later
// try, which may have answered with them.
func (l *Ledger) GiveUpFork(ctx context.Context, key string, try Try) (bool, error) {
	receipt, latest, err := l.changeReceipt(ctx, key, func(m *recordpb.Family) bool {
		m.GivenUp = true
		return Try(m.Retries) == try
	})
	if err != nil || !latest {
		return false, err
	}
	return true, l.destroyFamily(ctx, receipt)
}

// changeReceipt stores what edit makes of a fork's receipt, if there is one and edit agrees.
func (l *Ledger) changeReceipt(ctx context.Context, key string, edit func(*recordpb.Family) bool) (receipt kv.Pair, changed bool, err error) {
	for {
		reply, err := l.conn.readOne(ctx, kv.Get(familyPrefix+familyName(key)))
		if err != nil || len(reply.Pairs) == 0 {
			return kv.Pair{}, false, err
		}
		var m recordpb.Family
		receipt = reply.One()
		if err := unmarshal(receipt, &m); err != nil || !edit(&m) {
			return receipt, false, err
		}
		ch := new(change)
		ch.require(kv.Unchanged(receipt.Key, receipt.Rev), ErrConflict)
		ch.put(receipt.Key, mustMarshal(&m))
		if _, err := l.conn.apply(ctx, ch); !errors.Is(err, ErrConflict) {
			return receipt, err == nil, err
		}
	}
}

func (l *Ledger) destroyFamily(ctx context.Context, receipt kv.Pair) error {
	children, err := l.childrenOf(ctx, receipt, nil)
	if err != nil {
		return err
	}
	ids := make([]string, len(children))
	for i, child := range children {
		ids[i] = child.ID
	}
	_, err = l.Destroy(ctx, ids)
	return err
}
