// Package stall adds up the time that running commands lose, by cause (rule 9).
//
// Whatever holds a sandbox up on purpose says so with Begin, on the sandbox's Meter or on the
// host's Tracker. Every other wait is found by looking at its threads, and judged by Judge.
// Each running command has an Account, which is charged for both. A Meter keeps two more: one tells afterwards
// whether a fault has held the sandbox up, and the other adds up all that the sandbox has lost.
//
// Its one clock is that of package time, which tests set with testing/synctest.
//
// Invariants:
//   - An instant is charged to at most one cause: the first, in the order of the
//     constants, of the holds in force.
//   - An Account is never charged for time before it was opened, and a charge is
//     never taken back. Meter.Rewind only changes its cause.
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
	// Store: the sandbox waits for the store.
	Store
	// Own: the sandbox is held for what it did itself. Its deadlines run on.
	Own
	// Growth: the sandbox is held for a shortage that its growth has just caused, though others have most of the room.
	// It is charged as Queue, so its deadlines stop, and it is not interrupted.
	Growth
	// Host: the host holds the sandbox for what others did, or cannot reach a command's caller.
	Host
	// Silence: the daemon stands still, or the sandbox waits for a lazyfs or a disk that does. It is charged as Host.
	Silence
	// Pause: the sandbox is being captured, or is paused.
	Pause
	// Queue: the sandbox waits for its turn.
	Queue
	// CPU: the sandbox waits for cores that it is owed.
	CPU

	none
)

func (c Cause) isFault() bool { return c == Host || c.addsUp() }

// addsUp is true of the faults that a healthy host does not have, however busy it is.
func (c Cause) addsUp() bool { return c == Fence || c == Store || c == Silence }

// chargedAs returns the cause under which the time is reported.
func (c Cause) chargedAs() Cause {
	switch c {
	case Growth:
		return Queue
	case Silence:
		return Host
	default:
		return c
	}
}

// Lost is the time that one command has lost.
type Lost struct {
	By [none]time.Duration
	// Brief is in none of those: see Verdict.
	Brief time.Duration
	// Loading is the part of it that a Verdict has called Waited.
	Loading time.Duration
	// Fetching is the part of that which was for the store, and Fetched how many bytes it has had for it.
	Fetching time.Duration
	Fetched  int64
	// Unserved is the part of By[CPU] in which the daemon was late with everything.
	Unserved time.Duration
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

// Taken returns all the time that the platform has taken from the command.
func (l Lost) Taken() time.Duration { return l.Excused() + l.Brief }

// Overdrawn returns by how much Loading is beyond what may stop a deadline. Without a limit a command
// that keeps its host loading would never end.
func (l Lost) Overdrawn(timeout time.Duration) time.Duration {
	return max(l.Loading-max(timeout, LeastPatience), 0)
}

// Split divides what is Overdrawn in a sandbox that has inherited that many bytes. A cold host costs it one read of those, so
// the time for that is in neither part. What it keeps fetching after that is its own doing. The rest is its host's.
func (l Lost) Split(timeout time.Duration, inherited int64) (own, hosts time.Duration) {
	hosts = Lost{Loading: l.Loading - l.Fetching}.Overdrawn(timeout)
	again := 1 - min(MostFetches*float64(inherited)/float64(max(l.Fetched, 1)), 1)
	return min(l.Overdrawn(timeout)-hosts, time.Duration(again*float64(l.Fetching))), hosts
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

	pulse pulse

	mu sync.Mutex
	// lateUntil is how far the present late beat has been charged.
	lateUntil   time.Time
	standstills int
	// silentFrom and silentUntil are of the last of those.
	silentFrom, silentUntil time.Time
}

// NewTracker returns a Tracker with no holds.
func NewTracker() *Tracker {
	t := &Tracker{}
	t.pulse.epoch = time.Now().Add(-time.Nanosecond)
	t.scope = scope{tracker: t, accounts: map[*Account]struct{}{}}
	return t
}

// Standstills counts the silences of this process.
func (t *Tracker) Standstills() int {
	t.lock()
	defer t.mu.Unlock()
	return t.standstills
}

// Stalled returns the reason of a fault that has been holding some command up for longer than limit, or "".
// Of several it returns the first in alphabetical order, so that the answer is steady.
func (t *Tracker) Stalled(limit time.Duration) (reason string) {
	now := t.lock()
	defer t.mu.Unlock()
	for a := range t.accounts {
		h := a.meter.holdLocked(now)
		if a != a.meter.own && a != a.meter.total && h.cause.isFault() && a.stretch+now.Sub(a.through) > limit && (reason == "" || h.reason < reason) {
			reason = h.reason
		}
	}
	return reason
}

// A Meter takes the holds of one sandbox.
type Meter struct {
	scope
	// These are open for as long as the Meter is. Unlike own, total is also charged for the holds on single commands.
	own, total *Account
	// outage is the one that it waited for at its last look, which was at lookedAt.
	outage   Outage
	lookedAt time.Time
	made     time.Time
}

// NewMeter returns the Meter of a new sandbox.
func (t *Tracker) NewMeter() *Meter {
	m := &Meter{scope: scope{tracker: t, accounts: map[*Account]struct{}{}}, made: time.Now()}
	m.own, m.total = m.Open(Lost{}), m.Open(Lost{})
	return m
}

// Close is for a sandbox that has ended.
func (m *Meter) Close() {
	m.own.Close()
	m.total.Close()
}

// Total returns for how long the sandbox, or any one of its commands, has been held up on this host, except by its own doing.
func (m *Meter) Total() time.Duration { return m.total.Lost().Taken() }

// FaultSince returns the reason of the last fault that has held the sandbox up since then, however briefly, or "".
func (m *Meter) FaultSince(since time.Time) string { return m.own.preview().lastFault.since(since) }

// InterruptionSince is FaultSince for a fault that would have interrupted a command.
func (m *Meter) InterruptionSince(since time.Time) string {
	return m.own.preview().lastInterruption.since(since)
}

// TakeStandstill returns when the first silence of this process began that it has not yet returned, or zero.
func (m *Meter) TakeStandstill() time.Time {
	m.tracker.lock()
	defer m.tracker.mu.Unlock()
	since := m.own.stoodStill
	m.own.stoodStill = time.Time{}
	return since
}

// StandstillJustOver returns when a silence of this process began, if what it hears now may have happened in that,
// and the reason with which that would have interrupted a command, or "".
func (m *Meter) StandstillJustOver() (began time.Time, reason string) {
	now := m.tracker.lock()
	defer m.tracker.mu.Unlock()
	if began = m.tracker.silentFrom; now.Sub(m.tracker.silentUntil) <= LeastSilence {
		reason = m.own.lastInterruption.since(began)
	}
	return began, reason
}

// Reason says why the sandbox is held up now. It is empty if it is not.
func (m *Meter) Reason() string {
	now := m.tracker.lock()
	defer m.tracker.mu.Unlock()
	return m.holdLocked(now).reason
}

// holdLocked is inForceLocked, and takes a wait for an outage to have gone on since the last look.
func (m *Meter) holdLocked(now time.Time) hold {
	if m.outage.Reason != "" && now.Sub(m.lookedAt) < Tolerated {
		return m.inForceLocked(&hold{m.outage.Cause, m.outage.Reason})
	}
	return m.inForceLocked()
}

// Interrupt interrupts the running commands, for something that we did to them, however little time it took.
func (m *Meter) Interrupt(reason string) {
	m.tracker.lock()
	defer m.tracker.mu.Unlock()
	for a := range m.accounts {
		a.interruptLocked(reason)
	}
}

// Rewind is for a restore that has put the sandbox's clocks back by that much. If that is all of its time on this host, its programs
// cannot have noticed any fault so far. The time stays lost, as a pause.
func (m *Meter) Rewind(by time.Duration) {
	now := m.tracker.lock()
	defer m.tracker.mu.Unlock()
	if now.Sub(m.made)-by > LeastSilence {
		return
	}
	for a := range m.accounts {
		a.chargeLocked(now)
		for _, fault := range []Cause{Fence, Store, Host} {
			a.lost.By[Pause] += a.lost.By[fault] - a.opened[fault]
			a.lost.By[fault] = a.opened[fault]
		}
		a.lost.Interruption, a.stretch, a.arrears, a.lastFault, a.lastInterruption = a.harm, 0, 0, fault{}, fault{}
	}
}

// Await charges a wait for an outage, as far as it is known to have lasted.
func (m *Meter) Await(o Outage, since, until time.Time) {
	h := &hold{o.Cause, o.Reason}
	now := m.tracker.lock()
	defer m.tracker.mu.Unlock()
	m.outage, m.lookedAt = o, now
	m.addLocked(h, since)
	m.removeLocked(h, until)
}

// Charge takes a Verdict, that is no fault, on the time since then. Time that a hold has taken is left out.
func (m *Meter) Charge(since time.Time, v Verdict) {
	now := m.tracker.lock()
	defer m.tracker.mu.Unlock()
	m.outage = Outage{}
	for a := range m.accounts {
		if m.inForceLocked(a.holds...).cause != none {
			continue
		}
		from := latest(since, a.through, a.paidUntil)
		room := max(now.Sub(from), 0)
		waited := min(v.Waited, room)
		cores := min(v.Cores, room-waited)
		a.lost.By[v.Cause] += waited
		a.lost.By[CPU] += cores
		a.lost.Loading += waited
		if brief := min(v.Brief, room-waited-cores); brief > 0 {
			a.lost.Brief, a.briefUntil = a.lost.Brief+brief, now
		}
		if v.Cause == Store && waited > 0 {
			a.lost.Fetching += waited
			a.lost.Fetched += max(v.Fetched, int64(waited.Seconds()*LeastFetchRate))
		}
		if waited+cores > 0 {
			a.paidUntil = from.Add(waited + cores)
		}
		if v.Reason != "" {
			a.lag.add(now, min(v.Late, room), v.Reason)
		}
	}
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// A lag is how far slow parts have set a command back. A timer of its own may then fire too soon.
type lag struct {
	late   time.Duration
	asOf   time.Time
	reason string
}

func (l *lag) at(now time.Time) time.Duration { return max(l.late-now.Sub(l.asOf)/CatchUp, 0) }

func (l *lag) add(now time.Time, late time.Duration, reason string) {
	*l = lag{max(l.at(now)+late, 0), now, reason}
}

// SetBack makes the sandbox and its running commands that much later.
func (m *Meter) SetBack(late time.Duration, reason string) {
	now := m.tracker.lock()
	defer m.tracker.mu.Unlock()
	for a := range m.accounts {
		a.lag.add(now, late, reason)
	}
}

// Lag returns how late the sandbox is.
func (m *Meter) Lag() time.Duration {
	now := m.tracker.lock()
	defer m.tracker.mu.Unlock()
	return m.own.lag.at(now)
}

// Behind is Account.Behind for the sandbox as a whole.
func (m *Meter) Behind() string { return m.own.Behind() }

// Behind returns why the command is late by more than Tolerated, or "".
func (a *Account) Behind() string {
	now := a.meter.tracker.lock()
	defer a.meter.tracker.mu.Unlock()
	if a.lag.at(now) > Tolerated {
		return a.lag.reason
	}
	return ""
}

// Charging reports whether the sandbox has a running command.
func (m *Meter) Charging() bool { return m.Commands() > 0 }

// Commands counts the sandbox's running commands.
func (m *Meter) Commands() int {
	m.tracker.lock()
	defer m.tracker.mu.Unlock()
	return max(len(m.accounts)-2, 0) // less own and total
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
	// opened is what it had lost when it was opened. harm is the first interruption that no lost time on this host has caused.
	opened [none]time.Duration
	harm   string
	// through is how far lost has been counted, and stretch how long faults had lasted by then without a break.
	through time.Time
	stretch time.Duration
	// paidUntil is how far Charge has counted. A hold that reaches back before it adds nothing there.
	paidUntil time.Time
	// briefUntil is the same for Lost.Brief. A hold that reaches back before it takes that time over.
	briefUntil time.Time
	lag        lag
	// arrears is how much more time the faults that add up have lately taken than they have left.
	arrears                     time.Duration
	lastFault, lastInterruption fault
	stoodStill                  time.Time // for TakeStandstill
	// holds are on this command alone.
	holds []*hold
	// held is for how long it has had any of those, as of through. heldAtOpen is that of the Meter's total when it was opened.
	held, heldAtOpen time.Duration
}

// A fault is remembered by its reason, and by when it was last in force.
type fault struct {
	reason string
	until  time.Time
}

func (f fault) since(t time.Time) string {
	if f.until.After(t) {
		return f.reason
	}
	return ""
}

// Begin reports that this command alone is held up, until end is called.
func (a *Account) Begin(cause Cause, reason string) (end func()) {
	h := &hold{cause, reason}
	a.changeHolds(func(holds []*hold) []*hold { return append(holds, h) })
	return func() {
		a.changeHolds(func(holds []*hold) []*hold {
			return slices.DeleteFunc(holds, func(other *hold) bool { return other == h })
		})
	}
}

// changeHolds changes the holds on this command, and on its sandbox's total.
func (a *Account) changeHolds(change func([]*hold) []*hold) {
	now := a.meter.tracker.lock()
	defer a.meter.tracker.mu.Unlock()
	for _, charged := range []*Account{a, a.meter.total} {
		charged.chargeLocked(now)
		charged.holds = change(charged.holds)
	}
}

// AddDelay charges the command for time that its input has spent on the way, which only its caller could measure.
func (a *Account) AddDelay(delay time.Duration) {
	a.meter.tracker.lock()
	defer a.meter.tracker.mu.Unlock()
	a.lost.By[Host] += delay
	a.meter.total.lost.By[Host] += delay
}

// AnyCommandHeld returns for how long, since the account was opened, some command of the sandbox has been held up by Account.Begin.
func (a *Account) AnyCommandHeld() time.Duration {
	now := a.meter.tracker.lock()
	defer a.meter.tracker.mu.Unlock()
	return a.meter.total.heldUntilLocked(now) - a.heldAtOpen
}

func (a *Account) heldUntilLocked(until time.Time) time.Duration {
	if len(a.holds) == 0 {
		return a.held
	}
	return a.held + until.Sub(a.through)
}

// Open starts to charge a command, which may have lost time on another host before.
func (m *Meter) Open(before Lost) *Account {
	now := m.tracker.lock()
	defer m.tracker.mu.Unlock()
	a := &Account{meter: m, lost: before, opened: before.By, harm: before.Interruption, through: now}
	if m.total != nil {
		a.heldAtOpen = m.total.heldUntilLocked(now)
	}
	m.accounts[a] = struct{}{}
	m.tracker.accounts[a] = struct{}{}
	return a
}

// Interrupt is Meter.Interrupt for this command alone.
func (a *Account) Interrupt(reason string) {
	a.meter.tracker.lock()
	defer a.meter.tracker.mu.Unlock()
	a.interruptLocked(reason)
}

func (a *Account) interruptLocked(reason string) {
	a.lost.Interruption, a.harm = cmp.Or(a.lost.Interruption, reason), cmp.Or(a.harm, reason)
}

// Settle keeps BeginAt from reaching back before now, for a command that has been judged on what it had lost.
func (a *Account) Settle() {
	a.chargeLocked(a.meter.tracker.lock())
	a.meter.tracker.mu.Unlock()
}

// Lost returns what the command has lost so far.
func (a *Account) Lost() Lost { return a.preview().lost }

// preview charges only a copy, so that BeginAt can still reach back.
func (a *Account) preview() Account {
	now := a.meter.tracker.lock()
	defer a.meter.tracker.mu.Unlock()
	preview := *a
	preview.chargeLocked(now)
	return preview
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
	h := a.meter.inForceLocked(a.holds...)
	if h.cause != none {
		from := latest(a.through, a.paidUntil)
		held := max(until.Sub(from), 0)
		a.lost.By[h.cause.chargedAs()] += held
		if h.cause != Own {
			a.lost.Brief -= min(a.lost.Brief, held, max(a.briefUntil.Sub(from), 0))
		}
	}
	a.held, a.through = a.heldUntilLocked(until), until
	if h.cause.addsUp() {
		a.arrears += elapsed
	} else {
		a.arrears = max(a.arrears-elapsed, 0)
	}
	if !h.cause.isFault() {
		a.stretch = 0
		return
	}
	a.stretch += elapsed
	a.lastFault = fault{h.reason, until}
	if a.stretch > Tolerated || a.arrears > Tolerated {
		a.lastInterruption = a.lastFault
		a.lost.Interruption = cmp.Or(a.lost.Interruption, h.reason)
	}
	a.arrears = min(a.arrears, Tolerated)
}
