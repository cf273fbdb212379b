package sandbox

import (
	"cmp"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// connectionsReset interrupts commands. The connections of a snapshot's children are reset too, but at the caller's wish.
const connectionsReset = "its sandbox was paused or parked, which reset its outside connections"

// A freeze is a run whose threads have been stopped for a capture. Its maker defers thaw, which does nothing after kill.
type freeze struct {
	sandbox *Sandbox
	run     *run
	sink    pack.Sink
	frozen  *process.Frozen // nil once it is over
	began   time.Time
	at      instant
	// checkKills is from watchFrozen, and endHold ends the sandbox's being held up.
	checkKills func() error
	endHold    func()

	// These are set by readProcesses.
	pending *process.Pending
	agenda  *Agenda
	// resets says that killing the processes would reset connections with the outside. That interrupts running commands.
	// Background jobs get resetMarks only for connections that they have made, since the client of any other is told of its reset.
	resets     bool
	resetMarks []*command.Mark
	// filesErr waits for draft, whose refusals say more.
	filesErr error
}

// freeze stops r's threads. askedIdle says that the caller has just called Idle, with the commands held.
func (cs *captures) freeze(ctx context.Context, r *run, sink pack.Sink, askedIdle bool) (_ *freeze, err error) {
	s := cs.sandbox
	budget.Restart(ctx)
	excused := r.jail.KeepThawed()
	s.jobs.reviewStandstill()
	r.processes.SearchCode(ctx)
	ranOn := s.stalls.Begin(stall.Pause, "its sandbox is being captured")
	f := &freeze{sandbox: s, run: r, sink: sink, began: time.Now(), endHold: func() { ranOn(); excused() }}
	s.commands.StopPipes()
	if !askedIdle {
		_, _, _ = r.processes.Idle() // for Pending.NextTimer, which is zero after an error
	}
	if f.frozen, err = r.processes.Freeze(ctx); err != nil {
		s.commands.StartPipes()
		f.endHold()
		return nil, err
	}
	s.services.StopSockets()
	s.commands.Resets.Review()
	f.at.clocks, f.checkKills = s.clock.read(), cs.watchFrozen(r)
	// It has left its turn if it had to wait for the child of a vfork.
	if err := budget.RetakeTurn(ctx); err != nil {
		f.thaw()
		return nil, err
	}
	// A command that has ended must be in the table as such: no process is left to say so.
	if err := r.jail.Sync(ctx); err != nil {
		f.thaw()
		return nil, err
	}
	if err := s.noteMounts(r); err != nil {
		f.thaw()
		return nil, err
	}
	return f, nil
}

// whileStopped runs f while r's threads are stopped, for work that reads nothing of them.
func (cs *captures) whileStopped(ctx context.Context, r *run, reason string, f func() error) error {
	defer r.jail.KeepThawed()()
	frozen, err := r.processes.Freeze(ctx)
	if err != nil {
		return err
	}
	defer cs.sandbox.stalls.Begin(stall.Pause, reason)()
	defer frozen.Thaw()
	return f()
}

func (f *freeze) thaw() {
	frozen := f.frozen
	if frozen == nil {
		return
	}
	f.frozen = nil
	_ = f.checkKills() // its calls are told
	frozen.Thaw()
	f.endHold()
	f.at.stopped = time.Since(f.began)
	f.sandbox.commands.StartPipes()
	f.sandbox.services.StartSockets()
}

// readAll takes the commands, the files and the processes. how says only what becomes of the last.
func (f *freeze) readAll(ctx context.Context, leaves bool, how process.CaptureOptions) (err error) {
	if f.at.commands, err = f.sandbox.commands.Save(ctx, leaves); err != nil {
		return err
	}
	if f.at.requests, err = f.sandbox.services.Save(ctx, leaves); err != nil {
		return err
	}
	var files sync.WaitGroup
	files.Go(func() {
		defer panics.Recover(func(cause error) { f.filesErr = cause })
		f.at.tree, f.filesErr = f.sandbox.Disks.main.Capture(ctx, f.sink)
	})
	err = f.readProcesses(ctx, how)
	files.Wait()
	if err = cmp.Or(f.checkKills(), err); err != nil {
		return err
	}
	resumed := leaves || isUnasked(ctx) // and not forked, by one who has chosen this moment
	f.at.agenda = f.agenda.toSave(resumed)
	if f.resets {
		f.at.commands.NoteCut()
	}
	if f.resets && resumed {
		f.at.commands.Interrupt(connectionsReset, f.resetMarks)
	}
	return nil
}

func (f *freeze) readProcesses(ctx context.Context, how process.CaptureOptions) (err error) {
	s := f.sandbox
	network := f.run.jail.Network()
	outbound := network.Outbound() > 0
	f.resets = outbound || network.Inbound() > 0
	how.Reader, how.Sink, how.External = s.rt.cfg.Chunks, cmp.Or(how.Sink, f.sink), s.commands.Streams()
	maps.Copy(how.External, s.services.Streams())
	how.FailedReads, how.Unshared = s.rt.failedReads, s.Scratch.wrote
	if f.pending, err = f.frozen.Capture(ctx, how); err != nil {
		return err
	}
	if s.commands.Ending() || s.services.Flowing() {
		f.pending.NextTimer = 0
	}
	f.agenda = s.jobs.agendaOf(f.pending)
	if outbound {
		f.resetMarks = s.commands.MarksFor(time.Now(), f.agenda.Sessions, connectionsReset)
	}
	return nil
}

// draft makes an image of what has been read. The threads need not be stopped any more.
func (f *freeze) draft() (err error) {
	s, r := f.sandbox, f.run
	if f.at.image, err = f.pending.Draft(); err == nil {
		s.Scratch.replaceHeld(&r.captured, imagePacks(f.at.image))
		r.capturedBytes = memoryBytes(f.at.image)
	}
	if err = cmp.Or(s.checkOverrun(), err); err != nil {
		return err
	}
	s.hints.learn(r)
	return cmp.Or(s.Disks.refuseRoom(f.at.image.Room), f.filesErr)
}

func (f *freeze) write(ctx context.Context) (*Capture, error) {
	if err := f.draft(); err != nil {
		return nil, err
	}
	return f.sandbox.captures.write(ctx, f.sink, &f.at)
}

// kill follows the trial, as nothing has been taken from the processes until now, and leaves the sandbox parked.
// It returns what replaces tried, which may be nil.
func (f *freeze) kill(ctx context.Context, tried *Capture) (c *Capture, err error) {
	s, r, c := f.sandbox, f.run, tried
	highestUnlinked := f.at.image.Room.HighestUnlinked // a failure below leaves no image
	if f.pending.Consumes() {
		c, err = f.consume(ctx, tried)
	}
	if err != nil && !f.pending.Consumed {
		return nil, err
	} else if err != nil {
		defer s.parking.wakeSoon()
	}
	frozen := f.frozen
	f.frozen = nil
	defer f.endHold()
	s.parking.setImage(f.at.image, r.privateBytes())
	s.jobs.agenda = f.agenda
	if f.resets {
		s.commands.NoteCut()
		s.stalls.Interrupt(connectionsReset)
		s.commands.Mark(f.resetMarks)
	}
	r.jail.Network().Doom()
	s.Disks.main.Reserve(highestUnlinked)
	frozen.Kill()
	r.jail.NoteProgramsKilled()
	s.launcher.retire(r)
	f.hideStop()
	if c != nil {
		c.Stopped = time.Since(f.began)
	}
	return c, err
}

// hideStop puts the clocks of processes that have been killed back to when they stopped, as a resume does.
func (f *freeze) hideStop() {
	s := f.sandbox
	lost := (s.clock.read().Monotonic - f.at.clocks.Monotonic).Truncate(process.ClockTick)
	s.launcher.noteRewind(lost)
	if f.pending.NextTimer == 0 {
		f.agenda.DueNs = s.clock.now()
	}
}

// consume completes at with what can be read only by taking it from the processes. It returns what replaces draft, which may be nil.
func (f *freeze) consume(ctx context.Context, draft *Capture) (c *Capture, err error) {
	s := f.sandbox
	if draft != nil {
		defer draft.Release()
	}
	if f.at.image, err = f.pending.Finish(); f.pending.Consumed && err != nil {
		s.end(api.Errorf(api.SandboxLost, "a capture failed after taking its unaccepted connections: %v", err))
	}
	if err = cmp.Or(s.checkOverrun(), err); err != nil || draft == nil {
		return nil, err
	}
	if c, err = s.captures.write(ctx, f.sink, &f.at); err == nil {
		c.Trial = draft.Trial
	}
	return c, err
}
