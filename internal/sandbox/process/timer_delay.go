package process

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A program's clocks cannot be stopped while it runs, but a timer may always fire late. So one that is set to send a signal
// once, as that of timeout(1) is, is put off by the time that its sandbox has lost since.
// That is only for a process with one thread, as another could set the timer while we do. See journal/own-timers.md.

const (
	// A timer is left as it is until it is due within delayHorizon.
	delayHorizon = 3 * time.Second
	// leastDelay is the least that is worth a stop, and the least time that a timer must have left for us to get there first.
	leastDelay = 50 * time.Millisecond
)

// A TimerDelay puts off the timers of a sandbox that runs on. The zero value is ready for use.
type TimerDelay struct {
	processes map[int]delayedProcess
}

// A delayedProcess is as it was when it was last asked.
type delayedProcess struct {
	at     time.Time
	lost   time.Duration
	timers map[timerID]delayedTimer
}

type timerID struct {
	posix bool
	id    int32
}

type delayedTimer struct {
	// It is due at some time between these two.
	earliest, latest time.Time
	// settled is how much of the lost time came before it was set, or has been made up.
	settled time.Duration
	// span is what it had left when it was first seen, and delayed by how much it has been put off.
	span, delayed time.Duration
}

// A Loss is the time that a sandbox has lost in all.
type Loss struct {
	Total time.Duration
	// Most limits the delay of a timer that was set for that long.
	Most func(span time.Duration) time.Duration
}

func (t delayedTimer) owed(loss Loss) time.Duration {
	if owed := min(loss.Total-t.settled, loss.Most(t.span)-t.delayed); owed >= leastDelay {
		return owed
	}
	return 0
}

// Apply puts off the timers that are near. It reports whether others are owed time, so that it must be called again.
func (d *TimerDelay) Apply(ctx context.Context, s *Sandbox, pids []int, loss Loss) (owing bool) {
	known := d.processes
	d.processes = map[int]delayedProcess{}
	for _, pid := range pids {
		status, _ := tracee.ReadFields(pid, "status") // one that has ended has no threads
		if pid == s.init || status.Uint("Threads", 10) != 1 || !mayHaveTimers(pid, status) {
			continue
		}
		p := known[pid]
		ask := loss.Total > p.lost && time.Since(p.at) > answerLife
		for _, timer := range p.timers {
			ask = ask || timer.owed(loss) > 0 && time.Until(timer.earliest) < delayHorizon
		}
		if ask {
			s.borrow(ctx, pid, func(b *borrowed) { p = p.delay(b, loss) })
		}
		for _, timer := range p.timers {
			owing = owing || timer.owed(loss) > 0 && time.Until(timer.latest) > 0
		}
		d.processes[pid] = p
	}
	return owing
}

func (p delayedProcess) delay(b *borrowed, loss Loss) delayedProcess {
	asked := time.Now()
	timers, ok := b.armedTimers()
	if !ok {
		return p
	}
	next := delayedProcess{time.Now(), loss.Total, map[timerID]delayedTimer{}}
	for _, timer := range timers {
		if timer.repeats || !b.alone || timer.Posix && timer.Notify == notifyNone {
			continue
		}
		id := timerID{timer.Posix, timer.Id}
		now := delayedTimer{earliest: asked.Add(timer.left), latest: next.at.Add(timer.left), settled: loss.Total, span: timer.left}
		if was := p.timers[id]; now.earliest.Before(was.latest) && was.earliest.Before(now.latest) { // it has not been set again
			now.settled, now.span, now.delayed = was.settled, was.span, was.delayed
		}
		if owed, left := now.owed(loss), time.Until(now.earliest); owed > 0 && left > leastDelay && left < delayHorizon {
			due := now.latest.Add(owed)
			left = time.Until(due)
			if !b.setAgain(timer.Timer, left) {
				continue
			}
			now = delayedTimer{due, time.Now().Add(left), now.settled + owed, now.span, now.delayed + owed}
		}
		next.timers[id] = now
	}
	return next
}

// setAgain reports false, and leaves the timer spent, if it has fired since it was read.
func (b *borrowed) setAgain(timer *state.Timer, left time.Duration) bool {
	_, unit := timerCalls(timer)
	set := func(times []byte) (old []byte, ok bool) {
		if timer.Posix {
			return b.exchange(times, unix.SYS_TIMER_SETTIME, uint64(timer.Id), 0, b.spare, b.spare)
		}
		return b.exchange(times, unix.SYS_SETITIMER, uint64(timer.Id), b.spare, b.spare)
	}
	once := func(after time.Duration) []byte {
		return append(encodeTime(0, unit), encodeTime(int64(after), unit)...)
	}
	old, ok := set(once(left))
	if !ok {
		return false
	}
	if decodeTimer(timer, old).left > 0 {
		return true
	}
	if timer.Posix { // setting it has withdrawn the signal that it had sent
		old = once(time.Nanosecond)
	}
	set(old)
	return false
}
