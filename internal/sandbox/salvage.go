package sandbox

import (
	"context"

	"github.com/forkyard/forkyard/internal/sandbox/process"
)

// withoutProcesses returns what is kept of a state for Options.FilesOnly. state is nil if this host cannot read it.
func withoutProcesses(state *State) *State {
	if state == nil {
		state, _ = decodeState(nil) // cannot fail
	}
	state.Processes, state.Room, state.Agenda = nil, nil, nil
	if state.Commands != nil {
		state.Commands.Commands, state.Commands.Marks = nil, nil // but their keys stay, so that none runs twice
	}
	state.Warnings = []string{"its processes could not be restored, so it has its files alone"}
	return state
}

// StopForFiles is Stop for a sandbox that does not wake. The capture leaves out its processes, which it keeps.
func (s *Sandbox) StopForFiles(ctx context.Context) (*Capture, error) {
	return s.stopFor(ctx, purpose{files: true, leaves: true, filesOnly: true})
}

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
