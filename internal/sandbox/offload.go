package sandbox

import (
	"context"
	"errors"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// Offload moves what an idle sandbox's processes have written to local disk, from where the pager brings back what
// they touch again. Unlike parking it costs the next call next to nothing. It never waits for a call or a capture,
// gives way to a call or a timer, and reports whether it got to try.
func (s *Sandbox) Offload(ctx context.Context) (tried bool, err error) {
	return watched(ctx, s, s.parking.offloadIfIdle, nil)
}

func (p *parking) offloadIfIdle(ctx context.Context) (tried bool, err error) {
	s := p.sandbox
	if s.Activity().InCall || !s.gate.TryAcquire(wholeGate) {
		return false, nil
	}
	defer s.gate.Release(wholeGate)
	r := s.current()
	if r == nil || s.life.Err() != nil {
		return false, nil
	}
	idle, next, err := r.processes.Idle()
	if err != nil || !idle {
		return false, nil //nolint:nilerr // a process has just ended, so it is not idle
	}
	ctx, giveWay := context.WithCancelCause(ctx)
	defer giveWay(nil)
	tried, err = p.offload(ctx, r, newOffloadWatch(r, next, giveWay))
	if err != nil && errors.Is(context.Cause(ctx), pager.ErrEnough) && s.life.Err() == nil {
		return false, nil
	}
	return tried, err
}

// OffloadNow is Offload for a sandbox that need not be idle. It waits for calls and captures, and tries again
// for a while if it is refused.
func (s *Sandbox) OffloadNow(ctx context.Context) error {
	_, err := watched(ctx, s, s.parking.offloadNow, nil)
	return s.explain(err)
}

func (p *parking) offloadNow(ctx context.Context) (tried bool, err error) {
	s := p.sandbox
	if err := s.acquire(ctx, wholeGate); err != nil {
		return false, err
	}
	defer s.gate.Release(wholeGate)
	r := s.current()
	if r == nil {
		return false, nil // it is parked
	}
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		_, next, _ := r.processes.Idle() // which is zero unless it is idle
		tried, err := p.offload(ctx, r, newOffloadWatch(r, next, func(error) {}))
		if api.KindOf(err) != api.Uncapturable || time.Since(began) > transientPatience {
			return tried, err
		}
	}
}

// offload gives way to a call. The caller holds the whole gate.
func (p *parking) offload(ctx context.Context, r *run, watch *offloadWatch) (tried bool, err error) {
	s := p.sandbox
	ctx, finish := s.untilCalled(ctx)
	err = p.offloadRun(ctx, r, watch)
	if called := finish(); called && err != nil && s.life.Err() == nil {
		return false, nil
	}
	return true, s.explain(err)
}

// offloadRun needs the whole gate. Without a watch, the caller answers for the time that it takes.
func (p *parking) offloadRun(ctx context.Context, r *run, watch *offloadWatch) error {
	s := p.sandbox
	done, err := s.captures.admit(r.privateBytes())
	if err != nil {
		return err
	}
	defer done()
	defer r.limiter.LookSoon()
	defer s.reading.activate()
	defer r.jail.KeepThawed()()
	defer s.stalls.Begin(stall.Pause, "its sandbox's memory is being offloaded")()
	err = s.contain(func() error {
		return r.processes.OffloadWatched(ctx, func(hasNews func() bool) func() error {
			check, end := s.captures.watchFrozen(r), watch.begin(s, hasNews)
			return func() error {
				end()
				return check()
			}
		})
	})
	for i, container := range r.processes.Containers() {
		for _, mounts := range container.TakeUncovered(s.rt.cfg.Files.StatDir(), r.gauge.id) {
			_ = r.jail.Containers()[i].Cover(s.life, mounts) // the process may have ended
		}
	}
	if errors.Is(err, process.ErrTorn) {
		s.end(api.Errorf(api.SandboxLost, "the sandbox was stopped, as offloading its memory failed halfway: %v", err))
	}
	return err
}
