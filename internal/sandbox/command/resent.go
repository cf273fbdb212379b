package command

import (
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// The time that requests to services lose sets nothing back, or no agent that ticks could be paused.
// Only a command that a timer then ends is interrupted.

// A span is a time on the sandbox's clock.
type span struct{ fromNs, untilNs int64 }

func (s span) length() time.Duration { return time.Duration(max(s.untilNs-s.fromNs, 0)) }

// beyond returns how much of s is outside other.
func (s span) beyond(other span) time.Duration {
	return s.length() - span{max(s.fromNs, other.fromNs), min(s.untilNs, other.untilNs)}.length()
}

// NoteResent is for an attempt at a request to a service that has lasted that long, until now, in vain. The commands that ran
// meanwhile get the time back at once, so a save has it. What several requests have lost side by side counts once.
func (t *Table) NoteResent(lost time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.now()
	attempt := span{now - int64(lost), now}
	for _, c := range t.list {
		if c.account != nil {
			within := span{max(attempt.fromNs, c.StartedNs), now}
			c.account.Credit(min(within.beyond(t.resent), max(t.usedLocked(c), 0)))
		}
	}
	t.Stalls.Credit(attempt.beyond(t.resent))
	if attempt.fromNs <= t.resent.untilNs {
		attempt.fromNs = min(attempt.fromNs, t.resent.fromNs)
	}
	t.resent = attempt
	t.late.noteResent(now, lost)
}

// AwaitService stops t's deadlines while a service cannot be reached, until end is called.
func AwaitService(t *Table) (end func()) {
	began, release := time.Now(), t.Stalls.Begin(stall.Pause, "a request to a service is being sent again")
	return func() {
		release()
		t.late.noteResent(t.now(), time.Since(began))
	}
}

func (l *lateWork) noteResent(nowNs int64, lost time.Duration) {
	if lost > stall.Tolerated {
		l.resentNs.Store(nowNs)
		l.caughtUpNs.Store(max(l.caughtUpNs.Load(), nowNs+int64(lost+stall.CatchUp*(lost-stall.Tolerated))))
	}
}
