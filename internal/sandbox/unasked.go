package sandbox

import (
	"context"
	"time"
)

// Unasked takes the captures of a sandbox that is saved every so often, and knows whether it has changed since the last.
// It is not safe for concurrent use.
type Unasked struct {
	sandbox         *Sandbox
	saved, captured quiet
}

// A quiet says for how long a sandbox stays as it was captured, if no call comes.
type quiet struct {
	since time.Time
	// due is as in Agenda.
	due int64
	// carried is as in command.Table.
	carried uint64
	// connected says that something from outside may rouse it.
	connected, parked bool
}

// NewUnasked is for a sandbox that has just started.
func NewUnasked(s *Sandbox) *Unasked {
	if s.unsaved {
		return &Unasked{sandbox: s} // its start counts as a call since then
	}
	return &Unasked{sandbox: s, saved: quiet{since: time.Now(), carried: s.commands.Carried(), connected: s.inheritedMemory > 0}}
}

// Changed reports whether the sandbox may differ from its saved state.
func (u *Unasked) Changed() bool {
	now, was := u.sandbox.Activity(), u.saved
	if u.sandbox.inCall() || now.LastCall.After(was.since) || u.sandbox.commands.Carried() != was.carried {
		return true
	}
	if was.parked && now.ResidentSince.Before(was.since) {
		return false
	}
	return was.connected || was.due != 0 && was.due <= u.sandbox.clock.now()
}

// BetweenCalls also holds while a program waits for a service, as an agent inside makes its whole rollout in one call.
// Calls that only follow a command's output do not count, as they may last as long as the sandbox.
func (u *Unasked) BetweenCalls() bool {
	s := u.sandbox
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.attendedLocked() || s.calls <= s.Followers.count()
}

// Begin is BeginSnapshot. If it yields, a call that comes before it has returned calls callOff, which must end ctx.
func (u *Unasked) Begin(ctx context.Context, callOff func(), yields bool) (*Capture, error) {
	s := u.sandbox
	if yields && s.Followers.count() == 0 { // it would give way to those too
		called, finish := s.untilCalled(ctx)
		defer finish()
		defer context.AfterFunc(called, callOff)()
	}
	r := s.current()
	connected := func() bool { return s.services.Open() || r != nil && r.jail.Network().Connections() > 0 }
	u.captured = quiet{since: time.Now(), carried: s.commands.Carried(), connected: connected(), parked: r == nil}
	c, err := s.BeginSnapshot(context.WithValue(ctx, unaskedKey{}, true))
	if err == nil {
		u.captured.due, u.captured.connected = c.due, u.captured.connected || connected()
	}
	return c, err
}

type unaskedKey struct{}

func isUnasked(ctx context.Context) bool { return ctx.Value(unaskedKey{}) != nil }

// Saved says that the last capture has been acknowledged.
func (u *Unasked) Saved() { u.saved = u.captured }
