package ledger

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// Mark ties etcd to its store. A collector raises Count in etcd, reads the roots
// at that very revision, and writes Count to the store before it deletes
// anything. So a store that is ahead of etcd means that etcd was restored, and
// one that is behind Stored is the wrong store.
type Mark struct {
	Count uint64
	// Stored is a count that is known to have reached the store.
	Stored uint64
	// Rev is when Count was raised.
	Rev int64
	// Moved says that Count was raised in another etcd cluster than this one.
	Moved bool
	// Restored says that a restore has been declared, and not yet cleared.
	Restored bool

	etcd        uint64
	restoredRev int64
}

// GetMark reads the mark.
func (l *Ledger) GetMark(ctx context.Context) (Mark, error) {
	res, err := l.read(ctx, kv.Get(markKey), kv.Get(storedMarkKey), kv.Get(restoredKey), kv.Get(clusterKey))
	if err != nil {
		return Mark{}, err
	}
	if string(res.Replies[3].One().Value) != l.cluster {
		return Mark{}, ErrWrongCluster
	}
	var m recordpb.Mark
	err = unmarshal(res.Replies[0].One(), &m)
	mark := Mark{Count: m.Count, Rev: res.Replies[0].One().Rev, etcd: res.Cluster, restoredRev: res.Replies[2].One().Rev}
	mark.Stored, _ = binary.Uvarint(res.Replies[1].One().Value)
	mark.Moved, mark.Restored = mark.Rev != 0 && m.EtcdCluster != res.Cluster, mark.restoredRev != 0
	return mark, err
}

// RaiseMark sets m's count, and clears any restore that m has seen. It fails
// with ErrConflict if m is out of date.
func (l *Ledger) RaiseMark(ctx context.Context, m Mark, count uint64) (Mark, error) {
	ch := new(change)
	ch.require(kv.Unchanged(markKey, m.Rev), ErrConflict)
	ch.require(kv.Unchanged(restoredKey, m.restoredRev), ErrConflict)
	ch.put(markKey, mustMarshal(&recordpb.Mark{Count: count, EtcdCluster: m.etcd}))
	ch.delete(restoredKey)
	rev, err := l.apply(ctx, ch)
	return Mark{Count: count, Stored: m.Stored, Rev: rev, etcd: m.etcd}, err
}

// ConfirmMark records that m's count is in the store.
func (l *Ledger) ConfirmMark(ctx context.Context, m Mark) error {
	ch := new(change)
	ch.put(storedMarkKey, binary.AppendUvarint(nil, m.Count))
	_, err := l.apply(ctx, ch)
	return err
}

// DeclareRestored stops collection and voids every incarnation, and so every
// upload, unless m is out of date.
func (l *Ledger) DeclareRestored(ctx context.Context, m Mark) error {
	return l.declareRestored(ctx, kv.Unchanged(markKey, m.Rev), kv.Absent(restoredKey))
}

func (l *Ledger) declareRestored(ctx context.Context, guards ...kv.Cmp) error {
	ch := new(change)
	for _, guard := range guards {
		ch.require(guard, ErrConflict)
	}
	ch.put(restoredKey, nil)
	if _, err := l.apply(ctx, ch); err != nil && !errors.Is(err, ErrConflict) {
		return err
	}
	return l.VoidRestored(ctx)
}

// VoidRestored marks dead every incarnation that is older than a declared
// restore, if there is one. It finishes a declaration that was cut short.
func (l *Ledger) VoidRestored(ctx context.Context) error {
	res, err := l.retry(ctx, kv.Txn{If: []kv.Cmp{kv.Exists(restoredKey)}, Then: []kv.Op{kv.Get(restoredKey), kv.Prefix(memberPrefix)}})
	if err != nil || !res.Succeeded {
		return err
	}
	members, err := decodeAll(res.Replies[1].Pairs, decodeStatus)
	if err != nil {
		return err
	}
	var changes []*change
	for _, s := range members {
		if s.State == Live && s.rev < res.Replies[0].One().Rev {
			ch, err := markDead(s)
			if err != nil {
				return err
			}
			changes = append(changes, ch)
		}
	}
	return unlessConflict(l.applyEach(ctx, changes))
}
