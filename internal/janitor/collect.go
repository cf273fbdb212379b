package janitor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/blob"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/pack"
)

// markPrefix starts the name of an empty object, which ends in the count of the
// ledger's mark. Each count has a name of its own, so a slow janitor cannot
// lower it.
const markPrefix = "mark/"

// storeCalls is how many deletions or whole-pack reads run at once.
const storeCalls = 32

var (
	errRestored = api.Errorf(api.Corrupt,
		"etcd was restored from a backup, so nothing is collected until `forkyard fsck` finds nothing missing")
	errWrongStore = api.Errorf(api.Corrupt,
		"this is not the store that the cluster last used, so nothing is collected; correct it, or run `forkyard fsck` to accept a whole copy")
)

// A listing is the packs in the store. Other objects are never touched.
type listing map[pack.ID]blob.Info

func (j *Janitor) list(ctx context.Context) (listing, error) {
	packs := listing{}
	return packs, j.store.List(ctx, pack.Prefix, func(info blob.Info) error {
		if id, err := pack.Parse(info.Name); err == nil {
			packs[id] = info
		}
		return nil
	})
}

func (l listing) bytes() (sum uint64) {
	for _, info := range l {
		sum += uint64(info.Size)
	}
	return sum
}

// measure lists the store, and tells the ledger's storage account.
func (j *Janitor) measure(ctx context.Context) (stored uint64, err error) {
	err = j.ledger.Measure(ctx, func() (uint64, error) {
		packs, err := j.list(ctx)
		stored = packs.bytes()
		return stored, err
	})
	return stored, err
}

// marks is what the ledger and the store say of each other.
type marks struct {
	ledger.Mark
	// inStore has the counts found in the store, and top the highest.
	inStore []uint64
	top     uint64
	// stored is what the ledger knew to be in the store before that was listed.
	stored uint64
}

func markName(count uint64) string { return markPrefix + strconv.FormatUint(count, 10) }

func (j *Janitor) readMarks(ctx context.Context) (m marks, err error) {
	// Both rise while this runs, so each is read before the one that it must not pass.
	before, err := j.ledger.GetMark(ctx)
	if err != nil {
		return m, err
	}
	m.stored = before.Stored
	err = j.store.List(ctx, markPrefix, func(info blob.Info) error {
		if count, err := strconv.ParseUint(strings.TrimPrefix(info.Name, markPrefix), 10, 63); err == nil {
			m.inStore, m.top = append(m.inStore, count), max(m.top, count)
		}
		return nil
	})
	if err != nil {
		return m, err
	}
	m.Mark, err = j.ledger.GetMark(ctx)
	return m, err
}

// checkMark fails unless the ledger and the store belong together. If it finds
// that etcd was restored, it declares that.
func (j *Janitor) checkMark(ctx context.Context) (marks, error) {
	m, err := j.readMarks(ctx)
	switch {
	case err != nil:
		return m, err
	case m.Restored:
		return m, errRestored
	case m.Moved || m.top > m.Count:
		if err := j.ledger.DeclareRestored(ctx, m.Mark); err != nil {
			return m, err
		}
		return m, errRestored
	case m.top < m.stored:
		return m, errWrongStore
	}
	return m, nil
}

// raiseMark raises the mark in the ledger and then in the store, and returns
// the revision of the former.
func (j *Janitor) raiseMark(ctx context.Context, m marks) (int64, error) {
	raised, err := j.ledger.RaiseMark(ctx, m.Mark, max(m.Count, m.top)+1)
	if err != nil {
		return 0, err
	}
	if err := j.store.Put(ctx, markName(raised.Count), nil); err != nil {
		return 0, err
	}
	if err := j.ledger.ConfirmMark(ctx, raised); err != nil {
		return 0, err
	}
	for _, count := range m.inStore {
		if err := j.store.Delete(ctx, markName(count)); err != nil {
			return 0, err
		}
	}
	return raised.Rev, nil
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

// collect deletes the packs that no root reaches, and adds them to res.
//
// The order is the proof. A listed pack's upload was opened before the roots
// were read. If neither that upload nor any record holds the pack then, no
// commit can ever refer to it again.
func (j *Janitor) collect(ctx context.Context, res *api.CollectResponse) error {
	packs, err := j.list(ctx)
	if err != nil {
		return err
	}
	rev, err := j.safeRevision(ctx)
	if err != nil {
		return err
	}
	roots, err := j.ledger.ReadRoots(ctx, rev, nil)
	if err != nil {
		return fmt.Errorf("reading roots: %w", err)
	}
	res.StoredBytes = 0
	deletions, deleting := errgroup.WithContext(ctx)
	deletions.SetLimit(storeCalls)
	for id, info := range packs {
		if roots.Reach(id) || deleting.Err() != nil {
			res.StoredBytes += uint64(info.Size)
			delete(packs, id)
			continue
		}
		deletions.Go(func() error {
			if err := j.store.Delete(deleting, info.Name); err != nil {
				return err
			}
			atomic.AddUint64(&res.DeletedPacks, 1)
			atomic.AddUint64(&res.DeletedBytes, uint64(info.Size))
			return nil
		})
	}
	if err := deletions.Wait(); err != nil || len(packs) == 0 {
		return err
	}
	return j.removeGhosts(ctx, packs)
}

// removeGhosts deals with deleted packs that are still listed. After a storage
// fault Ceph can keep the index entry of an object that is gone, and deleting the
// object again leaves that entry alone. Writing it first does not.
func (j *Janitor) removeGhosts(ctx context.Context, deleted listing) error {
	packs, err := j.list(ctx)
	if err != nil {
		return err
	}
	for id, info := range packs {
		if _, ghost := deleted[id]; !ghost {
			continue
		}
		slog.Warn("janitor: a deleted pack is still listed", "pack", info.Name)
		if _, err = j.store.Get(ctx, info.Name, 0, 1); errors.Is(err, blob.ErrNotFound) {
			err = j.store.Put(ctx, info.Name, nil)
		}
		if err == nil {
			err = j.store.Delete(ctx, info.Name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (j *Janitor) collectInBackground(ctx context.Context) error {
	res := new(api.CollectResponse)
	if err := j.collect(ctx, res); err != nil {
		return err
	}
	stored, err := j.measure(ctx)
	if res.DeletedPacks > 0 {
		slog.Info("janitor: collected", "packs", res.DeletedPacks, "bytes", res.DeletedBytes, "stored", stored)
	}
	return err
}
