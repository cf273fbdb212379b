package e2b

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// E2B's SDKs time a command themselves, so its deadline cannot stop (rule 9). They would raise a
// timeout, which a trainer scores. So just before the deadline we keep asking the host what the command has
// lost, and end the call with another error if that is much, or if the host does not say.
const (
	// askAhead is how long before the deadline we ask, and abortAhead how long before it we end the call.
	// Between the two lies more than the second for which a host may stand still without an interruption.
	askAhead, abortAhead = 1500 * time.Millisecond, 250 * time.Millisecond
	leastExcuse          = time.Second
	// Sharing a host excuses only if it has taken one part in sharingShare of the time. Else no long command would ever time out.
	sharingShare = 10
)

// A gateway that stops lets the streams of commands say so, as to the SDKs a cut one is a timeout. Their handlers may first
// have to end a trial's sandbox, for which they have lastDeeds. What they have written then has lastWords to leave.
const lastDeeds, lastWords = 10 * time.Second, time.Second

// Stop ends the streams of commands. It comes before the end of the Handler's life, and of its connections.
func (h *Handler) Stop() {
	before := h.guarded.Load()
	if h.stop(); before+h.guarded.Load() == 0 {
		return
	}
	for began := time.Now(); h.guarded.Load() > 0 && time.Since(began) < lastDeeds; {
		time.Sleep(lastWords / 50)
	}
	time.Sleep(lastWords)
}

// withCommandDeadline starts a command's timeout at once. Connect would start it only after our look at the sandbox.
func withCommandDeadline(r *http.Request) (context.Context, context.CancelFunc) {
	ms, err := strconv.ParseInt(r.Header.Get("Connect-Timeout-Ms"), 10, 32)
	if method := strings.TrimPrefix(r.URL.Path, "/process.Process/"); err != nil || ms <= 0 || method != "Start" && method != "Connect" {
		return context.WithCancel(r.Context())
	}
	return context.WithTimeout(r.Context(), time.Duration(ms)*time.Millisecond)
}

// aheadOfDeadline ends just before ctx would, so that a call can say that it was kept waiting before its SDK raises a timeout.
func aheadOfDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, bounded := ctx.Deadline()
	if !bounded {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, deadline.Add(-min(askAhead, time.Until(deadline)/4)))
}

// factsInTime is facts, but gives up if a wait for etcd leaves guardDeadline too little time.
func (h *Handler) factsInTime(ctx context.Context, id string) (*guestFacts, error) {
	deadline, bounded := ctx.Deadline()
	spare := time.Until(deadline) - askAhead - leastExcuse
	if !bounded || spare < 0 {
		return h.facts(ctx, id)
	}
	patient, cancel := context.WithTimeout(ctx, max(spare-abortAhead, leastExcuse))
	defer cancel()
	facts, err := h.facts(patient, id)
	if api.KindOf(err) == api.Unavailable && ctx.Err() == nil {
		err = api.Errorf(api.Interrupted, "the command was interrupted: the cluster has not found its sandbox in time")
	}
	return facts, err
}

// A following is one call's wait for a command.
type following struct {
	arrived time.Time
	// command is nil until it is known.
	command atomic.Pointer[string]
	// joins says that the command is older than the call.
	joins bool
	// delay is how long the call took to reach the running command, which no host counts, less what that had lost before the call.
	delay atomic.Int64
}

func excused(lost *api.Stalled) time.Duration {
	return lost.Total() - time.Duration(lost.GetOwnUs())*time.Microsecond
}

// sharing returns what a command has lost as any may on a healthy host: to neighbours' use of the cores, and to loading.
func sharing(lost *api.Stalled) time.Duration {
	if lost.GetInterrupted() {
		return 0
	}
	return time.Duration(lost.GetCpuUs()+lost.GetStoreUs()+lost.GetHostUs()) * time.Microsecond
}

// timed returns out, which then notes the delay.
func (f *following) timed(out client.Output) client.Output {
	tell := out.Started
	out.Started = func(started *api.Started) {
		delay := time.Since(f.arrived)
		if f.joins {
			delay -= excused(started.Stalled)
		} else {
			delay -= time.Duration(started.Stalled.GetOwnUs()) * time.Microsecond
		}
		f.delay.CompareAndSwap(0, int64(delay))
		tell(started)
	}
	return out
}

// guardDeadline returns a context that ends, with the reason, just before ctx would if that is not the command's fault.
// So it does when the gateway stops.
func (g *guest) guardDeadline(ctx context.Context, f *following) (context.Context, context.CancelFunc) {
	guarded, abort := context.WithCancelCause(ctx)
	g.guarded.Add(1)
	context.AfterFunc(ctx, func() { g.guarded.Add(-1) }) // ctx is the request's, and so outlasts the answer
	unbind := context.AfterFunc(g.stopping, func() {
		abort(api.Errorf(api.Interrupted, "the command was interrupted: its gateway is stopping"))
	})
	end := func() {
		unbind()
		abort(nil)
	}
	deadline, bounded := ctx.Deadline()
	if !bounded {
		return guarded, end
	}
	left := time.Until(deadline)
	// Within so short a timeout a healthy host might not answer. Its silence then proves nothing, and only a hold or its verdict excuses.
	brief := left < askAhead+leastExcuse
	askAt, abortAt := left-askAhead, deadline.Add(-abortAhead)
	if brief {
		askAt, abortAt = left/2, deadline.Add(-min(abortAhead, left/4))
	}
	interrupt := func(excuse string) {
		abort(api.Errorf(api.Interrupted, "the command was interrupted: its time is nearly up, but %s", excuse))
	}
	timer := time.AfterFunc(askAt, func() {
		asking, cancel := context.WithDeadline(guarded, abortAt)
		defer cancel()
		// The caller's clock began before ours. So only a command that may yet finish is left until the last moment.
		// A question to the host waits for a hold to end, so the look for one does not come after it.
		var looking sync.WaitGroup
		defer looking.Wait()
		looking.Go(func() {
			if excuse := g.excuseIfHeld(asking, f, brief); excuse != "" {
				interrupt(excuse)
			}
		})
		await := g.awaitExcuse
		if brief {
			await = g.awaitVerdict
		}
		if excuse := await(asking, f); excuse != "" {
			<-asking.Done()
			interrupt(excuse)
		}
	})
	return guarded, func() {
		timer.Stop()
		end()
	}
}

// awaitExcuse asks for an excuse until there is one, or ctx ends. After the first answer, a silence of twice abortAhead is one too.
// So a host that is cut off unnoticed takes less than leastExcuse from the command.
func (g *guest) awaitExcuse(ctx context.Context, f *following) string {
	for answered := false; ; answered = true {
		asked := time.Now()
		excuse := g.excuse(ctx, f)
		if answered && ctx.Err() != nil && time.Since(asked) < 2*abortAhead { // a healthy host may need that long
			return ""
		} else if excuse != "" {
			return excuse
		}
		select {
		case <-ctx.Done():
			return ""
		case <-time.After(abortAhead / 3):
		}
	}
}

// awaitVerdict asks until the host says why the command will end as interrupted, or ctx ends.
func (g *guest) awaitVerdict(ctx context.Context, f *following) string {
	for {
		if stalled, _ := g.stalledSoFar(ctx, f); stalled.GetInterrupted() {
			return stalled.Reason
		}
		select {
		case <-ctx.Done():
			return ""
		case <-time.After(abortAhead / 3):
		}
	}
}

// excuse returns why a running command has not had all of its time, or "" if it has.
func (g *guest) excuse(ctx context.Context, f *following) string {
	stalled, silence := g.stalledSoFar(ctx, f)
	if silence != "" {
		return silence
	}
	lost := time.Duration(f.delay.Load()) + excused(stalled)
	if shared := sharing(stalled); shared < time.Since(f.arrived)/sharingShare {
		lost -= shared
	}
	if lost < leastExcuse {
		return stalled.GetReason() // a reset or a harmed job takes none of its time
	}
	return "it has lost " + lost.Round(time.Millisecond).String() + " through no fault of its own"
}

// stalledSoFar returns what the host says of a running command, or why it says nothing.
func (g *guest) stalledSoFar(ctx context.Context, f *following) (_ *api.Stalled, silence string) {
	command := f.command.Load()
	if command == nil {
		return nil, "its sandbox is paused, or its host does not answer"
	}
	// Begun keeps this from undoing a pause.
	stream, err := g.yard.Guest.Attach(ctx, &api.AttachRequest{Target: g.box.Target(), Command: *command, FromNow: true, Begun: true, Leave: true, TellsCaller: true})
	if err != nil {
		return nil, "the cluster does not answer for it"
	}
	defer stream.Close()
	for stream.Receive() {
		if started := stream.Msg().GetStarted(); started != nil {
			return started.Stalled, ""
		}
	}
	return nil, "it has not started, is paused, or its host does not answer"
}

// excuseIfHeld does not wait long for etcd if the command has lost a second already, by not starting.
func (g *guest) excuseIfHeld(ctx context.Context, f *following, brief bool) string {
	patient, cancel := ctx, func() {}
	if !brief && f.delay.Load() == 0 {
		patient, cancel = context.WithTimeout(ctx, abortAhead)
	}
	defer cancel()
	switch box, err := g.yard.Sandbox(g.box.ID).Get(patient); {
	case err == nil && box.OnHold:
		return "its sandbox is paused with a hold"
	case err != nil && patient.Err() != nil && ctx.Err() == nil && f.delay.Load() == 0:
		return "it has not started, and its sandbox may be paused with a hold"
	}
	return ""
}
