package sandbox

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// When the store, lazyfs or the host's disk does not answer, only the sandboxes that need them are held up. Their requests
// do not say which those are: siblings that want the same page send one request, and the others wait
// for it inside the kernel. So for as long as an outage lasts, and only then, we look at their threads.
//
// A sandbox cannot bring about the first half, a read that gets no byte for stall.LeastSilence while the store's queue
// does not move either. So neither heavy loading nor a thread that blocks on purpose passes for a fault.

const outageInterval = 100 * time.Millisecond

// answerOverdue is how long a question must be open. A silence of stall.LeastSilence may have begun just after the one before.
const answerOverdue = stall.LeastSilence - outageInterval

const filesSilent = "its host's file server did not answer"

// An outage is a request that has had no answer so far. The zero value is none.
type outage struct {
	since  time.Time
	cause  stall.Cause
	reason string
	// over, if set, ends with it. Looking at every sandbox may take longer than it lasts.
	over context.Context
	// until is when it ended, and may be read once over has.
	until *time.Time
}

// hold charges a sandbox from since until the outage is over, or end is called.
func (o outage) hold(stalls *stall.Meter, since time.Time) (end func()) {
	if o.over != nil && o.over.Err() != nil {
		stalls.Held(since, *o.until, o.cause, o.reason)
		return func() {}
	}
	end = stalls.BeginAt(since, o.cause, o.reason)
	if o.over != nil {
		context.AfterFunc(o.over, end)
	}
	return end
}

// An outageWait is one sandbox's wait during an outage.
type outageWait struct {
	since time.Time
	over  context.Context
	end   func()
}

// watchOutages reports the sandboxes that wait for the store or for lazyfs while those do not answer (rule 9).
func (rt *Runtime) watchOutages(ctx context.Context) {
	probe := &filesProbe{theirs: rt.cfg.Files.StoreWaits, ours: rt.cfg.Chunks.StoreWaits, lastAt: time.Now()}
	waits := map[*Sandbox]outageWait{}
	var lastLook time.Time
	var standstills int
	ticker := time.NewTicker(outageInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		current, excess := probe.look(ctx)
		if current.since.IsZero() {
			current = rt.diskOutage()
		}
		if !current.since.IsZero() && time.Since(current.since) > stall.Tolerated || rt.cfg.Fenced != nil && rt.cfg.Fenced() {
			rt.lastOutage.Store(new(time.Now()))
		}
		if count := rt.stalls.Standstills(); count != standstills {
			standstills = count
			for _, s := range rt.list() {
				s.reviewStandstill()
			}
		}
		waiting := map[*Sandbox]outageWait{}
		if !current.since.IsZero() {
			for _, s := range rt.list() {
				sessions, awaits := s.awaitsHost()
				if !awaits {
					continue
				}
				w, known := waits[s]
				if !known || w.over != nil && w.over.Err() != nil {
					w.since, w.over = later(lastLook, current.since), current.over
					w.end = current.hold(s.stalls, w.since)
				}
				s.markHeldUp(w.since, sessions)
				waiting[s] = w
			}
			lastLook = time.Now()
		} else {
			// A busy store can turn silent for a read that is already old. Nobody is known to have waited that long.
			lastLook = time.Now().Add(-stall.LeastSilence)
			rt.chargeSlowStore(excess)
		}
		for s, w := range waits {
			if _, still := waiting[s]; !still {
				w.end()
			}
		}
		waits = waiting
	}
}

// diskOutage returns the outage of the host's own disk, if it has one. No sandbox can bring that about either.
func (rt *Runtime) diskOutage() outage {
	lasted, reason := pagecache.FailingFor(), "its host's disk failed"
	if lasted == 0 && rt.cfg.DiskSilence != nil {
		lasted, reason = rt.cfg.DiskSilence(), "its host's disk did not answer"
	}
	if lasted == 0 {
		return outage{}
	}
	return outage{since: time.Now().Add(-lasted), cause: stall.Silence, reason: reason}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// A filesProbe asks lazyfs about the store, one question at a time, and so also notices if lazyfs itself is silent.
type filesProbe struct {
	// theirs asks lazyfs about its reads from the store, and ours tells of the daemon's.
	theirs func(context.Context) (cache.StoreWaits, error)
	ours   func() cache.StoreWaits
	// questions is nil before the first.
	questions chan func()
	asked     time.Time
	answers   chan cache.StoreWaits // nil unless a question is open
	// answered ends with the last question, at answeredAt.
	answered   context.Context
	answeredAt *time.Time
	// last is what the store's reads looked like at lastAt.
	last   cache.StoreWaits
	lastAt time.Time
}

// ask has every question put by the same goroutine. A new one must help the garbage collector before it may allocate.
// On a busy machine that takes seconds, for which lazyfs would be blamed.
func (p *filesProbe) ask(ctx context.Context, question func()) {
	if p.questions == nil {
		p.questions = make(chan func(), 1)
		go func() {
			for {
				select {
				case question := <-p.questions:
					question()
				case <-ctx.Done():
					return
				}
			}
		}()
	}
	select {
	case p.questions <- question:
	case <-ctx.Done():
	}
}

// look returns the outage that has lasted longest, if any may have for stall.LeastSilence.
// Otherwise it returns how much time a slow store has cost since the last look.
func (p *filesProbe) look(ctx context.Context) (_ outage, excess time.Duration) {
	if p.answers == nil || p.answered.Err() != nil { // an answer from before this look says nothing of now
		answers := make(chan cache.StoreWaits, 1)
		p.asked = time.Now()
		answered, done := context.WithCancel(context.Background()) // only the answer ends it
		answeredAt := new(time.Time)
		p.answers, p.answered, p.answeredAt = answers, answered, answeredAt
		p.ask(ctx, func() {
			defer done()
			waits, _ := p.theirs(ctx) // if lazyfs is gone, so is the host
			*answeredAt = time.Now()
			answers <- waits
		})
	}
	var waits cache.StoreWaits
	select {
	case theirs := <-p.answers:
		p.answers = nil
		waits = theirs.Join(p.ours())
	case <-time.After(max(time.Until(p.asked.Add(answerOverdue)), time.Millisecond)): // an answer that has come must win
		p.lastAt = time.Now()
		return outage{since: p.asked, cause: stall.Silence, reason: filesSilent, over: p.answered, until: p.answeredAt}, 0
	}
	excess = waits.Excess(p.last, time.Since(p.lastAt))
	p.last, p.lastAt = waits, time.Now()
	if silence := waits.Outage(); silence >= stall.LeastSilence {
		return outage{since: time.Now().Add(-silence), cause: stall.Store, reason: "the store did not answer"}, 0
	}
	if waits.Doubted >= stall.LeastSilence {
		return outage{since: time.Now().Add(-waits.Doubted), cause: stall.Store, reason: "the store gave bad replies"}, 0
	}
	return outage{}, excess
}

// awaitsHost reports whether the sandbox is being restored, or has threads that may be waiting for its data.
// It returns their sessions, unless they are frozen and so may only seem to.
func (s *Sandbox) awaitsHost() (sessions []uint32, awaits bool) {
	if s.booting.Load() || s.Activity().Waking {
		return nil, true
	}
	r := s.current()
	if r == nil {
		return nil, false
	}
	for _, thread := range r.jail.Cgroup().ThreadIDs() {
		// Unlike stat, these two take no lock that a waiting thread may hold. A thread that has ended has neither.
		status, _ := tracee.ReadFields(thread, "status")
		function, _ := tracee.ReadFile(thread, "wchan")
		if awaitsData([]byte(status), []byte(function)) {
			if awaits = true; thread != r.jail.PID() && !r.jail.Frozen() {
				sessions = append(sessions, sessionOf(status))
			}
		}
	}
	return sessions, awaits
}

// awaitsData judges a thread by its status and by the kernel function in which it sleeps.
func awaitsData(status, function []byte) bool {
	sleepsIn := func(names ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return bytes.Contains(function, []byte(name)) })
	}
	switch {
	case bytes.Contains(status, []byte("\nState:\tD")): // as for a page that somebody else has asked for
		return !sleepsIn("vfork", "kernel_clone", "refrigerator")
	case bytes.Contains(status, []byte("\nState:\tt")): // as in a capture
		return true
	default:
		return sleepsIn("fuse", "request_wait_answer", "userfault", "seccomp")
	}
}
