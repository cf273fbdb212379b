// Package stall adds up the time that running commands lose, by cause (rule 9).
//
// Whatever holds a sandbox up says so with Begin, on the sandbox's Meter or on the
// host's Tracker. Each running command has an Account, which is charged for it.
//
// Invariants:
//   - An instant is charged to at most one cause: the first, in the order of the
//     constants, of the holds in force.
//   - An Account is never charged for time before it was opened, and a charge is
//     never taken back.
//
// Lock order: there is one lock, Tracker.mu, and nothing is called while it is held.
package stall

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// A Cause is why a sandbox is held up.
type Cause int

// The causes, in order of precedence.
const (
	// Fence: the host cannot renew its term in etcd, so its sandboxes are frozen.
	Fence Cause = iota
	// Store: the sandbox waits for a store that does not answer.
	Store
	// Own: the sandbox is held for what it did itself. Its deadlines run on.
	Own
	// Growth: the sandbox is held for a shortage that its growth has just caused, though others have most of the room.
	// It is charged as Queue, so its deadlines stop, and it is not interrupted.
	Growth
	// Host: the host stands still, holds the sandbox for what others did, or cannot reach a command's caller.
	Host
	// Pause: the sandbox is being captured, or is paused.
	Pause
	// Queue: the sandbox waits for its turn.
	Queue

	none
)

func (c Cause) isFault() bool { return c == Fence || c == Store || c == Host }

// chargedAs returns the cause under which the time is reported.
func (c Cause) chargedAs() Cause {
	if c == Growth {
		return Queue
	}
	return c
}

// Tolerated is how long a fault may hold a command up at a stretch without interrupting it.
const Tolerated = time.Second

// Lost is the time that one command has lost.
type Lost struct {
	By [none]time.Duration
	// Interruption is the reason of the first fault that lasted longer than Tolerated, or was given to Interrupt.
	Interruption string
}

// Excused returns the time that does not count against the command's deadline.
func (l Lost) Excused() time.Duration {
	var total time.Duration
	for cause, lost := range l.By {
		if Cause(cause) != Own {
			total += lost
		}
	}
	return total
}

type hold struct {
	cause  Cause
	reason string
}

// A scope is the whole host, or one sandbox.
type scope struct {
	tracker  *Tracker
	holds    []*hold
	accounts map[*Account]struct{}
}

// Begin reports that the scope is held up from now until end is called. end may be called again.
func (s *scope) Begin(cause Cause, reason string) (end func()) {
	return s.BeginAt(time.Now(), cause, reason)
}

// BeginAt is Begin for a wait that was noticed late.
// It reaches back no further than the last time that another hold began or ended.
func (s *scope) BeginAt(since time.Time, cause Cause, reason string) (end func()) {
	h := &hold{cause, reason}
	s.tracker.lock()
	defer s.tracker.mu.Unlock()
	s.addLocked(h, since)
	return sync.OnceFunc(func() {
		now := s.tracker.lock()
		defer s.tracker.mu.Unlock()
		s.removeLocked(h, now)
	})
}

func (s *scope) addLocked(h *hold, at time.Time) {
	for a := range s.accounts {
		a.chargeLocked(at)
	}
	s.holds = append(s.holds, h)
}

func (s *scope) removeLocked(h *hold, at time.Time) {
	for a := range s.accounts {
		a.chargeLocked(at)
	}
	s.holds = slices.DeleteFunc(s.holds, func(other *hold) bool { return other == h })
}

// A Tracker takes the holds of a whole host. It is safe for concurrent use, as are its Meters and Accounts.
type Tracker struct {
	scope

	mu sync.Mutex
	// lastBeat is when this process was last known to run. It is zero before the first Beat.
	lastBeat time.Time
}

// NewTracker returns a Tracker with no holds.
func NewTracker() *Tracker {
	t := &Tracker{}
	t.scope = scope{tracker: t, accounts: map[*Account]struct{}{}}
	return t
}

// BeatInterval is how often to call Beat.
const BeatInterval = 50 * time.Millisecond

// Beat says that this process is running. From the first call on, a silence
// longer than Tolerated counts as a stall of the host.
func (t *Tracker) Beat() {
	now := t.lock()
	defer t.mu.Unlock()
	t.lastBeat = now
}

// lock takes mu, and returns the time. When a stopped process runs again, its
// overdue timers fire in any order. So whoever comes first charges for the silence.
func (t *Tracker) lock() time.Time {
	t.mu.Lock()
	now := time.Now()
	if !t.lastBeat.IsZero() && now.Sub(t.lastBeat) > Tolerated+BeatInterval {
		silence := &hold{Host, "its host stood still"}
		t.addLocked(silence, t.lastBeat)
		t.removeLocked(silence, now)
		t.lastBeat = now
	}
	return now
}

// Stalled returns the reason of a fault that has been holding some command up for longer than limit, or "".
// Of several it returns the first in alphabetical order, so that the answer is steady.
func (t *Tracker) Stalled(limit time.Duration) (reason string) {
	now := t.lock()
	defer t.mu.Unlock()
	for a := range t.accounts {
		h := a.meter.inForceLocked()
		if h.cause.isFault() && a.stretch+now.Sub(a.through) > limit && (reason == "" || h.reason < reason) {
			reason = h.reason
		}
	}
	return reason
}

// A Meter takes the holds of one sandbox.
type Meter struct {
	scope
	// forNext is the reason for which the next command is interrupted, if any.
	forNext string
}

// NewMeter returns the Meter of a new sandbox. It needs no closing.
func (t *Tracker) NewMeter() *Meter {
	return &Meter{scope: scope{tracker: t, accounts: map[*Account]struct{}{}}}
}

// Reason says why the sandbox is held up now. It is empty if it is not.
func (m *Meter) Reason() string {
	m.tracker.lock()
	defer m.tracker.mu.Unlock()
	return m.inForceLocked().reason
}

// Interrupt interrupts the running commands, for something that we did to them, however little time it took.
func (m *Meter) Interrupt(reason string) {
	m.tracker.lock()
	defer m.tracker.mu.Unlock()
	for a := range m.accounts {
		a.lost.Interruption = cmp.Or(a.lost.Interruption, reason)
	}
}

// InterruptNext interrupts the next command, which may report the work of a job that belongs to none.
func (m *Meter) InterruptNext(reason string) {
	m.tracker.lock()
	defer m.tracker.mu.Unlock()
	m.forNext = reason
}

// Charging reports whether the sandbox has an open Account.
func (m *Meter) Charging() bool {
	m.tracker.lock()
	defer m.tracker.mu.Unlock()
	return len(m.accounts) > 0
}

func (m *Meter) inForceLocked(more ...*hold) hold {
	first := hold{cause: none}
	for _, holds := range [][]*hold{m.holds, m.tracker.holds, more} {
		for _, h := range holds {
			if h.cause < first.cause {
				first = *h
			}
		}
	}
	return first
}

// An Account is charged for the holds on one running command.
type Account struct {
	meter *Meter
	lost  Lost
	// through is how far lost has been counted, and stretch how long faults had lasted by then without a break.
	through time.Time
	stretch time.Duration
	// holds are on this command alone.
	holds []*hold
}

// Begin reports that this command alone is held up, until end is called.
func (a *Account) Begin(cause Cause, reason string) (end func()) {
	h, tracker := &hold{cause, reason}, a.meter.tracker
	a.chargeLocked(tracker.lock())
	defer tracker.mu.Unlock()
	a.holds = append(a.holds, h)
	return func() {
		a.chargeLocked(tracker.lock())
		defer tracker.mu.Unlock()
		a.holds = slices.DeleteFunc(a.holds, func(other *hold) bool { return other == h })
	}
}

// Open starts to charge a command, which may have lost time on another host before.
func (m *Meter) Open(before Lost) *Account {
	now := m.tracker.lock()
	defer m.tracker.mu.Unlock()
	a := &Account{meter: m, lost: before, through: now}
	a.lost.Interruption, m.forNext = cmp.Or(before.Interruption, m.forNext), ""
	m.accounts[a] = struct{}{}
	m.tracker.accounts[a] = struct{}{}
	return a
}

// Lost returns what the command has lost so far.
func (a *Account) Lost() Lost {
	now := a.meter.tracker.lock()
	defer a.meter.tracker.mu.Unlock()
	// Only a copy is charged, so that BeginAt can still reach back.
	preview := *a
	preview.chargeLocked(now)
	return preview.lost
}

// Close ends the charging.
func (a *Account) Close() {
	a.meter.tracker.lock()
	defer a.meter.tracker.mu.Unlock()
	delete(a.meter.accounts, a)
	delete(a.meter.tracker.accounts, a)
}

// chargeLocked counts the time up to until against the hold in force.
func (a *Account) chargeLocked(until time.Time) {
	elapsed := until.Sub(a.through)
	if elapsed <= 0 {
		return
	}
	a.through = until
	h := a.meter.inForceLocked(a.holds...)
	if h.cause != none {
		a.lost.By[h.cause.chargedAs()] += elapsed
	}
	if !h.cause.isFault() {
		a.stretch = 0
		return
	}
	a.stretch += elapsed
	if a.stretch > Tolerated && a.lost.Interruption == "" {
		a.lost.Interruption = h.reason
	}
}
