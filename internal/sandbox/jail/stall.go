package jail

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A stall freezes one jail until memory is freed, except while something needs it to answer.
type stall struct {
	wanted atomic.Bool
	// frozenAt is when it was last frozen.
	frozenAt atomic.Pointer[time.Time]

	mu      sync.Mutex
	wrap    func(thaw func())
	held    bool
	excused int
	// fences counts the Fences in force.
	fences int
	// putOff is how many of the excuses are PutOffStall's.
	putOff int
	frozen bool
	// The jail has its priority while no Excuse spares it.
	priority atomic.Int32
	applied  Priority
	spared   int
	weight   uint64
}

// Stall freezes the jail's processes, or lets them go. Calls on the jail still work.
// It never waits for a thaw, which takes a while: there may be other jails to freeze.
func (j *Jail) Stall(on bool) {
	s := &j.stall
	changed := s.wanted.Swap(on) != on
	if on && s.mu.TryLock() {
		defer s.mu.Unlock()
		j.applyStallLocked()
	} else if changed {
		go j.changeStall(func(*stall) {})
	}
}

// WrapThaws has wrap run each thaw, to hide the freeze from programs. It is never called for a killed jail.
func (j *Jail) WrapThaws(wrap func(thaw func())) { j.changeStall(func(s *stall) { s.wrap = wrap }) }

// Hold is Stall for a second reason. The jail runs only when neither is on.
func (j *Jail) Hold(on bool) { j.changeStall(func(s *stall) { s.held = on }) }

// Fence is for a jail that a group above it has frozen. It stays frozen when that is thawed, whatever excuse it
// has, until release. So the thaw that lets programs go is wrapped.
func (j *Jail) Fence() (release func()) {
	j.changeStall(func(s *stall) { s.fences++ })
	return func() { j.changeStall(func(s *stall) { s.fences-- }) }
}

// Excuse lifts any stall, and any low priority, until done is called. A frozen thread cannot be stopped by ptrace, nor die.
func (j *Jail) Excuse() (done func()) { return j.excuse(1) }

// Spare lifts any low priority until done is called.
func (j *Jail) Spare() (done func()) {
	j.changeStall(func(s *stall) { s.spared++ })
	return func() { j.changeStall(func(s *stall) { s.spared-- }) }
}

func (j *Jail) excuse(spare int) (done func()) {
	j.changeStall(func(s *stall) { s.excused, s.spared = s.excused+1, s.spared+spare })
	return func() { j.changeStall(func(s *stall) { s.excused, s.spared = s.excused-1, s.spared-spare }) }
}

const longestPutOff = time.Second

// PutOffStall is Excuse for a caller that a thaw may be waiting for: it never waits or thaws, but fails.
// It also fails once a stall is due, and lapses after longestPutOff, so that a program cannot keep one away.
func (j *Jail) PutOffStall() (done func(), ok bool) {
	s := &j.stall
	if !s.mu.TryLock() {
		return nil, false
	}
	defer s.mu.Unlock()
	if s.frozen || (s.wanted.Load() || s.held) && s.excused == s.putOff {
		return nil, false
	}
	s.excused, s.putOff, s.spared = s.excused+1, s.putOff+1, s.spared+1
	j.applyPriorityLocked()
	end := sync.OnceFunc(func() { j.changeStall(func(s *stall) { s.excused, s.putOff = s.excused-1, s.putOff-1 }) })
	overdue := time.AfterFunc(longestPutOff, end)
	return func() {
		overdue.Stop()
		end()
		j.changeStall(func(s *stall) { s.spared-- })
	}, true
}

// Frozen reports whether the jail has been told to freeze. It never waits.
func (j *Jail) Frozen() bool { return j.group.Frozen() }

// FrozenAt returns when the freeze began that a wrapped thaw is to end.
func (j *Jail) FrozenAt() time.Time { return *j.stall.frozenAt.Load() }

func (j *Jail) changeStall(change func(*stall)) {
	s := &j.stall
	s.mu.Lock()
	defer s.mu.Unlock()
	change(s)
	j.applyStallLocked()
}

// After a failure the next change tries again.
func (j *Jail) applyStallLocked() {
	s := &j.stall
	j.applyPriorityLocked()
	defer j.applyPriorityLocked()
	thaw := func() { s.frozen = j.group.Thaw() != nil }
	fenced := s.fences > 0 && s.wrap != nil // without one it has no programs yet, or has been killed
	switch freeze := fenced || (s.wanted.Load() || s.held) && s.excused == 0; {
	case freeze == s.frozen:
	case freeze:
		s.frozenAt.Store(new(time.Now()))
		s.frozen = j.group.Freeze() == nil
	case s.wrap != nil:
		s.wrap(thaw)
	default:
		thaw()
	}
}

// run has init execute t.
func (j *Jail) run(ctx context.Context, t *table, forked func(pid int)) (*request, error) {
	defer j.excuse(0)()
	return j.control.run(ctx, t, forked)
}
