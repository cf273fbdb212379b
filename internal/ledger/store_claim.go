package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// A backup of etcd may be restored beside the cluster that it was taken from, as in a drill. Whatever it wrote to their common
// store would end that cluster's sandboxes, and its collections would take their packs. Nothing tells a cluster that has gone from
// one that is only silent, so it makes no mark until its operator says so. Even then it first puts a claim there, and waits for a janitor of an
// earlier era to object. A full store takes only empty objects. From level 5 a janitor answers an empty claim by deleting it,
// unless its own cluster has been restored and is waiting for that store too.
const (
	// ClaimName is that of the claim's object. It holds an era, and at a cold start the claimant too (cold_start.go).
	ClaimName     = "claim"
	objectionName = "objection"
	// ClaimInterval is how often a janitor looks for a claim.
	ClaimInterval = time.Second
	claimRounds   = 5
)

var (
	// ErrStoreInUse means that a restored cluster has yet to take its store over.
	ErrStoreInUse = errors.New("the cluster from which etcd's backup was taken could be still using the store; " +
		"if that is gone for good, or this one has a copy, run `forkyard fsck --take-over`")
	// ErrObjected means that a janitor has objected to a claim.
	ErrObjected = errors.New("the cluster from which etcd's backup was taken is still using the store; stop its janitors, or give this one a copy")
)

// Unclaimed reports whether no mark has been confirmed since a restore was declared.
func (m StoreMark) Unclaimed() bool { return m.restoredRev > m.storedRev }

// TakeOver lets this process mark the store after the restore that m has seen.
func (l *Ledger) TakeOver(m StoreMark) { l.Guard.takenEra.Store(m.Era()) }

// ClaimStore fails with ErrObjected.
func (l *Ledger) ClaimStore(ctx context.Context, store blob.Store, m StoreMark) error {
	before, err := getIfAny(ctx, store, objectionName)
	for round := 0; round < claimRounds && err == nil; round++ {
		err := store.Put(ctx, ClaimName, binary.AppendUvarint(nil, m.Era()))
		if blob.IsFull(err) && l.Level() >= level.Five {
			return claimFullStore(ctx, store)
		}
		if err := errors.Join(err, sleep(ctx, ClaimInterval)); err != nil {
			return err
		}
		objection, err := getIfAny(ctx, store, objectionName)
		if err != nil {
			return err
		}
		if !bytes.Equal(objection, before) {
			return ErrObjected
		}
	}
	if err != nil {
		return err
	}
	return store.Delete(ctx, ClaimName)
}

func claimFullStore(ctx context.Context, store blob.Store) error {
	if err := errors.Join(store.Put(ctx, ClaimName, nil), sleep(ctx, claimRounds*ClaimInterval)); err != nil {
		return err
	}
	if _, err := store.Get(ctx, ClaimName, 0, blob.ToEnd); errors.Is(err, blob.ErrNotFound) {
		return ErrObjected
	} else if err != nil {
		return err
	}
	return store.Delete(ctx, ClaimName)
}

// ObjectToClaim answers a claim on the store by a later era or another etcd, and reports whether there was one.
func (l *Ledger) ObjectToClaim(ctx context.Context, store blob.Store) (bool, error) {
	claim, err := store.Get(ctx, ClaimName, 0, blob.ToEnd)
	if errors.Is(err, blob.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	era, claimant := decodeClaim(claim)
	if claimant != "" {
		return l.ObjectToColdStart(ctx, store, claim)
	}
	asking, cancel := context.WithTimeout(ctx, ClaimInterval)
	defer cancel()
	m, err := l.Guard.GetStoreMark(asking) // a cluster whose etcd is silent still needs its store
	if len(claim) == 0 && (err != nil || !m.Unclaimed()) {
		return true, store.Delete(ctx, ClaimName)
	}
	if own := l.Guard.era.Load(); own == nil || *own >= era {
		return false, err
	}
	return true, errors.Join(store.Put(ctx, objectionName, []byte(randomName())), store.Delete(ctx, ClaimName))
}

func decodeClaim(claim []byte) (era uint64, claimant IncarnationID) {
	era, n := binary.Uvarint(claim)
	if n <= 0 {
		return 0, ""
	}
	return era, IncarnationID(claim[n:])
}

func getIfAny(ctx context.Context, store blob.Store, name string) ([]byte, error) {
	data, err := store.Get(ctx, name, 0, blob.ToEnd)
	if errors.Is(err, blob.ErrNotFound) {
		return nil, nil
	}
	return data, err
}
