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

// measure lists the store, and tells the ledger's storage account unless it is the wrong store.
func (j *Janitor) measure(ctx context.Context) (packs listing, err error) {
	if j.wrongStore.Load() || j.storeUnchecked.Load() {
		if _, err := j.checkMark(ctx); errors.Is(err, errWrongStore) {
			return j.list(ctx)
		}
	}
	err = j.ledger.Accounts.Measure(ctx, func() (_ uint64, err error) {
		packs, err = j.list(ctx)
		return packs.bytes(), err
	})
	return packs, err
}

// collect deletes the packs that no root reaches, adds them to res, and returns the others.
func (j *Janitor) collect(ctx context.Context, res *api.CollectResponse) (left listing, err error) {
	j.giveWay(ctx, time.Now())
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
	j.sweeping.RLock()
	defer j.sweeping.RUnlock()
	outer := ctx
	first, err := j.ledger.Guard.GetStoreMark(ctx)
	if err != nil {
		return nil, err
	}
	notes, err := blob.Names(ctx, j.store, movesPrefix)
	if err != nil {
		return nil, err
	}
	rev, err := j.safeRevision(ctx)
	if blob.IsFull(err) { // only deletions can make room for the mark
		defer func() {
			if err == nil {
				_, err = j.safeRevision(outer)
			}
		}()
	} else if err != nil {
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
	if notes = needlessMoves(notes, roots); err == nil && len(notes) > 0 {
		if err = j.checkEra(ctx, first); err == nil {
			err = blob.DeleteAll(ctx, j.store, notes)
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
		asking, cancel := context.WithTimeout(ctx, ledger.ShortTerm)
		_, err := j.ledger.Guard.GetStoreMark(asking)
		if cancel(); err != nil {
			stop(api.Errorf(api.Unavailable, "the collection was ended, as etcd does not answer: %v", err))
			return
		}
	}
}

// checkEra fails if etcd has been restored since first was read, even if fsck has accepted that. It also fails under
// a hold: whoever copies the store takes an object that vanishes for a fault, even if it was garbage.
func (j *Janitor) checkEra(ctx context.Context, first ledger.StoreMark) error {
	m, err := j.checkMark(ctx)
	if err == nil && m.Era() != first.Era() {
		return errRestored
	}
	if err == nil && m.Held {
		return errHeld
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
		if lately[turn%len(lately)] = now; j.config.Capacity > 0 || j.capped.Load() {
			return nil
		}
		return j.ledger.Accounts.Measure(ctx, func() (uint64, error) { return packs.bytes(), nil })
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
