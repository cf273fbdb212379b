package sandbox

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"github.com/forkyard/forkyard/internal/wire/phase"
)

// Options say how to start a sandbox.
type Options struct {
	// ID tells the sandbox's own snapshots from its relatives'.
	ID   string
	Spec *api.Spec
	// Child is set for a state that relatives may start from too. Its idempotency
	// keys are forgotten, unless they were given to this very sandbox.
	Child bool
	// FilesOnly leaves out the state's processes and commands, for one that cannot be restored. Warnings says so.
	FilesOnly bool
	// FromImage is set if the state is an image's.
	FromImage bool
	// Labels are its record's.
	Labels map[string]string
	// Displaced is for how long it has been paused with no client having asked for that.
	Displaced time.Duration
	// Bequeath, if set, is given what CaptureRemains needs.
	Bequeath Bequeath

	// BeforeRunning, if set, is called once all is ready for its programs to run. An error fails the start.
	// Its clocks may be running by then, so it must take far less than stall.Tolerated.
	BeforeRunning func() error

	// trial says that BeforeRunning will fail, so that nothing is worth preparing for the programs.
	trial bool
}

// Start starts a sandbox from a snapshot or an image. The caller keeps root's
// stored packs from being collected for as long as the sandbox lives.
//
// An error means that none of its programs has run, so it is safe to try again.
// After a later failure Start returns the sandbox, and its Err says what happened.
func (rt *Runtime) Start(ctx context.Context, root snapshot.Root, opts Options) (s *Sandbox, err error) {
	err = insist(func() (err error) {
		s, err = rt.start(ctx, root, opts)
		return err
	})
	if err == nil && !opts.Child && !opts.FromImage && !opts.trial {
		rt.reserve.noteResume()
	}
	return s, err
}

// open reads a manifest. The caller calls done, even after an error, once it no longer needs the manifest's state.
func (rt *Runtime) open(ctx context.Context, root snapshot.Root) (manifest *snapshot.Manifest, done func(), err error) {
	done = func() {}
	manifest, err = snapshot.OpenGuarded(ctx, rt.cfg.Chunks, root, func() error {
		err := rt.largeStart.Acquire(ctx, 1)
		if err == nil {
			done = func() { rt.largeStart.Release(1) }
		}
		return err
	})
	return manifest, done, err
}

func (rt *Runtime) start(ctx context.Context, root snapshot.Root, opts Options) (*Sandbox, error) {
	defer phase.Enter(ctx, phase.Restore)()
	opened := phase.Enter(ctx, phase.Fetch)
	manifest, done, err := rt.open(ctx, root)
	defer done()
	opened()
	if err != nil {
		return nil, classify(err)
	}
	state, err := decodeState(manifest.State)
	if opts.FilesOnly {
		state, err = withoutProcesses(state), nil
	} else if err == nil {
		err = convertEarlier(state)
	}
	if err != nil {
		return nil, err
	}
	if state.Containers, err = containersOf(state, opts); err != nil {
		return nil, err
	}
	if opts.trial {
		state.Commands, state.Agenda, state.Requests = nil, nil, nil // they are only copied, and nobody is to be told of them
	} else if !opts.FromImage {
		if state.LeftImageUnixNs, err = leftImageOf(ctx, rt.cfg.Chunks, manifest, state); err != nil {
			return nil, classify(err)
		}
	}
	s := rt.newSandbox(root, manifest, state, opts)
	if opts.Child {
		state.Commands.ChargeSnapshotAge()
	} else {
		state.Commands.ChargePause(len(state.Agenda.GetSessions()) > 0)
		state.Commands.InterruptForWallClock(state.Agenda.GetWallDeadlines(), time.Now())
	}
	own := opts.ID != "" && opts.ID == state.Commands.GetOwner()
	s.commands = s.newTable(state.Commands, opts.Child && !own)
	if !opts.Child || own {
		s.Disks.peak.Store(state.PeakDiskBytes)
	}
	s.services = rt.services.NewTable(forServices{s}, s.id, s.spec.Services, state.Requests, opts.Child)
	if !opts.Child {
		s.jobs.reviewDisplacement(opts.Displaced)
	}
	s.gate.TryAcquire(wholeGate)
	defer s.gate.Release(wholeGate)
	rt.cfg.Scratch.Retain(s.Scratch.origin)
	if err := rt.add(s); err != nil {
		rt.cfg.Scratch.Release(s.Scratch.origin)
		s.stalls.Close()
		s.services.Close()
		return nil, err
	}
	ctx, cancel := s.bind(ctx)
	defer cancel()
	// Its clocks run from here on, and its commands may have been running.
	defer s.stalls.Begin(stall.Pause, "it is being restored")()
	s.commands.OpenAccounts()
	if err := s.contain(func() error { return s.launcher.boot(ctx, root, manifest, state, opts.Child) }); err != nil {
		if s.launcher.ran {
			s.end(api.Errorf(api.SandboxLost, "it failed just after it had started: %v", err))
			return s, nil
		}
		err = s.explain(err)
		s.end(err)
		if failure := api.FailureOf(err); failure.Kind == api.SandboxLost { // but its saved state is all that it had
			err = api.Errorf(api.Unavailable, "%s", failure.Message)
		}
		return nil, err
	}
	return s, nil
}

// newSandbox makes all its parts but the commands.
func (rt *Runtime) newSandbox(root snapshot.Root, manifest *snapshot.Manifest, state *State, opts Options) *Sandbox {
	spec := cmp.Or(proto.CloneOf(opts.Spec), &api.Spec{})
	s := &Sandbox{
		rt: rt, id: opts.ID, level: rt.levelFor(state), spec: spec, limits: withDefaults(spec.Limits), warnings: state.Warnings, trial: opts.trial,
		stalls: rt.stalls.NewMeter(), gate: semaphore.NewWeighted(wholeGate), network: spec.Network, idleSince: time.Now(),
	}
	s.life, s.finish = context.WithCancelCause(context.Background())
	s.fromImage, s.leftImage = opts.FromImage, leaveImage(state, opts.FromImage)
	s.unsaved = opts.FilesOnly
	s.graftsLeftImage, s.containers = state.GraftsLeftImage, state.Containers
	if !opts.FromImage || state.Needs != "" { // without needs it has no processes
		s.loadKnownNames(state.KnownNames)
	}
	for _, blob := range manifest.Memory {
		s.inheritedMemory += blob.DataBytes()
	}
	s.Disks = Disks{sandbox: s, tree: manifest.Files, topBitInodes: state.TopBitInodes && len(state.Processes) > 0, will: newWill(root, opts)}
	s.Resources = Resources{sandbox: s}
	s.Scratch = Scratch{sandbox: s, origin: root.Packs}
	s.launcher = launcher{sandbox: s, beforeRunning: opts.BeforeRunning, replaced: replacedSessions(state, opts)}
	s.captures = captures{sandbox: s}
	s.parking = parking{sandbox: s, waking: semaphore.NewWeighted(1)}
	s.trials = trials{sandbox: s}
	s.watchdog = watchdog{sandbox: s}
	s.watchdog.stuck, s.watchdog.getStuck = context.WithCancel(context.Background())
	s.hints = hints{sandbox: s}
	s.jobs = jobs{sandbox: s, agenda: state.Agenda}
	s.clock.start(state, s.level, opts.FromImage)
	s.Resources.inheritedCPUMicros = state.CpuUs
	s.grown = ownGrowth{host: &rt.grown}
	s.reading = reading{sandbox: s, at: time.Now(), activeAt: time.Now(), status: rt.health.Status()}
	return s
}

func (l *launcher) boot(ctx context.Context, root snapshot.Root, manifest *snapshot.Manifest, state *State, child bool) error {
	s := l.sandbox
	image := &process.Image{State: state.Processes, Memory: manifest.Memory, Needs: state.Needs}
	options := process.RestoreOptions{Occasion: process.Resuming, WorkingSet: manifest.WorkingSet, CapturedAt: time.Duration(state.MonotonicNs)}
	if child {
		options.Occasion = process.Forking
	} else {
		options.WasActive = !s.trial && state.Commands.RanSince(state.MonotonicNs-int64(activeWithin))
	}
	var ofFiles []snapshot.Hint
	if !s.trial {
		siblings, leave := s.rt.siblings.join(inheritanceOf(root, manifest))
		defer leave()
		var fetched *fetch
		fetched, ofFiles = siblings.prefetch(s.rt, root, manifest, image, options.Occasion)
		options.Fetched, s.hints.hotMemory = fetched.wait, hintedMemory(manifest.WorkingSet)
	}
	image.Room.Own, image.Room.Inherited, image.Room.Free = state.Room.GetOwn(), state.Room.GetInherited(), state.Room.GetFree()
	size, free := diskFor(diskBytes(s.limits), image.Room)
	image.Room.Free = min(image.Room.Free, free) // a fork may have a smaller limit
	d, err := s.Disks.attach(ctx, manifest.Files, size)
	if err != nil {
		return err
	}
	if !s.trial {
		d.Lower().Expect(manifest.Usual)
		d.Lower().Rehearse(ofFiles)
	}
	s.mu.Lock()
	s.Disks.main = d
	s.mu.Unlock()
	if s.Disks.root, err = d.Mount(); err != nil {
		return err
	}
	s.Disks.growth = state.Disk.under(diskBytes(s.limits), manifest.Files)
	if hasRun(manifest, state) {
		if len(state.Processes) == 0 { // only its files were saved
			image = nil
		}
		if s.fromImage && len(s.containers) == 0 {
			if err := s.Disks.refurnish(state); err != nil {
				return err
			}
		}
		if child { // a resume has the names already
			if err := (forServices{s}).name(); err != nil {
				return err
			}
		}
		copied, err := l.admitStart(ctx, image, options.Occasion)
		if err != nil {
			return err
		}
		defer copied()
		if err := l.launch(ctx, image, options); err != nil {
			return err
		}
		// Only now, so that a restore never lacks room for the files that it must copy.
		// They may have taken less than was thought, as a save keeps reserved space and zeros as holes.
		if room := min(s.Disks.growth.room(), max(free, diskBytes(s.limits)-d.Used())); room < size {
			return d.Shrink(room)
		}
		return nil
	}
	return l.launchFirst(ctx, options)
}

func decodeState(data []byte) (*State, error) {
	if len(data) == 0 {
		return &State{MonotonicNs: int64(firstUptime), BoottimeNs: int64(firstUptime)}, nil
	}
	state := &State{}
	unknown, err := level.Unmarshal(data, state)
	if err != nil {
		return nil, api.Errorf(api.Corrupt, "the snapshot's state: %v", err)
	}
	if state.Version == 0 || level.Level(state.Version) > level.Top {
		return nil, api.Errorf(api.Incompatible, "the snapshot's state has version %d, and this host reads 1 to %d", state.Version, level.Top)
	}
	if unknown != "" {
		return nil, api.Errorf(api.Incompatible, "the snapshot needs a newer Forkyard, for %s", unknown)
	}
	for _, c := range state.Commands.GetCommands() {
		if c.Info == nil || c.Stdout == nil || c.Stderr == nil || c.Stdin == nil || c.Exit == nil && c.Info.Pid < 2 {
			return nil, api.Errorf(api.Corrupt, "the snapshot's state has an incomplete command")
		}
	}
	return state, nil
}

func withDefaults(l *api.Limits) *api.Limits {
	const mostMB = 1 << 30 // keeps sizes in bytes from overflowing
	return &api.Limits{
		MemoryMb:  min(cmp.Or(l.GetMemoryMb(), 2048), mostMB),
		DiskMb:    min(cmp.Or(l.GetDiskMb(), 10240), mostMB),
		Processes: min(cmp.Or(l.GetProcesses(), api.DefaultProcesses), 1<<21),
		Cpus:      min(cmp.Or(l.GetCpus(), api.DefaultCPUs), api.MaxCPUs),
		CpuWeight: cmp.Or(l.GetCpuWeight(), 100),
		OpenFiles: cmp.Or(l.GetOpenFiles(), 4096),
	}
}

func diskBytes(l *api.Limits) int64 { return min(int64(l.DiskMb<<20), disk.MaxSize) }
