package sandbox

import (
	"context"
	"errors"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// Snapshot captures the sandbox, which runs on. A parked one stays parked.
func (s *Sandbox) Snapshot(ctx context.Context) (*Capture, error) {
	ctx, cancel := s.bind(ctx)
	defer cancel()
	c, err := watched(ctx, s, s.snapshot, (*Capture).Release)
	if errors.Is(err, budget.ErrShort) {
		var done func()
		if ctx, done, err = s.rt.Alone(ctx); err == nil {
			defer done()
			c, err = watched(ctx, s, s.snapshot, (*Capture).Release)
		}
	}
	return c, s.explain(err)
}

func (s *Sandbox) snapshot(ctx context.Context) (*Capture, error) {
	c, err := s.snapshotUntried(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.try(ctx, c, forSnapshot); err != nil { // calls need not wait for that
		return nil, err
	}
	return c, nil
}

func (s *Sandbox) snapshotUntried(ctx context.Context) (*Capture, error) {
	if err := s.acquire(ctx, wholeGate); err != nil {
		return nil, err
	}
	defer s.gate.Release(wholeGate)
	c, err := s.captureStaying(ctx, s.CaptureBytes(), s.takeSnapshot)
	if err == nil && c.untranslated != nil {
		c.Release()
		return nil, c.untranslated
	}
	return c, err
}

func (s *Sandbox) takeSnapshot(ctx context.Context, sink *pack.ScratchWriter) (*Capture, error) {
	r := s.current()
	if r == nil {
		return s.captureParked(ctx, sink, false)
	}
	var mustPark bool // for state that can be read only by taking it from the processes
	again := func(passing *process.UncapturableError, waited, ran time.Duration) bool {
		mustPark = passing.UnlessEnded && (ran > parkPatience || waited >= transientPatience) && r.jail.Network().Connections() == 0
		return !mustPark && asked(passing, waited, ran)
	}
	c, err := outlast(ctx, again, func() (*Capture, error) { return s.snapshotRun(ctx, r, sink) })
	if !mustPark {
		return c, err
	}
	defer s.wakeSoon()
	return outlast(ctx, asked, func() (*Capture, error) { return s.stopRun(ctx, r, sink, forPark) })
}

func (s *Sandbox) snapshotRun(ctx context.Context, r *run, sink pack.Sink) (*Capture, error) {
	f, err := s.freeze(ctx, r, sink, false)
	if err != nil {
		return nil, err
	}
	defer f.thaw()
	if err := f.readAll(ctx, false, process.CaptureOptions{RunsOn: true}); err != nil {
		return nil, err
	}
	f.thaw()
	return f.write(ctx)
}
