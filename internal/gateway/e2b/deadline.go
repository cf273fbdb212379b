package e2b

import (
	"context"
	"time"

	"github.com/forkyard/forkyard/api"
)

// E2B's SDKs time a command themselves, so its deadline cannot stop (rule 9). They would raise a
// timeout, which a trainer scores. So just before the deadline we ask the host what the command has
// lost, and end the call with another error if that is much, or if the host does not say.
const (
	// askAhead is how long before the deadline we ask, and abortAhead how long before it we end the call.
	// Between the two lies more than the second for which a host may stand still without an interruption.
	askAhead, abortAhead = 1500 * time.Millisecond, 250 * time.Millisecond
	leastExcuse          = time.Second
)

// guardDeadline returns a context that ends, with the reason, just before ctx would if that is not the command's fault.
func (g *guest) guardDeadline(ctx context.Context, command string) (context.Context, context.CancelFunc) {
	guarded, abort := context.WithCancelCause(ctx)
	deadline, bounded := ctx.Deadline()
	if !bounded || time.Until(deadline) < askAhead+leastExcuse {
		return guarded, func() { abort(nil) }
	}
	timer := time.AfterFunc(time.Until(deadline)-askAhead, func() {
		asking, cancel := context.WithDeadline(guarded, deadline.Add(-abortAhead))
		defer cancel()
		if excuse := g.excuse(asking, command); excuse != "" {
			<-asking.Done()
			abort(api.Errorf(api.Interrupted, "the command was interrupted: its time is nearly up, but %s", excuse))
		}
	})
	return guarded, func() {
		timer.Stop()
		abort(nil)
	}
}

// excuse returns why a running command has not had all of its time, or "" if it has.
func (g *guest) excuse(ctx context.Context, command string) string {
	// Begun keeps this from undoing a pause.
	stream, err := g.yard.Guest.Attach(ctx, &api.AttachRequest{Target: g.box.Target(), Command: command, FromNow: true, Begun: true})
	if err != nil {
		return "the cluster does not answer for it"
	}
	defer stream.Close()
	for stream.Receive() {
		if started := stream.Msg().GetStarted(); started != nil {
			lost := started.Stalled.Total() - time.Duration(started.Stalled.GetOwnUs())*time.Microsecond
			if lost < leastExcuse {
				return ""
			}
			return "it has lost " + lost.Round(time.Millisecond).String() + " through no fault of its own"
		}
	}
	return "it has not started, is paused, or its host does not answer"
}
