// Package sandbox is one sandbox's life on one host: starting it from a
// snapshot, its commands and files, capturing it, and parking it. It knows
// nothing of the cluster, and its errors are api errors.
//
// Invariants:
//   - A sandbox has one disk all its life, and a fresh jail each time it wakes.
//   - Whatever changes a sandbox from outside holds its gate, and a capture
//     holds the gate alone. So a call's effect and its idempotency key are in a
//     snapshot together or not at all.
//   - A capture, or one of its shape, is restored on trial before it is given out and before anything is taken from its processes (trial.go).
//   - A sandbox is killed before its pipes or its files are taken away.
//
// Lock order: parking.waking, Sandbox.gate, Resources.holding, jobs.reviewing, command.Table.mu, Sandbox.mu, Runtime.mu.
// Sandbox.mu is never held across a call that a sandbox could make wait.
package sandbox

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/cpuclass"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/files"
	"github.com/forkyard/forkyard/internal/sandbox/health"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/service"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/sandbox/tick"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// Config configures a Runtime.
type Config struct {
	// Dir holds sandboxes' unsaved files, which have no names.
	Dir string
	// Ceiling is the group that all sandboxes run beneath. Set its limit, and read it, first: the Runtime raises it.
	Ceiling *cgroup.Group
	// PlaceImageServer and AvoidWriteBack are as in disk.Config.
	PlaceImageServer func(pid int) error
	AvoidWriteBack   func() (undo func() error)
	// Files serves snapshots. The Runtime consumes its Failures.
	Files   *lazyfs.Client
	Chunks  *cache.Cache
	Scratch *pack.Scratch
	// Keeper, if set, holds the pager's descriptors in case this process dies.
	Keeper pager.Keeper

	// AdmitWake, if set, is asked before a parked sandbox takes about its WakeBytes of
	// memory again. It may wait or refuse. done is called when the wake is over.
	AdmitWake func(ctx context.Context, s *Sandbox) (done func(), err error)
	// AdmitCapture, if set, is asked before a snapshot or a park writes up to that much
	// to Scratch. It may refuse. done is called when the capture is over. Stop does not ask.
	AdmitCapture func(bytes uint64) (done func(), err error)
	// AdmitTrial, if set, is asked before a trial restore writes up to that much to Dir. leaves says that it is a pause's.
	AdmitTrial func(bytes uint64, leaves bool) (done func(), ok bool)
	// WriteFits, if set, says whether a sandbox may begin one large write, beside others of the pledged size that are under way.
	WriteFits func(s *Sandbox, bytes, pledged uint64) bool
	// Disk, which has Dir, and Store may be nil. Their owner keeps probing them.
	Disk  *health.Disk
	Store *health.Store
	// CaptureMemory is the size of the budget.Pool for captures. Zero means no limit.
	CaptureMemory int64
	// StreamMemory is the size of the spool.Pool for commands' input and output, and the most of them that
	// one capture saves. Calls that wait may hold as much again. Zero means 128 MiB.
	StreamMemory int64
	// Deny is what egress never reaches, beside this machine and link-local addresses.
	Deny []netip.Prefix
	// AllowPrivate are the private ranges that open egress may reach, and AllowServices
	// the ports that egress may reach whatever machine they are on.
	AllowPrivate  []netip.Prefix
	AllowServices []netip.AddrPort
	// Fenced, if set, reports whether the host has lost the right to run sandboxes. No byte leaves them while it has.
	Fenced func() bool
	// TryEveryCapture restores even the captures of a known shape on trial. It is off, as it doubles the CPU time of a small sandbox's pause.
	// Turn it on to check that shapes leave nothing out, as the long tests do. See journal/shapes.md.
	TryEveryCapture bool
	// Level, if set, returns the cluster's level, for the sandboxes that start from then on. Otherwise that is level.Top.
	Level func() level.Level
}

// A Runtime starts sandboxes. It is safe for concurrent use.
type Runtime struct {
	cfg      Config
	jails    *jail.Factory
	disks    *disk.Pool
	pager    *pager.Pager
	overruns *cgroup.Overruns
	budget   *budget.Pool
	commands *command.Host
	files    *files.Host
	services *service.Host
	stalls   *stall.Tracker
	health   *health.Monitor
	grown    hostGrowth
	arrivals arrivals
	shapes   knownShapes
	reserve  reserve
	// trialBytes is the memory that trials have claimed.
	trialBytes atomic.Int64
	// capacity is for LimitMemory, and frozen for Frozen in nanoseconds.
	capacity atomic.Uint64
	frozen   atomic.Int64
	// largeStart has sandboxes with much kernel state start one at a time: all of it passes through our memory.
	largeStart *semaphore.Weighted
	// mapsLayers is set on a kernel that cannot idmap an overlay.
	mapsLayers bool
	// ceiling is the sandboxes' memory and that which they share. private is the first, as last read.
	ceiling  uint64
	private  atomic.Uint64
	copyUpTo atomic.Uint64 // see allowReadAhead
	// mostMemory is what one sandbox can have when all the others are parked.
	mostMemory uint64
	// These are for the system calls that take much memory, and much disk.
	largeReads, largeWrites callLine
	// connect is a variable so that tests can fail the step that follows a restore.
	connect func(*command.Table, *command.Run, map[uint64]*os.File) error
	stop    context.CancelFunc
	// silence is longestSilence, but in tests.
	silence time.Duration
	began   time.Time
	// waitsForStore is set by WaitForStore.
	waitsForStore atomic.Bool
	egressClosed  atomic.Bool
	// work counts background loops, and sandboxes until they are freed.
	work sync.WaitGroup
	// fetching has the working sets on their way, by fetchKey.
	fetching sync.Map
	fetches  atomic.Int32 // under way, with their afterthoughts
	siblings siblingStarts

	mu        sync.Mutex
	sandboxes map[*Sandbox]struct{} // nil once closed
	deny      []netip.Prefix
}

// poolSize is how many jails to keep ready: at least one group of siblings, unless the host is very small. Jails take
// memory under the ceiling, and a sandbox alone beside them must still reach its own limit before it is frozen.
// Disks are used again, so half as many do.
func poolSize(ceiling uint64) int {
	const jailBytes = 512 << 10 // about 340 KiB on 32 cores
	fitting := (freezeAbove - releaseBelow) * float64(ceiling) / jailBytes
	return int(min(float64(max(8*runtime.NumCPU(), 16)), 96, fitting))
}

// NewRuntime kills whatever an earlier Runtime left beneath the ceiling, and starts a new one.
func NewRuntime(ctx context.Context, cfg Config) (*Runtime, error) {
	cfg.StreamMemory = cmp.Or(cfg.StreamMemory, 128<<20)
	ready := poolSize(cfg.Ceiling.Ceiling())
	jails, err := jail.NewFactory(ctx, jail.Config{
		Parent: cfg.Ceiling,
		Fenced: cfg.Fenced,
		Pool:   ready,
		Notify: func(listener int) { go process.ServeNotices(listener) },
	})
	if err != nil {
		return nil, err
	}
	disks, err := disk.NewPool(disk.Config{
		PlaceImageServer: cfg.PlaceImageServer, AvoidWriteBack: cfg.AvoidWriteBack,

		Dir: filepath.Join(cfg.Dir, "disks"), Files: cfg.Files, Chunks: cfg.Chunks, Scratch: cfg.Scratch, Warm: max(min(ready, 16), ready/2, 1),
	})
	if err != nil {
		return nil, errors.Join(err, jails.Close())
	}
	cfg.Files.OnCopyUp(func(up lazyfs.CopyUp, answer func(unix.Errno)) { process.ServeCopyUp(process.CopyUp(up), answer) })
	cfg.Files.OnFill(process.ServeFill)
	if disks.FillsTemporaries() {
		cfg.Files.OnTemporaryFill(process.HasTemporary, process.ServeTemporaryFill)
	}
	cfg.Files.OnUsage(usageText)
	limit := cfg.Ceiling.Ceiling()
	overruns, err := cfg.Ceiling.AllowOverrun(slack(limit))
	if err != nil {
		return nil, errors.Join(err, jails.Close(), disks.Close())
	}
	disks.Prepare(diskBytes(withDefaults(nil)))
	background, stop := context.WithCancel(context.Background())
	rt := &Runtime{cfg: cfg, jails: jails, disks: disks, overruns: overruns, stop: stop, sandboxes: map[*Sandbox]struct{}{}}
	rt.stalls = stall.NewTracker()
	rt.health = health.NewMonitor(health.Config{Files: cfg.Files, Chunks: cfg.Chunks, Fenced: cfg.Fenced, Idle: rt.Idle, Disk: cfg.Disk, Store: cfg.Store})
	cfg.Disk.Include(disks.Knock)
	rt.files = files.NewHost(cfg.StreamMemory)
	rt.services = rt.newServiceHost()
	rt.commands = command.NewHost(cfg.Ceiling, cfg.StreamMemory, cfg.Dir, cfg.AdmitCapture)
	rt.budget, rt.largeStart = budget.NewPool(cmp.Or(cfg.CaptureMemory, 1<<60)), semaphore.NewWeighted(1)
	rt.mostMemory, rt.connect = uint64(releaseBelow*float64(limit)), (*command.Table).Connect
	rt.ceiling = limit
	rt.silence, rt.began = longestSilence, time.Now()
	rt.pager, err = pager.New(pager.Config{
		Dir: cfg.Dir, Chunks: cfg.Chunks, Cache: cfg.Chunks, Keeper: cfg.Keeper, Shortage: rt.sharedShortage, Room: rt.readAheadRoom,
	})
	if err != nil {
		stop()
		overruns.Close()
		return nil, errors.Join(err, jails.Close(), disks.Close())
	}
	if rt.mapsLayers, err = rt.mustMapLayers(ctx); err != nil {
		return nil, errors.Join(err, rt.Close())
	}
	rt.capacity.Store(limit)
	rt.reserve = reserve{rt: rt, pooled: max(ready, leastReserved)}
	rt.work.Go(func() { rt.reserve.run(background) })
	rt.work.Go(func() { rt.watchFailures(background) })
	rt.work.Go(func() { rt.watchKills(background) })
	rt.work.Go(func() { rt.health.Run(background) })
	rt.work.Go(func() { rt.meter(background) })
	rt.work.Go(func() { rt.watchLongJobs(background) })
	rt.work.Go(func() { rt.watchThreads(background) })
	rt.work.Go(func() { rt.guardCeiling(background) })
	return rt, nil
}

// Alone waits for the turn to Stop a sandbox that was refused beside others. Call done once it has ended or been continued.
func (rt *Runtime) Alone(ctx context.Context) (_ context.Context, done func(), err error) {
	return rt.budget.Alone(ctx)
}

// Class describes this machine's CPU and kernel, and the levels that this build reads, for cpuclass.Compatible.
func (rt *Runtime) Class() string { return cpuclass.WithLevel(process.Class(), level.Top) }

// Slowness is the CPU time, in microseconds, of one fixed step of a start.
func (rt *Runtime) Slowness() uint64 { return rt.jails.Cost() }

// Close destroys every sandbox, and waits until nothing of them is left.
func (rt *Runtime) Close() error {
	rt.mu.Lock()
	left := rt.sandboxes
	rt.sandboxes = nil
	rt.mu.Unlock()
	if left == nil {
		return nil
	}
	for s := range left {
		s.Destroy()
	}
	rt.stop()
	rt.work.Wait()
	rt.commands.Close()
	rt.services.Close()
	rt.overruns.Close()
	return errors.Join(rt.jails.Close(), rt.disks.Close(), rt.pager.Close())
}

func (rt *Runtime) add(s *Sandbox) error {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	if rt.sandboxes == nil {
		return ErrClosed
	}
	rt.sandboxes[s] = struct{}{}
	rt.arrivals.add(&s.reading)
	rt.work.Add(1)
	return nil
}

func (rt *Runtime) remove(s *Sandbox) {
	s.reading.freed.Store(true)
	s.reading.activate() // so that the meter lets go of it
	rt.mu.Lock()
	defer rt.mu.Unlock()
	delete(rt.sandboxes, s)
	rt.work.Done()
}

func (rt *Runtime) list() []*Sandbox {
	rt.mu.Lock()
	defer rt.mu.Unlock()
	return slices.Collect(maps.Keys(rt.sandboxes))
}

// watchFailures kills each sandbox that waits for a chunk that cannot be had.
func (rt *Runtime) watchFailures(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case f, ok := <-rt.cfg.Files.Failures():
			if !ok {
				return
			}
			rt.failOwner(f)
		}
	}
}

// WaitForStore makes sandboxes wait for the store however long it is away, where they would
// otherwise be lost after some minutes. It is for a host that is stopping, and cannot be undone.
func (rt *Runtime) WaitForStore() { rt.waitsForStore.Store(true) }

func (rt *Runtime) failOwner(f lazyfs.Failure) {
	owner := jail.FirstIDOf(f.PID)
	for _, s := range rt.list() {
		if d := s.Disks.current(); s.Disks.awaits(owner, f.Paths) || d != nil && d.IsReader(f.PID) {
			s.giveUpReading(f.Err, s.end)
		}
	}
}

// failMemory is told that a page of r cannot be had. Damage to the host's own copy of it leaves the files alone.
func (l *launcher) failMemory(r *run, why error) {
	s := l.sandbox
	woken := slices.ContainsFunc(r.mapped, s.Scratch.wrote)
	if !s.is(starting) && (errors.Is(why, pager.ErrDamaged) || woken && isAny(why, chunk.ErrCorrupt, blob.ErrNotFound)) {
		s.giveUpReading(why, s.loseMemory)
	} else {
		s.giveUpReading(why, s.end)
	}
}

// giveUpReading has stop deal with a sandbox that waits for data which cannot be had.
func (s *Sandbox) giveUpReading(why error, stop func(reason error)) {
	if errors.Is(why, pager.ErrOverhead) && s.Resources.memoryLimit().HostIsTooSmall() {
		s.end(s.Resources.memoryLimit().OutgrewHost())
		return
	}
	if errors.Is(why, pager.ErrOverhead) {
		s.end(api.Errorf(api.OutOfMemory, "the sandbox was stopped, as %v", why))
		return
	}
	kind := api.SandboxLost
	if errors.Is(why, chunk.ErrCorrupt) {
		kind = api.Corrupt
	} else if s.rt.waitsForStore.Load() && !errors.Is(why, pager.ErrDamaged) {
		return
	}
	stop(api.Errorf(kind, "the sandbox was stopped, as part of its snapshot cannot be read: %v", why))
}

// awaits reports whether a read of those attachments, by a jail with that first id, holds the sandbox up.
func (ds *Disks) awaits(firstID int, paths []string) bool {
	s := ds.sandbox
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.residentSince.IsZero() {
		return s.run != nil && s.run.jail.FirstID() == firstID
	}
	// Its jail is not known yet. But before a jail starts, all inits look up the same few names.
	return s.Disks.main != nil && slices.Contains(paths, s.Disks.main.Lower().Path) && s.rt.jails.IsStarting(firstID)
}

func (rt *Runtime) failedReads(ctx context.Context) (int64, error) {
	stats, err := rt.cfg.Files.Stats(ctx)
	return stats.Retries, err
}

const threadsInterval = 100 * time.Millisecond

func (rt *Runtime) watchThreads(ctx context.Context) {
	for tick.Sleep(ctx, threadsInterval) {
		if rt.Idle() || !rt.commands.Crowded() {
			continue
		}
		for _, s := range rt.list() {
			s.commands.ReviewForks()
		}
	}
}
