package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/sandbox/process"
)

// A launcher makes and ends a sandbox's runs. Its fields change only under the whole gate.
type launcher struct {
	sandbox *Sandbox
	ran     bool // its programs have been let go
	// beforeRunning is as in Options, until it has been called.
	beforeRunning func() error
	// replaced, if set, says which sessions of its first state must never run.
	replaced func(session uint64) bool
}

// launch makes the sandbox resident, with the processes of image if there is one.
// On failure it is as it was. The caller holds the whole gate.
func (l *launcher) launch(ctx context.Context, image *process.Image, options process.RestoreOptions) (err error) {
	s := l.sandbox
	ctx, unwatch := s.watchdog.watchRestore(ctx)
	defer unwatch()
	defer func() {
		if err != nil && errors.Is(context.Cause(ctx), errSilent) {
			err = api.Errorf(api.Unavailable, "its restore made no progress for %v: %v", s.rt.silence, err)
		}
	}()
	defer func() {
		if err == nil {
			s.Disks.bequeath()
		}
	}()
	root, err := s.Disks.main.Mount()
	if err != nil {
		return err
	}
	defer closeFile(root)
	shown := jail.Machine{
		CPUs: int(s.limits.Cpus), MemoryBytes: s.limits.MemoryMb << 20, Processes: uint64(s.limits.Processes), CPUWeight: uint64(s.limits.CpuWeight),
	}
	if s.level >= level.Four {
		shown.Linked = cgroupLinks
	}
	gauge := newGauge(s)
	live, onExit := func(container int) map[string]string { return l.liveFiles(gauge, container) }, s.commands.HearExits()
	j, err := s.rt.jails.Start(ctx, jail.Options{
		ID: s.id, Shown: shown, Live: live(0), Containers: s.containers.forJail(live, onExit),
		Hostname: s.spec.RunOptions.GetHostname(), Remounts: tmpfsMounts(s.Disks.rootFS(), s.spec),
		Root: int(root.Fd()), Owner: s.Disks.owner, Offsets: s.clock.offsets(), OnExit: onExit,
		MemoryBytes: s.Resources.memoryLimit().Bytes(), Processes: uint64(s.limits.Processes), CPUWeight: uint64(s.limits.CpuWeight),
	})
	if failed, ok := errors.AsType[*jail.MountError](err); ok && isAny(err, unix.ENOTDIR, unix.EISDIR, unix.ELOOP, unix.EROFS, unix.EEXIST, unix.EBUSY) && !s.trial {
		return api.Errorf(api.Invalid, "a container's files have no place for a volume: cannot %v", failed)
	} else if err != nil && s.trial && !isAny(err, unix.ENOTDIR, unix.EISDIR, unix.ELOOP) { // only those can come from its files
		return api.Errorf(api.Unavailable, "%v", err)
	} else if err != nil {
		return err
	}
	kills, err := j.Cgroup().WatchKills(s.rt.overruns)
	if err != nil {
		j.Close()
		return err
	}
	defer j.KeepThawed()()
	if !s.trial {
		j.Cgroup().KeepOpen()
	}
	r := &run{rt: s.rt, jail: j, mapped: imagePacks(image), kills: kills, gauge: gauge}
	r.memory = s.rt.pager.NewGroup(func(why error) { s.launcher.failMemory(r, why) })
	s.rt.cfg.Scratch.Retain(r.mapped)
	if err := l.openProcesses(r); err != nil {
		r.close()
		return err
	}
	s.Disks.leaveMounts()
	r.limiter = l.newLimiter(r)
	// From here on Destroy finds the jail, or we find that it has been called.
	s.mu.Lock()
	s.run = r
	s.reading.activateLocked()
	s.residentSince = time.Now()
	network := s.network
	s.mu.Unlock()
	defer func() {
		if err != nil {
			s.launcher.retire(r)
		}
	}()
	if err := s.life.Err(); err != nil {
		return err
	}
	if err := s.setNetwork(r, network); err != nil {
		return err
	}
	listeners, err := forServices{s}.listen(r)
	defer func() {
		for i := 0; err != nil && i < len(listeners); i++ {
			closeFile(listeners[i])
		}
	}()
	if err != nil {
		return err
	}
	j.WrapThaws(func(thaw func()) { s.jobs.hideFreeze(r, thaw) })
	j.Network().OnFenceReset(func() {
		s.commands.NoteCut()
		s.commands.Harm("its host could not reach etcd, and reset its outside connections")
	})
	r.processes.SetLevel(s.level)
	r.processes.SetFreezer(j)
	r.processes.SetAdmitter(s.admitLargeCall)
	gauge.watch(r)
	r.processes.ShowMachine(process.Machine{
		CPUs: shown.CPUs, MemoryBytes: shown.MemoryBytes, Usage: gauge.usage, UptimeOffset: s.clock.offsets().Boottime,
	})
	var streams map[uint64]*os.File
	if image != nil {
		options.Reader = s.rt.cfg.Chunks
		options.OpenMark, options.ResetOutside = lazyfs.Unreported, s.commands.Resets.Watch
		options.StatDir, options.Run = s.rt.cfg.Files.StatDir(), gauge.id
		if streams, err = l.restore(ctx, r, image, options); err != nil {
			return err
		}
	}
	if err := l.mayRun(); err != nil { // unless the restore has asked
		return err
	}
	l.ran = true
	s.move(launched)
	s.jobs.reviewAgenda()
	s.jobs.agenda = nil
	if err := errors.Join(s.services.Connect(listeners, streams), s.rt.connect(s.commands, r.forCommands(), streams)); err != nil {
		// The processes have run, so the image is of no use for another try.
		s.end(api.Errorf(api.SandboxLost, "cannot take over the sandbox's pipes: %v", err))
		return err
	}
	if s.Resources.held.Load() {
		s.Resources.applyHold()
	}
	go func() {
		s.launcher.watchLimit(r)
		s.launcher.endWithInit(r)
	}()
	return nil
}

// mayRun asks whoever has started the sandbox, once.
func (l *launcher) mayRun() error {
	ask := l.beforeRunning
	if ask == nil {
		return nil
	}
	l.beforeRunning = nil
	return ask()
}

// restore lifts the limit on processes, and gives headroom in memory and room on the spare disk, until the programs are
// about to run.
func (l *launcher) restore(ctx context.Context, r *run, image *process.Image, options process.RestoreOptions) (map[uint64]*os.File, error) {
	s := l.sandbox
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
	if options.Spare, err = s.Disks.attachSpare(ctx, r, image.Room); err != nil {
		return nil, err
	}
	defer closeFile(options.Spare)
	takeBack := func() error { return nil }
	if options.Occasion == process.Waking { // unlinked files may need a few blocks more than their park has freed
		takeBack = s.Disks.main.Lend()
		defer func() { _ = takeBack() }() // the restore has failed, unless that has been done
	}
	r.limiter.BeginRestore(min(limit, manyThreads))
	options.Rewound, options.Overran = l.noteRewind, l.noteOverrun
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
			return l.outgrewLimit(options.Occasion)
		}
		if group.OOMKills() > 0 {
			return fmt.Errorf("a process was killed: %w", unix.ENOMEM)
		}
		if threads := group.Threads(); threads > limit && options.Occasion == process.Forking {
			return api.Errorf(api.LimitExceeded, "the snapshot has %d processes and threads, and the limit is %d", threads-r.jail.Inits(), s.limits.Processes)
		}
		if err := l.mayRun(); err != nil {
			return err
		}
		l.killReplaced(r)
		return group.SetProcesses(limit)
	}
	began, failedReads := time.Now(), s.rt.cfg.Chunks.Stats().StoreFailures
	streams, err := r.processes.Restore(ctx, image, options)
	if err != nil && ctx.Err() == nil {
		err = l.judgeRestore(r, options.Occasion, err, s.rt.outageSince(began) || s.rt.cfg.Chunks.Stats().StoreFailures != failedReads)
	}
	return streams, err
}
