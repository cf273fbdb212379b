package janitor

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// A lastTerm is that of a member that has been seen dead, at one beat.
type lastTerm struct {
	// began is no earlier than the term did. It is nil while the member can still extend it.
	began atomic.Pointer[time.Time]
	tries int
}

const (
	// revokeEvery is how many looks pass between tries at a revocation, once as many have been made.
	revokeEvery   = 8
	revokeTimeout = time.Minute
)

// left returns how long it is until s may be fenced, or how soon to ask again. s was read before now.
func (term *lastTerm) left(s ledger.Status, now time.Time) time.Duration {
	if !s.Extends() {
		term.began.CompareAndSwap(nil, &now)
	}
	if began := term.began.Load(); began != nil {
		return ledger.FenceDelay(s.Term) - now.Sub(*began)
	}
	return failoverInterval
}

// revokeAll begins a try at those that can still extend their terms. Tries overlap, and each writes a name
// of its own, so one soon misses a storage node that is silent.
func (f *failover) revokeAll(ctx context.Context) {
	terms := map[ledger.IncarnationID]*lastTerm{}
	for id, w := range f.watched {
		if term := w.last; term != nil && term.began.Load() == nil {
			if term.tries++; term.tries < revokeEvery || term.tries%revokeEvery == 0 {
				terms[id] = term
			}
		}
	}
	if len(terms) == 0 {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, revokeTimeout)
		defer cancel()
		err := f.revoke(ctx, slices.Collect(maps.Keys(terms)), func(id ledger.IncarnationID) { terms[id].began.CompareAndSwap(nil, new(time.Now())) })
		if err != nil {
			slog.Warn("janitor: no host can be fenced until its term is revoked in the store", "err", err)
		}
	}()
}

// A revoker is ledger.Revoke on the store in which hosts enrol.
type revoker func(ctx context.Context, ids []ledger.IncarnationID, revoked func(ledger.IncarnationID)) error

func (j *Janitor) revoke(ctx context.Context, ids []ledger.IncarnationID, revoked func(ledger.IncarnationID)) error {
	if !j.markSeen.Load() {
		switch m, err := j.readMarks(ctx); {
		case err != nil:
			return err
		case m.Stored == 0: // no host enrols before the store has a mark
			for _, id := range ids {
				revoked(id)
			}
			return nil
		case m.Unclaimed() && m.WrongStore() && m.Top > 0:
			// The store was put back with etcd, or else is only a copy. That will do for those that the restore has marked dead, as no
			// host starts anything before it has revoked them in the right one. One that is only suspected has joined since.
			ids = slices.DeleteFunc(ids, func(id ledger.IncarnationID) bool {
				s, known := j.members.Get(id)
				return !known || s.Beat != 0
			})
		case m.WrongStore():
			return errWrongStore
		}
	}
	return ledger.Revoke(ctx, j.store, ids, revoked)
}

// sweepTerms returns a task that removes from the store what hosts that have gone have left of their terms, and any role of its comparisons.
func (j *Janitor) sweepTerms() func(context.Context) error {
	sweeper := &ledger.TermSweeper{Ledger: j.ledger, Store: j.store}
	return func(ctx context.Context) error {
		if !j.markSeen.Load() || !j.hasJudgedStart() {
			return nil
		}
		return errors.Join(sweeper.Sweep(ctx), blob.SweepComparisons(ctx, j.store))
	}
}
