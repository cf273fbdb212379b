package sandbox

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// ownTimers has programs' alarms wait for cores and for data, as commands' deadlines do. See journal/own-timers.md.
type ownTimers struct {
	// The rest belongs to whoever has set busy.
	busy  atomic.Bool
	run   *run
	delay process.TimerDelay
	// These are as of the last round.
	at    time.Time
	lost  time.Duration
	owing bool
}

// delayTimers starts a round, if one is due. A sandbox that loses no time has none.
func (s *Sandbox) delayTimers() {
	o := &s.ownTimers
	if o.busy.Swap(true) {
		return
	}
	lost := s.stalls.Waits()
	if time.Since(o.at) < stall.TimerInterval || !o.owing && lost-o.lost < stall.TimerInterval {
		o.busy.Store(false)
		return
	}
	go func() {
		defer o.busy.Store(false)
		defer panics.Recover(s.loseTo)
		if !s.gate.TryAcquire(1) { // it is being captured or restored
			return
		}
		defer s.gate.Release(1)
		if r := s.current(); r != o.run {
			o.run, o.delay = r, process.TimerDelay{}
		}
		ctx, cancel := context.WithTimeout(s.life, stall.Tolerated)
		defer cancel()
		o.at, o.lost = time.Now(), lost
		o.owing = o.run != nil && o.delay.Apply(ctx, o.run.processes, o.run.jail.Cgroup().PIDs(), process.Loss{Total: lost, Most: stall.LongestDelay})
	}()
}
