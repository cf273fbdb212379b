package sandbox

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/wire/phase"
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

// Park moves the sandbox's memory to local disk and ends its processes, busy or
// not. Outside connections are reset. It wakes for a call or its next timer;
// one that was busy or had connections asks to wake at once, and so queues at Config.AdmitWake.
func (s *Sandbox) Park(ctx context.Context) error {
	_, err := watched(ctx, s, func(ctx context.Context) (bool, error) {
		if err := s.acquire(ctx, wholeGate); err != nil {
			return false, err
		}
		defer s.gate.Release(wholeGate)
		return s.park(ctx, 0)
	}, nil)
	return s.explain(err)
}

// ParkIfIdle parks the sandbox if no program could notice, and reports whether
// it did. It never waits for a call or a capture, and gives way to a call.
func (s *Sandbox) ParkIfIdle(ctx context.Context) (bool, error) {
	return watched(ctx, s, s.parkIfIdle, nil)
}

func (s *Sandbox) parkIfIdle(ctx context.Context) (bool, error) {
	if s.inCall() || !s.gate.TryAcquire(wholeGate) {
		return false, nil
	}
	defer s.gate.Release(wholeGate)
	if r := s.current(); r == nil || s.life.Err() != nil || r.jail.Network().Connections() > 0 && !s.spec.GetStillBetweenCalls() {
		return false, nil
	}
	ctx, finish := s.untilCalled(ctx)
	parked, err := s.park(ctx, shortestNap)
	if finish() && s.life.Err() == nil {
		err = nil
	}
	return parked, s.explain(err)
}

// Offload moves what an idle sandbox's processes have written to local disk, from where the pager brings back what
// they touch again. Unlike parking it costs the next call next to nothing. It never waits for a call or a capture,
// gives way to a call, and reports whether it got to try.
func (s *Sandbox) Offload(ctx context.Context) (tried bool, err error) {
	return watched(ctx, s, s.offloadIfIdle, nil)
}

func (s *Sandbox) offloadIfIdle(ctx context.Context) (tried bool, err error) {
	if s.inCall() || !s.gate.TryAcquire(wholeGate) {
		return false, nil
	}
	defer s.gate.Release(wholeGate)
	r := s.current()
	if r == nil || s.life.Err() != nil {
		return false, nil
	}
	if idle, _, err := r.processes.Idle(); err != nil || !idle {
		return false, nil //nolint:nilerr // a process has just ended, so it is not idle
	}
	return s.offload(ctx, r)
}

// OffloadNow is Offload for a sandbox that need not be idle. It waits for calls and captures, and tries again
// for a while if it is refused.
func (s *Sandbox) OffloadNow(ctx context.Context) error {
	_, err := watched(ctx, s, s.offloadNow, nil)
	return s.explain(err)
}

func (s *Sandbox) offloadNow(ctx context.Context) (tried bool, err error) {
	if err := s.acquire(ctx, wholeGate); err != nil {
		return false, err
	}
	defer s.gate.Release(wholeGate)
	r := s.current()
	if r == nil {
		return false, nil // it is parked
	}
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		tried, err := s.offload(ctx, r)
		if api.KindOf(err) != api.Uncapturable || time.Since(began) > transientPatience {
			return tried, err
		}
	}
}

// offload gives way to a call. The caller holds the whole gate.
func (s *Sandbox) offload(ctx context.Context, r *run) (tried bool, err error) {
	ctx, finish := s.untilCalled(ctx)
	err = s.offloadRun(ctx, r)
	if called := finish(); called && err != nil && s.life.Err() == nil {
		return false, nil
	}
	return true, s.explain(err)
}

// offloadRun needs the whole gate.
func (s *Sandbox) offloadRun(ctx context.Context, r *run) error {
	done, err := s.admitCapture(r.privateBytes())
	if err != nil {
		return err
	}
	defer done()
	defer r.limiter.LookSoon()
	defer r.jail.Excuse()()
	defer s.stalls.Begin(stall.Pause, "its sandbox's memory is being offloaded")()
	err = s.contain(func() error { return r.processes.OffloadWatched(ctx, func() func() error { return s.watchFrozen(r) }) })
	if errors.Is(err, process.ErrTorn) {
		s.end(api.Errorf(api.SandboxLost, "the sandbox was stopped, as offloading its memory failed halfway: %v", err))
	}
	return err
}

// park parks a sandbox that has nothing to do for at least that long. The caller holds the whole gate.
func (s *Sandbox) park(ctx context.Context, atLeast time.Duration) (bool, error) {
	r := s.current()
	if r == nil {
		return false, nil
	}
	// With its pipes held, only its own timers and the outside can rouse an idle sandbox.
	s.commands.Hold()
	still := s.spec.GetStillBetweenCalls() && !s.inCall()
	connected := r.jail.Network().Connections() > 0 // one that ends from here on may leave its answer unread
	idle, next, err := r.processes.Idle()
	if err != nil || !idle || connected || s.commands.Flowing() {
		next = 0
	}
	if !still && next < atLeast {
		s.commands.Release()
		return false, nil
	}
	var askedAt time.Time
	confirm := func(nextTimer time.Duration) bool {
		askedAt = time.Now()
		if r.jail.Network().Connections() > 0 {
			next = 0
		} else if next > 0 {
			next = nextTimer
		}
		return still || next >= atLeast
	}
	take := s.takePark(r, atLeast > 0, confirm)
	if _, err := s.captureStaying(ctx, s.PrivateBytes()+s.OffloadedBytes(), take); err != nil || !s.Parked() {
		s.commands.Release() // a capture that was refused has not
		return false, err
	}
	running := s.stalls.Charging()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !still && next != process.Never {
		s.setAlarmLocked(next - time.Since(askedAt) - wakeLead)
	}
	if running {
		s.limitNapLocked()
	}
	return true, nil
}

// takePark tells confirm how long the frozen sandbox would have done nothing, which may call parking off. optional says that nobody has asked for it.
func (s *Sandbox) takePark(r *run, optional bool, confirm func(nextTimer time.Duration) bool) step {
	return func(ctx context.Context, sink *pack.ScratchWriter) (*Capture, error) {
		again := asked
		if optional {
			again = unasked
			sink.Compress() // memory is short, and so it will not stay there
		}
		sink.KeepPace()
		return outlast(ctx, again, func() (*Capture, error) { return nil, s.parkRun(ctx, r, sink, optional, confirm) })
	}
}

func (s *Sandbox) parkRun(ctx context.Context, r *run, sink pack.Sink, optional bool, confirm func(time.Duration) bool) error {
	f, err := s.freeze(ctx, r, sink, true)
	if err != nil {
		return err
	}
	defer f.thaw()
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
	if err := s.tryPark(ctx, &f.at); err != nil {
		return err
	}
	_, err = f.kill(ctx, nil)
	return err
}

// limitNapLocked has a parked sandbox wake if, after any longestNap, a call waits for it.
func (s *Sandbox) limitNapLocked() {
	since := s.residentSince
	time.AfterFunc(longestNap, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		switch {
		case !s.is(parked) || !s.residentSince.Equal(since):
		case s.calls > 0:
			s.setAlarmLocked(0)
		default:
			s.limitNapLocked()
		}
	})
}

func (s *Sandbox) inCall() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.calls > 0
}

// setImage replaces what the sandbox wakes from. The caller holds the whole gate.
func (s *Sandbox) setImage(image *process.Image, wakeBytes uint64) {
	held := imagePacks(s.image)
	s.replaceHeld(&held, imagePacks(image))
	s.image = image
	s.rt.budget.Keep(&s.keptImage, stateBytes(image))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wakeBytes = wakeBytes
}

// setAlarmLocked has the sandbox wake itself after d, which may be process.Never.
func (s *Sandbox) setAlarmLocked(d time.Duration) {
	if s.alarm != nil {
		s.alarm.Stop()
		s.alarm = nil
	}
	if d == process.Never || s.life.Err() != nil {
		return
	}
	s.alarm = time.AfterFunc(d, func() {
		err := s.Wake(context.Background())
		if err == nil || s.life.Err() != nil || s.LostMemory() != nil {
			return
		}
		if api.KindOf(err) != api.Refused {
			slog.Warn("cannot wake a sandbox for its timer", "err", err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if api.KindOf(err) != api.Incompatible { // which calls are told
			s.setAlarmLocked(wakeRetry)
		}
	})
}

// Wake makes a parked sandbox resident. If it fails, the sandbox stays parked, unless Done.
func (s *Sandbox) Wake(ctx context.Context) error {
	return s.call(ctx, func(ctx context.Context) error { return s.inside(ctx, func(*run) error { return nil }) })
}

func (s *Sandbox) wake(ctx context.Context) error {
	defer phase.Enter(ctx, phase.Queue)()
	s.countWake(1)
	defer s.countWake(-1)
	if err := s.waking.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.waking.Release(1)
	if err := s.LostMemory(); err != nil || !s.Parked() {
		return err
	}
	// Not under the gate: a sandbox that waits for memory can still be paused.
	if admit := s.rt.cfg.AdmitWake; admit != nil {
		done, err := admit(ctx, s)
		if err != nil {
			return err
		}
		defer done()
	}
	if err := s.acquire(ctx, wholeGate); err != nil {
		return err
	}
	defer s.gate.Release(wholeGate)
	if s.is(filesOnly, savingFiles) {
		return api.Errorf(api.Unavailable, "the sandbox's host is stopping")
	}
	defer phase.Enter(ctx, phase.Restore)()
	// An impatient caller must not undo the work for the next.
	err := insist(func() error {
		return classify(s.launch(s.life, s.image, process.RestoreOptions{Occasion: process.Waking}))
	})
	if err == nil || api.KindOf(err) == api.Incompatible {
		s.commands.SetDenied(err)
	}
	if err != nil {
		if api.KindOf(err) == api.Corrupt {
			s.loseMemory(err)
		}
		return cmp.Or(s.checkDisk(), err)
	}
	s.setImage(nil, 0)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setAlarmLocked(process.Never)
	return nil
}

func (s *Sandbox) countWake(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wakes += n
}

// Parked reports whether the sandbox has no processes for now.
func (s *Sandbox) Parked() bool { return s.current() == nil }

// WakeBytes estimates the private memory that a parked sandbox needs when it wakes.
func (s *Sandbox) WakeBytes() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.wakeBytes
}

func (s *Sandbox) wakeSoon() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setAlarmLocked(0)
}
