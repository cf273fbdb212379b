package gateway

import (
	"context"
	"slices"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// These keep a late try of a batch from doing what its answer has said was not done (rule 14).

// stillSelected is for records that were read again. It reports those that have left the selection as gone.
func (b *batch) stillSelected(ctx context.Context, records []*ledger.Sandbox, report report) ([]*ledger.Sandbox, error) {
	kept, err := b.selection.Keep(ctx, records)
	if err != nil || len(kept) == len(records) {
		return kept, err
	}
	stays := map[string]bool{}
	for _, s := range kept {
		stays[s.ID] = true
	}
	report(allFailed(slices.DeleteFunc(idsOf(records), func(id string) bool { return stays[id] }), ledger.ErrNotFound)...)
	return kept, nil
}

// unlessFailed reports the sandboxes for which another try has failed for good, and returns the others.
func (b *batch) unlessFailed(records []*ledger.Sandbox, report report) []*ledger.Sandbox {
	var outcomes []*api.Outcome
	records = slices.DeleteFunc(records, func(s *ledger.Sandbox) bool {
		err := s.Declines(b.kind, b.req.Key, nil)
		if err != nil {
			outcomes = append(outcomes, failed(s.ID, err))
		}
		return err != nil
	})
	report(outcomes...)
	return records
}

// noteFailures makes the failures of a pause or a resume final, or else undecided. A first try's refusal is none, as its caller may ask again.
// The record of a save that no host can restore is left alone, for a build that can.
func (b *batch) noteFailures(ctx context.Context, outcomes []*api.Outcome) {
	if b.kind != pausing && b.kind != resuming {
		return
	}
	kinds := map[string]api.Failure_Kind{}
	for _, o := range outcomes {
		kind := o.Failure.GetKind()
		if o.Failure != nil && !undecided(o.Failure) && kind != api.NotFound && kind != api.Incompatible && (kind != api.Refused || b.req.Repeat) {
			kinds[o.Id] = kind
		}
	}
	if err := b.ledger.NoteFailures(ctx, b.kind, b.req.Key, kinds); err != nil {
		for _, o := range outcomes {
			if kinds[o.Id] != 0 {
				o.Failure = ledger.FailureOf(err)
			}
		}
	}
}
