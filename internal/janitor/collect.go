package janitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// storeCalls is how many deletions or whole-pack reads run at once.
const storeCalls = 32

// recheckInterval is how long a sweep goes on without a look for a restore of etcd. A restore takes longer.
const recheckInterval = 2 * time.Second

var (
	errRestored = api.Errorf(api.Corrupt,
		"etcd was restored from a backup, so nothing is collected until `forkyard fsck` finds nothing missing")
	errWrongStore = api.Errorf(api.Corrupt,
		"this is not the store that the cluster last used, so nothing is collected; correct it, or run `forkyard fsck` to accept a whole copy")
)

// measure lists the store, and tells the ledger's storage account unless it is the wrong store.
func (j *Janitor) measure(ctx context.Context) (packs listing, err error) {
	if j.wrongStore.Load() || j.storeUnchecked.Load() {
		if _, err := j.checkMark(ctx); errors.Is(err, errWrongStore) {
			return j.list(ctx)
		}
	}
	err = j.ledger.Measure(ctx, func() (_ uint64, err error) {
		packs, err = j.list(ctx)
		return packs.bytes(), err
	})
	return packs, err
}

// marks is what the ledger and the store say of each other.
type marks struct {
	ledger.StoreMark
	// names are those under ledger.StoreMarkPrefix. inStore has the counts among them, and top the highest.
	names   []string
	inStore []uint64
	top     uint64
	// stored is what the ledger knew to be in the store before that was listed.
	stored uint64
}

func (j *Janitor) readMarks(ctx context.Context) (m marks, err error) {
	// Both rise while this runs, so each is read before the one that it must not pass.
	before, err := j.ledger.GetStoreMark(ctx)
	if err != nil {
		return m, err
	}
	m.stored = before.Stored
	if m.names, err = blob.Names(ctx, j.store, ledger.StoreMarkPrefix); err != nil {
		return m, err
	}
	m.inStore, m.top = ledger.StoreMarkCounts(m.names)
	if m.StoreMark, err = j.ledger.GetStoreMark(ctx); err == nil {
		j.wrongStore.Store(m.isWrongStore())
		j.markSeen.Store(m.isRightStore())
	}
	return m, err
}

func (m marks) isWrongStore() bool { return m.top < m.stored && m.Stored == m.stored }

// checkMark fails unless the ledger and the store belong together. If it finds
// that etcd was restored, it declares that.
func (j *Janitor) checkMark(ctx context.Context) (marks, error) {
	m, err := j.readMarks(ctx)
	switch {
	case err != nil:
		return m, err
	case m.Behind(m.names):
		return m, cmp.Or(j.ledger.NoticeRestore(ctx, m.names), errRestored)
	case m.Restored:
		return m, errRestored
	case m.top < m.stored && m.Stored != m.stored:
		// A listing is no snapshot: it can miss both the mark that went and the one that came.
		return j.checkMark(ctx)
	case m.top < m.stored:
		return m, errWrongStore
	}
	return m, nil
}

// raiseMark raises the mark in the ledger and then in the store, and returns
// the revision of the former.
func (j *Janitor) raiseMark(ctx context.Context, m marks) (int64, error) {
	raised, err := j.ledger.RaiseStoreMark(ctx, m.StoreMark, max(m.Count, m.top)+1)
	if err != nil {
		return 0, err
	}
	if err := j.store.Put(ctx, ledger.StoreMarkName(raised.Count), nil); err != nil {
		return 0, err
	}
	if err := j.ledger.ConfirmStoreMark(ctx, raised); err != nil {
		return 0, err
	}
	for _, count := range m.inStore {
		if err := j.store.Delete(ctx, ledger.StoreMarkName(count)); err != nil {
			return 0, err
		}
	}
	// Each host leaves one, so there may be a thousand.
	_, needless := ledger.Witnesses(m.names)
	return raised.Rev, blob.DeleteAll(ctx, j.store, needless)
}

// safeRevision returns a revision from after the call began, such that a restore
// of etcd to any earlier one will be noticed.
func (j *Janitor) safeRevision(ctx context.Context) (int64, error) {
	for {
		m, err := j.checkMark(ctx)
		if err != nil {
			return 0, err
		}
		if rev, err := j.raiseMark(ctx, m); !errors.Is(err, ledger.ErrConflict) {
			return rev, err
		}
	}
}

// markNewStore returns a task that gives a new cluster its first mark at once, so that hosts can tell its store from another.
func (j *Janitor) markNewStore() func(context.Context) error {
	marked := false
	return func(ctx context.Context) error {
		if marked {
			return nil
		}
		m, err := j.ledger.GetStoreMark(ctx)
		if err == nil && m.Stored == 0 && !m.Restored {
			_, err = j.safeRevision(ctx)
		}
		marked = err == nil
		return err
	}
}

// collect deletes the packs that no root reaches, adds them to res, and returns the others.
func (j *Janitor) collect(ctx context.Context, res *api.CollectResponse) (left listing, err error) {
	if left, err = j.measure(ctx); err != nil {
		return nil, err
	}
	deleted, err := j.sweep(ctx, left, res)
	if err == nil && len(deleted) > 0 {
		if left, err = j.measure(ctx); err == nil {
			err = j.removeGhosts(ctx, left, deleted)
		}
	}
	res.StoredBytes = left.bytes()
	return left, err
}

// sweep deletes those of packs that no root reaches, and moves them to the listing that it returns.
//
// The order is the proof. A listed pack's upload was opened before the roots
// were read. If neither that upload nor any record holds the pack then, no
// commit can ever refer to it again.
func (j *Janitor) sweep(ctx context.Context, packs listing, res *api.CollectResponse) (deleted listing, err error) {
	first, err := j.ledger.GetStoreMark(ctx)
	if err != nil {
		return nil, err
	}
	rev, err := j.safeRevision(ctx)
	if err != nil {
		return nil, err
	}
	checked := time.Now()
	roots, err := j.roots.Read(ctx, rev, nil)
	if err != nil {
		return nil, fmt.Errorf("reading roots: %w", err)
	}
	deleted = listing{}
	defer j.stock.forget(deleted)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go j.stopWithoutEtcd(ctx, stop)
	garbage := slices.DeleteFunc(slices.SortedFunc(maps.Keys(packs), pack.ID.Compare), roots.Reach)
	// What has been sent cannot be called back after a restore. So a round grows only while the store is quick.
	for round := storeCalls; len(garbage) > 0 && err == nil; {
		if time.Since(checked) > recheckInterval {
			if err = j.checkEra(ctx, first); err != nil {
				break
			}
			checked = time.Now()
		}
		some, began := garbage[:min(round, len(garbage))], time.Now()
		var names []string
		var bytes uint64
		for _, id := range some {
			deleted[id], names, bytes = packs[id], append(names, packs[id].Name), bytes+uint64(packs[id].Size)
			delete(packs, id)
		}
		if err = blob.DeleteAll(ctx, j.store, names); err == nil {
			res.DeletedPacks, res.DeletedBytes = res.DeletedPacks+uint64(len(some)), res.DeletedBytes+bytes
		}
		if garbage = garbage[len(some):]; time.Since(began) < recheckInterval {
			round = min(2*round, blob.DeleteBatch)
		} else {
			round = max(round/2, storeCalls)
		}
	}
	return deleted, cmp.Or(context.Cause(ctx), err)
}

// stopWithoutEtcd calls stop once etcd has been away for a term, as it is in a restore. A deletion that the store
// has not answered would otherwise be tried again for minutes.
func (j *Janitor) stopWithoutEtcd(ctx context.Context, stop func(error)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(recheckInterval):
		}
		asking, cancel := context.WithTimeout(ctx, ledger.DefaultTerm)
		_, err := j.ledger.GetStoreMark(asking)
		if cancel(); err != nil {
			stop(api.Errorf(api.Unavailable, "the collection was ended, as etcd does not answer: %v", err))
			return
		}
	}
}

// checkEra fails if etcd has been restored since first was read, even if fsck has accepted that.
func (j *Janitor) checkEra(ctx context.Context, first ledger.StoreMark) error {
	m, err := j.checkMark(ctx)
	if err == nil && m.Era() != first.Era() {
		return errRestored
	}
	return err
}

// removeGhosts deals with deleted packs that are still listed. After a storage
// fault Ceph can keep the index entry of an object that is gone, and deleting the
// object again leaves that entry alone. Writing it first does not.
// One that can be read is left to the next sweep, as an operator may have put it back.
func (j *Janitor) removeGhosts(ctx context.Context, packs, deleted listing) error {
	for id, info := range packs {
		if _, ghost := deleted[id]; !ghost {
			continue
		}
		_, err := j.store.Get(ctx, info.Name, 0, 1)
		if err == nil {
			continue
		}
		slog.Warn("janitor: a deleted pack is still listed", "pack", info.Name)
		if errors.Is(err, blob.ErrNotFound) {
			err = j.store.Put(ctx, info.Name, nil)
		}
		if err == nil {
			err = j.store.Delete(ctx, info.Name)
		}
		if err != nil {
			return err
		}
		delete(packs, id)
		j.stock.forget(listing{id: info})
	}
	return nil
}

// collectInBackground returns a task that lists a large store a slice at a time.
// It may thus take a round of slices to find a pack that was garbage from the start.
func (j *Janitor) collectInBackground() func(context.Context) error {
	// A ghost shows when its slice is next listed.
	var lately [len(sliceDigits)]listing
	turn := 0
	return untilCaughtUp(func(ctx context.Context, res *api.CollectResponse) error {
		defer func() {
			if res.DeletedPacks > 0 {
				slog.Info("janitor: collected", "packs", res.DeletedPacks, "bytes", res.DeletedBytes)
			}
		}()
		if !j.stock.isLarge() {
			_, err := j.collect(ctx, res)
			return err
		}
		packs, err := j.listNext(ctx)
		if err != nil {
			return err
		}
		deleted := listing{}
		for _, some := range lately {
			maps.Copy(deleted, some)
		}
		if err := j.removeGhosts(ctx, packs, deleted); err != nil {
			return err
		}
		turn++
		now, err := j.sweep(ctx, packs, res)
		if err != nil {
			return err
		}
		// This figure is too old to admit writes by. With a capacity, another task measures.
		if lately[turn%len(lately)] = now; j.config.Capacity > 0 {
			return nil
		}
		return j.ledger.Measure(ctx, func() (uint64, error) { return packs.bytes(), nil })
	})
}

// untilCaughtUp repeats a cycle with no rest for as long as each finds much garbage.
func untilCaughtUp(cycle func(context.Context, *api.CollectResponse) error) func(context.Context) error {
	return func(ctx context.Context) error {
		for {
			res := new(api.CollectResponse)
			if err := cycle(ctx, res); err != nil || res.DeletedPacks < blob.DeleteBatch {
				return err
			}
		}
	}
}
