package sandbox

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/budget"
	command "github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/files"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"github.com/forkyard/forkyard/internal/wire/phase"
)

const (
	// wholeGate is the weight that holds a gate alone.
	wholeGate = 1 << 30
	// firstUptime is where the clocks of a sandbox made from an image begin.
	firstUptime = time.Hour
	// levelOneProcesses is the default limit of the builds of that level, which could not fork a sandbox with more.
	levelOneProcesses = 1024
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
	// Displaced is for how long it has been paused with no client having asked for that.
	Displaced time.Duration

	// trial has the start end in errRebuilt, just before the programs would run.
	trial bool
}

// A Sandbox is resident or parked. It is safe for concurrent use.
type Sandbox struct {
	rt       *Runtime
	id       string
	level    level.Level
	growth   *DiskGrowth // as of Start
	spec     *api.Spec
	limits   *api.Limits
	tree     snapshot.Tree // the files that it started with
	origin   []pack.ID
	offsets  jail.Clocks // as of Start; see clockOffsets
	commands *command.Table
	stalls   *stall.Meter
	warnings []string
	trial    bool // see Options
	// topBitInodes is as in State.
	topBitInodes bool
	// rewound is by how many nanoseconds its restore has put its clocks back.
	rewound atomic.Int64
	// leftImage is when it or an ancestor was started from an image.
	leftImage time.Time
	fromImage bool // see Options

	grown   ownGrowth
	reading reading
	// reviewing is held throughout reviewStandstill.
	reviewing sync.Mutex
	// booting is set while Start restores it.
	booting atomic.Bool

	// held is what Hold has asked for. holding orders the changes that apply it.
	held    atomic.Bool
	holding sync.Mutex
	// progress is when a capture last made any, counted from Runtime.began.
	progress atomic.Int64
	// sink is that of the capture under way, or nil.
	sink atomic.Pointer[pack.ScratchWriter]
	// processesDropped is set by StopWithoutProcesses. It then never wakes.
	processesDropped atomic.Bool
	// lostMemory is set, with processesDropped, by loseMemory.
	lostMemory atomic.Pointer[error]
	// parkTrial is for ParkTrial.
	parkTrial atomic.Value
	// scratchHeld is for ScratchBytes.
	scratchHeld atomic.Uint64

	// life ends, with the reason, when the sandbox fails or is destroyed.
	life   context.Context
	finish context.CancelCauseFunc
	waking *semaphore.Weighted
	gate   *semaphore.Weighted

	// These change only under the whole gate.
	disk  *disk.Disk
	owner *jail.Owner    // nil unless the runtime maps layers
	users *os.File       // the owner's user namespace
	root  *os.File       // a mount of it for file calls
	image *process.Image // what to wake from; its packs are held
	ran   bool           // its programs have been let go
	// agenda is that of the processes that it starts or wakes with.
	agenda *Agenda
	// hotMemory is the addresses that its processes read first after a start.
	hotMemory []snapshot.Range
	// keptFiles and keptImage are the daemon's memory in the disk's last capture, and in image.
	keptFiles, keptImage budget.Kept

	mu      sync.Mutex
	run     *run // nil when parked; changes under the whole gate too
	network *api.Network
	stopped bool // Stop holds the whole gate
	// endStop ends the hold that Stop began.
	endStop func()
	started bool // it has been resident
	// stuck is ended by getStuck, and then replaced when the work that was left behind ends (watchdog.go).
	stuck    context.Context
	getStuck context.CancelFunc
	// background has the tasks that are under way, and give way to a call.
	background []*backgroundTask
	calls      int
	idleSince  time.Time
	// wakes counts the callers that wait for it to wake.
	wakes         int
	residentSince time.Time
	alarm         *time.Timer // wakes it when parked
	wakeBytes     uint64
	cpuMicros     uint64 // of earlier runs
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
	if opts.trial {
		state.Commands, state.Agenda = nil, nil // they are only copied, and nobody is to be told of them
	}
	spec := cmp.Or(proto.CloneOf(opts.Spec), &api.Spec{})
	s := &Sandbox{
		rt: rt, id: opts.ID, spec: spec, limits: withDefaults(spec.Limits), network: spec.Network, origin: root.Packs, tree: manifest.Files,
		waking: semaphore.NewWeighted(1), gate: semaphore.NewWeighted(wholeGate), idleSince: time.Now(), trial: opts.trial,
	}
	s.offsets = jail.Clocks{Monotonic: time.Duration(state.MonotonicNs), Boottime: time.Duration(state.BoottimeNs)}.Sub(jail.HostClocks())
	s.offsets.Boottime = s.offsets.Boottime.Truncate(process.ClockTick) + process.ClockTick // up, so that it never goes back
	s.warnings, s.level = state.Warnings, rt.levelFor(state)
	s.topBitInodes = state.TopBitInodes && len(state.Processes) > 0
	if s.level < level.Two && spec.Limits.GetProcesses() == 0 {
		s.limits.Processes = levelOneProcesses
	}
	s.leaveImage(state, opts.FromImage)
	s.life, s.finish = context.WithCancelCause(context.Background())
	s.stuck, s.getStuck = context.WithCancel(context.Background())
	s.stalls, s.agenda = rt.stalls.NewMeter(), state.Agenda
	s.reading = reading{at: time.Now(), status: rt.health.Status()}
	if !opts.Child {
		state.Commands.ChargePause()
		state.Commands.InterruptForWallClock(state.Agenda.GetWallDeadlines(), time.Now())
	}
	own := opts.ID != "" && opts.ID == state.Commands.GetOwner()
	s.commands = s.newTable(state.Commands, opts.Child && !own)
	if !opts.Child {
		s.reviewDisplacement(opts.Displaced, state.Commands)
	}
	s.gate.TryAcquire(wholeGate)
	defer s.gate.Release(wholeGate)
	rt.cfg.Scratch.Hold(s.origin)
	if err := rt.add(s); err != nil {
		rt.cfg.Scratch.Release(s.origin)
		s.stalls.Close()
		return nil, err
	}
	ctx, cancel := s.bind(ctx)
	defer cancel()
	// Its clocks run from here on, and its commands may have been running.
	s.booting.Store(true)
	defer s.booting.Store(false)
	defer s.stalls.Begin(stall.Pause, "it is being restored")()
	s.commands.OpenAccounts()
	if err := s.contain(func() error { return s.boot(ctx, root, manifest, state, opts.Child) }); err != nil {
		if s.ran {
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

func (s *Sandbox) boot(ctx context.Context, root snapshot.Root, manifest *snapshot.Manifest, state *State, child bool) error {
	image := &process.Image{State: state.Processes, Memory: manifest.Memory, Needs: state.Needs}
	options := process.RestoreOptions{Occasion: process.Resuming, WorkingSet: manifest.WorkingSet, CapturedAt: time.Duration(state.MonotonicNs)}
	if child {
		options.Occasion = process.Forking
	}
	if !s.trial {
		options.Fetched, s.hotMemory = s.rt.prefetch(root, manifest, image, options.Occasion).wait, hintedMemory(manifest.WorkingSet)
	}
	image.Room.Own, image.Room.Inherited, image.Room.Free = state.Room.GetOwn(), state.Room.GetInherited(), state.Room.GetFree()
	size, free := diskFor(diskBytes(s.limits), image.Room)
	image.Room.Free = min(image.Room.Free, free) // a fork may have a smaller limit
	d, err := s.attach(ctx, manifest.Files, size)
	if err != nil {
		return err
	}
	if !s.trial {
		d.Lower().Expect(manifest.Usual)
	}
	s.mu.Lock()
	s.disk = d
	s.mu.Unlock()
	if s.root, err = d.Mount(); err != nil {
		return err
	}
	s.growth = state.Disk.under(diskBytes(s.limits), manifest.Files)
	workdir := files.Absolute(s.spec.Workdir, "")
	if len(manifest.State) > 0 {
		if len(state.Processes) == 0 { // only its files were saved
			image = nil
		}
		if s.fromImage {
			_ = s.rootFS().MakeWorkdir(workdir) // or else its commands say what is wrong
		}
		if err := s.launch(ctx, image, options); err != nil {
			return err
		}
		// Only now, so that a restore never lacks room for the files that it must copy.
		if room := min(s.growth.room(), free); room < size {
			return d.Shrink(room)
		}
		return nil
	}
	if err := s.rootFS().Furnish(workdir); err != nil {
		return err
	}
	return s.launch(ctx, nil, options)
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

// Warnings says what the pause that the sandbox was started from could not keep as it was.
func (s *Sandbox) Warnings() []string { return s.warnings }

func (s *Sandbox) current() *run {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.run
}

// bind returns a context that also ends with the sandbox.
func (s *Sandbox) bind(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(s.life, cancel)
	return ctx, func() { stop(); cancel() }
}

// explain turns err into an api error. Once the sandbox has ended, that is the reason for any.
func (s *Sandbox) explain(err error) error {
	if isAny(err, disk.ErrDamaged, disk.ErrExhausted) {
		_ = s.checkDisk() // the reason is returned below
	}
	if err != nil && s.life.Err() != nil {
		return context.Cause(s.life)
	}
	return classify(err)
}

// acquire takes that much of the gate of a sandbox that has not ended.
func (s *Sandbox) acquire(ctx context.Context, weight int64) error {
	if err := s.awaitGate(ctx, weight); err != nil {
		return err
	}
	if err := s.life.Err(); err != nil {
		s.gate.Release(weight)
		return err
	}
	return nil
}

// call runs a guest call. The sandbox does not count as idle meanwhile.
func (s *Sandbox) call(ctx context.Context, f func(context.Context) error) error {
	defer s.beginCall()()
	ctx, cancel := s.bind(ctx)
	defer cancel()
	err := s.contain(func() error { return f(ctx) })
	if err != nil {
		err = cmp.Or(s.LostMemory(), err)
	}
	return s.explain(cmp.Or(s.checkOverrun(), err))
}

func (s *Sandbox) beginCall() (end func()) {
	s.mu.Lock()
	s.calls++
	background, r := slices.Clone(s.background), s.run
	s.mu.Unlock()
	if r != nil {
		r.memory.Touch(time.Now())
		r.limiter.LookSoon()
	}
	callOff(background)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.calls--
		s.idleSince = time.Now()
	}
}

// inside runs f while the sandbox is resident and no capture can begin.
// f must not wait for a client, or for a program.
func (s *Sandbox) inside(ctx context.Context, f func(*run) error) error {
	for {
		if err := s.acquire(ctx, 1); err != nil {
			return err
		}
		if r := s.current(); r != nil && s.LostMemory() == nil {
			defer s.gate.Release(1)
			return f(r)
		}
		s.gate.Release(1)
		if err := s.wake(ctx); err != nil {
			return err
		}
	}
}

// IdleSince returns when the last call ended, or now if one is in progress.
func (s *Sandbox) IdleSince() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.calls > 0 {
		return time.Now()
	}
	return s.idleSince
}

// PrivateBytes is Usage().PrivateBytes at a fraction of the cost.
func (s *Sandbox) PrivateBytes() uint64 {
	if r := s.current(); r != nil {
		return r.privateBytes()
	}
	return 0
}

// WrittenBytes is the part of PrivateBytes that is not the kernel's.
func (s *Sandbox) WrittenBytes() uint64 {
	if r := s.current(); r != nil {
		memory, _ := r.jail.Cgroup().Memory() // a group that is gone holds nothing
		return memory.Private - min(memory.Private, memory.Kernel)
	}
	return 0
}

// CaptureBytes is about the most that capturing it now would write to scratch.
func (s *Sandbox) CaptureBytes() uint64 { return s.PrivateBytes() + s.OffloadedBytes() + s.DiskBytes() }

// OffloadedBytes is the memory that it has written and that is now on the host's disk, or kept as deltas.
func (s *Sandbox) OffloadedBytes() uint64 {
	if r := s.current(); r != nil {
		return r.memory.OffloadedBytes()
	}
	return 0
}

// Usage measures the sandbox without waking it.
func (s *Sandbox) Usage() *api.Usage {
	s.mu.Lock()
	r, d := s.run, s.disk
	usage := &api.Usage{Parked: r == nil, CpuUs: s.cpuMicros, Warnings: s.warnings}
	s.mu.Unlock()
	usage.Held = s.stalls.Reason()
	if d != nil {
		usage.DiskBytes = uint64(d.Used())
	}
	if r != nil {
		group := r.jail.Cgroup()
		usage.PrivateBytes = r.privateBytes()
		usage.Threads = uint32(max(group.Threads(), 1) - 1) // less init
		usage.CpuUs += group.CPUMicros()
	}
	return usage
}

// Done is closed once the sandbox has failed as a whole or been destroyed.
func (s *Sandbox) Done() <-chan struct{} { return s.life.Done() }

// Err is nil until Done, and then ErrClosed or why the sandbox failed.
func (s *Sandbox) Err() error { return context.Cause(s.life) }

// Destroy kills the sandbox: when it returns, nothing in it runs again. What it
// held is freed in the background. It may be called again, and at any time.
func (s *Sandbox) Destroy() { s.end(ErrClosed) }

func (s *Sandbox) end(reason error) {
	s.mu.Lock()
	first, r, stopped := s.life.Err() == nil, s.run, s.stopped
	s.finish(reason)
	s.stopped = false
	s.setAlarmLocked(process.Never)
	s.mu.Unlock()
	if r != nil {
		r.jail.Kill()
	}
	if stopped {
		s.gate.Release(wholeGate)
	}
	if first {
		go s.free()
	}
}

func (s *Sandbox) free() {
	defer panics.Recover(func(error) {}) // it has ended already
	defer s.rt.remove(s)
	_ = s.gate.Acquire(context.Background(), wholeGate) // fails only with its context
	defer s.gate.Release(wholeGate)
	s.mu.Lock()
	r, d := s.run, s.disk
	s.run, s.disk = nil, nil
	s.mu.Unlock()
	if r != nil {
		r.close()
	}
	s.commands.Close()
	s.stalls.Close()
	closeFile(s.root)
	closeFile(s.users)
	if d != nil {
		if err := d.Close(); err != nil {
			slog.Error("cannot free a sandbox's disk", "err", err)
		}
	}
	if s.owner != nil {
		s.owner.Close()
	}
	s.rt.cfg.Scratch.Release(slices.Concat(s.origin, imagePacks(s.image)))
	s.image = nil
	s.rt.budget.Keep(&s.keptFiles, 0)
	s.rt.budget.Keep(&s.keptImage, 0)
}
