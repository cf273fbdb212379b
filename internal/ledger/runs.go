package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A Run is a trainer's lease on the sandboxes and snapshots that have its label. Removing them cannot be undone, so a janitor
// first marks the run as ending, if it is unchanged. From then on it cannot be renewed until all of it is gone.
type Run struct {
	Name   string
	Rev    int64
	record *recordpb.Run
}

func runKey(name string) string { return runPrefix + DeriveID("run", name) }

// Labels are those of all that belongs to it.
func (r Run) Labels() map[string]string { return map[string]string{api.LabelRun: r.Name} }

// Lapsed reports whether its sandboxes are to be paused.
func (r Run) Lapsed(clock Clock) bool { return r.outlasts(clock, r.record.LeaseNs) }

// Over reports whether it is to be removed.
func (r Run) Over(clock Clock) bool {
	return r.record.Ending || r.outlasts(clock, r.record.LeaseNs+r.record.KeepNs)
}

func (r Run) outlasts(clock Clock, ns int64) bool {
	return clock.Over(r.Rev, time.Duration(ns), decodeTime(r.record.Renewed).Add(time.Duration(ns)))
}

func decodeRun(p kv.Pair) (Run, error) {
	record := new(recordpb.Run)
	err := unmarshal(p, record)
	return Run{record.Name, p.Rev, record}, err
}

// Runs lists them all.
func (l *Ledger) Runs(ctx context.Context) ([]Run, error) {
	reply, err := l.conn.readOne(ctx, kv.Prefix(runPrefix))
	if err != nil {
		return nil, err
	}
	return decodeAll(reply.Pairs, decodeRun)
}

// Running returns the ids of r's sandboxes that are on hosts, or none if r has been renewed by the end of the listing.
func (r Run) Running(ctx context.Context, l *Ledger) (map[IncarnationID][]string, error) {
	running := map[IncarnationID][]string{}
	for page := ""; ; {
		records, next, err := l.ListSandboxes(ctx, r.Labels(), page, MaxPage)
		if err != nil {
			return nil, err
		}
		for _, s := range records {
			if !s.Paused() && s.Failed == nil {
				running[s.Incarnation] = append(running[s.Incarnation], s.ID)
			}
		}
		if page = next; page == "" {
			break
		}
	}
	if now, err := l.conn.readOne(ctx, kv.Get(runKey(r.Name)).Keys()); err != nil || now.One().Rev != r.Rev {
		return nil, err
	}
	return running, nil
}

// lapsedRuns returns the names of those of records' runs whose leases may be over. A clock takes a moment to be sure of that.
func lapsedRuns(ctx context.Context, l *Ledger, clock Clock, records []*Sandbox) (map[string]bool, error) {
	var names []string
	for _, s := range records {
		if name := s.Labels[api.LabelRun]; name != "" {
			names = append(names, suffix(runKey(name), runPrefix, 0))
		}
	}
	runs, err := getAll(ctx, l, runPrefix, slices.Compact(slices.Sorted(slices.Values(names))), decodeRun)
	lapsed := map[string]bool{}
	for _, r := range runs {
		lapsed[r.Name] = r.record.LeaseNs == 0 || !clock.Now().Before(decodeTime(r.record.Renewed).Add(time.Duration(r.record.LeaseNs)))
	}
	return lapsed, err
}

// RenewRun begins or renews a caller's lease. The run lasts as long as any of its trainers has asked, so a caller can shorten only
// its own part: last, the answer to its renewal before, says what is the others', unless the run has been written since. once is as in Commit.
func (l *Ledger) RenewRun(ctx context.Context, name string, lease, keep time.Duration, last *api.Renewal, once string) (*api.Renewal, error) {
	var renewal *api.Renewal
	err := l.setRun(ctx, name, func(was Run, ch *change) *recordpb.Run {
		now := decodeTime(encodeTime(time.Now()))
		renewal = &api.Renewal{At: timestamppb.New(now)}
		switch renewed := decodeTime(was.record.Renewed); {
		case was.Rev == 0:
		case last != nil && last.At.AsTime().Equal(renewed):
			renewal.OthersLapse, renewal.OthersEnd = last.OthersLapse, last.OthersEnd
		default:
			if renewed.After(now) { // by another gateway's clock
				renewed = now
			}
			lapse := renewed.Add(time.Duration(was.record.LeaseNs))
			if takesOver := last == nil && lease > 0 && lapse.Before(now); !takesOver {
				renewal.OthersLapse, renewal.OthersEnd = timestamppb.New(lapse), timestamppb.New(lapse.Add(time.Duration(was.record.KeepNs)))
			}
		}
		left := func(until *timestamppb.Timestamp, most int64) time.Duration {
			return min(until.AsTime().Sub(now), time.Duration(most))
		}
		lapse := max(lease, left(renewal.OthersLapse, was.record.LeaseNs))
		if last == nil && lease == 0 { // it may be the only trainer, and any other loses nothing by a lapse
			lapse = 0
		}
		end := max(lease+keep, lapse, left(renewal.OthersEnd, was.record.LeaseNs+was.record.KeepNs))
		ch.spend(once, &api.Answer{Renewal: renewal})
		return &recordpb.Run{Name: name, Renewed: encodeTime(now), LeaseNs: int64(lapse), KeepNs: int64(end - lapse)}
	})
	return renewal, err
}

// ForgetRun ends a lease, and removes nothing else.
func (l *Ledger) ForgetRun(ctx context.Context, name, once string) error {
	return l.setRun(ctx, name, func(_ Run, ch *change) *recordpb.Run {
		ch.spend(once, nil)
		return nil
	})
}

// setRun replaces a run with what edit returns, in the change that edit is given.
func (l *Ledger) setRun(ctx context.Context, name string, edit func(was Run, ch *change) *recordpb.Run) error {
	for {
		reply, err := l.conn.readOne(ctx, kv.Get(runKey(name)))
		if err != nil {
			return err
		}
		was, err := decodeRun(reply.One())
		ch := new(change)
		next := edit(was, ch)
		switch {
		case err != nil:
		case was.record.Ending:
			err = fmt.Errorf("%w: the lease of run %q has expired, and the run is being removed", ErrUnavailable, name)
		case was.Rev == 0 && next != nil:
			err = l.Space.CheckSpace()
		}
		if err == nil {
			_, err = l.conn.apply(ctx, ch.swapRun(name, was.Rev, next))
		}
		if !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

// swapRun deletes the run if next is nil.
func (c *change) swapRun(name string, rev int64, next *recordpb.Run) *change {
	if c.require(kv.Unchanged(runKey(name), rev), ErrConflict); next == nil {
		c.delete(runKey(name))
	} else {
		c.put(runKey(name), mustMarshal(next))
	}
	return c
}

// RemoveRun destroys a run's sandboxes, deletes its snapshots and forgets it. It fails with ErrConflict if the run has changed.
// Each page is listed before the run is marked anew, so one who stalls never touches a later run of the same name.
func (l *Ledger) RemoveRun(ctx context.Context, r Run) error {
	for {
		sandboxes, _, err := l.ListSandboxes(ctx, r.Labels(), "", MaxPage)
		if err != nil {
			return err
		}
		snapshots, _, err := l.ListSnapshots(ctx, r.Labels(), "", sweepPage)
		if err != nil {
			return err
		}
		if len(sandboxes)+len(snapshots) == 0 {
			_, err = l.conn.apply(ctx, new(change).swapRun(r.Name, r.Rev, nil))
			return err
		}
		if r.Rev, err = l.conn.apply(ctx, new(change).swapRun(r.Name, r.Rev, &recordpb.Run{Name: r.Name, Ending: true})); err != nil {
			return err
		}
		if err := errors.Join(l.destroyUnchanged(ctx, sandboxes, Orders{}), unlessConflict(l.deleteSnapshots(ctx, snapshots))); err != nil {
			return err
		}
	}
}

// DeleteSnapshots deletes a page of those that have the labels, and reports whether some may be left.
// Only the try that spends once deletes anything, and it has listed its page before.
func (l *Ledger) DeleteSnapshots(ctx context.Context, labels map[string]string, once string) (more bool, err error) {
	records, next, err := l.ListSnapshots(ctx, labels, "", sweepPage)
	if len(records) > 0 {
		ctx = WithWork(ctx)
	}
	if err == nil {
		err = l.Keys.Spend(ctx, once, nil)
	}
	if errors.Is(err, ErrRepeated) {
		records, _, err = l.ListSnapshots(ctx, labels, "", 1)
		return len(records) > 0, err
	}
	if err != nil {
		return false, err
	}
	errs := l.deleteSnapshots(ctx, records)
	return next != "" || errors.Join(errs...) != nil, unlessConflict(errs)
}

func (l *Ledger) deleteSnapshots(ctx context.Context, records []*Snapshot) []error {
	commits := make([]Commit, len(records))
	for i, s := range records {
		commits[i].Delete = []Record{s}
	}
	return l.CommitEach(ctx, commits)
}
