package sandbox

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/egress"
	"github.com/forkyard/forkyard/internal/sandbox/files"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/service"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

const (
	// wholeGate is the weight that holds a gate alone.
	wholeGate = 1 << 30
	// firstUptime is where the clocks of a sandbox made from an image begin.
	firstUptime = time.Hour
)

// A Sandbox is resident or parked. It is safe for concurrent use. It has the gate, the stage and the calls itself, and a part for each other concern.
type Sandbox struct {
	rt       *Runtime
	id       string
	level    level.Level
	spec     *api.Spec
	limits   *api.Limits
	warnings []string
	trial    bool // see Options
	// unsaved says that it did not start from its saved state as that is, as after Options.FilesOnly.
	unsaved bool
	// inheritedMemory is the bytes of the memory that it started with.
	inheritedMemory int64
	// leftImage is when it or an ancestor was started from an image.
	leftImage time.Time
	// graftsLeftImage is as in State.
	graftsLeftImage map[string]int64
	// knownNames outlives each jail, as programs keep addresses.
	knownNames egress.KnownNames
	fromImage  bool // see Options
	// containers changes only under the whole gate, and only in where its mounts are.
	containers containers

	Disks     Disks
	Resources Resources
	Scratch   Scratch
	Followers Followers
	commands  *command.Table
	fileTurn  files.Turn
	services  *service.Table
	stalls    *stall.Meter
	launcher  launcher
	captures  captures
	parking   parking
	trials    trials
	watchdog  watchdog
	hints     hints
	jobs      jobs
	clock     clock
	grown     ownGrowth
	reading   reading

	// life ends, with the reason, when the sandbox fails or is destroyed.
	life   context.Context
	finish context.CancelCauseFunc
	gate   *semaphore.Weighted
	// lostMemory is set by loseMemory.
	lostMemory atomic.Pointer[error]

	// mu also guards the fields of its parts that say so.
	mu      sync.Mutex
	run     *run // nil when parked; changes under the whole gate too
	network *api.Network
	stage   atomic.Int32 // may be read without mu
	// background has the tasks that are under way, and give way to a call.
	background    []*backgroundTask
	calls         int
	idleSince     time.Time
	residentSince time.Time
}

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
		_ = s.Disks.check() // the reason is returned below
	}
	if err != nil && s.life.Err() != nil {
		return context.Cause(s.life)
	}
	return classify(err)
}

// acquire takes that much of the gate of a sandbox that has not ended.
func (s *Sandbox) acquire(ctx context.Context, weight int64) error {
	if err := s.watchdog.awaitGate(ctx, weight); err != nil {
		return err
	}
	if err := s.life.Err(); err != nil {
		s.gate.Release(weight)
		return err
	}
	s.reading.activate()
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
	s.reading.activateLocked()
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
		s.reading.activateLocked()
		s.idleSince = time.Now()
	}
}

func (s *Sandbox) inCall() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.calls > 0
}

// inside runs f while the sandbox is resident and no capture can begin.
// f must not wait for a client, or for a program.
func (s *Sandbox) inside(ctx context.Context, f func(*run) error) error {
	r, err := s.parking.enterIfResident(ctx)
	if r == nil && err == nil {
		r, err = s.parking.wakeAndEnter(ctx)
	}
	if err != nil {
		return err
	}
	defer s.gate.Release(1)
	return f(r)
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
func (rs *Resources) PrivateBytes() uint64 {
	if r := rs.sandbox.current(); r != nil {
		return r.privateBytes()
	}
	return 0
}

// WrittenBytes is the part of PrivateBytes that is not the kernel's.
func (rs *Resources) WrittenBytes() uint64 {
	if r := rs.sandbox.current(); r != nil {
		memory, _ := r.jail.Cgroup().Memory() // a group that is gone holds nothing
		return memory.Private - min(memory.Private, memory.Kernel)
	}
	return 0
}

// CaptureBytes is about the most that capturing it now would write to scratch.
func (s *Sandbox) CaptureBytes() uint64 {
	return s.Resources.PrivateBytes() + s.OffloadedBytes() + s.DiskBytes()
}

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
	r, d := s.run, s.Disks.main
	usage := &api.Usage{Parked: r == nil, CpuUs: s.Resources.cpuMicros, Warnings: s.warnings}
	s.mu.Unlock()
	usage.Held, usage.Containers = s.stalls.Reason(), s.commands.Containers.Statuses()
	usage.OomKills, usage.RefusedForks = s.commands.LimitsMet()
	usage.Warnings = slices.Concat(usage.Warnings, s.services.Troubles())
	if d != nil {
		usage.DiskBytes = uint64(d.Used())
	}
	usage.PeakDiskBytes = max(s.Disks.measurePeak(), usage.DiskBytes)
	if r != nil {
		group := r.jail.Cgroup()
		usage.PrivateBytes = r.privateBytes()
		usage.Threads = uint32(max(group.Threads(), r.jail.Inits()) - r.jail.Inits())
		usage.CpuUs += group.CPUMicros()
	}
	return usage
}

// Done is closed once the sandbox has failed as a whole or been destroyed.
func (s *Sandbox) Done() <-chan struct{} { return s.life.Done() }

// AfterEnd is context.AfterFunc for Done.
func (s *Sandbox) AfterEnd(f func()) (stop func() bool) { return context.AfterFunc(s.life, f) }

// Err is nil until Done, and then ErrClosed or why the sandbox failed.
func (s *Sandbox) Err() error { return context.Cause(s.life) }

// Destroy kills the sandbox: when it returns, nothing in it runs again. What it
// held is freed in the background. It may be called again, and at any time.
func (s *Sandbox) Destroy() { s.end(ErrClosed) }

func (s *Sandbox) end(reason error) {
	s.mu.Lock()
	r, keptGate := s.run, s.is(saving, savingFiles)
	s.finish(reason)
	first := s.moveLocked(finished)
	s.parking.setAlarmLocked(process.Never)
	s.mu.Unlock()
	if r != nil {
		r.jail.Kill()
	}
	if keptGate {
		s.gate.Release(wholeGate)
	}
	if first && keptGate {
		s.rt.reserve.notePause(diskBytes(s.limits))
	}
	if first {
		go s.free()
	}
}

func (s *Sandbox) free() {
	defer panics.Recover(func(error) {}) // it has ended already
	defer s.rt.remove(s)
	if d := s.Disks.current(); d != nil {
		d.GiveUpClones()
	}
	_ = s.gate.Acquire(context.Background(), wholeGate) // fails only with its context
	defer s.gate.Release(wholeGate)
	s.mu.Lock()
	r, d := s.run, s.Disks.main
	s.run, s.Disks.main = nil, nil
	s.mu.Unlock()
	if r != nil {
		r.close()
	}
	s.commands.Close()
	s.services.Close()
	s.stalls.Close()
	s.Disks.close(d)
	s.rt.cfg.Scratch.Release(slices.Concat(s.Scratch.origin, imagePacks(s.parking.image)))
	s.parking.image = nil
	s.rt.budget.Keep(&s.captures.keptFiles, 0)
	s.rt.budget.Keep(&s.parking.keptImage, 0)
}
