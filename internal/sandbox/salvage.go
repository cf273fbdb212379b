package sandbox

import (
	"context"
	"log/slog"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// withoutProcesses returns what is kept of a state for Options.FilesOnly. state is nil if this host cannot read it.
func withoutProcesses(state *State) *State {
	if state == nil {
		state, _ = decodeState(nil) // cannot fail
	}
	if len(state.Processes) > 0 { // else its warnings are of files
		state.Warnings = nil
	}
	state.Processes, state.Room, state.Agenda = nil, nil, nil
	if state.Commands != nil {
		state.Commands.Commands = nil // but their keys stay, so that none runs twice
	}
	state.Warnings = append(state.Warnings, "its processes could not be restored, so it has its files alone")
	return state
}

// StopForFiles is Stop for a sandbox that does not wake. The capture leaves out its processes, which it keeps.
func (s *Sandbox) StopForFiles(ctx context.Context) (*Capture, error) {
	return s.captures.stopWith(ctx, s.captures.captureFiles)
}

// StopWithoutProcesses is the last resort for a sandbox that Stop cannot capture. It kills the processes, all at
// once, and captures the files as they left them. Whether or not it succeeds, the sandbox never runs again:
// calls fail until Destroy. It may be called again.
func (s *Sandbox) StopWithoutProcesses(ctx context.Context) (*Capture, error) {
	s.move(dropped)
	if r := s.current(); r != nil && s.watchdog.whenStuck().Err() != nil {
		r.jail.Kill() // which frees the gate
	}
	c, err := watched(ctx, s, s.captures.stopWithoutProcesses, (*Capture).Release)
	return c, s.explain(err)
}

func (cs *captures) stopWithoutProcesses(ctx context.Context) (*Capture, error) {
	s := cs.sandbox
	if err := s.gate.Acquire(ctx, wholeGate); err != nil {
		return nil, err
	}
	defer s.gate.Release(wholeGate)
	if err := s.life.Err(); err != nil {
		return nil, err
	}
	s.parking.dropProcesses()
	return cs.captureFiles(ctx)
}

// captureFiles leaves out more and more of what it has no room for, until the rest fits.
func (cs *captures) captureFiles(ctx context.Context) (c *Capture, err error) {
	var allowance disk.Allowance
	for again := true; again; allowance, again = allowance.After(err) {
		c, err = cs.capture(ctx, func(ctx context.Context, sink *pack.ScratchWriter) (*Capture, error) {
			return cs.takeFiles(ctx, sink, allowance)
		})
	}
	return c, err
}

func (cs *captures) takeFiles(ctx context.Context, sink *pack.ScratchWriter, allowance disk.Allowance) (_ *Capture, err error) {
	s := cs.sandbox
	if budget.IsAlone(ctx) {
		sink.UseReserve()
	}
	if s.LostMemory() != nil {
		s.parking.dropProcesses() // unless loseMemory has had the gate already
		// The last capture's scratch may be damaged too, and nothing would read it before the disk is given up.
		s.Disks.main.Retain(func(int64) bool { return false })
	}
	if !s.Parked() {
		return nil, api.Errorf(api.Unavailable, "the sandbox has woken meanwhile")
	}
	s.jobs.reviewAgenda()
	at := &instant{clocks: s.clock.read(), image: &process.Image{}}
	if at.commands, err = s.commands.Save(ctx, true); err != nil {
		return nil, err
	}
	at.commands.Commands = nil // but their keys stay, so that none runs twice
	if at.tree, at.leftOut, err = s.Disks.main.Salvage(ctx, sink, allowance); err != nil {
		return nil, err
	}
	return cs.write(ctx, sink, at)
}

// dropProcesses needs the whole gate.
func (p *parking) dropProcesses() {
	s := p.sandbox
	if r := s.current(); r != nil {
		s.commands.StopPipes() // these deaths are no results
		s.launcher.retire(r)
	}
	s.services.Close()
	s.parking.setImage(&process.Image{}, 0)
}

// LostMemory returns what calls are told once the sandbox's processes have been killed for damage to their memory, or nil.
// It then never wakes, and only its files can be captured.
func (s *Sandbox) LostMemory() error {
	if why := s.lostMemory.Load(); why != nil {
		return *why
	}
	return nil
}

// loseMemory kills the processes at once, and keeps the files, which may have no other copy.
func (s *Sandbox) loseMemory(damage error) {
	failure := api.FailureOf(damage)
	why := api.Errorf(failure.Kind, "%s; its processes are gone, so resume it with or_files_only to keep its latest files, or without to go back to its saved state", failure.Message)
	first := s.lostMemory.CompareAndSwap(nil, &why)
	s.move(dropped)
	if r := s.current(); r != nil { // a wake may have tried again
		r.jail.Kill()
	}
	if !first {
		return
	}
	slog.Error("a sandbox has lost its processes", "sandbox", s.id, "error", damage)
	s.commands.SetDenied(why)
	go func() {
		defer panics.Recover(s.loseTo)
		_ = s.gate.Acquire(context.Background(), wholeGate) // fails only with its context
		defer s.gate.Release(wholeGate)
		if s.life.Err() == nil {
			s.parking.dropProcesses()
		}
	}()
}
