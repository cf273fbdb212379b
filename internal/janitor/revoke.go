package janitor

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/store/blob"
)

// A lastTerm is that of a member that has been seen dead, at one beat.
type lastTerm struct {
	// began is no earlier than the term did. It is nil while the member can still extend it.
	began atomic.Pointer[time.Time]
	// unextended says that the store has no extension for it, so that it began with the renewal that wrote that beat.
	unextended atomic.Bool
	// earlier may be nil. It is began from before a gap between looks, and counts once absent says that the gap hides no return.
	earlier *time.Time
	absent  atomic.Bool
	tries   int
}

// hidesRestore reports whether a gap between looks is long enough for a restore, after which etcd may have forgotten later renewals.
func hidesRestore(gap time.Duration) bool { return gap >= ledger.ShortTerm }

// afterGap returns what is still known after such a gap, which takes a new revocation. seen is from before it.
func (term *lastTerm) afterGap(s ledger.Status, seen firstRead) *lastTerm {
	if term == nil || !s.Suspected || !s.Extends() { // it cannot have renewed, or that term is over
		return term
	}
	if s.Level < level.Five { // it does not tell the store of its return
		return new(lastTerm)
	}
	return &lastTerm{earlier: cmp.Or(term.earlier, term.since(seen))}
}

// since returns a time from which the term can be counted, if one is known yet.
func (term *lastTerm) since(seen firstRead) *time.Time {
	switch {
	case term.absent.Load():
		return term.earlier
	case term.unextended.Load():
		return &seen.at
	}
	return term.began.Load()
}

// A firstRead is when a member's beat was first read, in an unbroken run of looks. Its renewal was sent before that.
type firstRead struct {
	beat int64
	at   time.Time
}

// note takes a look that has come gap after the last.
func (s *firstRead) note(beat int64, now time.Time, gap time.Duration) {
	if beat != s.beat || hidesRestore(gap) || s.at.IsZero() {
		*s = firstRead{beat, now}
	}
}

const (
	// revokeEvery is how many looks pass between tries at a revocation, once as many have been made.
	revokeEvery   = 8
	revokeTimeout = time.Minute
)

// left returns how long it is until s may be fenced, or how soon to ask again. s was read before now.
func (term *lastTerm) left(s ledger.Status, seen firstRead, now time.Time) time.Duration {
	if !s.Extends() {
		term.began.CompareAndSwap(nil, &now)
	}
	if began := term.since(seen); began != nil {
		return ledger.FenceDelay(s.Term) - now.Sub(*began)
	}
	return failoverInterval
}

// revocation leaves a short term to be counted from the revocation, as hosts of 0.2.0 keep no proof of an extension.
func (term *lastTerm) revocation(s ledger.Status) ledger.Revocation {
	r := ledger.Revocation{ID: s.ID, Revoked: func() { term.began.CompareAndSwap(nil, new(time.Now())) }}
	if s.Suspected && s.Term > ledger.ShortTerm {
		r.Unextended = func() { term.unextended.Store(true) }
	}
	if term.earlier != nil {
		r.Beat, r.Absent = s.Beat, func() { term.absent.Store(true) }
	}
	return r
}

// revokeAll begins a try at those that can still extend their terms. Tries overlap, and each writes a name
// of its own, so one soon misses a storage node that is silent.
func (f *failover) revokeAll(ctx context.Context, list []ledger.Status) {
	var revocations []ledger.Revocation
	for _, s := range list {
		if term := f.watched[s.ID].last; term != nil && term.began.Load() == nil {
			if term.tries++; term.tries < revokeEvery || term.tries%revokeEvery == 0 {
				revocations = append(revocations, term.revocation(s))
			}
		}
	}
	if len(revocations) == 0 {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, revokeTimeout)
		defer cancel()
		if err := f.revoke(ctx, revocations); err != nil {
			slog.Warn("janitor: no host can be fenced until its lease is revoked in the store", "err", err)
		}
	}()
}

// A revoker is ledger.Revoke on the store in which hosts enrol.
type revoker func(context.Context, []ledger.Revocation) error

func (j *Janitor) revoke(ctx context.Context, revocations []ledger.Revocation) error {
	if !j.markSeen.Load() {
		switch m, err := j.readMarks(ctx); {
		case err != nil:
			return err
		case m.Stored == 0: // no host enrols before the store has a mark
			for _, r := range revocations {
				r.Revoked()
			}
			return nil
		case m.Unclaimed() && m.WrongStore() && m.Top > 0:
			// The store was put back with etcd, or else is only a copy. That will do for those that the restore has marked dead, as no
			// host starts anything before it has revoked them in the right one. One that is only suspected has joined since.
			revocations = slices.DeleteFunc(revocations, func(r ledger.Revocation) bool {
				s, known := j.members.Get(r.ID)
				return !known || s.Beat != 0 || r.Unextended != nil
			})
		case m.WrongStore():
			return errWrongStore
		}
	}
	return ledger.Revoke(ctx, j.store, revocations)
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
