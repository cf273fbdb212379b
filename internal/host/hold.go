package host

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"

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

// appliesTo is false if the call was a late try, or the sandbox has lost its labels.
func (p *pendingHold) appliesTo(record *ledger.Sandbox) bool {
	return !record.PausedBy(p.key) && record.Declines(ledger.Pausing, p.key, p.labels) == nil
}

// begin takes on the pause of those that run here, and waits for nothing. It returns the others.
func (h holds) begin(ids []string, how pause) (outcomes []*api.Outcome, others []string) {
	how.carriesOut = &pendingHold{key: how.key, labels: how.labels, tried: make(chan struct{})}
	held := map[string]*box{}
	for _, id := range ids {
		b := h.enterBox(id)
		in := b.live.Load()
		runs := in != nil && in.Err() == nil
		if runs && b.hold.CompareAndSwap(nil, how.carriesOut) {
			held[id] = b
		} else {
			h.leaveBox(b)
		}
		// Which of two holds is the later is not known without the record, so the second waits for its save.
		if pending := b.hold.Load(); runs && pending != nil && pending.key == how.key {
			outcomes = append(outcomes, &api.Outcome{Id: id, Generation: in.began.Generation, Host: h.config.Name})
		} else {
			others = append(others, id)
		}
	}
	if len(held) > 0 {
		go h.carryOut(held, how)
	}
	return outcomes, others
}

// carryOut outlasts any outage of etcd or the store. It gives up on a sandbox only where a pause fails for good. It leaves the boxes.
func (h holds) carryOut(held map[string]*box, how pause) {
	for first := true; first || len(held) > 0 && sleep(h.life, leaveRetry); first = false {
		for _, outcome := range h.pauseAll(h.life, slices.Collect(maps.Keys(held)), how) {
			b, kind := held[outcome.Id], outcome.Failure.GetKind()
			if passes(kind) && b.hold.Load() == how.carriesOut {
				continue
			}
			if b.hold.CompareAndSwap(how.carriesOut, nil) && kind != 0 && b.live.Load() != nil {
				slog.Warn("a sandbox cannot be paused for its hold, and runs on", "sandbox", b.id, "error", outcome.Failure.Message)
			}
			delete(held, b.id)
			h.leaveBox(b)
		}
		if first {
			close(how.carriesOut.tried)
		}
	}
}

// follow is for an ordinary pause, which would otherwise queue behind all that holds have left to do. It waits for those
// of ids that have a hold, and says that the saved ones have moved. It returns the others.
func (h holds) follow(ctx context.Context, ids []string) (outcomes []*api.Outcome, others []string) {
	held := map[string]*box{}
	h.mu.Lock()
	for _, id := range ids {
		if b := h.boxes[id]; b != nil && b.hold.Load() != nil {
			held[id] = b
		}
	}
	h.mu.Unlock()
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

// awaitHold returns once the sandbox has left, or any hold has had its first try at it.
func (b *box) awaitHold(ctx context.Context) {
	in, hold := b.live.Load(), b.hold.Load()
	if in == nil || hold == nil {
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

// callOffLocked is for a resume, unless that is a late try. claimed says that this try has just claimed the sandbox.
// It spends the hold's key, so that no late try can begin that again (rule 14).
func (h holds) callOffLocked(b *box, req *api.HostBatch, claimed bool) error {
	hold := b.hold.Load()
	if hold == nil || !req.Recover || h.ownLocked(b) != nil || b.record.ResumedBy(req.Key) && !claimed {
		return nil
	}
	err := h.updateLocked(b, func(next *ledger.Sandbox) (ledger.Commit, error) {
		next.NotePause(hold.key)
		return ledger.Commit{}, nil
	})
	if err != nil && !errors.Is(err, ledger.ErrFull) { // then it does without the key
		return err
	}
	b.hold.CompareAndSwap(hold, nil)
	return nil
}
