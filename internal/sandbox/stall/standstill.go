package stall

import (
	"cmp"
	"time"
)

// A daemon that is short of cores has hundreds of goroutines waiting for their turn, and its beat can be a second late while it
// works without a break. That is a want of cores, and no fault. The goroutine of a timer that has just fired goes ahead of
// that queue, so timers keep watch while a beat is overdue. See journal/standstills.md.

// vigilTimers of them take turns, so that it does not matter if some are put back in the queue.
const vigilTimers = 4

// Beat says that this process is keeping up. From the first call on, a silence
// longer than LeastSilence counts as a stall of the host.
func (t *Tracker) Beat() {
	now := t.lock()
	defer t.mu.Unlock()
	t.chargeLateBeatLocked(now)
	t.lastBeat, t.lastRan = now, now
	for i, timer := range t.vigil {
		timer.Reset(2*Interval + time.Duration(i)*Interval/2)
	}
}

// KeepVigil has timers show, between beats that are late, that this process still runs. They never fire while beats are on time.
func (t *Tracker) KeepVigil() (stop func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := range vigilTimers {
		t.vigil = append(t.vigil, time.AfterFunc(2*Interval, func() {
			now := t.lock()
			defer t.mu.Unlock()
			if t.vigil != nil && now.Sub(t.lastBeat) < BusySilence {
				t.chargeLateBeatLocked(now)
				t.lastRan = now
				t.vigil[i].Reset(vigilTimers * Interval / 2)
			}
		}))
	}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.vigil = nil
	}
}

// chargeLateBeatLocked stands in for the looks at threads, which are as late as the beat.
func (t *Tracker) chargeLateBeatLocked(now time.Time) {
	if !t.lastBeat.IsZero() && now.Sub(t.lastBeat) > LeastSilence {
		behind := &hold{CPU, "its host was short of cores"}
		t.addLocked(behind, t.lastBeat)
		t.removeLocked(behind, now)
	}
}

// lock takes mu, and returns the time. When a stopped process runs again, its
// overdue timers fire in any order. So whoever comes first charges for the silence.
func (t *Tracker) lock() time.Time {
	t.mu.Lock()
	now := time.Now()
	if !t.lastBeat.IsZero() && now.Sub(t.lastRan) > LeastSilence {
		t.chargeLateBeatLocked(t.lastRan)
		silence := &hold{Silence, "its host was suspended"}
		t.standstills++
		t.silentFrom, t.silentUntil = t.lastRan, now
		for a := range t.accounts {
			a.stoodStill = cmp.Or(a.stoodStill, t.lastRan)
		}
		t.addLocked(silence, t.lastRan)
		t.removeLocked(silence, now)
		t.lastRan = now
	}
	return now
}
