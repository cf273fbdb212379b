package process

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// AbsentBytes returns at least the memory that the processes have and their cgroup is not charged for, since it is
// shared with relatives or has been offloaded. Only EnforceLimit lowers it.
func (s *Sandbox) AbsentBytes() uint64 { return s.absent.Load() }

// EnforceLimit does what the kernel would if it knew of the absent memory: it kills the largest process if all of them
// together have more than limit. It calls killing first. The processes stand still meanwhile, and init must not
// start commands. It returns how much of their memory is copies that the pager has made, and they have not written.
//
// In doubt it counts too little. Pages that the pager holds, and that were at the same address, count once, as they would after a fork.
func (s *Sandbox) EnforceLimit(ctx context.Context, limit uint64, killing func()) (copied uint64, err error) {
	f, err := s.freeze(ctx, false)
	if err != nil {
		return 0, err
	}
	defer f.Thaw()
	var count memoryCount
	var pageTables, largest uint64
	var victim *frozenProcess
	err = f.visitEach(ctx, 0, func(v *visit) (err error) {
		var stopped *pager.Stopped
		if v.paged != nil {
			if stopped, err = v.paged.Scan(v.process.pid, pagedRanges(v.maps), pager.ForAnything); err != nil {
				return err
			}
		}
		pageTables += v.process.threads[0].status.Uint("VmPTE", 10) << 10
		size, err := count.add(v.process.pid, stopped)
		if size > largest {
			victim, largest = v.process, size
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	s.absent.Store(less(count.held.bytes(), count.copied))
	if count.total()+pageTables <= limit {
		return count.copied, nil
	}
	killing()
	return count.copied, unix.Kill(victim.pid, unix.SIGKILL) // being traced, it still has its id
}

// A memoryCount adds up the memory of stopped processes.
type memoryCount struct {
	held pages // by the pager
	// copied is the part of present that is copies of those.
	present, copied uint64
}

// add returns the size of one more process. stopped is nil if it has no paged memory.
func (c *memoryCount) add(pid int, stopped *pager.Stopped) (size uint64, err error) {
	rollup, err := tracee.ReadFields(pid, "smaps_rollup")
	if err != nil {
		return 0, err
	}
	size = rollup.Uint("Pss_Anon", 10) << 10
	if c.present += size; stopped != nil {
		theirs, copies := stopped.Held()
		origins := pages(theirs).union(nil)
		c.held = c.held.union(origins)
		c.copied += min(copies, size) // those that it has shared since a fork are not all its own
		size = less(size+origins.bytes(), copies)
	}
	return size, nil
}

func (c *memoryCount) total() uint64 { return less(c.present+c.held.bytes(), c.copied) }

func less(a, b uint64) uint64 { return a - min(a, b) }

// A restore cannot share again all that forked processes shared: not what one of them has moved, for instance. So a
// capture counts their memory, the restore counts it again, and the limit is raised by the difference.

// UnsharedBytes returns how much more the processes' memory counts for because they have been restored.
func (s *Sandbox) UnsharedBytes() uint64 { return s.unshared.Load() }

// mayShareMuch reports whether two processes are large enough for it, or have paged memory.
func (f *Frozen) mayShareMuch(spaces map[*frozenProcess]*addressSpace) bool {
	large := 0
	for _, p := range f.processes {
		if p.threads != nil && (writtenBytes(p) >= smallProcess || spaces[p].paged != nil) {
			large++
		}
	}
	return large > 1
}

// mostUnshared returns at least what the restore's copies may add to the memory that was captured.
func (r *restorer) mostUnshared() (bytes uint64) {
	if r.state.CountedBytes == 0 {
		return 0
	}
	for _, l := range r.layouts {
		bytes += l.copied.bytes()
	}
	return bytes
}

// countUnshared follows the loading of all memory.
func (r *restorer) countUnshared() error {
	const noise = 1 << 20
	if r.state.CountedBytes == 0 {
		return nil
	}
	var count memoryCount
	var largest uint64
	err := r.each(func(p *state.Process, t *task) error {
		l := r.layouts[p.Pid]
		count.held, count.copied = count.held.union(l.paged()), count.copied+l.early.bytes()
		largest = max(largest, l.paged().bytes()+l.copied.bytes())
		_, err := count.add(t.threads[len(t.threads)-1].TID, nil)
		return err
	})
	// No process shares anything with itself, so the raise ends when the others do.
	// Paged memory at one address counts once even if it differs, which can hide copies that are known to be ours.
	if unshared := max(less(count.total(), max(r.state.CountedBytes, largest)), uint64(r.alikeCopies)*pageSize); unshared > noise {
		r.sandbox.unshared.Store(unshared)
	}
	return err
}
