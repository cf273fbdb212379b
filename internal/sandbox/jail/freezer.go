package jail

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A freezer freezes one jail until memory is freed, except while something needs it to answer.
type freezer struct {
	wanted atomic.Bool
	// frozenAt is when it was last frozen.
	frozenAt atomic.Pointer[time.Time]

	mu         sync.Mutex
	wrap       func(thaw func())
	held       bool
	keptThawed int
	// fences counts the Fences in force.
	fences int
	// putOff is how many of those are PutOffFreeze's.
	putOff int
	frozen bool
	// The jail has its priority while no KeepThawed spares it.
	priority atomic.Int32
	applied  Priority
	spared   int
	weight   uint64
	// raise is what RaiseWeight has asked for, and appliedFactor what weightFactor was when it was last applied.
	raise         atomic.Bool
	appliedFactor uint64
}

// Freeze freezes the jail's processes, or lets them go. Calls on the jail still work.
// It never waits for a thaw or a change of priority, which take a while: there may be other jails to freeze.
func (j *Jail) Freeze(on bool) {
	s := j.freezer
	changed := s.wanted.Swap(on) != on
	if on && s.mu.TryLock() {
		was := s.frozen
		j.freezeOrThawLocked()
		changed = s.frozen != was && j.Priority() != Normal
		s.mu.Unlock()
	}
	if changed {
		go j.changeFreezer(func(*freezer) {})
	}
}

// WrapThaws has wrap run each thaw, to hide the freeze from programs. It is never called for a killed jail.
func (j *Jail) WrapThaws(wrap func(thaw func())) { j.changeFreezer(func(s *freezer) { s.wrap = wrap }) }

// Hold is Freeze for a second reason. The jail runs only when neither is on.
func (j *Jail) Hold(on bool) { j.changeFreezer(func(s *freezer) { s.held = on }) }

// Fence is for a jail that a group above it has frozen. It stays frozen when that is thawed, in spite of
// KeepThawed, until release. So the thaw that lets programs go is wrapped.
func (j *Jail) Fence() (release func()) {
	j.changeFreezer(func(s *freezer) { s.fences++ })
	return func() { j.changeFreezer(func(s *freezer) { s.fences-- }) }
}

// KeepThawed lifts any freeze, and any low priority, until done is called. A frozen thread cannot be stopped by ptrace, nor die.
func (j *Jail) KeepThawed() (done func()) { return j.keepThawed(1) }

// Spare lifts any low priority until done is called.
func (j *Jail) Spare() (done func()) {
	j.changeFreezer(func(s *freezer) { s.spared++ })
	return func() { j.changeFreezer(func(s *freezer) { s.spared-- }) }
}

func (j *Jail) keepThawed(spare int) (done func()) {
	j.changeFreezer(func(s *freezer) { s.keptThawed, s.spared = s.keptThawed+1, s.spared+spare })
	return func() { j.changeFreezer(func(s *freezer) { s.keptThawed, s.spared = s.keptThawed-1, s.spared-spare }) }
}

const longestPutOff = time.Second

// PutOffFreeze is KeepThawed for a caller that a thaw may be waiting for: it never waits or thaws, but fails.
// It also fails once a freeze is due, and lapses after longestPutOff, so that a program cannot keep one away.
func (j *Jail) PutOffFreeze() (done func(), ok bool) {
	s := j.freezer
	if !s.mu.TryLock() {
		return nil, false
	}
	defer s.mu.Unlock()
	if s.frozen || (s.wanted.Load() || s.held) && s.keptThawed == s.putOff {
		return nil, false
	}
	s.keptThawed, s.putOff, s.spared = s.keptThawed+1, s.putOff+1, s.spared+1
	j.applyPriorityLocked()
	end := sync.OnceFunc(func() { j.changeFreezer(func(s *freezer) { s.keptThawed, s.putOff = s.keptThawed-1, s.putOff-1 }) })
	overdue := time.AfterFunc(longestPutOff, end)
	return func() {
		overdue.Stop()
		end()
		j.changeFreezer(func(s *freezer) { s.spared-- })
	}, true
}

// Frozen reports whether the jail has been told to freeze. It never waits.
func (j *Jail) Frozen() bool { return j.group.Frozen() }

// FrozenAt returns when the freeze began that a wrapped thaw is to end.
func (j *Jail) FrozenAt() time.Time { return *j.freezer.frozenAt.Load() }

func (j *Jail) changeFreezer(change func(*freezer)) {
	s := j.freezer
	s.mu.Lock()
	defer s.mu.Unlock()
	change(s)
	j.applyFreezerLocked()
}

// After a failure the next change tries again.
func (j *Jail) applyFreezerLocked() {
	j.applyPriorityLocked()
	j.freezeOrThawLocked()
	j.applyPriorityLocked()
}

func (j *Jail) freezeOrThawLocked() {
	s := j.freezer
	thaw := func() { s.frozen = j.group.Thaw() != nil }
	fenced := s.fences > 0 && s.wrap != nil // without one it has no programs yet, or has been killed
	switch freeze := fenced || (s.wanted.Load() || s.held) && s.keptThawed == 0; {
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
	defer j.keepThawed(0)()
	return j.control.run(ctx, t, forked)
}
