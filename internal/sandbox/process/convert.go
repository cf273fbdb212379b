package process

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

const (
	freshMemory = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_NORESERVE
	readWrite   = unix.PROT_READ | unix.PROT_WRITE
	moveTo      = unix.MREMAP_MAYMOVE | unix.MREMAP_FIXED
)

// maxConverted is the most that is read and written page by page, while no capture can begin. Address space costs a
// program nothing.
const maxConverted = 16 << 30

// An intervention is a call that we make for a thread, with the rest of its process stopped.
type intervention struct {
	needed bool
	// convert is memory that is first made plain and anonymous.
	convert []tracee.Mapping
	// remapping is set for an mremap that the pager must be told of.
	remapping *pager.Remapping
	// discards is set for a MADV_FREE that is to be made as MADV_DONTNEED. That needs no other thread to be stopped.
	discards bool
	onBase   bool // where the kernel would refuse it
	// refusal is set for a call that must not be made.
	refusal unix.Errno
}

// A callPlanner says what a call needs.
type callPlanner func(*notice) (intervention, error)

// planWipe is for MADV_WIPEONFORK, which only plain anonymous memory takes rightly.
func (s *Sandbox) planWipe(n *notice) (plan intervention, err error) {
	if !s.memory.InUse() {
		return plan, nil
	}
	maps, err := tracee.ReadSmaps(int(n.tid))
	for _, m := range maps {
		runs, _ := s.standsFor(m, n.span())
		if isAnonymous(&m) && isPaged(&m) {
			runs = pages{m.Range}.within(n.span())
		}
		for _, m.Range = range runs {
			plan.convert = append(plan.convert, m)
		}
	}
	plan.needed = plan.convert != nil
	return plan, err
}

// mayHaveRegistered reports whether the pager or a tracker may have any of the sandbox's memory.
func (s *Sandbox) mayHaveRegistered() bool {
	s.mu.Lock()
	tracked := len(s.trackers) > 0
	s.mu.Unlock()
	return tracked || s.memory.InUse()
}

// planRemap is for mremap.
func (s *Sandbox) planRemap(n *notice) (plan intervention, err error) {
	tid, from, size, flags := int(n.tid), n.span(), roundUp(n.args[2]), n.args[3]
	onlyUnmaps := size <= from.Size() && flags&^unix.MREMAP_MAYMOVE == 0
	if from.Size() == 0 || onlyUnmaps {
		return plan, nil
	}
	maps, err := tracee.Open(tid, "maps", unix.O_RDONLY)
	if err != nil {
		return plan, err
	}
	defer unix.Close(maps)
	first, err := queryMapping(maps, from.Start)
	if errors.Is(err, unix.ENOENT) || err == nil && first.Start > from.Start {
		return plan, nil // the kernel refuses it
	} else if err != nil {
		return plan, err
	}
	paged := false
	if s.memory.InUse() {
		if paged, err = isRegistered(tid, from.Start); err != nil {
			return plan, err
		}
	}
	// mremap needs one mapping, and the kernel does not join registered memory with what is mapped next to it.
	// The pager cannot follow memory that shrinks as it moves.
	if first.End < from.End || paged && size < from.Size() {
		if plan.convert, err = s.asOneMapping(tid, from); err != nil {
			return plan, err
		}
		if _, segments := s.standsFor(first, from); segments != nil && first.End >= from.End {
			return plan, errors.New("a program's data cannot shrink as it moves")
		}
	}
	if first.End < from.End && plan.convert == nil && size == from.Size() && flags&unix.MREMAP_FIXED != 0 {
		return s.planSeveral(tid, from)
	}
	remapping := pager.Remapping{From: from, NewSize: size, KeepsSource: flags&unix.MREMAP_DONTUNMAP != 0}
	if paged && plan.convert == nil && s.memory.NeedsRemap(remapping) {
		plan.remapping = &remapping
	}
	plan.needed = plan.convert != nil || plan.remapping != nil
	if paged && !plan.needed {
		status, err := tracee.ReadFields(tid, "status")
		plan.needed = status.Uint("Threads", 10) != 1
		return plan, err
	}
	return plan, nil
}

// planSeveral is for an mremap that moves several mappings. Since Linux 6.17 the kernel moves them one by one, and fails
// halfway at one that is registered. A tracker can let go. For paged memory the call fails whole, as on older kernels.
func (s *Sandbox) planSeveral(tid int, from span) (plan intervention, err error) {
	maps, err := tracee.ReadSmaps(tid)
	if err != nil {
		return plan, err
	}
	status, err := tracee.ReadFields(tid, "status")
	if err != nil {
		return plan, err
	}
	for i := range maps {
		switch m := &maps[i]; {
		case m.End <= from.Start || m.Start >= from.End:
		case isPaged(m):
			plan.refusal = unix.EFAULT
		case m.Has("uw"):
			s.trackerOf(int(status.Uint("Tgid", 10))).release(m.Range)
		}
	}
	return plan, nil
}

// asOneMapping returns a range as one mapping, if all of it stands for anonymous memory of one protection.
func (s *Sandbox) asOneMapping(tid int, limits span) ([]tracee.Mapping, error) {
	maps, err := tracee.ReadSmaps(tid)
	maps = slices.DeleteFunc(maps, func(m tracee.Mapping) bool { return m.End <= limits.Start || m.Start >= limits.End })
	var anonymous pages
	for _, m := range maps {
		runs, _ := s.standsFor(m, limits)
		if isAnonymous(&m) {
			runs = pages{m.Range}.within(limits)
		}
		if m.Prot == maps[0].Prot {
			anonymous = anonymous.addAll(runs)
		}
	}
	if anonymous.bytes() != limits.Size() {
		return nil, err
	}
	maps[0].Range = limits
	return maps[:1], err
}

// intervene answers a notice, by making its call if the plan needs that.
func (s *Sandbox) intervene(n *notice, planFor callPlanner) {
	var plan intervention
	var err error
	if !s.plan(n, func() { plan, err = planFor(n) }) {
		return
	}
	if plan.refusal != 0 {
		n.fail(plan.refusal)
		return
	}
	if err == nil && plan.discards && n.isFromStub() { // this needs no ptrace, so it works under a debugger too
		n.fail(stubs.DiscardInstead)
		return
	}
	if err == nil && !plan.needed {
		n.proceed()
		return
	}
	if parts := plan.convert; err != nil || parts != nil && parts[len(parts)-1].End-parts[0].Start > maxConverted {
		n.fail(unix.ENOMEM)
		return
	}
	done, ok := s.enterUnstalled(n.ctx, int(n.tid), n.restart)
	if !ok {
		return
	}
	defer done()
	st := newStopper(s)
	defer st.resume()
	_ = st.tracer.Do(func() error {
		ctx, cancel := context.WithTimeout(context.Background(), freezeTimeout)
		defer cancel()
		t, err := st.interruptOnceFree(ctx, int(n.tid), int(n.tid))
		switch { // if it failed, a debugger in the sandbox is tracing it
		case err != nil && plan.onBase:
			n.succeed(0) // the pages stay
			return nil
		case err != nil && plan.discards:
			n.proceed()
			return nil
		case err != nil:
			n.fail(unix.ENOMEM)
			return nil
		}
		n.restart()
		// After these the thread is gone, or had better try again: what another waits for, such as the store, will come.
		passing := []error{tracee.ErrGone, unix.ESRCH, errUnsettled, context.DeadlineExceeded}
		err = st.callFor(ctx, n, t, plan, planFor)
		if errors.Is(err, errHalfConverted) && !errors.Is(err, tracee.ErrGone) && !errors.Is(err, unix.ESRCH) {
			s.memory.Fail(err)
		}
		if err != nil && !slices.ContainsFunc(passing, func(e error) bool { return errors.Is(err, e) }) {
			slog.Warn("cannot make a call on paged memory", "thread", n.tid, "error", err)
			if t.Stopped() && t.Regs.Rax == restartAlways {
				t.Regs.Rax = ^uint64(unix.ENOMEM) + 1
			}
		}
		return nil
	})
}

func (n *notice) isFromStub() bool {
	code := make([]byte, len(stubs.AfterMadvise))
	return tracee.ReadMemory(int(n.tid), n.ip, code) == nil && bytes.Equal(code, stubs.AfterMadvise)
}

// callFor stops the process of a thread that is on its way back from the notice, converts what must be, and makes the
// call. If it gives up early, the thread makes the call again and we hear of it again.
func (st *stopper) callFor(ctx context.Context, n *notice, t *thread, plan intervention, planFor callPlanner) error {
	if err := st.await(ctx, []*thread{t}); err != nil {
		return err
	}
	if t.Regs.Rax != restartAlways || callIn(&t.Regs) != (call{int(n.nr), n.args, n.ip}) {
		return nil // a signal handler runs first
	}
	if !plan.discards {
		threads, err := st.stopProcess(ctx, int(t.status.Uint("Tgid", 10)))
		if err != nil {
			return err
		}
		resumeTransfers(threads)
		if plan, err = planFor(n); err != nil { // again, now that nothing else can change it
			return err
		}
	}
	if err := (&converter{Thread: t.Thread, ip: n.ip - 2}).copyAll(plan.convert, st.sandbox.gate.isWanted); err != nil {
		return err
	}
	result, err := st.makeCall(n, t, plan)
	if failed := (*tracee.CallError)(nil); errors.As(err, &failed) {
		result, err = ^uint64(failed.Errno)+1, nil
	}
	if err == nil {
		t.Regs.Rax, t.sleep = result, sleep{}
	}
	return err
}

// makeCall makes the call of a notice in its stopped thread.
func (st *stopper) makeCall(n *notice, t *thread, plan intervention) (uint64, error) {
	args := n.args
	if plan.discards {
		args[2] = unix.MADV_DONTNEED
	}
	call := func() (uint64, error) { return t.Syscall(n.ip-2, int(n.nr), args[:]...) }
	if plan.refusal != 0 {
		return 0, &tracee.CallError{Errno: plan.refusal}
	} else if plan.remapping == nil {
		return call()
	}
	c := &converter{Thread: t.Thread, ip: n.ip - 2}
	space, err := c.findPaged(st.sandbox.memory)
	if errors.Is(err, pager.ErrNoSpace) {
		return call() // a tracker has the memory, and not the pager
	} else if err != nil {
		return 0, err
	}
	return space.Remap(*plan.remapping, call)
}

// findPaged returns the paged memory of the thread's process. Other processes are running, so it marks this one at
// a random address, in a part of the address space that the kernel does not choose.
func (c *converter) findPaged(memory *pager.Group) (*pager.Space, error) {
	const lowest, count, tries = 1 << 44, 1 << 33, 16
	for range tries {
		mark := lowest + rand.Uint64N(count)*pageSize
		c.err = nil
		if free := c.reserve(mark, pageSize); c.err == nil {
			defer free()
			return memory.FindMarked(span{Start: mark, End: mark + pageSize})
		}
	}
	return nil, fmt.Errorf("marking the process: %s", c.err.Error()) // not the error of the program's call
}

// A converter makes calls in a thread, until one fails.
type converter struct {
	*tracee.Thread
	ip  uint64
	err error
}

func (c *converter) call(nr int, args ...uint64) {
	if c.err == nil {
		_, c.err = c.Syscall(c.ip, nr, args...)
	}
}

// reserve maps fresh memory where there is none. The caller gives it up with free, whatever has failed since.
func (c *converter) reserve(addr, size uint64) (free func()) {
	if c.call(unix.SYS_MMAP, addr, size, readWrite, freshMemory|unix.MAP_FIXED_NOREPLACE, ^uint64(0), 0); c.err != nil {
		return func() {}
	}
	return func() { _, _ = c.Syscall(c.ip, unix.SYS_MUNMAP, addr, size) }
}

// copyAll gives up with errUnsettled after a while, if a capture is waiting to begin. What it has converted stays so.
func (c *converter) copyAll(parts []tracee.Mapping, awaited func() bool) error {
	const longest = time.Second
	if parts == nil {
		return nil
	}
	maps, err := tracee.ReadMaps(c.TID)
	if err != nil {
		return err
	}
	var used []span
	for _, old := range maps {
		used = append(used, old.Range)
	}
	aside, err := tracee.FindRoom(used) // out of the way, so that it merges with nothing
	if err != nil {
		return err
	}
	began := time.Now()
	for i, part := range parts {
		if i > 0 && time.Since(began) > longest && awaited() {
			return errUnsettled
		}
		if c.copy(part, aside); c.err != nil {
			return c.err
		}
	}
	return nil
}

// copy builds the area aside and moves it into place. A failure puts back what had left the original.
func (c *converter) copy(m tracee.Mapping, aside uint64) {
	if m.Size() > maxConverted { // it has changed since it was first looked at
		c.err = unix.ENOMEM
		return
	}
	defer c.reserve(aside, m.Size())()
	if m.Prot&readWrite != readWrite { // going past a protection cannot wait for the pager, and putting back must not fail for it
		c.call(unix.SYS_MPROTECT, m.Start, m.Size(), uint64(m.Prot|readWrite))
		defer func() { _, _ = c.Syscall(c.ip, unix.SYS_MPROTECT, m.Start, m.Size(), uint64(m.Prot)) }()
	}
	left := c.shift(m.Range, aside)
	if m.Prot != readWrite {
		c.call(unix.SYS_MPROTECT, aside, m.Size(), uint64(m.Prot))
	}
	flags, _ := parseFlags(&m)
	setFlags(func(nr int, args ...uint64) {
		// mlock locks, and then fails to fault in what cannot be read.
		excused := c.err == nil && nr == unix.SYS_MLOCK && m.Prot&readWrite == 0
		c.call(nr, args...)
		if excused && errors.Is(c.err, unix.ENOMEM) {
			c.err = nil
		}
	}, span{Start: aside, End: aside + m.Size()}, flags)
	if c.call(unix.SYS_MREMAP, aside, m.Size(), m.Size(), moveTo, m.Start); c.err == nil || left == 0 {
		return
	}
	back := &converter{Thread: c.Thread, ip: c.ip}
	back.call(unix.SYS_MPROTECT, aside, m.Size(), readWrite)
	if back.shift(span{Start: aside, End: aside + left}, m.Start); back.err != nil {
		c.err = fmt.Errorf("%w: %w", errHalfConverted, errors.Join(c.err, back.err))
	}
}

var errHalfConverted = errors.New("a process's memory could neither be made plain nor be put back")

// shift copies pages, and discards all but the last few behind it, so that the memory limit need not have room for them twice.
// It returns how many bytes at the start of from have been discarded.
func (c *converter) shift(from span, addr uint64) (left uint64) {
	const step = 8 << 20
	runsIn := func(part span) bool { return part.Start < c.ip+2 && c.ip < part.End }
	for at := from.Start; at < from.End && c.err == nil; at += step {
		part := span{Start: at, End: min(at+step, from.End)}
		if c.err = copyPages(c.TID, part, addr+at-from.Start); c.err == nil && part.End < from.End && !runsIn(part) {
			_, _ = c.Syscall(c.ip, unix.SYS_MADVISE, at, step, unix.MADV_DONTNEED) // locked memory stays
			left = part.End - from.Start
		}
	}
	return left
}

// copyPages leaves out the pages of zeros.
func copyPages(tid int, from span, addr uint64) error {
	data, free := borrowBuffer(bufferSize)
	defer free()
	var zeros [pageSize]byte
	for batch := range (pages{from}).batches(bufferSize, 1) {
		if err := tracee.ReadRanges(tid, batch, data); err != nil {
			return err
		}
		var written pages
		packed := data[:0]
		for at := uint64(0); at < batch[0].Size(); at += pageSize {
			if page := data[at:][:pageSize]; [pageSize]byte(page) != zeros {
				to := addr + batch[0].Start - from.Start + at
				written, packed = written.add(span{Start: to, End: to + pageSize}), append(packed, page...)
			}
		}
		if written != nil {
			if err := tracee.WriteRanges(tid, written, packed); err != nil {
				return err
			}
		}
	}
	return nil
}
