package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// holds records the holds that hosts have yet to carry out, and finds them again (ledger/holds.go).
type holds struct{ *Gateway }

// selection returns that of a batch. A call by label leaves its order as it closes that.
func (g holds) selection(ctx context.Context, kind string, req *api.BatchRequest) ledger.Selection {
	selection := g.ledger.Select(kind, req.Key, req.Labels)
	switch {
	case kind == pausing && ctx.Value(detachedKey{}) != nil:
		return selection.Holding(req.Key)
	case kind == resuming && !req.AsACall:
		return selection.Resuming()
	}
	return selection
}

// begin records a hold by id. One by label has its order from the selection.
func (g holds) begin(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox) error {
	if len(req.Labels) > 0 {
		return nil
	}
	return ledger.Holds{Ledger: g.ledger}.Begin(ctx, req.Key, records)
}

// end records a resume. One by label leaves out the paused sandboxes, whose records have spent their holds' keys.
func (g holds) end(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox) error {
	if len(req.Labels) > 0 {
		records = slices.DeleteFunc(slices.Clone(records), (*ledger.Sandbox).Paused)
	}
	return ledger.Holds{Ledger: g.ledger}.End(ctx, req.Key, records)
}

// ordering returns a round that first has write record its orders.
func ordering(write func(context.Context, *api.BatchRequest, []*ledger.Sandbox) error, act round) round {
	return func(ctx context.Context, req *api.BatchRequest, records []*ledger.Sandbox, report report) {
		if err := write(ctx, req, records); err != nil {
			report(allFailed(idsOf(records), err)...)
			return
		}
		act(ctx, req, records, report)
	}
}

// pending returns the ids of those of records that a hold has yet to pause. Below level 5 only their hosts know.
func (g holds) pending(ctx context.Context, records []*ledger.Sandbox) (map[string]bool, error) {
	recorded := ledger.Holds{Ledger: g.ledger}
	if !recorded.Recorded() {
		return g.askHosts(ctx, records)
	}
	orders, err := recorded.Read(ctx, records)
	held := map[string]bool{}
	for _, s := range records {
		held[s.ID] = orders.Held(s)
	}
	return held, err
}

func (g holds) askHosts(ctx context.Context, records []*ledger.Sandbox) (map[string]bool, error) {
	var mu sync.Mutex
	var all errgroup.Group
	all.SetLimit(fanOut)
	held := map[string]bool{}
	var undecided error
	live := g.sort(ctx, records, func(outcomes ...*api.Outcome) {
		if i := slices.IndexFunc(outcomes, func(o *api.Outcome) bool { return o.Failure.GetKind() == api.Unavailable }); i >= 0 {
			undecided = outcomes[i].Failure.Err()
		}
	}).live
	for p := range live {
		all.Go(func() error {
			return p.do(ctx, func(ctx context.Context, p *peer) error {
				res, err := p.host.ListRunning(ctx, &api.Empty{})
				mu.Lock()
				defer mu.Unlock()
				for _, id := range res.GetHeld() {
					held[id] = true
				}
				return err
			})
		})
	}
	err := all.Wait()
	return held, errors.Join(undecided, err)
}

// markPending sets OnHold in those of listed, which describes records, that a hold has yet to pause or has paused since.
func (g holds) markPending(ctx context.Context, records []*ledger.Sandbox, listed []*api.Sandbox) error {
	held, err := g.pending(ctx, records)
	if err != nil {
		return err
	}
	// A hold is forgotten once it has been committed.
	now, err := g.ledger.GetSandboxes(ctx, idsOf(records))
	for i, s := range now {
		listed[i].OnHold = listed[i].OnHold || held[listed[i].Id] || s != nil && s.Paused() && s.OnHold
	}
	return err
}

// errHeld is for a call that waits for a resume. Clients repeat it for as long as it takes.
func errHeld(id string) error {
	return (&api.Failure{Kind: api.Unavailable, Message: "sandbox " + id + " is paused with a hold, or is about to be, and waits for an explicit resume", OnHold: true}).Err()
}
