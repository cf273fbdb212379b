package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// A copy of a store has its marks too, so only a new mark tells the two apart (test/model/marks.pml).
//
//   - Each count is put in one store, and is confirmed only while it is the highest. So of two copies, one has Stored.
//   - A process proves its store by finding in it a confirmed mark that was raised after it began, by a janitor that has
//     heard it ask there (store_ask.go).
//   - A mark that is confirmed without such proof may move the cluster to another copy. No save is then committed
//     until its writer has looked at its own store again.
const (
	// janitorPatience is how long a new mark is left to a janitor, so that it is a janitor's store that counts if there is one.
	janitorPatience = 3 * time.Second
	// markPatience is how long another's mark is first left to arrive.
	markPatience = time.Second
)

var (
	// ErrWrongStore means that a store lacks the cluster's latest mark.
	ErrWrongStore = blob.ErrOtherStore
	// ErrStoreUnproved means that a commit must wait for ProveStore.
	ErrStoreUnproved = errors.New("the cluster may have moved to another store")
	// ErrUnmarked means that the proof must wait for a janitor.
	ErrUnmarked = errors.New("no janitor has marked the store yet")
)

// storeProof is what this process knows of its store.
type storeProof struct {
	held atomic.Bool
	// refused says that the store has been wrong since it was last held. It may be a replica that catches up, so it is left to a janitor's mark.
	refused atomic.Bool
	// doubted is the count at the first try at a proof, so that later tries need no other mark.
	doubted atomic.Pointer[uint64]
	// movedRev is the revision of storeMovedKey that it was last held for.
	movedRev atomic.Pointer[int64]
	// era is as etcd last gave it.
	era atomic.Pointer[uint64]
	// takenEra is that of the last TakeOver.
	takenEra atomic.Uint64
	asks     asks
	newest   newestObjects
}

func (p *storeProof) hold(m StoreMark) {
	p.movedRev.Store(&m.movedRev)
	p.refused.Store(false)
	p.held.Store(true)
}

// InheritProof is for a process that takes the place, and the store, of one that had proved it. ProveStore then needs no janitor.
func (l *Ledger) InheritProof() { l.proof.held.Store(true) }

// Marks is what etcd and a store say of each other.
type Marks struct {
	StoreMark
	// Names are those under StoreMarkPrefix, and Top is the highest count among them.
	Names []string
	Top   uint64
	// lacksSave says that Names lack the published witness.
	lacksSave bool
}

// WrongStore reports whether the store is behind etcd.
func (m Marks) WrongStore() bool { return m.Top < m.Stored || m.lacksSave }

// ReadMarks lists the store's marks, and reads etcd's after that.
func (l *Ledger) ReadMarks(ctx context.Context, store blob.Store) (m Marks, err error) {
	if m.StoreMark, err = l.GetStoreMark(ctx); err != nil {
		return m, err
	}
	for {
		before, savedBefore := m.Stored, m.savedRev
		if m.Names, err = blob.Names(ctx, store, StoreMarkPrefix); err != nil {
			return m, err
		}
		_, m.Top = StoreMarkCounts(m.Names)
		// A listing is no snapshot: it can miss both the mark that went and the one that came.
		if m.StoreMark, err = l.GetStoreMark(ctx); err != nil {
			return m, err
		}
		// Whoever has published another witness meanwhile has found the one before it.
		m.lacksSave = m.savedRev != 0 && m.savedRev == savedBefore && !slices.Contains(m.Names, m.saved.Name())
		if m.Top >= m.Stored || m.Stored == before {
			return m, err
		}
	}
}

// CheckMarks is ReadMarks, but first declares any restore of etcd that they show. It fails with ErrWrongStore.
func (l *Ledger) CheckMarks(ctx context.Context, store blob.Store) (Marks, error) {
	for {
		m, err := l.ReadMarks(ctx, store)
		switch {
		case err != nil:
			return m, err
		case m.Behind(m.Names):
			if err := l.NoticeRestore(ctx, m.Names); err != nil {
				return m, err
			}
		case m.WrongStore():
			l.proof.held.Store(false)
			l.proof.refused.Store(true)
			l.proof.doubted.Store(nil)
			return m, ErrWrongStore
		default:
			return m, nil
		}
	}
}

// ProveStore must succeed before this process writes a pack, and again after ErrStoreUnproved. It fails with ErrWrongStore, ErrUnmarked or ErrStoreInUse.
func (l *Ledger) ProveStore(ctx context.Context, store blob.Store) error {
	first, err := l.CheckMarks(ctx, store)
	if err != nil {
		return err
	}
	if first.Unclaimed() {
		l.proof.held.Store(false)
	}
	if !l.proof.held.Load() {
		return l.askJanitor(ctx, store, first)
	}
	l.proof.doubted.CompareAndSwap(nil, &first.Count)
	stale := min(first.Count, *l.proof.doubted.Load()) // a restore lowers the count
	proves := func(m StoreMark) bool { return m.Stored >= m.awaited && (l.proof.held.Load() || m.Stored > stale) }
	if !proves(first.StoreMark) {
		if _, err := l.retry(ctx, kv.Txn{Then: []kv.Op{kv.Put(wantedMarkKey, nil)}}); err != nil {
			return err
		}
	}
	_, err = l.awaitMark(ctx, store, first, janitorPatience, proves)
	return err
}

// MarkStore is for a janitor. It returns a mark that has been both raised and confirmed since CheckMarks gave first. It fails with ErrWrongStore.
func (l *Ledger) MarkStore(ctx context.Context, store blob.Store, first Marks) (Marks, error) {
	if first.WrongStore() {
		return first, ErrWrongStore
	}
	return l.awaitMark(ctx, store, first, 0, func(m StoreMark) bool { return m.Stored == m.Count && m.Count > first.Count })
}

// awaitMark returns marks that are enough. It makes one itself, unless another does within patience. Only one who has none makes a cluster's first, or one in a store that was wrong.
func (l *Ledger) awaitMark(ctx context.Context, store blob.Store, m Marks, patience time.Duration, enough func(StoreMark) bool) (_ Marks, err error) {
	founds := patience == 0
	for myTurn := founds; err == nil && !enough(m.StoreMark); {
		if !myTurn {
			count := m.Count
			if err = l.pollMark(ctx, patience, enough); err == nil {
				m, err = l.CheckMarks(ctx, store)
			}
			// Each raise spoils the one before, so a slow store must be given ever more time.
			myTurn, patience = m.Count == count || m.Count == m.Stored, 2*patience
		} else if (m.Stored == 0 || l.proof.refused.Load()) && !founds {
			err = ErrUnmarked
		} else if m, err = l.raiseMark(ctx, store, m); errors.Is(err, ErrConflict) {
			myTurn, patience = false, max(patience, markPatience)
			m, err = l.CheckMarks(ctx, store)
		}
	}
	if err == nil {
		l.proof.hold(m.StoreMark)
	}
	return m, err
}

func (l *Ledger) pollMark(ctx context.Context, patience time.Duration, enough func(StoreMark) bool) error {
	for began := time.Now(); time.Since(began) < patience; {
		if err := sleep(ctx, 20*time.Millisecond+time.Since(began)/8); err != nil {
			return err
		}
		if m, err := l.GetStoreMark(ctx); err != nil || enough(m) {
			return err
		}
	}
	return nil
}

// raiseMark raises the count, puts it in the store and confirms it. It fails with ErrConflict if m is out of date, or another overtakes it.
func (l *Ledger) raiseMark(ctx context.Context, store blob.Store, m Marks) (_ Marks, err error) {
	if m.Unclaimed() && l.proof.takenEra.Load() != m.Era() && !m.WrongStore() { // no cluster runs on a store that is behind its own backup
		return m, ErrStoreInUse
	}
	m.Count = max(m.Count, m.Top) + 1
	raise := new(change)
	raise.require(kv.Unchanged(markKey, m.Rev), ErrConflict)
	raise.require(kv.Unchanged(storedMarkKey, m.storedRev), ErrConflict)
	raise.require(kv.Unchanged(restoredKey, m.restoredRev), ErrConflict)
	raise.put(markKey, mustMarshal(&recordpb.Mark{Count: m.Count, EtcdCluster: m.etcd}))
	if m.Rev, err = l.apply(ctx, raise); err != nil {
		return m, err
	}
	putting := ctx
	if !m.WrongStore() { // a mark at an endpoint of another copy would take the cluster there, and its asks would prove hosts that only reach it
		putting = blob.GuardFirst(ctx)
	}
	if err := store.Put(putting, StoreMarkName(m.Count), nil); err != nil {
		return m, err
	}
	heard, err := l.hearAsks(putting, store)
	if err != nil {
		return m, err
	}
	confirm, moves := new(change), !l.proof.held.Load()
	if heard != m.heard {
		confirm.put(heardKey, []byte(heard))
	}
	if m.WrongStore() { // the operator has accepted it without that witness
		confirm.delete(savedKey)
	}
	confirm.require(kv.Unchanged(eraKey, m.eraRev), ErrConflict)
	confirm.require(kv.Unchanged(markKey, m.Rev), ErrConflict)
	confirm.require(kv.Unchanged(storeMovedKey, m.movedRev), ErrConflict)
	if confirm.put(storedMarkKey, binary.AppendUvarint(nil, m.Count)); moves {
		confirm.put(storeMovedKey, nil)
	}
	if m.storedRev, err = l.apply(ctx, confirm); moves {
		m.movedRev = m.storedRev
	}
	m.Stored, m.Top, m.heard, m.lacksSave = m.Count, m.Count, heard, false
	return m, err
}

// AcceptStore makes a wrong store the cluster's, if isWhole says that it has all that the records need. No save is committed meanwhile.
// It fails with ErrConflict if a role has gone on with another store.
func (l *Ledger) AcceptStore(ctx context.Context, store blob.Store, isWhole func() (bool, error)) error {
	m, err := l.CheckMarks(ctx, store)
	if !errors.Is(err, ErrWrongStore) {
		return err
	}
	doubt := new(change)
	doubt.require(kv.Unchanged(markKey, m.Rev), ErrConflict)
	doubt.put(storeMovedKey, binary.AppendUvarint(nil, m.Count+1))
	if m.movedRev, err = l.apply(ctx, doubt); err != nil {
		return err
	}
	if whole, err := isWhole(); err != nil || !whole {
		return err
	}
	_, err = l.raiseMark(ctx, store, m)
	return err
}
