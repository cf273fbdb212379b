package host

import (
	"context"
	"errors"
	"log/slog"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// A trainer that is being preempted may not live to see its pause end. So it can hand the pause to the hosts (Yard.Hold).
// A host keeps that only in memory: if it dies, its sandboxes are lost, and only a resume starts those anyway.
// Until its turn a sandbox runs and answers calls, as in any pause, and its time to live stands still. See journal/short-notice.md.
type holds struct{ *Host }

// A pendingHold is one call's, for those of its sandboxes that are on this host.
type pendingHold struct {
	key    string
	labels map[string]string
	// tried is closed once each of them has had its first try.
	tried chan struct{}
}

// pendingHold may return nil.
func (b *box) pendingHold() *pendingHold {
	if in := b.live.Load(); in != nil {
		return in.hold.Load()
	}
	return nil
}

// appliesTo is false if the call was a late try, or the sandbox has lost its labels.
func (p *pendingHold) appliesTo(record *ledger.Sandbox) bool {
	return !record.PausedBy(p.key) && record.Declines(ledger.Pausing, p.key, p.labels) == nil
}

// begin takes on the pause of those that run here, and waits for nothing. It returns the others.
func (h holds) begin(ids []string, how pause) (outcomes []*api.Outcome, others []string) {
	how.carriesOut = &pendingHold{key: how.key, labels: how.labels, tried: make(chan struct{})}
	var held []string
	for _, id := range ids {
		in := h.running(id)
		if in == nil || in.Err() != nil {
			others = append(others, id)
			continue
		}
		// Which of two holds is the later is not known without the record, so the second waits for its save.
		if !in.hold.CompareAndSwap(nil, how.carriesOut) {
			if pending := in.hold.Load(); pending == nil || pending.key != how.key {
				others = append(others, id)
				continue
			}
		} else {
			held = append(held, id)
		}
		outcomes = append(outcomes, &api.Outcome{Id: id, Generation: in.began.Generation, Host: h.config.Name})
	}
	go h.carryOut(held, how, h.attend(held))
	return outcomes, others
}

// carryOut outlasts any outage of etcd or the store. It gives up on a sandbox only where a pause fails for good.
func (h holds) carryOut(ids []string, how pause, done func()) {
	defer done()
	for first := true; first || len(ids) > 0 && sleep(h.life, leaveRetry); first = false {
		outcomes := h.pauseAll(h.life, ids, how)
		ids = nil
		for _, outcome := range outcomes {
			switch in := h.running(outcome.Id); {
			case in == nil || in.hold.Load() != how.carriesOut:
			case passes(outcome.Failure.GetKind()):
				ids = append(ids, outcome.Id)
			default:
				in.hold.CompareAndSwap(how.carriesOut, nil)
				if outcome.Failure != nil {
					slog.Warn("a sandbox cannot be paused for its hold, and runs on", "sandbox", outcome.Id, "error", outcome.Failure.Message)
				}
			}
		}
		if first {
			close(how.carriesOut.tried)
		}
	}
}

// follow is for an ordinary pause, which would otherwise queue behind all that holds have left to do. It waits for those
// of ids that have a hold, and says that the saved ones have moved. It returns the others.
func (h holds) follow(ctx context.Context, ids []string) (outcomes []*api.Outcome, others []string) {
	held := map[string]bool{}
	for _, id := range ids {
		in := h.running(id)
		held[id] = in != nil && in.hold.Load() != nil
	}
	for _, id := range ids {
		if in := h.running(id); in != nil {
			in.awaitHold(ctx)
		}
	}
	for _, id := range ids {
		if held[id] && h.running(id) == nil {
			outcomes = append(outcomes, &api.Outcome{Id: id, Failure: failureOf(errMoved)})
		} else {
			others = append(others, id)
		}
	}
	return outcomes, others
}

// awaitHold returns once the sandbox has left, or any hold has had its first try at it.
func (in *instance) awaitHold(ctx context.Context) {
	hold := in.hold.Load()
	if hold == nil {
		return
	}
	ended := make(chan struct{})
	defer in.AfterEnd(func() { close(ended) })()
	select {
	case <-ended:
	case <-hold.tried:
	case <-ctx.Done():
	}
}

// callOffLocked is for a resume. It spends the hold's key, so that no late try can begin that again (rule 14).
func (h holds) callOffLocked(b *box, req *api.HostBatch) error {
	hold := b.pendingHold()
	if hold == nil || !req.Recover || b.record == nil || b.record.ResumedBy(req.Key) {
		return nil
	}
	err := h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
		next.NotePause(hold.key)
		return ledger.Commit{}, nil
	})
	if err != nil && !errors.Is(err, ledger.ErrFull) { // then it does without the key
		return err
	}
	b.live.Load().hold.CompareAndSwap(hold, nil)
	return nil
}
