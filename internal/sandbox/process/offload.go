package process

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// ErrTorn says that Offload may have left a descriptor of ours in a process, and has killed it. The sandbox must end.
var ErrTorn = errors.New("a process could not be handed to the pager")

// A process that has written less than leastOffload is left alone, and so is a mapping that is not yet paged and is
// smaller than leastAdopted.
const (
	leastOffload = 1 << 20
	leastAdopted = 256 << 10
)

// Offload frees the memory that the processes have written, which the pager brings back as they touch it, but for
// what they share since a fork. They stand still meanwhile. Init must not start commands. If it fails, or ctx ends, they run on.
func (s *Sandbox) Offload(ctx context.Context) error {
	return s.OffloadWatched(ctx, func(func() bool) func() error { return func() error { return nil } })
}

// OffloadWatched is Offload that calls watch once the processes have stopped, and its result before they run again.
// Between the two, any goroutine may ask hasNews whether a signal or a timerfd would have roused one.
func (s *Sandbox) OffloadWatched(ctx context.Context, watch func(hasNews func() bool) (check func() error)) error {
	f, err := s.freeze(ctx, false)
	if err != nil {
		return err
	}
	defer f.Thaw()
	check := watch(f.isRoused)
	err = f.visitEach(ctx, leastOffload, func(v *visit) error { return v.offload(ctx) })
	return errors.Join(check(), err)
}

func (f *Frozen) isRoused() bool {
	for _, p := range f.processes {
		for _, t := range p.threads {
			status, _ := tracee.ReadFields(t.TID, "status")                    // empty if it was killed
			unheeded := pendingIn(t.status)&t.Mask | signalBit(unix.SIGSTKFLT) // the last ends our own calls
			if pendingIn(status)&^unheeded != 0 {
				return true
			}
		}
		if p.threads != nil && hasTicked(p.pid) {
			return true
		}
	}
	return false
}

// A visit is one process of a frozen sandbox, with a scratch in it.
type visit struct {
	*task
	sandbox *Sandbox
	process *frozenProcess
	maps    []tracee.Mapping
	paged   *pager.Space // nil if it has none
	// hasCompany says that the sandbox has another process. alone says that none of those has paged memory, or enough to be offloaded.
	hasCompany, alone bool
}

// visitEach calls fn for each process that has written at least that much.
func (f *Frozen) visitEach(ctx context.Context, least uint64, fn func(*visit) error) error {
	return f.tracer.Do(func() (err error) {
		defer func() { err = f.unlessKilled(err) }()
		if err := f.refuseSharing(); err != nil {
			return err
		}
		all := f.startSmaps(ctx)
		for _, p := range f.processes {
			if p.threads == nil || writtenBytes(p) < least {
				continue
			}
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := f.visit(p, all, fn); err != nil {
				return fmt.Errorf("process %d: %w", p.pid, err)
			}
		}
		return nil
	})
}

func writtenBytes(p *frozenProcess) uint64 { return p.threads[0].status.Uint("RssAnon", 10) << 10 }

// visit passes over a process that cannot make calls for us.
func (f *Frozen) visit(p *frozenProcess, all allMappings, fn func(*visit) error) (err error) {
	for _, t := range p.threads {
		rseq, err := t.Rseq()
		if err != nil || t.Regs.Cs != longMode {
			return err
		}
		abortSequence(t.Thread, rseq)
	}
	v := &visit{sandbox: f.sandbox, process: p}
	if v.maps, err = all[p](); err != nil {
		return err
	}
	scratch, err := f.installScratch(p, all)
	if errors.As(err, new(*tracee.CallError)) {
		return nil // its limits leave no room
	} else if err != nil {
		return err
	}
	leader := p.threads[0].Thread
	v.task = &task{[]*tracee.Thread{leader}, *scratch, new(tracee.Batch)}
	defer func() { err = errors.Join(err, v.scratch.Remove(leader)) }()
	if v.paged, err = f.findPaged(v.maps, scratch); err != nil {
		return err
	}
	v.hasCompany, v.alone = len(f.processes) > 1, f.isAlone(p, v.paged)
	return fn(v)
}

func (f *Frozen) isAlone(p *frozenProcess, paged *pager.Space) bool {
	spaces := f.sandbox.memory.Spaces()
	isLarge := func(other *frozenProcess) bool {
		return other != p && other.threads != nil && writtenBytes(other) >= leastOffload
	}
	return (spaces == 0 || spaces == 1 && paged != nil) && !slices.ContainsFunc(f.processes, isLarge)
}

func (v *visit) offload(ctx context.Context) error {
	var movable pages
	var adopted []span
	for i := range v.maps {
		m := &v.maps[i]
		flags, unknown := parseFlags(m)
		switch {
		case unknown != "" || flags&(mustBeAnonymous|droppable) != 0:
		case isPaged(m):
			movable = movable.add(m.Range)
		case isAnonymous(m) && m.Private && m.Prot&unix.PROT_WRITE != 0 && m.Size() >= leastAdopted:
			adopted = append(adopted, m.Range)
		}
	}
	if v.paged == nil && adopted != nil && v.hasRoomForDescriptors() {
		if err := v.startPaging(); err != nil {
			return err
		}
	}
	if v.paged == nil {
		return nil
	}
	for _, area := range adopted {
		v.sandbox.trackerOf(v.process.id).release(area)
		if err := v.paged.Adopt(area); err != nil {
			return err
		}
	}
	kept, err := v.pagesToKeep()
	if err != nil {
		return err
	}
	stopped, err := scanPaged(v.paged, v.process.pid, v.maps, adopted, pager.ForAnything)
	if err != nil {
		return err
	}
	// Each process would get its own copy of a shared page back. Small gaps between those are not worth a call each.
	var shared pages
	if v.hasCompany {
		if shared, err = pager.SharedPages(v.process.pid, stopped.Private()); err != nil {
			return err
		}
	}
	kept = kept.union(shared.coarse(smallArea))
	if v.alone {
		v.paged.SetVersions(nil) // they would tell its pages from nobody's
	} else {
		noteOwn(v.paged, stopped, shared)
	}
	err = stopped.Offload(ctx, movable.union(adopted).minus(kept), func(ranges []span) error {
		v.sandbox.absent.Add(writtenBytes(v.process))
		for _, r := range ranges {
			v.batch.Call(unix.SYS_MADVISE, r.Start, r.Size(), unix.MADV_DONTNEED)
		}
		return v.flush()
	})
	// It may have stored some even if it has failed.
	if stopped.HeldBytes() >= leastShown {
		v.process.container.paged.note(v.process.pid, int32(v.process.threads[0].status.Uint("NStgid", 10)), v.paged, true)
	}
	return err
}

// hasRoomForDescriptors reports whether the process may open the few that startPaging needs.
func (v *visit) hasRoomForDescriptors() bool {
	const needed = 3
	limit := v.batch.Out(16)
	v.batch.Call(unix.SYS_GETRLIMIT, unix.RLIMIT_NOFILE, limit)
	open, err := tracee.ListNumbers(v.process.pid, "fd")
	return errors.Join(err, v.flush()) == nil && uint64(len(open)+needed) <= limit.Word(0)
}

// startPaging gives a process that was not restored, or was too small then, a userfaultfd.
func (v *visit) startPaging() (err error) {
	defer func() {
		if err != nil && !errors.Is(err, tracee.ErrGone) {
			_ = unix.Kill(v.process.pid, unix.SIGKILL) // being traced, it still has its id
			err = fmt.Errorf("%w: %w", ErrTorn, err)
		}
	}()
	memory := v.sandbox.memory
	numbers, err := v.receive(map[uint32]int{deviceKey: int(memory.Device().Fd())})
	if err != nil {
		return err
	}
	made := v.makeUserfault(numbers[deviceKey])
	if err := v.flush(); err != nil {
		return err
	}
	if v.paged, err = v.attach(memory, made); err != nil {
		return err
	}
	v.batch.Call(unix.SYS_CLOSE, numbers[deviceKey])
	return v.flush()
}

// pagesToKeep returns what the kernel itself touches for the process's threads.
func (v *visit) pagesToKeep() (kept pages, err error) {
	for _, t := range v.process.threads {
		b := new(tracee.Batch)
		clearTID := b.Out(8)
		b.Call(unix.SYS_PRCTL, unix.PR_GET_TID_ADDRESS, clearTID)
		if err := v.scratch.Run(t.Thread, b); err != nil {
			return nil, err
		}
		head, err := robustList(t.TID)
		if err != nil {
			return nil, err
		}
		rseq, err := t.Rseq()
		if err != nil {
			return nil, err
		}
		// The kernel writes there as our own calls return, which is after the page has been stored.
		sequence := pages{{Start: rseq.Addr &^ (pageSize - 1), End: roundUp(rseq.Addr + uint64(rseq.Size))}}
		kept = kept.union(sequence).union(lockPages(&t.Regs)).union(exitPages(t.TID, clearTID.Word(0), head))
	}
	return kept, nil
}
