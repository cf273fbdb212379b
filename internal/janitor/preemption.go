package janitor

import (
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
)

// A preemption needs all of the store, and would undo what a compaction does for its sandboxes. So compaction keeps out of its way.
// So does collection, which lists the whole bucket, and makes a mark that every host must read before its next save.
const (
	// watchedPaused is how many paused sandboxes stand for all.
	watchedPaused = 32
	// leastPreemption is how many sandboxes, lately paused, make a preemption.
	leastPreemption = 2000
	// One is under way while hosts are pausing or resuming leastMoving sandboxes, and one in movingShare of all.
	leastMoving, movingShare = 64, 20
)

func isPreempting(members []ledger.Status) bool {
	var moving, live uint32
	for _, s := range members {
		if s.State == ledger.Live {
			moving, live = moving+s.Load.GetMoving(), live+s.Load.GetResident()+s.Load.GetParked()
		}
	}
	return moving >= max(leastMoving, live/movingShare)
}

// giveWay waits while a preemption is under way, unless the store has a capacity, and may need the room for it.
// Work that began compactInterval ago waits no more, so it is also done in a cluster that always pauses.
func (j *Janitor) giveWay(ctx context.Context, began time.Time) {
	for ctx.Err() == nil && !j.capped.Load() && time.Since(began) < compactInterval && isPreempting(j.members.List()) {
		select {
		case <-time.After(ledger.RenewInterval):
		case <-ctx.Done():
		}
	}
}

// settled leaves out a preemption that is still under way or has just ended, and pins its packs.
func settled(records []ledger.Record, roots *ledger.Roots) []ledger.Record {
	fresh := func(r ledger.Record) bool {
		s, ok := r.(*ledger.Sandbox)
		return ok && time.Since(s.Saved.GetAt().AsTime()) < compactInterval
	}
	rest := slices.DeleteFunc(slices.Clone(records), fresh)
	if len(records)-len(rest) < leastPreemption {
		return records
	}
	for _, r := range records {
		if fresh(r) {
			pin(r, roots)
		}
	}
	return rest
}

var errOvertaken = errors.New("the paused sandboxes have moved on")

// samplePaused picks paused sandboxes evenly, if they are most of the work.
func samplePaused(records []ledger.Record) (ids []string) {
	paused := records[sort.Search(len(records), func(i int) bool { return kind(records[i]) == kind(&ledger.Sandbox{}) }):]
	if len(paused) < max(watchedPaused, len(records)/2) {
		return nil
	}
	for i := range watchedPaused {
		ids = append(ids, paused[i*len(paused)/watchedPaused].(*ledger.Sandbox).ID)
	}
	return ids
}

// watchPaused stops a compaction once a preemption is ending. Its swaps would
// all be refused, and the resumes need the store.
func (j *Janitor) watchPaused(ctx context.Context, ids []string, stop context.CancelCauseFunc) {
	for len(ids) > 0 {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		now, err := j.ledger.GetSandboxes(ctx, ids)
		if still := slices.DeleteFunc(now, func(s *ledger.Sandbox) bool { return s == nil || !s.Paused() }); err == nil && len(still) < len(ids)*3/4 {
			stop(errOvertaken)
		}
	}
}
