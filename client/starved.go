package client

import (
	"context"
	"maps"
	"time"

	"github.com/forkyard/forkyard/api"
)

// A fault can hold input up and break no connection. Then only the caller knows that it was on its way, and only the
// host that it was wanted. See journal/bugs/input-held-by-an-outage.md.

// mostInputsNoted is how many commands a handle remembers that of, before it forgets those whose end it has not followed.
const mostInputsNoted = 1024

// noteInput says when a command's input was sent, or with zero that it no longer matters. It returns what was noted before.
func (s *Sandbox) noteInput(command string, sent time.Time) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.inputSent[command]
	switch {
	case sent.IsZero():
		delete(s.inputSent, command)
	case s.inputSent == nil:
		s.inputSent = map[string]time.Time{command: sent}
	case before.IsZero():
		if len(s.inputSent) >= mostInputsNoted {
			maps.DeleteFunc(s.inputSent, func(_ string, at time.Time) bool { return time.Since(at) > time.Minute })
		}
		s.inputSent[command] = sent
	}
	return before
}

// wasStarved tells the host of input that was on its way while a command ended for want of it, which interrupts that.
func (s *Sandbox) wasStarved(ctx context.Context, result *Result) bool {
	sent := s.noteInput(result.Command, time.Time{})
	if sent.IsZero() || !result.Exit.WantedInput || result.Exit.Stalled == nil || result.Exit.Stalled.Interrupted {
		return false
	}
	req := &api.InputRequest{Target: s.Target(), Command: result.Command, HeldUs: time.Since(sent).Microseconds()}
	_, err := Call(ctx, s.client, s.client.Guest.Input, req)
	return err != nil && api.KindOf(err) != api.NotFound // in doubt it was
}
