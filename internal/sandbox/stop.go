package sandbox

import (
	"context"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// Stop captures the sandbox and leaves it parked, so that its memory is free
// while the capture is saved. Calls wait until Continue or Destroy. If Stop
// fails, the sandbox runs on. If it is refused, it may succeed under Runtime.Alone.
func (s *Sandbox) Stop(ctx context.Context) (*Capture, error) {
	return s.captures.stopWith(ctx, s.captures.capturePause)
}

// stopWith keeps the whole gate, if capture succeeds under it.
func (cs *captures) stopWith(ctx context.Context, capture func(context.Context) (*Capture, error)) (*Capture, error) {
	s := cs.sandbox
	stop := func(ctx context.Context) (*Capture, error) {
		if err := s.acquire(ctx, wholeGate); err != nil {
			return nil, s.explain(err)
		}
		c, err := capture(ctx)
		if err == nil && !cs.holdForSave() {
			c.Release()
			err = s.Err()
		}
		if err != nil {
			defer s.gate.Release(wholeGate)
			return nil, s.explain(err)
		}
		return c, nil
	}
	c, err := watched(ctx, s, stop, func(c *Capture) {
		c.Release()
		s.Continue()
	})
	return c, s.explain(err)
}

// holdForSave reports false if the sandbox has ended.
func (cs *captures) holdForSave() bool {
	s := cs.sandbox
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.moveLocked(stopped) {
		return false
	}
	// If the save succeeds nobody sees this, as clocks carry on from the capture. If it fails, they have run meanwhile.
	cs.endStop = s.stalls.Begin(stall.Store, "its sandbox was waiting for storage to acknowledge a pause")
	s.parking.setAlarmLocked(process.Never)
	return true
}

// Continue undoes Stop.
func (s *Sandbox) Continue() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.moveLocked(continued) {
		s.captures.endStop()
		s.gate.Release(wholeGate)
		s.parking.setAlarmLocked(0)
	}
}

func (cs *captures) capturePause(ctx context.Context) (*Capture, error) {
	c, err := cs.captureProcesses(ctx, cs.takePause)
	if err != nil {
		return nil, err
	}
	return c, cs.sandbox.trials.try(ctx, c, forPause)
}

func (cs *captures) takePause(ctx context.Context, sink *pack.ScratchWriter) (*Capture, error) {
	if budget.IsAlone(ctx) {
		sink.UseReserve()
	}
	r := cs.sandbox.current()
	if r == nil {
		return cs.captureParked(ctx, sink, true)
	}
	return outlast(ctx, asked, func() (*Capture, error) { return cs.stopRun(ctx, r, sink, forPause) })
}

// stopRun captures all of the sandbox, and parks it.
func (cs *captures) stopRun(ctx context.Context, r *run, sink pack.Sink, kind trialKind) (*Capture, error) {
	f, err := cs.freeze(ctx, r, sink, false)
	if err != nil {
		return nil, err
	}
	defer f.thaw()
	how := process.CaptureOptions{Ends: true}
	if scratch, ok := sink.(*pack.ScratchWriter); ok && kind == forPause {
		how.Sink = scratch.Staging() // but not for its files, which lazyfs reads for the trial
	}
	if err := f.readAll(ctx, kind == forPause, how); err != nil {
		return nil, err
	}
	c, err := f.write(ctx)
	if err != nil {
		return nil, err
	}
	if err := cs.sandbox.trials.try(ctx, c, kind); err != nil {
		return nil, err
	}
	return f.kill(ctx, c)
}
