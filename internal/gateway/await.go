package gateway

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// holdPatience is how long one try of a call waits for a hold to end. Clients repeat it for as long as it takes.
const holdPatience = 30 * time.Second

// A waiter is a call that may have to wait until somebody else resumes its sandbox. It reads nothing meanwhile.
type waiter struct {
	records *ledger.Watcher
	target  *api.Target
	// since is when it began, or last reached a host.
	since time.Time
}

// await returns nil once a paused sandbox's record may have changed, and otherwise why the call waits no longer.
func (w waiter) await(ctx context.Context, record *ledger.Sandbox) error {
	end, reason := w.limit(ctx, record)
	waiting := ctx
	if reason != nil {
		var cancel context.CancelFunc
		waiting, cancel = context.WithDeadline(ctx, end)
		defer cancel()
	}
	switch {
	case waiting.Err() == nil && w.records.Await(waiting, record):
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	}
	return reason
}

// knownHold returns the sandbox's record if other calls have lately found it held, and otherwise nil.
func (w waiter) knownHold() *ledger.Sandbox {
	if record := w.records.Recall(w.target.GetSandbox()); record != nil && record.OnHold {
		return record
	}
	return nil
}

// awaitKnownHold is await for a sandbox that is known to be held, so that a try that repeats another needs no read of its own.
// That knowledge may be old, so a call that cannot wait until it is checked does without.
func (w waiter) awaitKnownHold(ctx context.Context) error {
	record := w.knownHold()
	if record == nil || record.Check(w.target.Generation) != nil {
		return nil
	}
	if end, _ := w.limit(ctx, record); time.Until(end) < 2*lostAfter {
		return nil
	}
	return w.await(ctx, record)
}

// limit returns when the wait ends, and with what error. That is nil if there is no limit.
func (w waiter) limit(ctx context.Context, record *ledger.Sandbox) (end time.Time, reason error) {
	const retryAfter = time.Second
	if record.OnHold {
		end = w.since.Add(holdPatience)
		// The reason must arrive before the caller's deadline.
		if deadline, bounded := ctx.Deadline(); bounded && deadline.Add(-retryAfter/4).Before(end) {
			end = deadline.Add(-retryAfter / 4)
		}
		message := "sandbox " + record.ID + " is paused with a hold, and waits for an explicit resume"
		reason = (&api.Failure{Kind: api.Unavailable, Message: message, OnHold: true, RetryAfter: durationpb.New(retryAfter)}).Err()
	}
	if impatient := w.since.Add(time.Second); w.target.Impatient && (reason == nil || impatient.Before(end)) {
		return impatient, api.Errorf(api.Interrupted, "the call was interrupted: sandbox %s has been paused for over a second", record.ID)
	}
	return end, reason
}
