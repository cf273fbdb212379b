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
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/service"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// These are the steps that Snapshot, Park, Stop and StopForFiles share. All need the whole gate. Those on stopped threads are in freeze.go.

// How long a capture waits out state that passes by itself, such as a vfork: usually, and on a host so busy that programs hardly run.
const (
	transientPatience = 5 * time.Second
	exitPatience      = 20 * time.Second
	parkPatience      = 250 * time.Millisecond // before a snapshot parks its sandbox
)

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
	// OutsideConnections is as in api.Snapshot. Only a snapshot has it.
	OutsideConnections []string
	// Trial says whether it has been restored once, or else why not. After BeginSnapshot, call AwaitTrial first.
	Trial Trial

	// due is as in Agenda.
	due       int64
	trialRoom trialRoom
	release   func()
	// These are set by BeginSnapshot. onTrial is called once the trial has been given room.
	onTrial    func()
	awaitTrial func() error
	// untranslated refuses a snapshot. A pause would otherwise lose the sandbox, so it goes ahead, and the resume warns.
	untranslated *process.UncapturableError
}

// Release frees the capture's scratch packs. It may be called again.
func (c *Capture) Release() {
	if c.release != nil {
		c.release()
	}
}

// captures takes one sandbox's.
type captures struct {
	sandbox *Sandbox
	// keptFiles is the daemon's memory in the disk's last capture. It changes only under the whole gate.
	keptFiles budget.Kept
	// endStop ends the hold that Stop began. Sandbox.mu guards it.
	endStop func()
}

// An instant is a sandbox's parts, as they were at one moment.
type instant struct {
	clocks   jail.Clocks
	commands *command.CommandTable
	requests []*service.OpenRequest
	tree     snapshot.Tree
	image    *process.Image
	agenda   *Agenda
	stopped  time.Duration
	leftOut  string
	// outline says that it is only for a trial, as its tree is an outline.
	outline bool
}

// A step writes a capture to sink. That of a park returns none.
type step func(ctx context.Context, sink *pack.ScratchWriter) (*Capture, error)

func (cs *captures) admit(bytes uint64) (done func(), err error) {
	if admit := cs.sandbox.rt.cfg.AdmitCapture; admit != nil {
		return admit(bytes)
	}
	return func() {}, nil
}

// capture runs take within the daemon's budget, and again if the last capture, on which it builds, cannot be read.
func (cs *captures) capture(ctx context.Context, take step) (c *Capture, err error) {
	s := cs.sandbox
	ctx, account := s.rt.budget.Open(ctx)
	attempt := func() (*Capture, error) {
		sink := s.rt.cfg.Scratch.NewWriter()
		defer sink.Close() // a failed write has failed its Add too
		s.watchdog.sink.Store(sink)
		defer s.watchdog.sink.Store(nil)
		return take(ctx, sink)
	}
	err = s.contain(func() (err error) {
		c, err = attempt()
		if s.ForgetUnreadable(err) {
			budget.Restart(ctx)
			c, err = attempt()
		}
		return err
	})
	if short := account.Close(); short != nil && err != nil {
		err = short
	}
	s.Disks.main.Retain(func(bytes int64) bool { return s.rt.budget.TryKeep(&cs.keptFiles, bytes) })
	return c, err
}

// captureProcesses is capture for a step that is worthless if the processes are killed for damage meanwhile.
func (cs *captures) captureProcesses(ctx context.Context, take step) (*Capture, error) {
	s := cs.sandbox
	if err := s.LostMemory(); err != nil {
		return nil, err
	}
	c, err := cs.capture(ctx, take)
	if lost := s.LostMemory(); lost != nil {
		if c != nil {
			c.Release()
		}
		return nil, lost
	}
	return c, err
}

// captureStaying is captureProcesses for a sandbox that stays on this host, and writes up to that much.
func (cs *captures) captureStaying(ctx context.Context, bytes uint64, take step) (*Capture, error) {
	s := cs.sandbox
	done, err := cs.admit(bytes)
	if err != nil {
		return nil, cmp.Or(s.LostMemory(), err)
	}
	defer done()
	c, err := cs.captureProcesses(ctx, take)
	if err == nil {
		s.Scratch.compact()
	}
	return c, err
}

// A patience says whether to try a capture again, after that long, of which the programs have been let run for ran.
type patience func(passing *process.UncapturableError, waited, ran time.Duration) bool

// unasked is for a capture that must not keep calls waiting for long.
func unasked(_ *process.UncapturableError, waited, _ time.Duration) bool {
	return waited < transientPatience
}

// asked allows for a busy host, where a few tries take all the time while the programs hardly get to run.
func asked(_ *process.UncapturableError, waited, ran time.Duration) bool {
	return waited < transientPatience || ran < transientPatience/2 && waited < exitPatience
}

// outlast repeats a capture that meets state which passes by itself. It keeps its turn only for the first few tries.
func outlast(ctx context.Context, again patience, attempt func() (*Capture, error)) (*Capture, error) {
	began, ran := time.Now(), time.Duration(0)
	for delay := time.Millisecond; ; delay = min(2*delay, 100*time.Millisecond) {
		c, err := attempt()
		passing, refused := errors.AsType[*process.UncapturableError](err)
		if !refused || !passing.Transient || !again(passing, time.Since(began), ran) {
			return c, err
		}
		if ran > parkPatience/10 {
			budget.LeaveTurn(ctx)
		}
		select {
		case <-time.After(delay):
			ran += delay
		case <-ctx.Done():
			return nil, err
		}
		if err := budget.RetakeTurn(ctx); err != nil {
			return nil, err
		}
	}
}

// captureParked is for a snapshot or a pause of a sandbox that has no processes for now.
func (cs *captures) captureParked(ctx context.Context, sink pack.Sink, leaves bool) (_ *Capture, err error) {
	s := cs.sandbox
	s.jobs.reviewAgenda()
	at := &instant{clocks: s.clock.read(), image: s.parking.image, agenda: s.jobs.agenda.toSave(leaves || isUnasked(ctx))}
	if at.commands, err = s.commands.Save(ctx, leaves); err != nil {
		return nil, err
	}
	if at.requests, err = s.services.Save(ctx, leaves); err != nil {
		return nil, err
	}
	if at.tree, err = s.Disks.main.Capture(ctx, sink); err != nil {
		return nil, err
	}
	return cs.write(ctx, sink, at)
}

func (cs *captures) write(ctx context.Context, sink pack.Sink, at *instant) (*Capture, error) {
	s := cs.sandbox
	var peakDisk, cpu uint64
	if s.level >= level.Four {
		peakDisk, cpu = s.Disks.measurePeak(), s.Resources.totalCPUMicros()
	} else {
		at.commands.ForgetTotals()
	}
	var warnings []string
	if at.leftOut != "" {
		warnings = append(warnings, at.leftOut)
	}
	if u := at.image.Untranslated; u != nil {
		warnings = append(warnings, strings.ToValidUTF8(fmt.Sprintf("process %d (%s) was paused although %s", u.PID, u.Command, u.What), "?"))
	}
	state, err := proto.MarshalOptions{Deterministic: true}.Marshal(&State{
		Warnings: warnings, TopBitInodes: s.Disks.topBitInodes && at.image.Needs != "", // without needs it has no processes
		Version: uint32(s.level), Processes: at.image.State, Needs: at.image.Needs, Commands: at.commands, Agenda: at.agenda,
		MonotonicNs: int64(at.clocks.Monotonic), BoottimeNs: int64(at.clocks.Boottime), Disk: s.Disks.growth.after(s.Disks.main.Used(), at.tree),
		Room: &DiskRoom{Own: at.image.Room.Own, Inherited: at.image.Room.Inherited, Free: at.image.Room.Free},

		LeftImageUnixNs: s.leftImage.UnixNano(), GraftsLeftImage: s.graftsLeftImage, Requests: at.requests, KnownNames: s.saveKnownNames(),
		PeakDiskBytes: peakDisk, BootedUnixNs: s.clock.booted, CpuUs: cpu, Containers: s.containers, HasOwnNames: hasOwnNames(s.spec),
	})
	if err != nil {
		return nil, api.Errorf(api.Uncapturable, "encode the sandbox's state: %v", err)
	}
	manifest := &snapshot.Manifest{Files: at.tree.Reserving(at.image.Room.HighestUnlinked), Memory: at.image.Memory, State: state}
	if !at.outline {
		manifest.WorkingSet, manifest.Usual = s.hints.workingSet(ctx, at.image.Memory), s.hints.usualFiles(ctx)
	}
	root, err := snapshot.Write(ctx, sink, manifest)
	if err != nil {
		return nil, err
	}
	scratch := s.rt.cfg.Scratch
	scratch.Retain(root.Packs)
	return &Capture{
		Root: root, Stopped: at.stopped, Needs: cpuclass.WithLevel(at.image.Needs, s.level), LogicalBytes: uint64(manifest.DataBytes()),
		OpenFileBytes: uint64(at.image.Room.Own + at.image.Room.Inherited), LeftOut: at.leftOut, due: at.agenda.GetDueNs(),
		release: sync.OnceFunc(func() { scratch.Release(root.Packs) }), untranslated: at.image.Untranslated, trialRoom: trialRoomFor(at.image),
	}, nil
}
