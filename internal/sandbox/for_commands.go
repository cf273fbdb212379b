package sandbox

import (
	"cmp"
	"context"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/files"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Commands serves the calls on the sandbox's commands.
func (s *Sandbox) Commands() *command.Table { return s.commands }

func (s *Sandbox) newTable(saved *command.CommandTable, child bool) *command.Table {
	cfg := command.Config{Sandbox: forCommands{s}, ID: s.id, Spec: s.spec, Limits: s.limits, Level: s.level, Stalls: s.stalls, Life: s.life}
	return s.rt.commands.NewTable(cfg, saved, child)
}

func (r *run) forCommands() *command.Run {
	return &command.Run{Jail: r.jail, Processes: r.processes, Limiter: r.limiter}
}

// forCommands is a sandbox as package command sees it.
type forCommands struct{ *Sandbox }

func (s forCommands) Now() int64          { return s.clock.now() }
func (s forCommands) WakeSoon()           { s.parking.wakeSoon() }
func (s forCommands) ReviewStandstill()   { s.jobs.reviewStandstill() }
func (s forCommands) CheckDisk() error    { return s.Disks.check() }
func (s forCommands) CheckOverrun() error { return s.checkOverrun() }
func (s forCommands) EndWithInit()        { s.launcher.endWithInit(s.current()) }
func (s forCommands) AwaitsHost() bool    { return s.jobs.awaitsHost() }
func (s forCommands) LoseTo(cause error)  { s.loseTo(cause) }

func (s forCommands) CPUTime() time.Duration { return s.Resources.CPUTime() }

func (s forCommands) Inherited() int64 { return s.Disks.tree.DataBytes() + s.inheritedMemory }

// DiskIsFull allows for a file system that refuses writes a little before its last block is used.
func (s forCommands) DiskIsFull() (now, ever bool) {
	full := uint64(diskBytes(s.limits) / 100 * 99)
	return s.DiskBytes() >= full, s.Disks.measurePeak() >= full
}

// LookUpUser keeps the mount open while it reads. A read of /proc/1/environ calls it without the gate, so the sandbox may end meanwhile.
func (s forCommands) LookUpUser(container int, name string) (user files.User, err error) {
	root := s.containerRoot(container)
	mount, err := root.SyscallConn()
	if err != nil {
		return user, err
	}
	closed := mount.Control(func(uintptr) { user, err = s.Disks.rootAt(root).LookUpUser(name) })
	return user, cmp.Or(closed, err)
}

func (s forCommands) EmptyTmpfs() error { return emptyTmpfs(s.Disks.rootFS(), s.spec) }

func (s forCommands) Call(ctx context.Context, f func(context.Context) error) error {
	return s.call(ctx, f)
}

func (s forCommands) Inside(ctx context.Context, f func(*command.Run) error) error {
	return s.inside(ctx, func(r *run) error { return f(r.forCommands()) })
}

func (s forCommands) Network() *api.Network {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.network
}

func (s forCommands) AwaitsService() bool { return s.services.Open() }

func (s forCommands) TakeServiceHarm() string { return s.services.TakeHarm() }

func (s forCommands) TakeDiskFailure() (failed bool) {
	for _, d := range []*disk.Disk{s.Disks.current(), s.Disks.spare()} {
		if d != nil && d.TakeFailure() {
			failed = true
		}
	}
	return failed
}

func (s forCommands) WhileStopped(atMost time.Duration, f func(context.Context)) {
	_, _ = watched(s.life, s.Sandbox, func(ctx context.Context) (any, error) { // f has run, or it has not
		ctx, cancel := context.WithTimeout(ctx, atMost)
		defer cancel()
		if err := s.acquire(ctx, wholeGate); err != nil {
			return nil, err
		}
		defer s.gate.Release(wholeGate)
		r := s.current()
		if r == nil {
			return nil, nil
		}
		return nil, s.captures.whileStopped(ctx, r, "its sandbox is stopped while its commands' output is read", func() error {
			f(ctx)
			return nil
		})
	}, nil)
}

func (s forCommands) DueSessions(ctx context.Context, watch *process.TimerWatch, within time.Duration) []uint32 {
	if !s.gate.TryAcquire(1) { // it is being captured or restored
		return nil
	}
	defer s.gate.Release(1)
	r := s.current()
	if r == nil {
		return nil
	}
	return watch.Due(ctx, r.processes, r.jail.Cgroup().CPUTime(), within)
}

// SavedLog returns the latest commands of a saved state.
func (rt *Runtime) SavedLog(ctx context.Context, root snapshot.Root) (*api.CommandLog, error) {
	manifest, done, err := rt.open(ctx, root)
	defer done()
	if err != nil {
		return nil, classify(err)
	}
	state, err := decodeState(manifest.State)
	if err != nil {
		return nil, err
	}
	return state.Commands.DecodeLog()
}

func (s forCommands) LeaveKey(hash uint64) error { return s.Disks.will.keys.add(hash) }
