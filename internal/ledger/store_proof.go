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

// A StoreGuard keeps a process from using a copy of the cluster's object store, or an earlier state of it, in its place.
type StoreGuard struct {
	conn  *connection
	space *Space

	held atomic.Bool
	// refused says that the store has been wrong since it was last held. It may be a replica that catches up, so it is left to a janitor's mark.
	refused atomic.Bool
	// doubted is the count at the first try at a proof, so that later tries need no other mark.
	doubted atomic.Pointer[uint64]
	// movedRev is the revision of storeMovedKey that it was last held for.
	movedRev atomic.Pointer[int64]
	// era is as etcd last gave it.
	era atomic.Pointer[uint64]
	// provedEra is that in which it was last held. An inherited proof has none.
	provedEra atomic.Pointer[uint64]
	// takenEra is that of the last TakeOver.
	takenEra atomic.Uint64
	asks     asks
	newest   newestObjects
}

func (g *StoreGuard) hold(m StoreMark) {
	g.movedRev.Store(&m.movedRev)
	g.provedEra.Store(new(m.Era()))
	g.refused.Store(false)
	g.held.Store(true)
}

// InheritProof is for a process that takes the place, and the store, of one that had proved it. ProveStore then needs no janitor.
func (g *StoreGuard) InheritProof() { g.held.Store(true) }

// Marks is what etcd and a store say of each other.
type Marks struct {
	StoreMark
	// Names are those under StoreMarkPrefix, and Top is the highest count among them.
	Names []string
	Top   uint64
	// Ahead says that they are later than etcd's, and show no restore (store_ahead.go). Only CheckMarks sets it.
	Ahead bool
	// lacksSave says that Names lack the published witness.
	lacksSave bool
}

// WrongStore reports whether the store is behind etcd, or Ahead.
func (m Marks) WrongStore() bool { return m.Top < m.Stored || m.lacksSave || m.Ahead }

// ReadMarks lists the store's marks, and reads etcd's after that.
func (g *StoreGuard) ReadMarks(ctx context.Context, store blob.Store) (m Marks, err error) {
	if m.StoreMark, err = g.GetStoreMark(ctx); err != nil {
		return m, err
	}
	for {
		before, savedBefore := m.Stored, m.savedRev
		if m.Names, err = blob.Names(ctx, store, StoreMarkPrefix); err != nil {
			return m, err
		}
		_, m.Top = StoreMarkCounts(m.Names)
		// A listing is no snapshot: it can miss both the mark that went and the one that came.
		if m.StoreMark, err = g.GetStoreMark(ctx); err != nil {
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
func (g *StoreGuard) CheckMarks(ctx context.Context, store blob.Store) (Marks, error) {
	for {
		m, err := g.ReadMarks(ctx, store)
		restored := false
		if err == nil && m.Behind(m.Names) {
			restored, err = g.judgeAhead(ctx, &m)
		}
		switch {
		case err != nil:
			return m, err
		case restored:
			if err := g.declareShown(ctx, m.StoreMark, m.Names); err != nil {
				return m, err
			}
		case m.WrongStore():
			g.held.Store(false)
			g.refused.Store(true)
			g.doubted.Store(nil)
			if m.Ahead {
				return m, ErrStoreAhead
			}
			return m, ErrWrongStore
		default:
			return m, nil
		}
	}
}

// ProveStore must succeed before this process writes a pack, and again after ErrStoreUnproved. It fails with ErrWrongStore, ErrUnmarked or ErrStoreInUse.
func (g *StoreGuard) ProveStore(ctx context.Context, store blob.Store) error {
	first, err := g.CheckMarks(ctx, store)
	if err != nil {
		return err
	}
	if first.Unclaimed() {
		g.held.Store(false)
	}
	if !g.held.Load() {
		return g.askJanitor(ctx, store, first)
	}
	g.doubted.CompareAndSwap(nil, &first.Count)
	stale := min(first.Count, *g.doubted.Load()) // a restore lowers the count
	proves := func(m StoreMark) bool { return m.Stored >= m.awaited && (g.held.Load() || m.Stored > stale) }
	if !proves(first.StoreMark) {
		if _, err := g.conn.retry(ctx, kv.Txn{Then: []kv.Op{kv.Put(wantedMarkKey, nil)}}); err != nil {
			return err
		}
	}
	_, err = g.awaitMark(ctx, store, first, janitorPatience, proves)
	return err
}

// MarkStore is for a janitor. It returns a mark that has been both raised and confirmed since CheckMarks gave first. It fails with ErrWrongStore.
func (g *StoreGuard) MarkStore(ctx context.Context, store blob.Store, first Marks) (Marks, error) {
	if first.WrongStore() {
		return first, ErrWrongStore
	}
	return g.awaitMark(ctx, store, first, 0, func(m StoreMark) bool { return m.Stored == m.Count && m.Count > first.Count })
}

// awaitMark returns marks that are enough. It makes one itself, unless another does within patience. Only one who has none makes a cluster's first, or one in a store that was wrong.
func (g *StoreGuard) awaitMark(ctx context.Context, store blob.Store, m Marks, patience time.Duration, enough func(StoreMark) bool) (_ Marks, err error) {
	founds := patience == 0
	for myTurn := founds; err == nil && !enough(m.StoreMark); {
		if !myTurn {
			count := m.Count
			if err = g.pollMark(ctx, patience, enough); err == nil {
				m, err = g.CheckMarks(ctx, store)
			}
			// Each raise spoils the one before, so a slow store must be given ever more time.
			myTurn, patience = m.Count == count || m.Count == m.Stored, 2*patience
		} else if (m.Stored == 0 || g.refused.Load()) && !founds {
			err = ErrUnmarked
		} else if m, err = g.raiseMark(ctx, store, m); errors.Is(err, ErrConflict) {
			myTurn, patience = false, max(patience, markPatience)
			m, err = g.CheckMarks(ctx, store)
		}
	}
	if err == nil {
		g.hold(m.StoreMark)
	}
	return m, err
}

func (g *StoreGuard) pollMark(ctx context.Context, patience time.Duration, enough func(StoreMark) bool) error {
	for began := time.Now(); time.Since(began) < patience; {
		if err := sleep(ctx, 20*time.Millisecond+time.Since(began)/8); err != nil {
			return err
		}
		if m, err := g.GetStoreMark(ctx); err != nil || enough(m) {
			return err
		}
	}
	return nil
}

// raiseMark raises the count, puts it in the store and confirms it. It fails with ErrConflict if m is out of date, or another overtakes it.
func (g *StoreGuard) raiseMark(ctx context.Context, store blob.Store, m Marks) (_ Marks, err error) {
	if m.Unclaimed() && g.takenEra.Load() != m.Era() && !m.WrongStore() { // no cluster runs on a store that is behind its own backup
		return m, ErrStoreInUse
	}
	m.Count = max(m.Count, m.Top) + 1
	raise := new(change)
	raise.require(kv.Unchanged(markKey, m.Rev), ErrConflict)
	raise.require(kv.Unchanged(storedMarkKey, m.storedRev), ErrConflict)
	raise.require(kv.Unchanged(restoredKey, m.restoredRev), ErrConflict)
	raise.put(markKey, mustMarshal(&recordpb.Mark{Count: m.Count, EtcdCluster: m.etcd}))
	if m.Rev, err = g.conn.apply(ctx, raise); err != nil {
		return m, err
	}
	putting := ctx
	if !m.WrongStore() { // a mark at an endpoint of another copy would take the cluster there, and its asks would prove hosts that only reach it
		putting = blob.GuardFirst(ctx)
	}
	names := []string{StoreMarkName(m.Count)}
	if m.Unclaimed() {
		names = append(names, m.eraMarks()...)
	}
	for _, name := range names {
		if err := store.Put(putting, name, nil); err != nil {
			return m, err
		}
	}
	heard, err := g.hearAsks(putting, store)
	if err != nil {
		return m, err
	}
	confirm, moves := new(change), !g.held.Load()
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
	if m.storedRev, err = g.conn.apply(ctx, confirm); moves {
		m.movedRev = m.storedRev
	}
	m.Stored, m.Top, m.heard, m.lacksSave = m.Count, m.Count, heard, false
	return m, err
}

// AcceptStore makes a wrong store the cluster's, if isWhole says that it has all that the records need. No save is committed meanwhile.
// It fails with ErrConflict if a role has gone on with another store.
func (g *StoreGuard) AcceptStore(ctx context.Context, store blob.Store, isWhole func() (bool, error)) error {
	m, err := g.CheckMarks(ctx, store)
	if !errors.Is(err, ErrWrongStore) || m.Ahead {
		return err
	}
	doubt := new(change)
	doubt.require(kv.Unchanged(markKey, m.Rev), ErrConflict)
	doubt.put(storeMovedKey, binary.AppendUvarint(nil, m.Count+1))
	if m.movedRev, err = g.conn.apply(ctx, doubt); err != nil {
		return err
	}
	if whole, err := isWhole(); err != nil || !whole {
		return err
	}
	_, err = g.raiseMark(ctx, store, m)
	return err
}
