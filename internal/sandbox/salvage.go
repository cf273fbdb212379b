package sandbox

import (
	"context"

	"github.com/forkyard/forkyard/internal/sandbox/process"
)

// StopWithoutProcesses is the last resort for a sandbox that Stop cannot capture. It kills the processes, all at
// once, and captures the files as they left them. Whether or not it succeeds, the sandbox never runs again:
// calls fail until Destroy. It may be called again.
func (s *Sandbox) StopWithoutProcesses(ctx context.Context) (*Capture, error) {
	s.processesDropped.Store(true)
	if r := s.current(); r != nil && s.whenStuck().Err() != nil {
		r.jail.Kill() // which frees the gate
	}
	c, err := watched(ctx, s, s.stopWithoutProcesses, (*Capture).Release)
	return c, s.explain(err)
}

func (s *Sandbox) stopWithoutProcesses(ctx context.Context) (*Capture, error) {
	if err := s.gate.Acquire(ctx, wholeGate); err != nil {
		return nil, err
	}
	defer s.gate.Release(wholeGate)
	if err := s.life.Err(); err != nil {
		return nil, err
	}
	if r := s.current(); r != nil {
		s.commands.hold() // these deaths are no results
		s.retire(r)
	}
	s.setImage(&process.Image{}, 0)
	return s.capture(ctx, purpose{files: true, leaves: true})
}
