package sandbox

import (
	"context"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// A sandbox with still_between_calls stays parked when another would wake. From then until it does wake, it counts as
// paused, so that the timeouts of its started commands stop (rule 9). Until then they run, as it would have done nothing.

// standStillLocked does nothing if it is not parked, or no command runs.
func (p *parking) standStillLocked() {
	s := p.sandbox
	if p.endStill == nil && s.is(parked) && s.stalls.Charging() {
		p.endStill = s.stalls.Begin(stall.Pause, "it is parked until its next call")
	}
}

// standStillAfterLocked takes the place of the alarm.
func (p *parking) standStillAfterLocked(d time.Duration) {
	p.setAlarmLocked(process.Never)
	if d <= 0 {
		p.standStillLocked()
		return
	}
	p.alarm = time.AfterFunc(d, func() {
		p.sandbox.mu.Lock()
		defer p.sandbox.mu.Unlock()
		p.standStillLocked()
	})
}

// standStill first waits for any park that is under way.
func (p *parking) standStill(ctx context.Context) {
	s := p.sandbox
	if s.acquire(ctx, 1) != nil {
		return
	}
	defer s.gate.Release(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	p.standStillLocked()
}

func (p *parking) endStillLocked() {
	if p.endStill != nil {
		p.endStill()
		p.endStill = nil
	}
}
