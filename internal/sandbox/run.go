package sandbox

import (
	"log/slog"
	"os"
	"slices"
	"sync/atomic"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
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
	// lastTotal is its memory, page cache included, as Resources.Memory last read it.
	lastTotal atomic.Uint64
}

// endWithInit follows the death of a run's init. The kernel kills it last of all, when memory that belongs to no process
// has filled the sandbox's limit. That is the sandbox's own doing.
func (l *launcher) endWithInit(r *run) {
	s := l.sandbox
	switch {
	case s.current() != r || s.is(filesOnly, savingFiles) || s.checkOverrun() != nil:
	case r.kills.AtOwnLimit():
		s.end(api.Errorf(api.OutOfMemory, "the sandbox was stopped, as it passed its memory limit and killing its processes did not free enough"))
	default:
		s.end(api.Errorf(api.SandboxLost, "the sandbox's init was killed"))
	}
}

// retire ends the current run. The caller holds the whole gate.
func (l *launcher) retire(r *run) {
	s := l.sandbox
	used := r.jail.Cgroup().CPUMicros()
	s.mu.Lock()
	s.run = nil
	s.reading.activateLocked()
	s.moveLocked(retired)
	s.Resources.cpuMicros += used
	s.mu.Unlock()
	r.jail.Kill()
	_ = s.noteMounts(r) // for a capture of its files alone, which can do with where they were
	s.commands.Disconnect()
	s.services.Disconnect()
	// Waiting lets the next run take the same file locks, and the host count the memory as free.
	r.close()
}

func (r *run) close() {
	r.jail.Close()
	r.gauge.close()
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
