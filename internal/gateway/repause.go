package gateway

import (
	"context"
	"errors"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// A pause writes to the sandboxes that are paused already: its key, its hold, and that a client has now asked. Every rank of a job
// may do that to the same records, and of those that try together all but one would have to try again. So they take turns,
// for a part at a time, which also leaves room in the ledger's queue for other callers' writes.
type repauses struct {
	ledger *ledger.Ledger
	// turns has one for all large parts, and then those that small ones share by family.
	turns []chan struct{}
}

func newRepauses(records *ledger.Ledger) *repauses {
	r := &repauses{ledger: records}
	for range 1 + hostBatch {
		r.turns = append(r.turns, make(chan struct{}, 1))
	}
	return r
}

func (r *repauses) write(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox, report report) {
	for part := range slices.Chunk(records, firstWave) {
		report(r.writeInTurn(ctx, req, slices.Clone(part))...)
		clear(part)
	}
}

func (r *repauses) writeInTurn(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox) (outcomes []*api.Outcome) {
	turn, stale := r.turns[0], false
	if len(records) <= hostBatch {
		turn = r.turns[1+crc32.ChecksumIEEE([]byte(ledger.Family(records[0].ID)))%hostBatch]
	}
	select {
	case turn <- struct{}{}:
	default:
		select {
		case turn <- struct{}{}:
			stale = true
		case <-ctx.Done():
			return allFailed(idsOf(records), ctx.Err())
		}
	}
	defer func() { <-turn }()
	for round := 0; round < maxRounds && len(records) > 0; round++ {
		var decided []*api.Outcome
		if stale {
			records, decided = r.reread(ctx, req, records)
			outcomes = append(outcomes, decided...)
		}
		records, decided = r.commit(ctx, req, records)
		outcomes, stale = append(outcomes, decided...), true
	}
	return append(outcomes, allFailed(idsOf(records), errKeepsChanging)...)
}

var errKeepsChanging = api.Errorf(api.Moved, "it keeps changing")

// reread leaves to another round of the batch those records for which more has changed than other pauses do.
func (r *repauses) reread(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox) (fresh []*ledger.Sandbox, others []*api.Outcome) {
	now, err := r.ledger.GetSandboxes(ctx, idsOf(records))
	if err != nil {
		return nil, allFailed(idsOf(records), err)
	}
	for i, s := range now {
		if was := records[i]; s != nil && needsRepause(s, req) && s.Epoch == was.Epoch && maps.Equal(s.Labels, was.Labels) && s.Declines(pausing, req.Key, nil) == nil {
			fresh = append(fresh, s)
		} else {
			others = append(others, failed(was.ID, errKeepsChanging))
		}
	}
	return fresh, others
}

// needsRepause is false if this key has paused it before: whatever has happened since then stands.
func needsRepause(s *ledger.Sandbox, req *api.BatchRequest) bool {
	return s.Paused() && !s.PausedBy(req.Key)
}

func (r *repauses) commit(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox) (changed []*ledger.Sandbox, outcomes []*api.Outcome) {
	commits, onlyKey := make([]ledger.Commit, len(records)), make([]bool, len(records))
	for i, record := range records {
		onlyKey[i] = !record.Displaced && (record.OnHold || !req.Hold)
		if record.Displaced {
			record.AskedAt = time.Now()
		}
		record.OnHold, record.Displaced = record.OnHold || req.Hold, false
		record.NoteIdleCall(req.Key)
		commits[i] = ledger.Commit{Put: []ledger.Record{record}}
	}
	for i, err := range r.ledger.CommitEach(ctx, commits) {
		record := records[i]
		if errors.Is(err, ledger.ErrConflict) {
			changed = append(changed, record)
			continue
		}
		if errors.Is(err, ledger.ErrFull) && onlyKey[i] {
			err = nil
		} else if errors.Is(err, ledger.ErrFull) { // its caller asks again
			err = api.Errorf(api.Unavailable, "%v", err)
		}
		outcomes = append(outcomes, &api.Outcome{Id: record.ID, Generation: record.Generation, Revision: record.Rev, Failure: ledger.FailureOf(err)})
	}
	return changed, outcomes
}
