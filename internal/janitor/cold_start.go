package janitor

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

var (
	errColdStart = api.Errorf(api.Invalid, "nothing is collected, because every host and janitor was stopped at once, and a restore test would look the same; "+
		"run `forkyard fsck --take-over`, unless this is such a test on the real store")
	errOriginalRuns = api.Errorf(api.Invalid, "%v", ledger.ErrOriginalRuns)
)

// start is what a janitor knows of how its cluster has started (ledger/cold_start.go).
type start struct {
	// judging is a lock that a caller can give up waiting for.
	judging chan struct{}
	// judged is cleared when the janitor loses its registration, as etcd may have been replaced.
	judged atomic.Bool
	// ownMark is the revision of the last mark that it has made. An etcd whose last mark is that one is no copy from elsewhere.
	ownMark atomic.Int64
	// locked and objected are as it last found them.
	locked, objected atomic.Bool
}

func (j *Janitor) hasJudgedStart() bool { return j.config.OwnsStore || j.start.judged.Load() }

// judgeStart must succeed before the janitor puts a mark in the store or deletes from it.
func (j *Janitor) judgeStart(ctx context.Context) error {
	if j.hasJudgedStart() {
		return nil
	}
	select {
	case j.start.judging <- struct{}{}:
		defer func() { <-j.start.judging }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if j.hasJudgedStart() {
		return nil
	}
	m, err := j.readMarks(ctx)
	switch self := j.self.Load(); {
	case err != nil:
		return err
	case m.WrongStore():
		return errWrongStore
	case m.Rev == j.start.ownMark.Load():
	case self == nil:
		return api.Errorf(api.Unavailable, "the janitor has not registered yet")
	default:
		err = j.ledger.JudgeStart(ctx, j.store, self.ID, m.StoreMark)
	}
	j.start.objected.Store(errors.Is(err, ledger.ErrOriginalRuns))
	if j.start.objected.Load() {
		return errOriginalRuns
	}
	if err != nil {
		return err
	}
	j.storeUnchecked.Store(false) // so that it vouches for a janitor that starts next
	j.start.judged.Store(true)
	return nil
}

// checkNoColdStart comes before a collection, a compaction or a purge.
func (j *Janitor) checkNoColdStart(ctx context.Context) error {
	if err := j.judgeStart(ctx); err != nil {
		return err
	}
	m, err := j.ledger.Guard.GetStoreMark(ctx)
	if err != nil {
		return err
	}
	j.start.locked.Store(m.ColdStart)
	if m.ColdStart && !m.Restored { // a restore locks collection too, and has its own remedy
		return errColdStart
	}
	return nil
}

// endColdStart is the take-over's part. It waits for the judgement, which would otherwise lock collection again.
func (j *Janitor) endColdStart(ctx context.Context) error {
	if err := j.judgeStart(ctx); err != nil && !errors.Is(err, errWrongStore) {
		return err
	}
	if err := j.ledger.EndColdStart(ctx); err != nil {
		return err
	}
	j.start.locked.Store(false)
	return nil
}

// problem is nil unless the start needs the operator.
func (s *start) problem() error {
	switch {
	case s.objected.Load():
		return errOriginalRuns
	case s.locked.Load():
		return errColdStart
	}
	return nil
}
