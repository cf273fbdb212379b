package sandbox

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// A sandbox can make a slow store slower, so waiting for one interrupts nothing by itself. The wait beyond what a store of
// the least speed would take stops our deadlines. Only a program's own timers run on, so we look for one that falls due
// meanwhile. See journal/bug-slow-store.md.

const (
	// spellGap is the time without such a wait that ends a spell of them.
	spellGap = 500 * time.Millisecond
	// timerHorizon is how soon a timer must be due to count. Afterwards it is gone, so this must outlast the time between two looks.
	timerHorizon = 3 * outageInterval

	// alarmCode is the exit code of a process that an alarm has killed, and of a script that ends with it.
	alarmCode = 128 + int32(unix.SIGALRM)

	slowStore = "the store was slow, and a timer of its own fell due meanwhile"
)

// A slowSpell is a run of waits for a slow store.
type slowSpell struct {
	mu          sync.Mutex
	began, last time.Time
	lost        time.Duration
	// sessions are those that have waited.
	sessions map[uint32]bool
	watched  bool
}

// chargeSlowStore charges the sandboxes that are waiting for data.
func (rt *Runtime) chargeSlowStore(excess time.Duration) {
	if excess == 0 {
		return
	}
	for _, s := range rt.list() {
		if sessions, awaits := s.awaitsHost(); awaits {
			s.chargeSlowStore(excess, sessions)
		}
	}
}

func (s *Sandbox) chargeSlowStore(excess time.Duration, sessions []uint32) {
	s.stalls.Charge(stall.Store, excess)
	spell := &s.slowed
	spell.mu.Lock()
	defer spell.mu.Unlock()
	if time.Since(spell.last) > spellGap+excess {
		spell.began, spell.lost, spell.sessions = time.Now(), 0, map[uint32]bool{}
	}
	spell.last = time.Now()
	for _, session := range sessions {
		spell.sessions[session] = true
	}
	if spell.lost += excess; spell.lost > stall.Tolerated && !spell.watched {
		spell.watched = true
		go s.watchTimers()
	}
}

// watchTimers lasts for as long as the spell does. It interrupts each command that has a timer about to fall due,
// and marks each job that has, if it has been waiting.
func (s *Sandbox) watchTimers() {
	defer panics.Recover(s.loseTo)
	spell := &s.slowed
	watch := process.TimerWatch{}
	for ; ; time.Sleep(outageInterval) {
		due := s.dueSessions(&watch)
		s.commands.interruptSessions(due, slowStore)
		spell.mu.Lock()
		began, waited := spell.began, slices.DeleteFunc(due, func(session uint32) bool { return !spell.sessions[session] })
		spell.watched = time.Since(spell.last) < spellGap && spell.lost > stall.Tolerated
		goesOn := spell.watched
		spell.mu.Unlock()
		if s.commands.mark(s.marksFor(began, waited, slowStore)); !goesOn {
			return
		}
	}
}

func (s *Sandbox) dueSessions(watch *process.TimerWatch) []uint32 {
	if !s.gate.TryAcquire(1) { // it is being captured or restored
		return nil
	}
	defer s.gate.Release(1)
	r := s.current()
	if r == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.life, outageInterval)
	defer cancel()
	return watch.Due(ctx, r.processes, timerHorizon)
}

// reviewAlarmLocked is for a command that has its exit code. An alarm with no handler shows nowhere until it kills.
func (t *commands) reviewAlarmLocked(c *command) {
	spell := &t.sandbox.slowed
	spell.mu.Lock()
	defer spell.mu.Unlock()
	ended := time.Now().Add(-time.Duration(t.now() - c.EndedNs))
	if c.Exit.Code == alarmCode && spell.lost > stall.Tolerated && ended.Sub(spell.last) < spellGap && c.Exit.Stalled.StoreUs > 0 {
		interrupt(c.Exit.Stalled, slowStore)
	}
}

func (t *commands) interruptSessions(sessions []uint32, reason string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.list {
		if c.account != nil && slices.Contains(sessions, c.Info.Pid) {
			c.account.Interrupt(reason)
		}
	}
}
