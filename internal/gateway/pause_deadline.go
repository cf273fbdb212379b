package gateway

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// A tenth of a pause's deadline, up to mostSettling, is kept for finding out what has been saved.
const mostSettling = 3 * time.Second

var (
	errOutOfTime = api.Errorf(api.Unavailable, "it was not saved by the pause's deadline")
	errMayBeMore = api.Errorf(api.Unavailable, "the pause's deadline came before its last listing, so more sandboxes may be unsaved than it names")
)

// pauseInTime runs a pause. If that has a deadline, it stops the work shortly before, and reports the rest from their records.
func (g *Gateway) pauseInTime(ctx context.Context, req *api.BatchRequest, send func(*api.Progress) error) error {
	if req.Deadline == nil {
		return g.runBatch(ctx, req, g.ledger.ListSandboxes, g.pauseRound, pausing, send)
	}
	within := req.Deadline.AsDuration()
	if !req.Deadline.IsValid() || within <= 0 {
		return invalid("a pause's deadline must be over zero")
	}
	settling := min(within/10, mostSettling)
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	working, stop := context.WithTimeout(ctx, within-settling)
	defer stop()

	decided := map[string]bool{}
	found := slices.Clone(req.Ids)
	list := func(ctx context.Context, labels map[string]string, page string, limit int) ([]*ledger.Sandbox, string, error) {
		records, next, err := g.ledger.ListSandboxes(ctx, labels, page, limit)
		found = append(found, idsOf(records)...)
		return records, next, err
	}
	err := g.runBatch(working, req, list, g.pauseRound, pausing, func(progress *api.Progress) error {
		for _, outcome := range progress.Outcomes {
			decided[outcome.Id] = outcome.Failure.GetKind() != api.Unavailable
		}
		return send(progress)
	})
	if deadline, _ := working.Deadline(); time.Until(deadline) > settling/4 { // hosts may stop a moment before we do
		return err
	}
	_ = sleep(ctx, settling/2) // for commits that are on their way; the reading fails if ctx has ended
	rest, err := g.undecided(ctx, req, decided)
	for _, outcome := range rest {
		decided[outcome.Id] = true
	}
	if err != nil { // there was no time to read them
		for _, id := range found {
			if !decided[id] {
				decided[id], rest = true, append(rest, failed(id, errOutOfTime))
			}
		}
		if err = errMayBeMore; len(req.Ids) > 0 {
			err = nil
		}
	}
	for part := range slices.Chunk(rest, maxOutcomes) {
		if err := send(&api.Progress{Total: uint64(len(decided)), Outcomes: part, OutOfTime: true}); err != nil {
			return err
		}
	}
	return err
}

// undecided returns the outcomes of a pause's other sandboxes. If it fails, there may be more.
func (g *Gateway) undecided(ctx context.Context, req *api.BatchRequest, decided map[string]bool) (rest []*api.Outcome, _ error) {
	add := func(id string, record *ledger.Sandbox) {
		switch {
		case decided[id]:
		case record != nil && (record.PausedBy(req.Key) || record.Paused() && !record.Displaced && (record.OnHold || !req.Hold)):
			rest = append(rest, &api.Outcome{Id: id, Generation: record.Generation})
		default:
			rest = append(rest, failed(id, errOutOfTime))
		}
	}
	if len(req.Ids) > 0 {
		ids := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(req.Ids))), func(id string) bool { return decided[id] })
		records, err := g.ledger.GetSandboxes(ctx, ids)
		if err != nil {
			return nil, err
		}
		for i, id := range ids {
			add(id, records[i])
		}
		return rest, nil
	}
	selection := g.ledger.Select(pausing, req.Key, req.Labels)
	if err := selection.Close(ctx); err != nil {
		return nil, err
	}
	for page := ""; ; {
		records, next, err := g.ledger.ListSandboxes(ctx, req.Labels, page, largestWave)
		if err == nil {
			records, err = selection.Keep(ctx, slices.DeleteFunc(records, func(s *ledger.Sandbox) bool { return decided[s.ID] }))
		}
		if err != nil {
			return rest, err
		}
		for _, record := range records {
			add(record.ID, record)
		}
		if page = next; page == "" {
			return rest, nil
		}
	}
}

// timeToPause is what a host is told of a pause's deadline.
func timeToPause(ctx context.Context, req *api.BatchRequest) *durationpb.Duration {
	if deadline, _ := ctx.Deadline(); req.Deadline != nil {
		return durationpb.New(time.Until(deadline))
	}
	return nil
}
