package sandbox

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/sandbox/memlimit"
	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// A run is a sandbox's time in one jail, from a start or wake until it is parked or ends.
type run struct {
	rt        *Runtime
	jail      *jail.Jail
	processes *process.Sandbox
	memory    *pager.Group
	limiter   *memlimit.Limiter
	gauge     *gauge
	spare     atomic.Pointer[disk.Disk] // see attachSpare
	// Scratch packs that it holds: those that its memory is paged from, and
	// those that its next capture builds on.
	mapped, captured []pack.ID
	learnt           bool // its first reads have been noted
	kills            *cgroup.Kills
	// capturedBytes is the size of the memory in its last capture. sparse says that it holds far more scratch than that.
	capturedBytes uint64
	sparse        atomic.Bool
	// fenced says that its next thaw ends a fence.
	fenced atomic.Bool
	// lastTotal is its memory, page cache included, as Sandbox.Memory last read it.
	lastTotal atomic.Uint64
}

// launch makes the sandbox resident, with the processes of image if there is one.
// On failure it is as it was. The caller holds the whole gate.
func (s *Sandbox) launch(ctx context.Context, image *process.Image, options process.RestoreOptions) (err error) {
	ctx, unwatch := s.watchRestore(ctx)
	defer unwatch()
	defer func() {
		if err != nil && errors.Is(context.Cause(ctx), errSilent) {
			err = api.Errorf(api.Unavailable, "its restore made no progress for %v: %v", s.rt.silence, err)
		}
	}()
	s.will.withdraw()
	defer func() {
		if err == nil {
			s.bequeathFiles()
		}
	}()
	root, err := s.disk.Mount()
	if err != nil {
		return err
	}
	defer closeFile(root)
	shown := jail.Machine{
		CPUs: int(s.limits.Cpus), MemoryBytes: s.limits.MemoryMb << 20, Processes: uint64(s.limits.Processes), CPUWeight: uint64(s.limits.CpuWeight),
		HasUsage: s.level >= level.Two,
	}
	gauge := newGauge(shown.MemoryBytes)
	j, err := s.rt.jails.Start(ctx, jail.Options{
		Shown: shown, Live: s.liveFiles(gauge), InitStreams: s.level >= level.Two,
		Root: int(root.Fd()), Owner: s.owner, Offsets: s.clockOffsets(), OnExit: s.commands.HearExits(),
		MemoryBytes: s.memoryLimit().Bytes(), Processes: uint64(s.limits.Processes), CPUWeight: uint64(s.limits.CpuWeight),
	})
	if err != nil && s.trial && !isAny(err, unix.ENOTDIR, unix.EISDIR, unix.ELOOP) { // only those can come from its files
		return api.Errorf(api.Unavailable, "%v", err)
	} else if err != nil {
		return err
	}
	kills, err := j.Cgroup().WatchKills(s.rt.overruns)
	if err != nil {
		j.Close()
		return err
	}
	defer j.Excuse()()
	r := &run{rt: s.rt, jail: j, mapped: imagePacks(image), kills: kills, gauge: gauge}
	r.memory = s.rt.pager.NewGroup(func(why error) { s.failMemory(r, why) })
	s.rt.cfg.Scratch.Hold(r.mapped)
	if r.processes, err = process.Open(j.PID(), r.memory); err != nil {
		r.close()
		return err
	}
	r.limiter = s.newLimiter(r)
	// From here on Destroy finds the jail, or we find that it has been called.
	s.mu.Lock()
	s.run = r
	s.residentSince = time.Now()
	network := s.network
	s.mu.Unlock()
	defer func() {
		if err != nil {
			s.retire(r)
		}
	}()
	if err := s.life.Err(); err != nil {
		return err
	}
	if err := s.setNetwork(r, network); err != nil {
		return err
	}
	j.WrapThaws(func(thaw func()) { s.hideFreeze(r, thaw) })
	j.Network().OnFenceReset(func() { s.commands.Harm("its host could not reach etcd, and reset its outside connections") })
	r.processes.SetLevel(s.level)
	r.processes.SetFreezer(j)
	r.processes.SetDisk(process.Disk{Tree: s.tree, Reader: s.rt.cfg.Chunks, OpenWritten: s.disk.OpenWritten, Filler: s.disk, Copying: s.watchCopy})
	gauge.watch(r)
	r.processes.ShowMachine(process.Machine{
		CPUs: shown.CPUs, MemoryBytes: shown.MemoryBytes, Usage: gauge.usage, UptimeOffset: s.clockOffsets().Boottime,
	})
	var streams map[uint64]*os.File
	if image != nil {
		options.Reader = s.rt.cfg.Chunks
		options.OpenMark = lazyfs.Unreported
		options.StatDir = s.rt.cfg.Files.StatDir()
		if streams, err = s.restore(ctx, r, image, options); err != nil {
			return err
		}
	}
	if err := s.mayRun(); err != nil { // unless the restore has asked
		return err
	}
	s.ran = true
	s.move(launched)
	s.reviewAgenda()
	s.agenda = nil
	if err := s.rt.connect(s.commands, r.forCommands(), streams); err != nil {
		// The processes have run, so the image is of no use for another try.
		s.end(api.Errorf(api.SandboxLost, "cannot take over the sandbox's pipes: %v", err))
		return err
	}
	if s.held.Load() {
		s.applyHold()
	}
	go func() {
		s.watchLimit(r)
		s.endWithInit(r)
	}()
	return nil
}

// mayRun asks whoever has started the sandbox, once.
func (s *Sandbox) mayRun() error {
	ask := s.beforeRunning
	if ask == nil {
		return nil
	}
	s.beforeRunning = nil
	return ask()
}

// endWithInit follows the death of a run's init. The kernel kills it last of all, when memory that belongs to no process
// has filled the sandbox's limit. That is the sandbox's own doing.
func (s *Sandbox) endWithInit(r *run) {
	switch {
	case s.current() != r || s.is(filesOnly, savingFiles) || s.checkOverrun() != nil:
	case r.kills.AtOwnLimit():
		s.end(api.Errorf(api.OutOfMemory, "the sandbox was stopped, as it passed its memory limit and killing its processes did not free enough"))
	default:
		s.end(api.Errorf(api.SandboxLost, "the sandbox's init was killed"))
	}
}

// restore lifts the limit on processes, and gives headroom in memory and room on the spare disk, until the programs are
// about to run.
func (s *Sandbox) restore(ctx context.Context, r *run, image *process.Image, options process.RestoreOptions) (map[uint64]*os.File, error) {
	if len(image.State) == 0 {
		return nil, nil
	}
	const unlimited, manyThreads = 1 << 22, 4096
	group := r.jail.Cgroup()
	limit := group.MaxProcesses()
	if err := group.SetProcesses(unlimited); err != nil {
		return nil, err
	}
	var err error
	if options.Spare, err = s.attachSpare(ctx, r, image.Room); err != nil {
		return nil, err
	}
	defer closeFile(options.Spare)
	takeBack := func() error { return nil }
	if options.Occasion == process.Waking { // unlinked files may need a few blocks more than their park has freed
		takeBack = s.disk.Lend()
		defer func() { _ = takeBack() }() // the restore has failed, unless that has been done
	}
	r.limiter.BeginRestore(min(limit, manyThreads))
	options.Rewound, options.Overran = s.noteRewind, s.noteOverrun
	options.Unsharing = r.limiter.SetUnshared
	// A restore waits in the kernel, where no context reaches.
	keepJail := context.AfterFunc(ctx, r.jail.Kill)
	defer keepJail()
	options.Rebuilt = func() error {
		if !keepJail() {
			return ctx.Err()
		}
		if err := takeBack(); err != nil {
			return err
		}
		if spare := r.spare.Load(); spare != nil {
			if err := spare.Shrink(0); err != nil {
				return err
			}
		}
		r.gauge.noteRestore()
		if fits := r.limiter.EndRestore(); !fits && options.Occasion == process.Forking {
			return s.outgrewLimit(options.Occasion)
		}
		if group.OOMKills() > 0 {
			return fmt.Errorf("a process was killed: %w", unix.ENOMEM)
		}
		if threads := group.Threads(); threads > limit && options.Occasion == process.Forking {
			return api.Errorf(api.LimitExceeded, "the snapshot has %d processes and threads, and the limit is %d", threads-1, s.limits.Processes) // less init
		}
		if err := s.mayRun(); err != nil {
			return err
		}
		return group.SetProcesses(limit)
	}
	began, failedReads := time.Now(), s.rt.cfg.Chunks.Stats().StoreFailures
	streams, err := r.processes.Restore(ctx, image, options)
	if err != nil && ctx.Err() == nil {
		err = s.judgeRestore(r, options.Occasion, err, s.rt.outageSince(began) || s.rt.cfg.Chunks.Stats().StoreFailures != failedReads)
	}
	return streams, err
}

// retire ends the current run. The caller holds the whole gate.
func (s *Sandbox) retire(r *run) {
	used := r.jail.Cgroup().CPUMicros()
	s.mu.Lock()
	s.run = nil
	s.moveLocked(retired)
	s.cpuMicros += used
	s.mu.Unlock()
	r.jail.Kill()
	s.commands.Disconnect()
	// Waiting lets the next run take the same file locks, and the host count the memory as free.
	r.close()
}

func (r *run) close() {
	r.jail.Close()
	gauges.Delete(r.gauge.id)
	r.kills.Close()
	if r.processes != nil {
		r.processes.Close()
	}
	r.memory.Close()
	if spare := r.spare.Load(); spare != nil {
		if err := spare.Close(); err != nil {
			slog.Error("cannot free a sandbox's spare disk", "err", err)
		}
	}
	r.rt.cfg.Scratch.Release(r.mapped)
	r.rt.cfg.Scratch.Release(r.captured)
}

func (r *run) privateBytes() uint64 {
	memory, _ := r.jail.Cgroup().Memory() // a group that is gone holds nothing
	return memory.Private
}

func imagePacks(image *process.Image) (packs []pack.ID) {
	if image != nil {
		for _, b := range image.Memory {
			packs = append(packs, b.Packs()...)
		}
	}
	return packs
}

// memoryBytes counts a process's base and its own blob, which has all that is in use of the base, as two.
func memoryBytes(image *process.Image) (bytes uint64) {
	for _, b := range image.Memory {
		bytes += uint64(b.DataBytes())
	}
	return bytes
}

func stateBytes(image *process.Image) int64 {
	if image == nil {
		return 0
	}
	return int64(len(image.State))
}

// PagedFrom returns the ids of the sandboxes whose memory is read from a pack as it is touched.
func (rt *Runtime) PagedFrom(id pack.ID) (ids []string) {
	for _, s := range rt.list() {
		if r := s.current(); r != nil && !s.trial && slices.Contains(r.mapped, id) {
			ids = append(ids, s.id)
		}
	}
	return ids
}

// closeFile closes f, which may be nil or closed already.
func closeFile(f *os.File) { _ = f.Close() }
