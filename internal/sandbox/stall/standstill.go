package stall

import (
	"cmp"
	"sync/atomic"
	"time"
)

// A daemon that is short of cores has hundreds of goroutines waiting for their turn, or for one that has a lock. Its beat can then be
// seconds late though it works without a break. That is a want of cores and no fault, as it is for lazyfs. The goroutine of a timer that
// has just fired goes ahead of the queue, so timers that take no lock show that the process runs. See journal/standstills.md.

// vigilTimers take turns, so that it does not matter if some are put back in the queue.
const vigilTimers = 8

// A pulse has times since its epoch, which are zero before the first Beat.
type pulse struct {
	epoch time.Time
	// beat is the last Beat, and ran when this process was last known to run. vigil is the last Beat that KeepVigil has followed.
	beat, ran, vigil atomic.Int64
	timers           [vigilTimers]atomic.Pointer[time.Timer]
}

func (p *pulse) at(since int64) time.Time { return p.epoch.Add(time.Duration(since)) }

// advance never moves a time back.
func (p *pulse) advance(to *atomic.Int64, now time.Time) {
	for old, since := to.Load(), int64(now.Sub(p.epoch)); old < since && !to.CompareAndSwap(old, since); {
		old = to.Load()
	}
}

// Beat says that this process is keeping up. From the first call on, a silence longer than LeastSilence counts as a stall of the host.
func (t *Tracker) Beat() {
	now := t.lock()
	defer t.mu.Unlock()
	t.pulse.advance(&t.pulse.ran, now)
	t.pulse.advance(&t.pulse.beat, now)
}

// KeepVigil follows a Beat. Until the next, any sign that this process runs is no silence, for up to BusyFilesSilence.
// Its timers never fire while beats are on time.
func (t *Tracker) KeepVigil() {
	p := &t.pulse
	p.vigil.Store(p.beat.Load())
	for i := range p.timers {
		first := 2*Interval + time.Duration(i)*2*Interval/vigilTimers
		if timer := p.timers[i].Load(); timer != nil {
			timer.Reset(first)
			continue
		}
		p.timers[i].Store(time.AfterFunc(first, func() {
			kept, unbroken := p.note(time.Now())
			if timer := p.timers[i].Load(); kept && timer != nil {
				timer.Reset(2 * Interval)
			}
			if kept && !unbroken { // so that the silence ends here
				t.Standstills()
			}
		}))
	}
}

// note takes a sign of life, if a vigil is kept. One that follows a silence is left for Tracker.lock to find.
func (p *pulse) note(now time.Time) (kept, unbroken bool) {
	beat := p.beat.Load()
	if beat == 0 || p.vigil.Load() != beat || now.Sub(p.at(beat)) > BusyFilesSilence {
		return false, false
	}
	if now.Sub(p.at(p.ran.Load())) > LeastSilence {
		return true, false
	}
	if now.Sub(p.at(beat)) >= 2*Interval {
		p.advance(&p.ran, now)
	}
	return true, true
}

// lock takes mu, and returns the time. When a stopped process runs again, its
// overdue timers fire in any order. So whoever comes first charges for the silence.
func (t *Tracker) lock() time.Time {
	p := &t.pulse
	p.note(time.Now())
	t.mu.Lock()
	now := time.Now()
	if p.beat.Load() == 0 {
		return now
	}
	beat, ran := p.at(p.beat.Load()), p.at(p.ran.Load())
	if ran.Sub(beat) > LeastSilence && ran.Sub(t.lateUntil) >= Interval {
		t.chargeLateBeatLocked(latest(beat, t.lateUntil), ran)
	}
	if now.Sub(ran) > LeastSilence {
		silence := &hold{Silence, "its host was suspended"}
		t.standstills++
		t.silentFrom, t.silentUntil, t.lateUntil = ran, now, now
		for a := range t.accounts {
			a.stoodStill = cmp.Or(a.stoodStill, ran)
		}
		t.addLocked(silence, ran)
		t.removeLocked(silence, now)
		p.advance(&p.ran, now)
	}
	return now
}

// chargeLateBeatLocked stands in for the looks at threads, which are as late as the beat. Like Meter.Charge, it lets an outage reach back.
func (t *Tracker) chargeLateBeatLocked(since, until time.Time) {
	t.lateUntil = until
	for a := range t.accounts {
		late := until.Sub(latest(since, a.through, a.paidUntil))
		if late > 0 && a.meter.inForceLocked(a.holds...).cause == none {
			a.lost.By[CPU] += late
			a.lost.Unserved += late
			a.paidUntil = until
		}
	}
}
