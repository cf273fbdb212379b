package sandbox

import (
	"context"

	"github.com/forkyard/forkyard/internal/sandbox/process"
)

// StopWithoutProcesses is the last resort for a sandbox that Stop cannot capture. It kills the processes, all at
// once, and captures the files as they left them. Whether or not it succeeds, the sandbox never runs again:
// calls fail until Destroy. It may be called again.
func (s *Sandbox) StopWithoutProcesses(ctx context.Context) (*Capture, error) {
	ctx, cancel := s.bind(ctx)
	defer cancel()
	if err := s.acquire(ctx, wholeGate); err != nil {
		return nil, s.explain(err)
	}
	defer s.gate.Release(wholeGate)
	s.processesDropped = true
	if r := s.current(); r != nil {
		s.commands.hold() // these deaths are no results
		s.retire(r)
	}
	s.setImage(&process.Image{}, 0)
	c, err := s.capture(ctx, purpose{files: true, leaves: true})
	return c, s.explain(err)
}
