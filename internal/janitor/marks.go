package janitor

import (
	"context"
	"errors"
	"log/slog"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
)

var (
	errRestored = api.Errorf(api.Corrupt,
		"etcd was restored from a backup, so nothing is collected until `forkyard fsck` finds nothing missing")
	errHeld       = api.Errorf(api.Invalid, "collection is on hold until `forkyard gc --release`")
	errBackingUp  = api.Errorf(api.Invalid, "collection is locked until `forkyard backup` ends")
	errWrongStore = api.Errorf(api.Corrupt,
		"this is not the store that the cluster last used, so nothing is collected; correct it, or run `forkyard fsck` to accept a whole copy")
)

// readMarks declares any restore of etcd that they show.
func (j *Janitor) readMarks(ctx context.Context) (ledger.Marks, error) {
	m, err := j.ledger.Guard.CheckMarks(ctx, j.store)
	if err != nil && !errors.Is(err, ledger.ErrWrongStore) {
		return m, err
	}
	j.wrongStore.Store(m.WrongStore())
	j.start.locked.Store(m.ColdStart)
	j.markSeen.Store(m.Stored > 0 && !m.WrongStore() && !m.Unclaimed())
	j.storeInUse.Store(m.Unclaimed() && !m.WrongStore() && !j.config.OwnsStore)
	if j.config.OwnsStore {
		j.ledger.TakeOver(m.StoreMark)
	}
	return m, nil
}

// checkMark fails unless the ledger and the store belong together.
func (j *Janitor) checkMark(ctx context.Context) (ledger.Marks, error) {
	m, err := j.readMarks(ctx)
	switch {
	case err != nil:
		return m, err
	case m.Restored:
		return m, errRestored
	case m.WrongStore():
		return m, errWrongStore
	}
	return m, nil
}

// markStore returns a later mark than m.
func (j *Janitor) markStore(ctx context.Context, m ledger.Marks) (ledger.Marks, error) {
	if err := j.judgeStart(ctx); err != nil {
		return m, err
	}
	m, err := j.ledger.Guard.MarkStore(ctx, j.store, m)
	if err == nil {
		j.start.ownMark.Store(m.Rev)
		j.storeInUse.Store(false)
	} else if errors.Is(err, ledger.ErrWrongStore) {
		err = errWrongStore
	}
	return m, err
}

// raiseMark is markStore, and also deletes what that makes needless, unless a copier may have listed it.
func (j *Janitor) raiseMark(ctx context.Context, m ledger.Marks) (ledger.Marks, error) {
	raised, err := j.markStore(ctx, m)
	if err != nil || m.Held {
		return raised, err
	}
	// Each host leaves a witness, so there may be a thousand.
	needless := j.ledger.Guard.NeedlessWitnesses(m)
	for _, name := range m.Names {
		if ledger.IsSuperseded(name) {
			needless = append(needless, name)
		}
	}
	return raised, blob.DeleteAll(ctx, j.store, needless)
}

// safeRevision returns a revision from after the call began, such that a restore
// of etcd to any earlier one will be noticed. If the store is too full for the mark, it returns the revision with that error.
func (j *Janitor) safeRevision(ctx context.Context) (int64, error) {
	if err := j.checkNoColdStart(ctx); err != nil {
		return 0, err
	}
	m, err := j.checkMark(ctx)
	if err != nil {
		return 0, err
	}
	raised, err := j.raiseMark(ctx, m)
	if err != nil && !blob.IsFull(err) {
		return 0, err
	}
	// What is garbage at a revision from before a hold is so in any backup that is made under it.
	switch now, err := j.ledger.Guard.GetStoreMark(ctx); {
	case err != nil:
		return 0, err
	case now.Era() != m.Era():
		return 0, errRestored
	case now.Held:
		return 0, errHeld
	}
	if err := j.checkNoBackup(ctx); err != nil {
		return 0, err
	}
	return raised.Rev, err
}

// markOnDemand gives a new cluster its first mark, and a role that has started the one by which it tells the store from a copy.
func (j *Janitor) markOnDemand(ctx context.Context) error {
	if m, err := j.ledger.Guard.GetStoreMark(ctx); err != nil || m.Stored > 0 && !m.Wanted && !m.Unclaimed() || m.Unclaimed() && j.storeInUse.Load() {
		return err
	}
	m, err := j.readMarks(ctx)
	if err == nil && !m.WrongStore() {
		_, err = j.markStore(ctx, m)
	}
	return err
}

// checkWritable comes before a compaction or a purge.
func (j *Janitor) checkWritable(ctx context.Context) error {
	if err := j.checkNoColdStart(ctx); err != nil {
		return err
	}
	m, err := j.checkMark(ctx)
	if err == nil && m.Held {
		err = errHeld
	} else if err == nil && m.Stored == 0 {
		_, err = j.raiseMark(ctx, m)
	}
	if err == nil {
		err = j.checkNoBackup(ctx)
	}
	if err != nil {
		return err
	}
	if err = j.ledger.Guard.ProveStore(ctx, j.store); errors.Is(err, ledger.ErrUnmarked) {
		_, err = j.safeRevision(ctx)
	}
	return err
}

func (j *Janitor) objectToClaim(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, blob.ProbeTimeout)
	defer cancel()
	claimed, err := j.ledger.ObjectToClaim(ctx, j.store)
	if claimed {
		slog.Warn("janitor: a copy or a restored backup of etcd has claimed this cluster's store; give it a copy", "err", err)
	}
	return nil // the probes report an outage
}

func (j *Janitor) checkNoBackup(ctx context.Context) error {
	running, err := j.ledger.BackupIsRunning(ctx)
	if running {
		return errBackingUp
	}
	return err
}
