package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/cpuclass"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/budget"
	command "github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// How long a capture waits out state that passes by itself, such as a vfork: usually, and on a host so busy that programs hardly run.
const (
	transientPatience = 5 * time.Second
	exitPatience      = 20 * time.Second
	parkPatience      = 250 * time.Millisecond // before captureByParking
)

// connectionsReset interrupts commands. The connections of a snapshot's children are reset too, but at the caller's wish.
const connectionsReset = "its sandbox was paused or parked, which reset its outside connections"

// A Capture is a snapshot that lies partly in scratch packs.
type Capture struct {
	Root snapshot.Root
	// Stopped is how long the sandbox's processes stood still for it.
	Stopped time.Duration
	// Needs is what a host must have to start it; see Compatible.
	Needs        string
	LogicalBytes uint64
	// OpenFileBytes is about what starting it writes to the host's disk.
	OpenFileBytes uint64
	// LeftOut says which files a capture of files alone had no room for, if any.
	LeftOut string
	// Trial says whether it has been restored once, or else why not.
	Trial Trial

	trialRoom trialRoom
	release   func()
	// untranslated refuses a snapshot. A pause would otherwise lose the sandbox, so it goes ahead, and the resume warns.
	untranslated *process.UncapturableError
}

// Release frees the capture's scratch packs. It may be called again.
func (c *Capture) Release() {
	if c.release != nil {
		c.release()
	}
}

// Snapshot captures the sandbox, which runs on. A parked one stays parked.
func (s *Sandbox) Snapshot(ctx context.Context) (*Capture, error) {
	ctx, cancel := s.bind(ctx)
	defer cancel()
	c, err := watched(ctx, s, s.snapshot, (*Capture).Release)
	if errors.Is(err, budget.ErrShort) {
		var done func()
		if ctx, done, err = s.rt.Alone(ctx); err == nil {
			defer done()
			c, err = watched(ctx, s, s.snapshot, (*Capture).Release)
		}
	}
	return c, s.explain(err)
}

func (s *Sandbox) snapshot(ctx context.Context) (*Capture, error) {
	if err := s.acquire(ctx, wholeGate); err != nil {
		return nil, err
	}
	release := sync.OnceFunc(func() { s.gate.Release(wholeGate) })
	defer release()
	p := purpose{files: true, runsOn: true}
	c, err := s.capture(ctx, p)
	if err != nil {
		return nil, err
	}
	if c.untranslated != nil {
		c.Release()
		return nil, c.untranslated
	}
	release() // calls need not wait for the trial
	if err := s.try(ctx, c, p); err != nil {
		return nil, err
	}
	return c, nil
}

// Stop captures the sandbox and leaves it parked, so that its memory is free
// while the capture is saved. Calls wait until Continue or Destroy. If Stop
// fails, the sandbox runs on. If it is refused, it may succeed under Runtime.Alone.
func (s *Sandbox) Stop(ctx context.Context) (*Capture, error) {
	return s.stopFor(ctx, purpose{files: true, leaves: true})
}

func (s *Sandbox) stopFor(ctx context.Context, p purpose) (*Capture, error) {
	c, err := watched(ctx, s, func(ctx context.Context) (*Capture, error) { return s.stop(ctx, p) }, func(c *Capture) {
		c.Release()
		s.Continue()
	})
	return c, s.explain(err)
}

func (s *Sandbox) stop(ctx context.Context, p purpose) (*Capture, error) {
	if err := s.acquire(ctx, wholeGate); err != nil {
		return nil, s.explain(err)
	}
	c, err := s.captureRationed(ctx, p)
	if err == nil && !p.filesOnly {
		err = s.try(ctx, c, p)
	}
	err = s.explain(err)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && s.life.Err() != nil {
		c.Release()
		err = s.Err()
	}
	if err != nil {
		s.gate.Release(wholeGate)
		return nil, err
	}
	s.stopped = true
	// If the save succeeds nobody sees this, as clocks carry on from the capture. If it fails, they have run meanwhile.
	s.endStop = s.stalls.Begin(stall.Store, "its sandbox was waiting for storage to acknowledge a pause")
	s.setAlarmLocked(process.Never)
	return c, nil
}

// Continue undoes Stop.
func (s *Sandbox) Continue() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopped {
		s.stopped = false
		s.endStop()
		s.gate.Release(wholeGate)
		s.setAlarmLocked(0)
	}
}

type purpose struct {
	files    bool // make a whole snapshot; otherwise only processes are captured
	runsOn   bool // otherwise the sandbox ends up parked
	leaves   bool // it is about to leave the host
	optional bool // nobody asked for it, so calls must not be kept waiting for long
	// filesOnly leaves out the processes of a sandbox that is parked.
	filesOnly bool
	allowance disk.Allowance // of such a capture
	// confirm, if set, is told how long the frozen sandbox would have done nothing, and may call parking off.
	confirm func(nextTimer time.Duration) bool
}

// An instant is a sandbox's parts, as they were at one moment.
type instant struct {
	clocks   jail.Clocks
	commands *command.CommandTable
	tree     snapshot.Tree
	image    *process.Image
	agenda   *Agenda
	stopped  time.Duration
	leftOut  string
	// outline says that it is only for a trial, as its tree is an outline.
	outline bool
}

// capture returns nil unless p.files. The caller holds the whole gate.
func (s *Sandbox) capture(ctx context.Context, p purpose) (*Capture, error) {
	if err := s.LostMemory(); err != nil && !p.filesOnly {
		return nil, err
	}
	if admit := s.rt.cfg.AdmitCapture; admit != nil && !p.leaves {
		bytes := s.PrivateBytes() + s.OffloadedBytes()
		if p.files {
			bytes += s.DiskBytes()
		}
		done, err := admit(bytes)
		if err != nil {
			return nil, err
		}
		defer done()
	}
	ctx, account := s.rt.budget.Open(ctx)
	var c *Capture
	err := s.contain(func() (err error) {
		if c, err = s.captureAdmitted(ctx, p); s.ForgetUnreadable(err) {
			budget.Restart(ctx)
			c, err = s.captureAdmitted(ctx, p)
		}
		return err
	})
	if short := account.Close(); short != nil && err != nil {
		err = short
	}
	if lost := s.LostMemory(); lost != nil && !p.filesOnly { // its processes were killed meanwhile
		if c != nil {
			c.Release()
		}
		c, err = nil, lost
	}
	s.disk.Retain(func(bytes int64) bool { return s.rt.budget.TryKeep(&s.keptFiles, bytes) })
	if err == nil && !p.leaves {
		s.compactScratch()
	}
	return c, err
}

func (s *Sandbox) captureAdmitted(ctx context.Context, p purpose) (*Capture, error) {
	sink := s.rt.cfg.Scratch.NewWriter()
	defer sink.Close() // a failed write has failed its Add too
	if p.optional {    // then memory is short, and so it will not stay there
		sink.Compress()
	}
	if !p.files { // a park
		sink.KeepPace()
	}
	s.sink.Store(sink)
	defer s.sink.Store(nil)
	if p.leaves && budget.IsAlone(ctx) {
		sink.UseReserve()
	}
	if p.filesOnly && s.LostMemory() != nil {
		s.dropProcesses() // unless loseMemory has had the gate already
		// The last capture's scratch may be damaged too, and nothing would read it before the disk is given up.
		s.disk.Retain(func(int64) bool { return false })
	}
	r := s.current()
	if r == nil {
		s.reviewAgenda()
		at := &instant{clocks: s.clocks(), image: s.image, agenda: s.agenda.forPurpose(p)}
		var err error
		if at.commands, err = s.commands.Save(ctx, p.leaves); err != nil {
			return nil, err
		}
		if p.filesOnly {
			at.image, at.agenda = &process.Image{}, nil
			at.commands.Commands = nil // but their keys stay, so that none runs twice
			at.tree, at.leftOut, err = s.disk.Salvage(ctx, sink, p.allowance)
		} else {
			at.tree, err = s.disk.Capture(ctx, sink)
		}
		if err != nil {
			return nil, err
		}
		return s.write(ctx, sink, at)
	}
	if p.filesOnly {
		return nil, api.Errorf(api.Unavailable, "the sandbox has woken meanwhile")
	}
	began, ran := time.Now(), time.Duration(0)
	for delay := time.Millisecond; ; delay = min(2*delay, 100*time.Millisecond) {
		c, err := s.captureRun(ctx, r, sink, p)
		var passing *process.UncapturableError
		if !errors.As(err, &passing) || !passing.Transient {
			return c, err
		}
		switch waited := time.Since(began); {
		// On a busy host a few tries take all the time, while the programs hardly get to run.
		case passing.UnlessEnded && p.runsOn && (ran > parkPatience || waited >= transientPatience && !p.optional) && r.jail.Network().Connections() == 0:
			return s.captureByParking(ctx, p)
		case waited < transientPatience || ran < transientPatience/2 && waited < exitPatience && !p.optional:
			select {
			case <-time.After(delay):
				ran += delay
			case <-ctx.Done():
			}
		default:
			return nil, err
		}
		if ctx.Err() != nil {
			return nil, err
		}
	}
}

// captureByParking is for state that can be read only by taking it from the processes.
func (s *Sandbox) captureByParking(ctx context.Context, p purpose) (*Capture, error) {
	budget.Restart(ctx)
	p.runsOn = false
	defer s.wakeSoon()
	return s.capture(ctx, p)
}

func (s *Sandbox) wakeSoon() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.setAlarmLocked(0)
}

func (s *Sandbox) captureRun(ctx context.Context, r *run, sink pack.Sink, p purpose) (c *Capture, err error) {
	budget.Restart(ctx)
	excused := sync.OnceFunc(r.jail.Excuse())
	defer excused()
	s.reviewStandstill()
	r.processes.SearchCode(ctx)
	began := time.Now()
	ranOn := s.stalls.Begin(stall.Pause, "its sandbox is being captured")
	defer ranOn()
	s.commands.Hold()
	if p.confirm == nil { // a park has asked already
		_, _, _ = r.processes.Idle() // for Pending.NextTimer, which is zero after an error
	}
	frozen, err := r.processes.Freeze(ctx)
	if err != nil {
		s.commands.Release()
		return nil, err
	}
	at := &instant{clocks: s.clocks()}
	checkKills := s.watchFrozen(r)
	// Exactly one of thawing and killing happens.
	var ending sync.Once
	thaw := func() {
		ending.Do(func() {
			_ = checkKills() // its calls are told
			frozen.Thaw()
			ranOn()
			excused()
			at.stopped = time.Since(began)
			s.commands.Release()
		})
	}
	defer thaw()

	// A command that has ended must be in the table as such: no process is left to say so.
	if err := r.jail.Sync(ctx); err != nil {
		return nil, err
	}
	if p.files {
		at.commands, err = s.commands.Save(ctx, p.leaves)
	} else {
		err = s.commands.Settle(ctx)
	}
	if err != nil {
		return nil, err
	}
	resets := r.jail.Network().Outbound() > 0
	var files sync.WaitGroup
	var filesErr error
	if p.files {
		files.Go(func() {
			defer panics.Recover(func(cause error) { filesErr = cause })
			at.tree, filesErr = s.disk.Capture(ctx, sink)
		})
	}
	pending, err := frozen.Capture(ctx, process.CaptureOptions{
		Reader: s.rt.cfg.Chunks, Sink: sink, External: s.commands.Streams(), RunsOn: p.runsOn, Ends: !p.runsOn && !p.optional,
		FailedReads: s.rt.failedReads, Unshared: s.wrote,
	})
	files.Wait()
	if err = cmp.Or(checkKills(), err); err != nil {
		return nil, err
	}
	if s.commands.Ending() {
		pending.NextTimer = 0
	}
	agenda := s.agendaOf(pending)
	at.agenda = agenda.forPurpose(p)
	var resetMarks []*command.Mark
	if resets {
		resetMarks = s.commands.MarksFor(time.Now(), agenda.Sessions, connectionsReset)
	}
	if resets && p.leaves {
		at.commands.Interrupt(connectionsReset, resetMarks)
	}
	calledOff := p.confirm != nil && !p.confirm(pending.NextTimer)
	if p.runsOn || calledOff {
		thaw()
	}
	if at.image, err = pending.Draft(); err == nil {
		s.replaceHeld(&r.captured, imagePacks(at.image))
		r.capturedBytes = memoryBytes(at.image)
	}
	if err = cmp.Or(s.checkOverrun(), err); err != nil {
		return nil, err
	}
	s.learn(r)
	if err := cmp.Or(s.refuseRoom(at.image.Room), filesErr); err != nil {
		return nil, err
	}
	if p.files {
		if c, err = s.write(ctx, sink, at); err != nil {
			return nil, err
		}
	}
	if p.runsOn || calledOff {
		return c, nil
	}

	// The processes are about to end, and nothing has been taken from them yet.
	if c != nil {
		err = s.try(ctx, c, p)
	} else {
		err = s.tryPark(ctx, at)
	}
	if err != nil {
		return nil, err
	}
	if pending.Consumes() {
		if c, err = s.consume(ctx, sink, pending, at, c); err != nil && !pending.Consumed {
			return nil, err
		} else if err != nil {
			defer s.wakeSoon()
		}
	}
	ending.Do(func() {
		s.setImage(at.image, r.privateBytes())
		if s.agenda = agenda; resets {
			s.stalls.Interrupt(connectionsReset)
			s.commands.Mark(resetMarks)
		}
		r.jail.Network().Doom()
		frozen.Kill()
		s.retire(r)
	})
	if c != nil {
		c.Stopped = time.Since(began)
	}
	return c, err
}

// consume completes at with what can be read only by taking it from the processes. It returns what replaces draft, which may be nil.
func (s *Sandbox) consume(ctx context.Context, sink pack.Sink, pending *process.Pending, at *instant, draft *Capture) (c *Capture, err error) {
	if draft != nil {
		defer draft.Release()
	}
	if at.image, err = pending.Finish(); pending.Consumed && err != nil {
		s.end(api.Errorf(api.SandboxLost, "a capture failed after taking its unaccepted connections: %v", err))
	}
	if err = cmp.Or(s.checkOverrun(), err); err != nil || draft == nil {
		return nil, err
	}
	if c, err = s.write(ctx, sink, at); err == nil {
		c.Trial = draft.Trial
	}
	return c, err
}

func (s *Sandbox) write(ctx context.Context, sink pack.Sink, at *instant) (*Capture, error) {
	var warnings []string
	if at.leftOut != "" {
		warnings = append(warnings, at.leftOut)
	}
	if u := at.image.Untranslated; u != nil {
		warnings = append(warnings, strings.ToValidUTF8(fmt.Sprintf("process %d (%s) was paused although %s", u.PID, u.Command, u.What), "?"))
	}
	state, err := proto.MarshalOptions{Deterministic: true}.Marshal(&State{
		Warnings: warnings, TopBitInodes: s.topBitInodes && at.image.Needs != "", // without needs it has no processes
		Version: uint32(s.level), Processes: at.image.State, Needs: at.image.Needs, Commands: at.commands, Agenda: at.agenda,
		MonotonicNs: int64(at.clocks.Monotonic), BoottimeNs: int64(at.clocks.Boottime), Disk: s.growth.after(s.disk.Used(), at.tree),
		Room: &DiskRoom{Own: at.image.Room.Own, Inherited: at.image.Room.Inherited, Free: at.image.Room.Free},

		LeftImageUnixNs: s.leftImage.UnixNano(),
	})
	if err != nil {
		return nil, api.Errorf(api.Uncapturable, "encode the sandbox's state: %v", err)
	}
	manifest := &snapshot.Manifest{Files: at.tree, Memory: at.image.Memory, State: state}
	if !at.outline {
		manifest.WorkingSet, manifest.Usual = s.workingSet(ctx, at.image.Memory), s.usualFiles(ctx)
	}
	root, err := snapshot.Write(ctx, sink, manifest)
	if err != nil {
		return nil, err
	}
	scratch := s.rt.cfg.Scratch
	scratch.Hold(root.Packs)
	return &Capture{
		Root: root, Stopped: at.stopped, Needs: cpuclass.WithLevel(at.image.Needs, s.level), LogicalBytes: uint64(manifest.DataBytes()),
		OpenFileBytes: uint64(at.image.Room.Own + at.image.Room.Inherited), LeftOut: at.leftOut,
		release: sync.OnceFunc(func() { scratch.Release(root.Packs) }), untranslated: at.image.Untranslated, trialRoom: trialRoomFor(at.image),
	}, nil
}

// replaceHeld holds packs in place of those in *held.
func (s *Sandbox) replaceHeld(held *[]pack.ID, packs []pack.ID) {
	s.rt.cfg.Scratch.Hold(packs)
	s.rt.cfg.Scratch.Release(*held)
	*held = packs
}
