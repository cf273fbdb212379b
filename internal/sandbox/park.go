package sandbox

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/pack"
)

const (
	// shortestNap is the least time to its next timer for which a sandbox is worth parking.
	shortestNap = 250 * time.Millisecond
	// wakeLead starts a wake early, so that the program's timer fires on time.
	wakeLead  = 50 * time.Millisecond
	wakeRetry = time.Second
	// longestNap is how long a sandbox stays parked while a call waits for it. It may wait for a timer that only the kernel knows of.
	longestNap = 4 * time.Second
)

// parking takes a sandbox's memory off its host, in part or with its processes, and wakes it again.
type parking struct {
	sandbox *Sandbox
	waking  *semaphore.Weighted

	// These change only under the whole gate.
	image     *process.Image // what to wake from; its packs are held
	keptImage budget.Kept    // the daemon's memory in it
	stopped   time.Duration  // for how long the last park stopped it, if that was called off

	// Sandbox.mu guards these.
	wakes     int         // the callers that wait for it to wake
	alarm     *time.Timer // wakes it when parked
	wakeBytes uint64
	endStill  func() // see standStillLocked
}

// Park moves the sandbox's memory to local disk and ends its processes, busy or
// not. Outside connections are reset. It wakes for a call or its next timer;
// one that was busy or had connections asks to wake at once, and so queues at Config.AdmitWake.
func (s *Sandbox) Park(ctx context.Context) error {
	_, err := watched(ctx, s, func(ctx context.Context) (bool, error) {
		if err := s.acquire(ctx, wholeGate); err != nil {
			return false, err
		}
		defer s.gate.Release(wholeGate)
		return s.parking.park(ctx, 0)
	}, nil)
	return s.explain(err)
}

// ParkIfIdle parks the sandbox if no program could notice, and reports whether
// it did. It never waits for a call or a capture, and gives way to a call.
func (s *Sandbox) ParkIfIdle(ctx context.Context) (bool, error) {
	return watched(ctx, s, s.parking.parkIfIdle, nil)
}

func (p *parking) parkIfIdle(ctx context.Context) (bool, error) {
	s := p.sandbox
	if s.Activity().InCall || !s.gate.TryAcquire(wholeGate) {
		return false, nil
	}
	defer s.gate.Release(wholeGate)
	if r := s.current(); r == nil || s.life.Err() != nil || r.jail.Network().Connections() > 0 && (!s.spec.GetStillBetweenCalls() || s.inCall()) {
		return false, nil
	}
	ctx, finish := s.untilCalled(ctx)
	parked, err := p.park(ctx, shortestNap)
	if finish() && s.life.Err() == nil {
		err = nil
	}
	return parked, s.explain(err)
}

// park parks a sandbox that has nothing to do for at least that long. The caller holds the whole gate.
func (p *parking) park(ctx context.Context, atLeast time.Duration) (bool, error) {
	s := p.sandbox
	r := s.current()
	if r == nil {
		return false, nil
	}
	// With its pipes held, only its own timers and the outside can rouse an idle sandbox.
	s.commands.StopPipes()
	still := s.spec.GetStillBetweenCalls() && !s.inCall()
	connected := r.jail.Network().Connections() > 0 // one that ends from here on may leave its answer unread
	idle, next, err := r.processes.Idle()
	if err != nil || !idle || connected || s.commands.Flowing() {
		next = 0
	}
	if !still && next < atLeast {
		s.commands.StartPipes()
		return false, nil
	}
	var askedAt time.Time
	began, due := time.Now(), next
	confirm := func(nextTimer time.Duration) bool {
		askedAt = time.Now()
		if connected = r.jail.Network().Connections() > 0; connected {
			next = 0
		} else if next > 0 {
			next = nextTimer
		}
		return still || next >= atLeast || !connected && time.Since(began) > stall.Tolerated // only a wake can hide so long a stop
	}
	p.stopped = 0
	take := p.takePark(r, atLeast > 0, confirm)
	if _, err := s.captures.captureStaying(ctx, s.Resources.PrivateBytes()+s.OffloadedBytes(), take); err != nil || !s.Parked() {
		s.commands.StartPipes() // a capture that was refused has not
		if calledOff := !still && (ctx.Err() != nil || atLeast > 0 && err == nil); calledOff && p.stopped-due > stall.Tolerated {
			s.commands.Harm("a timer of its own fell due during a slow park, which was called off")
		}
		return false, err
	}
	running := s.stalls.Charging()
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case next == process.Never:
	case still:
		p.standStillAfterLocked(next - time.Since(askedAt))
	default:
		p.setAlarmLocked(next - time.Since(askedAt) - wakeLead)
	}
	if running {
		p.limitNapLocked()
	}
	return true, nil
}

// takePark tells confirm how long the frozen sandbox would have done nothing, which may call parking off. optional says that nobody has asked for it.
func (p *parking) takePark(r *run, optional bool, confirm func(nextTimer time.Duration) bool) step {
	return func(ctx context.Context, sink *pack.ScratchWriter) (*Capture, error) {
		again := asked
		if optional {
			again = unasked
			sink.Compress() // memory is short, and so it will not stay there
		}
		sink.KeepPace()
		return outlast(ctx, again, func() (*Capture, error) { return nil, p.parkRun(ctx, r, sink, optional, confirm) })
	}
}

func (p *parking) parkRun(ctx context.Context, r *run, sink pack.Sink, optional bool, confirm func(time.Duration) bool) error {
	s := p.sandbox
	f, err := s.captures.freeze(ctx, r, sink, true)
	if err != nil {
		return err
	}
	defer func() { f.thaw(); p.stopped = f.at.stopped }()
	if err := s.commands.Settle(ctx); err != nil {
		return err
	}
	err = f.readProcesses(ctx, process.CaptureOptions{Ends: !optional})
	if err = cmp.Or(f.checkKills(), err); err != nil {
		return err
	}
	if !confirm(f.pending.NextTimer) {
		f.thaw()
		return f.draft() // the next capture builds on it
	}
	if err := f.draft(); err != nil {
		return err
	}
	if err := s.trials.tryPark(ctx, &f.at); err != nil {
		return err
	}
	_, err = f.kill(ctx, nil)
	return err
}

// setImage replaces what the sandbox wakes from. The caller holds the whole gate.
func (p *parking) setImage(image *process.Image, wakeBytes uint64) {
	s := p.sandbox
	held := imagePacks(p.image)
	s.Scratch.replaceHeld(&held, imagePacks(image))
	p.image = image
	s.rt.budget.Keep(&p.keptImage, stateBytes(image))
	s.mu.Lock()
	defer s.mu.Unlock()
	p.wakeBytes = wakeBytes
}
