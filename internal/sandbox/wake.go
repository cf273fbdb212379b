package sandbox

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/wire/phase"
)

// limitNapLocked has a parked sandbox wake if, after any longestNap, a call waits for it.
func (p *parking) limitNapLocked() {
	s := p.sandbox
	since := s.residentSince
	time.AfterFunc(longestNap, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		switch {
		case !s.is(parked) || !s.residentSince.Equal(since):
		case s.attendedLocked():
			p.setAlarmLocked(0)
		default:
			p.limitNapLocked()
		}
	})
}

// setAlarmLocked has the sandbox wake itself after d, which may be process.Never.
func (p *parking) setAlarmLocked(d time.Duration) {
	s := p.sandbox
	if p.alarm != nil {
		p.alarm.Stop()
		p.alarm = nil
	}
	if d == process.Never || s.life.Err() != nil {
		return
	}
	p.alarm = time.AfterFunc(d, func() {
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
			p.setAlarmLocked(wakeRetry)
		}
	})
}

// Wake makes a parked sandbox resident. If it fails, the sandbox stays parked, unless Done.
func (s *Sandbox) Wake(ctx context.Context) error {
	return s.call(ctx, func(ctx context.Context) error { return s.inside(ctx, func(*run) error { return nil }) })
}

// enterIfResident takes a share of the gate, and keeps it only if it returns a run.
func (p *parking) enterIfResident(ctx context.Context) (*run, error) {
	s := p.sandbox
	if err := s.acquire(ctx, 1); err != nil {
		return nil, err
	}
	r, lost := s.current(), s.LostMemory()
	if r == nil || lost != nil {
		s.gate.Release(1)
		return nil, lost
	}
	return r, nil
}

// wakeAndEnter returns a run with a share of the gate, or an error. The share is kept from the wake, because a park
// that has come meanwhile would otherwise go first, and parks that kept coming would keep the caller out for ever.
func (p *parking) wakeAndEnter(ctx context.Context) (*run, error) {
	s := p.sandbox
	defer phase.Enter(ctx, phase.Queue)()
	p.countWake(1)
	defer p.countWake(-1)
	if err := p.waking.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.waking.Release(1)
	if r, err := p.enterIfResident(ctx); r != nil || err != nil {
		return r, err
	}
	// Not under the gate: a sandbox that waits for memory can still be paused.
	if admit := s.rt.cfg.AdmitWake; admit != nil {
		done, err := admit(ctx, s)
		if err != nil {
			return nil, err
		}
		defer done()
	}
	if err := s.acquire(ctx, wholeGate); err != nil {
		return nil, err
	}
	var kept int64
	defer func() { s.gate.Release(wholeGate - kept) }()
	if err := cmp.Or(p.wake(ctx), ctx.Err(), s.life.Err(), s.LostMemory()); err != nil {
		return nil, err
	}
	kept = 1
	return s.current(), nil
}

// wake is for a parked sandbox. The caller holds the whole gate.
func (p *parking) wake(ctx context.Context) error {
	s := p.sandbox
	if s.is(filesOnly, savingFiles) {
		return api.Errorf(api.Unavailable, "the sandbox's host is stopping")
	}
	defer phase.Enter(ctx, phase.Restore)()
	// An impatient caller must not undo the work for the next.
	err := insist(func() error {
		return classify(s.launcher.launch(s.life, p.image, process.RestoreOptions{Occasion: process.Waking}))
	})
	if err == nil || api.KindOf(err) == api.Incompatible {
		s.commands.SetDenied(err)
	}
	if err != nil {
		if api.KindOf(err) == api.Corrupt {
			s.loseMemory(err)
		}
		return cmp.Or(s.Disks.check(), err)
	}
	p.setImage(nil, 0)
	s.mu.Lock()
	defer s.mu.Unlock()
	p.setAlarmLocked(process.Never)
	p.endStillLocked()
	return nil
}

func (p *parking) countWake(n int) {
	s := p.sandbox
	s.mu.Lock()
	defer s.mu.Unlock()
	p.wakes += n
	s.reading.activateLocked()
}

// Parked reports whether the sandbox has no processes for now.
func (s *Sandbox) Parked() bool { return s.current() == nil }

// WakeBytes estimates the private memory that a parked sandbox needs when it wakes.
func (s *Sandbox) WakeBytes() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.parking.wakeBytes
}

func (p *parking) wakeSoon() {
	s := p.sandbox
	s.mu.Lock()
	defer s.mu.Unlock()
	p.setAlarmLocked(0)
}
