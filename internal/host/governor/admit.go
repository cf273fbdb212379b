package governor

import (
	"context"
	"crypto/rand"
	"fmt"
	"hash/maphash"
	"math"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/host/policy"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/sandbox/tick"
)

const (
	// retryAfter is what a refusal advises.
	retryAfter = time.Second
	forever    = time.Duration(math.MaxInt64)
)

// Refusal returns an error of kind api.Refused.
func Refusal(format string, args ...any) error {
	return (&api.Failure{Kind: api.Refused, Message: fmt.Sprintf(format, args...), RetryAfter: durationpb.New(retryAfter)}).Err()
}

// ErrStorageShort is the refusal for a store that is full.
var ErrStorageShort = Refusal("%s", storageShort)

const storageShort = "storage is short: delete snapshots or sandboxes, and run `forkyard gc`"

// Nothing is short, so this is no refusal: a retry will find another host.
var errDraining = api.Errorf(api.Unavailable, "the host is being drained")

// A waiter is a request that has been given to the policy.
type waiter struct {
	policy.Request
	ticket  policy.Ticket
	since   time.Time
	granted chan struct{}
}

func (g *Governor) wakeLocked(granted []policy.Ticket) {
	for _, ticket := range granted {
		close(g.waiters[ticket].granted)
		delete(g.waiters, ticket)
	}
}

func (g *Governor) ask(request policy.Request) *waiter {
	g.mu.Lock()
	defer g.mu.Unlock()
	ticket, granted := g.policy.Ask(g.now(), request)
	w := &waiter{Request: request, ticket: ticket, since: time.Now().Add(-request.Waited), granted: make(chan struct{})}
	g.waiters[ticket] = w
	g.wakeLocked(granted)
	return w
}

func (g *Governor) finish(w *waiter) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.waiters, w.ticket)
	g.wakeLocked(g.policy.Finish(g.now(), w.ticket))
}

// await waits until w is granted, for patience at most. If ended is closed first it returns nil too, so the caller
// must look at that. After an error the request has been finished.
func (g *Governor) await(ctx context.Context, w *waiter, patience time.Duration, ended <-chan struct{}) error {
	if isClosed(w.granted) {
		countRequest(w.Kind, outcomeGranted, policy.NoReason, 0)
		return nil
	}
	g.queued.Add(1)
	defer g.queued.Add(-1)
	began := time.Now()
	timer := time.NewTimer(api.WaitBefore(ctx, patience))
	defer timer.Stop()
	select {
	case <-w.granted:
	case <-ended:
		return nil
	case <-timer.C:
	case <-ctx.Done():
	}
	g.mu.Lock()
	granted := isClosed(w.granted)
	why := g.policy.Why(w.ticket)
	message := g.explainLocked(why)
	g.mu.Unlock()
	if granted {
		countRequest(w.Kind, outcomeDelayed, why, time.Since(began))
		return nil
	}
	g.finish(w)
	countRequest(w.Kind, outcomeRefused, why, time.Since(began))
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return Refusal("%s", message)
}

// explainLocked says why a request waits, in words for its caller.
func (g *Governor) explainLocked(why policy.Reason) string {
	last := &g.last
	switch why {
	case policy.WorkingSet:
		return fmt.Sprintf("memory is short: what the host's sandboxes are using does not fit in its %d MiB", last.Memory.Limit>>20)
	case policy.MemoryStall:
		return fmt.Sprintf("memory is short: the host's sandboxes have lately waited for it %.0f%% of the time", 100*g.plan.Readings.Stall)
	case policy.DiskShort:
		return fmt.Sprintf("the host's disk is short: %d MiB are not spoken for", last.DiskFree>>20)
	case policy.StorageShort:
		return storageShort
	case policy.ThreadsShort:
		return fmt.Sprintf("threads are short: %d of the host's %d are in use", last.Threads, last.MaxThreads)
	case policy.DescriptorsShort:
		return fmt.Sprintf("the host has %d sandboxes, and descriptors for %d", len(g.members), last.MaxSandboxes)
	case policy.OffloadsBehind:
		return "its programs write to memory faster than it can offload that"
	case policy.Growth:
		return "memory is short: the commands that are running may need what is free"
	case policy.Pausing:
		return "the sandbox is being paused, and waits for storage to acknowledge that"
	case policy.Replays:
		return "other replays have their share of the host's cores"
	case policy.CoresBusy:
		return fmt.Sprintf("the host is busy, and other commands have its %d cores", last.Cores)
	case policy.StartsBusy:
		return fmt.Sprintf("the host is busy, and its %d cores cannot start more sandboxes in time", last.Cores)
	case policy.Backlog:
		return fmt.Sprintf("the host is busy, and its commands wait for over %v", g.settings.MaxWait)
	default:
		return fmt.Sprintf("memory is short: %.0f%% of the %d MiB that the host has for sandboxes is in use or promised",
			100*g.plan.Readings.Pinned, g.plan.Capacity>>20)
	}
}

// WhyWaiting says why a call to a sandbox is waiting, or returns nothing.
func (g *Governor) WhyWaiting(s *sandbox.Sandbox) string {
	m := g.member(s)
	g.mu.Lock()
	defer g.mu.Unlock()
	for ticket, w := range g.waiters {
		if w.Sandbox == m.id && m.id != 0 {
			return g.explainLocked(g.policy.Why(ticket))
		}
	}
	return ""
}

// AdmitCommand waits for a command's turn. Call done when the command has ended.
func (g *Governor) AdmitCommand(ctx context.Context, s *sandbox.Sandbox, req *api.ExecRequest) (done func(), err error) {
	m := g.member(s)
	request := policy.Request{Kind: policy.Command, Sandbox: m.id, Family: m.family, Bounded: req.HasBound(), Replayed: req.Replayed}
	request.Text, request.CPUs = textOf(req), s.Resources.CPUs()
	if m.commanded.Swap(true) {
		request.Gap = max(time.Since(s.IdleSince()), 1)
	} else {
		log, _ := s.Commands().Log() // one that is damaged gives no head start
		request.Waited, request.Spent = time.Duration(m.waited.Load()), rolloutTime(log.GetEntries(), s.Commands().ID, time.Now())
		if !m.waitingSince.IsZero() {
			request.Waited = time.Since(m.waitingSince)
		}
	}
	m.queued.Add(1)
	defer m.queued.Add(-1)
	w := g.ask(request)
	if err := g.await(ctx, w, forever, s.Done()); err != nil {
		return nil, err
	}
	return func() { g.finish(w) }, nil
}

var textSeed = maphash.MakeSeed()

// textOf suits policy.Request.
func textOf(req *api.ExecRequest) uint64 {
	text := maphash.String(textSeed, req.Script)
	for _, arg := range req.Argv {
		text = maphash.Comparable(textSeed, [2]uint64{text, maphash.String(textSeed, arg)})
	}
	return text
}

// NoteWait lets a sandbox's commands keep the place in the queue of the fork or resume that has brought it, which had waited that long.
func (g *Governor) NoteWait(s *sandbox.Sandbox, waited time.Duration) {
	g.member(s).waited.Store(int64(waited))
}

// AdmitWake suits sandbox.Config.
func (g *Governor) AdmitWake(ctx context.Context, s *sandbox.Sandbox) (done func(), err error) {
	m := g.member(s)
	w := g.ask(policy.Request{Kind: policy.Wake, Sandbox: m.id, Bytes: s.WakeBytes()})
	if !isClosed(w.granted) {
		m.wakesQueued.Add(1)
		defer m.wakesQueued.Add(-1)
		// A sandbox that is parked while busy asks to wake at once, so this covers its commands' whole wait (rule 9).
		cause := s.Resources.CauseOf(sandbox.MemoryShortage)
		if w.Bytes > g.limits.Memory.Ceiling/2 {
			cause = stall.Own
		} else if g.anyUncapturable() { // or else it would have had its turn
			cause = stall.Host
		}
		defer s.Stalls().Begin(cause, "its host is short of memory, and it waits for its turn")()
	}
	if err := g.await(ctx, w, forever, s.Done()); err != nil {
		return nil, err
	}
	return func() { g.finish(w) }, nil
}

// KeepResident keeps a sandbox from being parked as idle, until done is called.
func (g *Governor) KeepResident(s *sandbox.Sandbox) (done func()) {
	m := g.member(s)
	m.queued.Add(1)
	return func() { m.queued.Add(-1) }
}

// AwaitRelease holds back a write from outside to a sandbox that is held, since no freeze would stop it.
func (g *Governor) AwaitRelease(ctx context.Context, s *sandbox.Sandbox) error {
	m := g.member(s)
	held := m.held.Load()
	if held == nil {
		return nil
	}
	m.queued.Add(1)
	defer m.queued.Add(-1)
	timer := time.NewTimer(api.WaitBefore(ctx, forever))
	defer timer.Stop()
	select {
	case <-held.over:
		return nil
	case <-s.Done():
		return s.Err()
	case <-timer.C:
		return Refusal("the sandbox is throttled, as %s", held)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ResumeRequest describes a resume of the named sandboxes, for Reserve.
func (g *Governor) ResumeRequest(names []string, waited time.Duration) policy.Request {
	request := policy.Request{Kind: policy.Resume, Count: len(names), Waited: waited, Displaced: true}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, name := range names {
		d, known := g.displaced[name]
		request.Displaced = request.Displaced && known
		request.Files += d.files
	}
	return request
}

// Reserve holds room for the sandboxes of a Resume, a Branch or a Group, and waits up to patience for that.
// The reservation lasts until Release, or else lapses.
func (g *Governor) Reserve(ctx context.Context, request policy.Request, patience time.Duration) (id string, err error) {
	if isClosed(g.draining) {
		return "", errDraining
	}
	request.Queues = patience > 0
	w := g.ask(request)
	if err := g.await(ctx, w, patience, g.draining); err != nil {
		return "", err
	}
	id = rand.Text()
	g.mu.Lock()
	draining := isClosed(g.draining)
	if !draining {
		lapse := time.AfterFunc(api.ReservationLife, func() { g.Release(id) })
		g.starting.Add(int64(request.Count))
		g.reservations[id] = reservation{waited: time.Since(w.since), end: func() {
			lapse.Stop()
			g.starting.Add(-int64(request.Count))
			g.finish(w)
		}}
	}
	g.mu.Unlock()
	if draining {
		g.finish(w)
		return "", errDraining
	}
	return id, nil
}

// A reservation is room that has been granted.
type reservation struct {
	waited time.Duration
	end    func()
}

// Holds reports whether a reservation has been granted, and has not ended or lapsed. It also returns how long its caller had waited.
func (g *Governor) Holds(id string) (waited time.Duration, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	r, ok := g.reservations[id]
	return r.waited, ok
}

// Release ends a reservation. What it has started shows in the next sample.
func (g *Governor) Release(id string) {
	g.mu.Lock()
	r, ok := g.reservations[id]
	delete(g.reservations, id)
	g.mu.Unlock()
	if ok {
		r.end()
	}
}

// Drain refuses sandboxes from now on, and waits for those that were promised room.
func (g *Governor) Drain(ctx context.Context) error {
	for {
		g.mu.Lock()
		if !isClosed(g.draining) {
			close(g.draining)
		}
		promised := len(g.reservations)
		g.mu.Unlock()
		if promised == 0 {
			return nil
		}
		if !sleep(ctx, tick.Interval) {
			return ctx.Err()
		}
	}
}

// AdmitPause waits until the host has the memory to capture one more sandbox for a pause, and then claims bytes of
// the disk for it. It may give out the room that is kept for pauses. It refuses if even that is too little, unless
// the pause is alone: bytes may overstate it, and scratch stops short of what others have written.
func (g *Governor) AdmitPause(ctx context.Context, bytes uint64, alone bool) (done func(), err error) {
	for !g.countPause(1) {
		if !sleep(ctx, tick.Interval/5) {
			return nil, ctx.Err()
		}
	}
	unclaim, err := g.disk.admitPause(ctx, bytes, alone)
	if err != nil {
		g.countPause(-1)
		return nil, err
	}
	return sync.OnceFunc(func() {
		unclaim()
		g.countPause(-1)
	}), nil
}

func (g *Governor) countPause(n int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if n > 0 && g.pauses >= g.plan.Pauses {
		return false
	}
	g.pauses += n
	return true
}
