package process

import (
	"context"
	"errors"
	"log/slog"

	"golang.org/x/sys/unix"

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

// toConvert returns the paged memory that stands for anonymous memory in the range of a madvise.
func (s *Sandbox) toConvert(n *notice) (parts []tracee.Mapping, err error) {
	if !s.memory.InUse() {
		return nil, nil
	}
	maps, err := tracee.ReadSmaps(int(n.tid))
	for _, m := range maps {
		runs, _ := s.standsFor(m, n.span())
		if isAnonymous(&m) && isPaged(&m) {
			runs = pages{m.Range}.within(n.span())
		}
		for _, m.Range = range runs {
			parts = append(parts, m)
		}
	}
	return parts, err
}

// prepareToWipe answers MADV_WIPEONFORK, which only plain anonymous memory takes rightly.
func (s *Sandbox) prepareToWipe(n *notice) {
	parts, err := s.toConvert(n)
	if err == nil && parts == nil {
		n.proceed()
		return
	}
	if err != nil || parts[len(parts)-1].End-parts[0].Start > maxConverted {
		n.fail(unix.ENOMEM)
		return
	}
	done, ok := s.enterUnstalled(int(n.tid), n.restart)
	if !ok {
		return
	}
	defer done()
	st := newStopper(s)
	defer st.resume()
	_ = st.tracer.Do(func() error {
		t, err := st.interrupt(int(n.tid))
		if err != nil { // a debugger in the sandbox is tracing it
			n.fail(unix.ENOMEM)
			return nil
		}
		n.restart()
		ctx, cancel := context.WithTimeout(context.Background(), freezeTimeout)
		defer cancel()
		if err := st.convert(ctx, n, t); err != nil && !errors.Is(err, tracee.ErrGone) && !errors.Is(err, unix.ESRCH) && !errors.Is(err, errUnsettled) {
			slog.Warn("cannot convert paged memory", "thread", n.tid, "error", err)
			if t.Stopped() && t.Regs.Rax == restartAlways {
				t.Regs.Rax = ^uint64(unix.ENOMEM) + 1
			}
		}
		return nil
	})
}

// convert turns paged memory into plain memory, through a thread that is on its way back from the notice, and then
// makes its call for it. If it gives up early, the thread makes the call again and we hear of it again.
func (st *stopper) convert(ctx context.Context, n *notice, t *thread) error {
	if err := st.await(ctx, []*thread{t}); err != nil {
		return err
	}
	if t.Regs.Rax != restartAlways || callIn(&t.Regs) != (call{int(n.nr), n.args, n.ip}) {
		return nil // a signal handler runs first
	}
	// What other threads wrote between the copy and the switch would be lost.
	threads, err := st.stopProcess(ctx, int(t.status.Uint("Tgid", 10)))
	if err != nil {
		return err
	}
	resumeTransfers(threads)
	parts, err := st.sandbox.toConvert(n) // again, now that nothing else can change it
	if err != nil {
		return err
	}
	for _, part := range parts {
		c := &converter{Thread: t.Thread, ip: n.ip - 2}
		c.copy(part)
		if c.err != nil {
			return c.err
		}
	}
	result, err := t.Syscall(n.ip-2, int(n.nr), n.args[:]...)
	if failed := (*tracee.CallError)(nil); errors.As(err, &failed) {
		result, err = ^uint64(failed.Errno)+1, nil
	}
	if err == nil {
		t.Regs.Rax, t.sleep = result, sleep{}
	}
	return err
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

// copy builds a copy elsewhere and moves it into place, so that a failure leaves the original.
func (c *converter) copy(m tracee.Mapping) {
	if m.Size() > maxConverted { // it has changed since it was first looked at
		c.err = unix.ENOMEM
		return
	}
	var maps []tracee.Mapping
	var used []span
	var aside uint64
	if maps, c.err = tracee.ReadMaps(c.TID); c.err != nil {
		return
	}
	for _, old := range maps {
		used = append(used, old.Range)
	}
	aside, c.err = tracee.FindRoom(used) // out of the way, so that it merges with nothing
	defer c.reserve(aside, m.Size())()
	if m.Prot&unix.PROT_READ == 0 { // reading past a protection cannot wait for the pager
		c.call(unix.SYS_MPROTECT, m.Start, m.Size(), unix.PROT_READ)
		defer func() { _, _ = c.Syscall(c.ip, unix.SYS_MPROTECT, m.Start, m.Size(), uint64(m.Prot)) }()
	}
	if c.err == nil {
		c.err = copyPages(c.TID, m.Range, aside)
	}
	if m.Prot != readWrite {
		c.call(unix.SYS_MPROTECT, aside, m.Size(), uint64(m.Prot))
	}
	flags, _ := parseFlags(&m)
	setFlags(c.call, span{Start: aside, End: aside + m.Size()}, flags)
	c.call(unix.SYS_MREMAP, aside, m.Size(), m.Size(), moveTo, m.Start)
}

// copyPages leaves out the pages of zeros.
func copyPages(tid int, from span, addr uint64) error {
	data, free := borrowBuffer(bufferSize)
	defer free()
	var zeros [pageSize]byte
	for batch := range (pages{from}).batches(bufferSize, 1) {
		if err := tracee.ReadMemory(tid, batch[0].Start, data[:batch[0].Size()]); err != nil {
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
