package host

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// A trainer that is being preempted may not live to see its pause end. So it can hand the pause to the hosts (Yard.Hold).
// Until its turn a sandbox runs and answers calls, as in any pause, and its time to live stands still.
// The other roles learn of the hold from etcd (ledger/holds.go). See journal/short-notice.md.
type holds struct{ *Host }

// A carrier pauses the sandboxes of one call that owed no pause before it. Later calls only add their keys.
type carrier struct {
	// tried is closed once each of them has had its first try.
	tried chan struct{}
}

// begin takes on the pause of those that run here, and waits for no save. It returns those that are ours but have not started.
func (h holds) begin(ctx context.Context, ids []string, call holdCall) (outcomes []*api.Outcome, unstarted []string, err error) {
	mine, carried := &carrier{tried: make(chan struct{})}, map[string]*box{}
	var absent []string
	for _, id := range ids {
		b := h.enterBox(id)
		in, carries := b.acceptHold(ctx, call, mine)
		if carries {
			carried[id] = b
		} else {
			h.leaveBox(b)
		}
		if in != nil {
			outcomes = append(outcomes, &api.Outcome{Id: id, Generation: in.began.Generation, Host: h.config.Name})
		} else {
			absent = append(absent, id)
		}
	}
	if len(carried) > 0 {
		go h.carryOut(carried, mine)
	}
	records, err := h.ledger.GetSandboxes(ctx, absent)
	for i, record := range records {
		if record != nil && record.Incarnation != h.self.ID {
			outcomes = append(outcomes, &api.Outcome{Id: absent[i], Failure: failureOf(errMoved)})
		} else {
			unstarted = append(unstarted, absent[i])
		}
	}
	return outcomes, unstarted, err
}

// carryOut outlasts any outage of etcd or the store, and any state that cannot be captured. It leaves each box once that owes no pause.
func (h holds) carryOut(carried map[string]*box, c *carrier) {
	due := map[string]time.Time{}
	for first := true; first || len(carried) > 0 && sleep(h.life, leaveRetry); first = false {
		ids := slices.DeleteFunc(slices.Collect(maps.Keys(carried)), func(id string) bool { return time.Now().Before(due[id]) })
		var outcomes []*api.Outcome
		if len(ids) > 0 {
			outcomes = h.pauseAll(h.life, ids, pause{hold: true, carriesOut: true})
		}
		for _, outcome := range outcomes {
			if kind := outcome.Failure.GetKind(); kind == 0 || passes(kind) {
				continue
			}
			// Each try stops the sandbox's programs, so they come ever more seldom.
			if failures := carried[outcome.Id].hold.noteFailure(); failures > 0 {
				due[outcome.Id] = time.Now().Add(leaveRetry << min(failures-1, 6))
				slog.Warn("a sandbox cannot be paused for its hold yet, and runs on", "sandbox", outcome.Id, "error", outcome.Failure.Message)
			}
		}
		for id, b := range carried {
			if b.hold.dismissCarrier() {
				delete(carried, id)
				h.leaveBox(b)
			} else if !b.hold.hasFailed() { // a new hold may have taken the place of the one that did
				delete(due, id)
			}
		}
		if first {
			close(c.tried)
		}
	}
}

var errCalledOff = api.Errorf(api.NotFound, "its hold has been called off")

// reviewLocked comes before a carrier's capture. It drops the calls that no longer apply, and fails if none is left.
func (h holds) reviewLocked(b *box) error {
	calls := b.hold.list()
	isOver := func(call holdCall) bool { return h.ownLocked(b) != nil || !call.appliesTo(b.record) }
	// Gateways change labels without the host.
	if b.live.Load() != nil && (b.hold.hasFailed() || slices.ContainsFunc(calls, isOver)) {
		if err := h.rereadLocked(b); err != nil {
			return err
		}
	}
	if b.hold.drop(slices.DeleteFunc(calls, func(call holdCall) bool { return !isOver(call) })) == 0 {
		return errCalledOff
	}
	return nil
}

// follow is for an ordinary pause, which would otherwise queue behind all that holds have left to do. It waits for those
// of ids that have a hold, and says that the saved ones have moved. It returns the others.
func (h holds) follow(ctx context.Context, ids []string) (outcomes []*api.Outcome, others []string) {
	held := h.pending(ids)
	for _, b := range held {
		b.awaitHold(ctx)
	}
	for _, id := range ids {
		if b := held[id]; b != nil && b.live.Load() == nil {
			outcomes = append(outcomes, &api.Outcome{Id: id, Failure: failureOf(errMoved)})
		} else {
			others = append(others, id)
		}
	}
	return outcomes, others
}

// pending returns the boxes of those of ids that owe a pause.
func (h holds) pending(ids []string) map[string]*box {
	held := map[string]*box{}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range ids {
		if b := h.boxes[id]; b != nil && len(b.hold.list()) > 0 {
			held[id] = b
		}
	}
	return held
}

// callOffLocked is for a resume, unless that is a late try. claimed says that this try has just claimed the sandbox.
// It spends the holds' keys, so that no late try can begin those again (rule 14).
func (h holds) callOffLocked(b *box, req *api.HostBatch, claimed bool) error {
	if !req.Recover || h.ownLocked(b) != nil || b.record.ResumedBy(req.Key) && !claimed {
		return nil
	}
	calls := b.hold.list()
	if len(calls) == 0 {
		return nil
	}
	err := h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
		for _, call := range calls {
			next.NotePause(call.key)
		}
		return ledger.Commit{}, nil
	})
	if err != nil && !errors.Is(err, ledger.ErrFull) { // then it does without the keys
		return err
	}
	b.hold.drop(calls)
	return nil
}
