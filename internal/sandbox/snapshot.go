package sandbox

import (
	"context"
	"errors"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// Snapshot captures the sandbox, which runs on. A parked one stays parked.
func (s *Sandbox) Snapshot(ctx context.Context) (*Capture, error) {
	c, err := s.BeginSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	if err := c.AwaitTrial(); err != nil {
		c.Release()
		return nil, err
	}
	return c, nil
}

// BeginSnapshot is Snapshot, but returns while the trial may be under way. The capture can be uploaded meanwhile.
// Nobody may rely on it before AwaitTrial has succeeded.
func (s *Sandbox) BeginSnapshot(ctx context.Context) (*Capture, error) {
	c, err := s.captures.snapshotUntried(ctx)
	if err != nil {
		return nil, err
	}
	ctx, callOff := context.WithCancel(ctx)
	admitted, done, release := make(chan struct{}), make(chan struct{}), c.release
	var refusal error
	c.release = func() { callOff(); release() }
	c.onTrial = func() { close(admitted) }
	c.awaitTrial = func() error { <-done; return refusal }
	s.rt.cfg.Scratch.Retain(c.Root.Packs)
	go func() {
		defer close(done)
		_, err := watched(ctx, s, func(ctx context.Context) (any, error) {
			defer s.rt.cfg.Scratch.Release(c.Root.Packs)
			return nil, s.trials.judge(ctx, c, forSnapshot)
		}, nil)
		refusal = s.explain(err)
	}()
	// One that is put off for want of room is not worth uploading.
	select {
	case <-admitted:
	case <-done:
		if refusal != nil {
			c.Release()
			return nil, refusal
		}
	}
	return c, nil
}

// AwaitTrial fails if the capture must not be saved. It waits no longer than BeginSnapshot's context lasts.
func (c *Capture) AwaitTrial() error {
	if c.awaitTrial == nil {
		return nil
	}
	return c.awaitTrial()
}

func (cs *captures) snapshotUntried(ctx context.Context) (*Capture, error) {
	s := cs.sandbox
	ctx, cancel := s.bind(ctx)
	defer cancel()
	c, err := watched(ctx, s, cs.snapshot, (*Capture).Release)
	if errors.Is(err, budget.ErrShort) {
		var done func()
		if ctx, done, err = s.rt.Alone(ctx); err == nil {
			defer done()
			c, err = watched(ctx, s, cs.snapshot, (*Capture).Release)
		}
	}
	return c, s.explain(err)
}

func (cs *captures) snapshot(ctx context.Context) (*Capture, error) {
	s := cs.sandbox
	if err := s.acquire(ctx, wholeGate); err != nil {
		return nil, err
	}
	defer s.gate.Release(wholeGate)
	c, err := cs.captureStaying(ctx, s.CaptureBytes(), cs.takeSnapshot)
	if err == nil && c.untranslated != nil {
		c.Release()
		return nil, c.untranslated
	}
	return c, err
}

func (cs *captures) takeSnapshot(ctx context.Context, sink *pack.ScratchWriter) (*Capture, error) {
	s := cs.sandbox
	r := s.current()
	if r == nil {
		return cs.captureParked(ctx, sink, false)
	}
	var mustPark bool // for state that can be read only by taking it from the processes
	again := func(passing *process.UncapturableError, waited, ran time.Duration) bool {
		mustPark = passing.UnlessEnded && (ran > parkPatience || waited >= transientPatience) && r.jail.Network().Connections() == 0
		return !mustPark && asked(passing, waited, ran)
	}
	c, err := outlast(ctx, again, func() (*Capture, error) { return cs.snapshotRun(ctx, r, sink) })
	if !mustPark {
		return c, err
	}
	defer s.parking.wakeSoon()
	return outlast(ctx, asked, func() (*Capture, error) { return cs.stopRun(ctx, r, sink, forPark) })
}

func (cs *captures) snapshotRun(ctx context.Context, r *run, sink *pack.ScratchWriter) (*Capture, error) {
	f, err := cs.freeze(ctx, r, sink, false)
	if err != nil {
		return nil, err
	}
	defer f.thaw()
	if err := f.readAll(ctx, false, process.CaptureOptions{RunsOn: true, LaterSink: sink.Staging()}); err != nil {
		return nil, err
	}
	outside := f.pending.OutsideConnections()
	c, err := f.endSnapshot(ctx)
	if c != nil {
		c.OutsideConnections = outside
	}
	return c, err
}

// clocksRan is why a slow snapshot interrupts, if it cannot be hidden.
const clocksRan = "its clocks ran while it was stopped for a slow snapshot"

// endSnapshot lets the programs go on. Only a wake can put their clocks back, so after a long stop they are parked, if they may have timers.
// Where a park is not possible, or would reset connections, the stop is reported as a fault.
func (f *freeze) endSnapshot(ctx context.Context) (*Capture, error) {
	s := f.sandbox
	if time.Since(f.began) <= stall.Tolerated || f.pending.NextTimer == process.Never {
		f.thaw()
		return f.write(ctx)
	}
	if f.pending.Consumes() || f.run.jail.Network().Connections() > 0 {
		f.reportSlowStop()
		f.thaw()
		return f.write(ctx)
	}
	c, err := f.write(ctx)
	if err != nil || c.untranslated != nil || s.trials.tryPark(ctx, &f.at) != nil || s.ParkTrial() != Restored {
		f.reportSlowStop()
		return c, err
	}
	defer s.parking.wakeSoon()
	return f.kill(ctx, c)
}

// reportSlowStop interrupts the running commands, and marks the background jobs if one of them had something to do meanwhile.
// It comes before the thaw, so that no command can end unreported.
func (f *freeze) reportSlowStop() {
	s := f.sandbox
	s.stalls.Interrupt(clocksRan)
	if f.pending.NextTimer < time.Since(f.began) {
		s.commands.Mark(s.commands.MarksFor(f.began, f.agenda.Sessions, clocksRan))
	}
}
