package process

import (
	"context"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// AbsentBytes returns at least the memory that the processes have and their cgroup is not charged for, since it is
// shared with relatives or has been offloaded. Only EnforceLimit lowers it.
func (s *Sandbox) AbsentBytes() uint64 { return s.absent.Load() }

// oursInEach is about the most that we take in a process: its stubs, the code that jumps to them, and a scratch.
const oursInEach = 96 << 10

// EnforceLimit does what the kernel would if it knew of the absent memory: it kills the largest process if all of them
// together have more than limit and UnsharedBytes. It calls killing first. The processes stand still meanwhile, and init must not
// start commands. It calls counted while they still do. It returns how much of their memory is copies that the pager has made, and they have not written.
//
// In doubt it counts too little. Pages that the pager holds count as versions.go says.
func (s *Sandbox) EnforceLimit(ctx context.Context, limit uint64, killing, counted func()) (copied uint64, err error) {
	f, err := s.freeze(ctx, false)
	if err != nil {
		return 0, err
	}
	defer f.Thaw()
	var count memoryCount
	var pageTables, largest, ours uint64
	var victim *frozenProcess
	err = f.visitEach(ctx, 0, func(v *visit) (err error) {
		tables := v.process.threads[0].status.Uint("VmPTE", 10) << 10
		pageTables += tables
		ours += oursInEach // a zombie is not visited, and earns nothing
		size, err := count.add(v.process.pid, v.paged, func() (*pager.Stopped, error) {
			return v.paged.Scan(v.process.pid, pagedRanges(v.maps), pager.ForAnything)
		})
		if size += tables + sharedBytes(v.process.pid, v.maps); size > largest {
			victim, largest = v.process, size
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	counted()
	s.absent.Store(less(count.held.bytes(), count.copied))
	total := count.total() + pageTables
	s.lowerUnshared(less(total, largest)) // no process shares anything with itself
	if total <= limit+s.UnsharedBytes()+ours {
		return count.copied, nil
	}
	killing()
	return count.copied, unix.Kill(victim.pid, unix.SIGKILL) // being traced, it still has its id
}

// EnforceLimitRunning is EnforceLimit for processes that cannot be stopped. present returns at most what their cgroup holds of their
// own. To that it adds the pager's pages at addresses where no process has a private one, and so counts less exactly.
func (s *Sandbox) EnforceLimitRunning(limit uint64, present func() uint64, killing func()) error {
	var victim int
	for range 2 { // a process that comes or goes can spoil a count
		total := present()
		var absent uint64
		if absent, victim = s.countAbsent(); total+absent <= limit+s.UnsharedBytes() || victim == 0 {
			return nil
		}
	}
	fd, err := unix.PidfdOpen(victim, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	if s.containerOf(victim) == nil {
		return tracee.ErrGone
	}
	killing()
	return unix.PidfdSendSignal(fd, unix.SIGKILL, nil, 0)
}

// countAbsent also returns the largest process.
func (s *Sandbox) countAbsent() (bytes uint64, victim int) {
	held := pages(s.memory.Unmoved()).union(nil)
	var mapped, private pages
	var largest uint64
	pids, _ := s.childrenOfInits() // whatever cannot be read has gone
	for i := 0; i < len(pids); i++ {
		tids, _ := tracee.ListNumbers(pids[i], "task")
		counted := false
		for _, tid := range tids {
			children, _ := childrenOf(tid)
			if pids = append(pids, children...); counted {
				continue
			}
			maps, _ := tracee.ReadSmaps(tid) // empty for a thread that has exited
			theirs := pagedRanges(maps)
			own, err := pager.PrivatePages(tid, theirs)
			if counted = len(maps) > 0 && err == nil; !counted {
				continue
			}
			mapped, private = mapped.union(theirs), private.union(own)
			status, _ := tracee.ReadFields(tid, "status")
			if size := (status.Uint("RssAnon", 10)+status.Uint("VmPTE", 10))<<10 + sharedBytes(tid, maps) + held.intersect(theirs).minus(own).bytes(); size > largest {
				victim, largest = pids[i], size
			}
		}
	}
	return held.intersect(mapped).minus(private).bytes(), victim
}

// A memoryCount adds up the memory of stopped processes.
type memoryCount struct {
	held      heldCount
	processes []*versioned
	// copied is the part of present that is copies of those.
	present, copied uint64
}

// add returns the size of one more process. space is nil if it has no paged memory.
func (c *memoryCount) add(pid int, space *pager.Space, scan func() (*pager.Stopped, error)) (size uint64, err error) {
	var stopped *pager.Stopped
	if size, err = presentBytes(pid); err == nil && space != nil {
		stopped, err = scan()
	}
	if err != nil {
		return 0, err
	}
	return c.addPresent(size, space, stopped), nil
}

// presentBytes is a process's share of its private pages. The kernel walks its page tables for that.
// It must come before the scan that finds the pager's copies. Reading ahead goes on in a stopped process, and a page that it
// installed after the scan would count twice.
func presentBytes(pid int) (uint64, error) {
	rollup, err := tracee.ReadFields(pid, "smaps_rollup")
	return rollup.Uint("Pss_Anon", 10) << 10, err
}

func (c *memoryCount) addPresent(size uint64, space *pager.Space, stopped *pager.Stopped) uint64 {
	if c.present += size; stopped != nil {
		theirs, copies := stopped.Held()
		origins := movedPages(theirs).origins()
		versions, _ := space.Versions()
		c.held.add(origins, versions)
		c.copied += min(copies, size) // those that it has shared since a fork are not all its own
		size = less(size+origins.bytes(), copies)
	}
	return size
}

func (c *memoryCount) total() uint64 { return less(c.present+c.held.bytes(), c.copied) }

func less(a, b uint64) uint64 { return a - min(a, b) }

// A restore cannot share again all that forked processes shared: not what one of them has moved, for instance. So a
// capture counts their memory, the restore counts it again, and the limit is raised by the difference.

// UnsharedBytes returns how much more the processes' memory counts for because they have been restored.
// EnforceLimit lowers it as the copies go.
func (s *Sandbox) UnsharedBytes() (bytes uint64) {
	for _, c := range s.containers {
		bytes += c.unshared.Load()
	}
	return bytes
}

// lowerUnshared leaves UnsharedBytes at most that.
func (s *Sandbox) lowerUnshared(most uint64) {
	for _, c := range s.containers {
		own := min(c.unshared.Load(), most)
		c.unshared.Store(own)
		most -= own
	}
}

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
	var present atomic.Uint64
	var chores []chore
	for _, m := range r.members() {
		l := r.layouts[m.Pid]
		count.held.add(l.paged(), l.versions)
		count.copied += l.early.bytes()
		largest = max(largest, l.paged().bytes()+l.copied.bytes())
		chores = append(chores, m.own(func(context.Context) error {
			size, err := presentBytes(m.threads[len(m.threads)-1].TID)
			present.Add(size)
			return err
		})...)
	}
	err := doChores(r.ctx, chores)
	count.present = present.Load()
	// Paged memory at one address may count once even if it differs, which can hide copies that are known to be ours.
	if unshared := max(less(count.total(), max(r.state.CountedBytes, largest)), uint64(r.copies.alikeCopies)*pageSize); unshared > noise {
		r.sandbox.unshared.Store(unshared)
	}
	return err
}
