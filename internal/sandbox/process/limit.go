package process

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// AbsentBytes returns at least the memory that the processes have and their cgroup is not charged for, since it is
// shared with relatives or has been offloaded. Only EnforceLimit lowers it.
func (s *Sandbox) AbsentBytes() uint64 { return s.absent.Load() }

// EnforceLimit does what the kernel would if it knew of the absent memory: it kills the largest process if all of them
// together have more than limit. It calls killing first. The processes stand still meanwhile, and init must not
// start commands. It returns how much of their memory is copies that the pager has made, and they have not written.
//
// In doubt it counts too little. Pages that the pager holds at the same address count once, as they would after a fork.
func (s *Sandbox) EnforceLimit(ctx context.Context, limit uint64, killing func()) (copied uint64, err error) {
	f, err := s.freeze(ctx, false)
	if err != nil {
		return 0, err
	}
	defer f.Thaw()
	var held pages
	var present, largest uint64
	var victim *frozenProcess
	err = f.visitEach(ctx, 0, func(v *visit) error {
		rollup, err := tracee.ReadFields(v.process.pid, "smaps_rollup")
		if err != nil {
			return err
		}
		size := rollup.Uint("Pss_Anon", 10) << 10
		present += size + v.process.threads[0].status.Uint("VmPTE", 10)<<10
		if v.paged != nil {
			stopped, err := v.paged.Scan(v.process.pid, pagedRanges(v.maps), pager.ForAnything)
			if err != nil {
				return err
			}
			theirs, copies := stopped.Held()
			held = held.union(theirs)
			copied += min(copies, size) // those that it has shared since a fork are not all its own
			size += pages(theirs).bytes() - copies
		}
		if size > largest {
			victim, largest = v.process, size
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	s.absent.Store(held.bytes() - min(held.bytes(), copied))
	if present+held.bytes() <= limit+copied {
		return copied, nil
	}
	killing()
	return copied, unix.Kill(victim.pid, unix.SIGKILL) // being traced, it still has its id
}
