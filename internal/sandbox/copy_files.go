package sandbox

import (
	"context"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// CopyFiles captures the files alone of a sandbox that Stop cannot capture, and lets it run on.
// It stops the programs with their cgroup's freezer, which unlike ptrace also stops those that are traced or in a vfork.
func CopyFiles(ctx context.Context, s *Sandbox) (*Capture, error) {
	c, err := watched(ctx, s, func(ctx context.Context) (*Capture, error) {
		if err := s.acquire(ctx, wholeGate); err != nil {
			return nil, err
		}
		defer s.gate.Release(wholeGate)
		return s.captures.captureProcesses(ctx, s.captures.copyFiles)
	}, (*Capture).Release)
	return c, s.explain(err)
}

func (cs *captures) copyFiles(ctx context.Context, sink *pack.ScratchWriter) (_ *Capture, err error) {
	s := cs.sandbox
	r := s.current()
	if r == nil {
		return nil, api.Errorf(api.Unavailable, "the sandbox is parked")
	}
	s.commands.StopPipes()
	defer s.commands.StartPipes()
	// It is a fault, as the clocks run, and a traced thread may notice the thaw.
	defer s.stalls.Begin(stall.Host, "its host was stopping, and froze it to save its files")()
	defer r.jail.Fence()()
	admit, err := r.awaitFrozen(ctx)
	if err != nil {
		return nil, err
	}
	defer admit()
	if err := s.noteMounts(r); err != nil {
		return nil, err
	}
	at := &instant{clocks: s.clock.read(), image: &process.Image{}}
	if at.commands, err = s.commands.Save(ctx, true); err != nil {
		return nil, err
	}
	at.commands.Commands = nil // but their keys stay, so that none runs twice
	// Clients take a later call as a sign that the sandbox has started from these files. The gap keeps a replay from succeeding.
	s.commands.Numbers.Skip()
	if at.tree, err = s.Disks.main.Capture(ctx, sink); err != nil {
		return nil, err
	}
	return cs.write(ctx, sink, at)
}

// awaitFrozen returns once neither the programs of a jail that has been told to freeze nor the daemon's work for them can write, until admit.
func (r *run) awaitFrozen(ctx context.Context) (admit func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, transientPatience)
	defer cancel()
	for round := 0; !r.jail.Frozen() || r.jail.Cgroup().Freezing(); round++ {
		if tracee.Backoff(ctx, round) != nil {
			return nil, api.Errorf(api.Unavailable, "its programs have not frozen in %v", transientPatience)
		}
	}
	return r.processes.KeepOut(ctx)
}
