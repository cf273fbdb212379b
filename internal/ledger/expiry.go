package ledger

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// An expiry cannot be undone, so it needs evidence that the owner has let the life run out (journal/expiry.md, test/model/expiry.pml):
//   - A renewal is one write by a gateway, which waits for no host and no store. A life counts only while some gateway can write.
//   - A sandbox that is running ends only once its host agrees, which does not count the time for which it kept the owner waiting.
//   - One that is not running has no such witness. It lapses, and is removed a day later unless it is renewed or resumed.
//   - One that is held, or in a run whose lease has lapsed, has no owner who could renew it. It lapses again for as long as that lasts.

// LapsedLife is for how long a sandbox that is not running outlives its time to live.
const LapsedLife = 24 * time.Hour

// Expire applies the rules above to sandboxes. It gives those that are running
// and overdue to judge, a page at a time, and destroys those that it returns unless they have been renewed meanwhile.
// A record that cannot be changed is reported, and holds up no other.
func (l *Ledger) Expire(ctx context.Context, clock Clock, judge func([]*Sandbox) []*Sandbox) error {
	now := clock.Now()
	return l.conn.sweep(ctx, due(sandboxExpiryPrefix, now), func(pairs []kv.Pair) error {
		records, err := l.GetSandboxes(ctx, idsUnder(suffixes(pairs, sandboxExpiryPrefix, timeLen)))
		if err != nil {
			return err
		}
		page := revisions(pairs)
		overdue := func(s *Sandbox) bool {
			switch {
			case s == nil || s.Destroyed || !s.mortal():
				return false
			case s.group != nil:
				s.renewedRev = cmp.Or(s.lifeRev, s.Rev)
			default:
				s.renewedRev = page[sandboxExpiryPrefix+timeKey(s.Expires)+s.ID]
			}
			return isOver(clock, s.renewedRev, s.life(), s.Expires)
		}
		var running, ended, lapsing []*Sandbox
		for _, s := range records {
			switch {
			case !overdue(s):
			case !s.Paused() && s.Failed == nil && !clock.IsFenced(string(s.Incarnation)):
				running = append(running, s)
			case s.Spec.GetPauseOnExpiry(): // it is as good as paused
			case s.lapsed:
				ended = append(ended, s)
			default:
				lapsing = append(lapsing, s)
			}
		}
		if len(running) > 0 {
			ended = append(ended, judge(running)...)
		}
		kept, err := destroyUnlessKept(ctx, l, clock, ended)
		var lapses []Commit
		for _, s := range slices.Concat(lapsing, kept) {
			s.Expires, s.lapsed, s.Starting = now.Add(LapsedLife), true, false
			lapses = append(lapses, Commit{Put: []Record{s}})
		}
		return errors.Join(err, unlessConflict(slices.DeleteFunc(l.CommitEach(ctx, lapses), func(err error) bool {
			return errors.Is(err, ErrFull) // it stays as it is until there is room
		})))
	})
}

// destroyUnlessKept returns those of records that are held, or in a lapsed run, and destroys the others.
func destroyUnlessKept(ctx context.Context, l *Ledger, clock Clock, records []*Sandbox) (kept []*Sandbox, err error) {
	lapsed, err := lapsedRuns(ctx, l, clock, records)
	if err != nil {
		return nil, err
	}
	orders, err := Holds{l}.Read(ctx, records)
	if err != nil {
		return nil, err
	}
	var doomed []*Sandbox
	for _, s := range records {
		if lapsed[s.Labels[api.LabelRun]] || orders.Held(s) {
			kept = append(kept, s)
		} else {
			doomed = append(doomed, s)
		}
	}
	return kept, l.destroyUnchanged(ctx, doomed, orders)
}

// ExpireSnapshots deletes those whose time is up.
func (l *Ledger) ExpireSnapshots(ctx context.Context, clock Clock) error {
	return l.conn.sweep(ctx, due(snapshotExpiryPrefix, clock.Now()).Keys(), func(pairs []kv.Pair) error {
		records, err := getAll(ctx, l, snapshotPrefix, suffixes(pairs, snapshotExpiryPrefix, timeLen), decodeSnapshot)
		if err != nil {
			return err
		}
		var commits []Commit
		page := revisions(pairs)
		for _, s := range records {
			if isOver(clock, page[snapshotExpiryPrefix+timeKey(s.Expires)+s.ID], s.Expires.Sub(s.Created), s.Expires) {
				commits = append(commits, Commit{Delete: []Record{s}})
			}
		}
		return unlessConflict(l.CommitEach(ctx, commits))
	})
}

// isOver is given the revision of an index entry, which is written only when the end changes. One that is not on the page has just been.
func isOver(clock Clock, rev int64, life time.Duration, end time.Time) bool {
	return rev != 0 && !end.IsZero() && clock.Over(rev, life, end)
}

// Life returns the revision at which the life began that Expire has given to its judge, and its length.
func (s *Sandbox) Life() (rev int64, length time.Duration) { return s.renewedRev, s.life() }

// destroyUnchanged passes over a sandbox that has been written since it was read, or held since orders was. It is judged again in the next round.
func (l *Ledger) destroyUnchanged(ctx context.Context, records []*Sandbox, orders Orders) error {
	ids, revs := make([]string, len(records)), map[string]int64{}
	for i, s := range records {
		ids[i], revs[s.ID] = s.ID, s.Rev
	}
	_, err := destroyUnlessHeldSince(ctx, l, orders, ids, func(s *Sandbox) bool { return s.Rev == revs[s.ID] })
	return err
}

// Each renewal spoils whatever its sandbox's host is about to commit. So that many cannot keep a save from ever landing,
// the host writes its entry in the index of owners again. While that is newer than the record, renewals give way.
const longestGivingWay = 2 * time.Second

// Insist asks the renewals of one of inc's sandboxes to wait for its next commit.
func (l *Ledger) Insist(ctx context.Context, inc *Incarnation, id string) error {
	key := ownerPrefix + string(inc.ID) + id
	_, err := l.conn.retry(ctx, kv.Txn{If: []kv.Cmp{kv.Exists(key)}, Then: []kv.Op{kv.Put(key, nil)}})
	return err
}

// GiveWay waits a little if s's host has insisted. It fails with a *ConflictError once the record has changed.
func (l *Ledger) GiveWay(ctx context.Context, s *Sandbox) error {
	// A member has not been renewed alone, or it would have left its group.
	for began := time.Now(); !s.Paused() && s.group == nil && time.Since(began) < longestGivingWay; {
		res, err := l.conn.read(ctx, kv.Get(s.key()).Keys(), kv.Get(ownerPrefix+string(s.Incarnation)+s.ID).Keys())
		switch {
		case err != nil:
			return err
		case res.Replies[0].One().Rev != s.Rev:
			return &ConflictError{s}
		case res.Replies[1].One().Rev <= s.Rev:
			return nil
		}
		if err := sleep(ctx, longestGivingWay/40); err != nil {
			return err
		}
	}
	return nil
}
