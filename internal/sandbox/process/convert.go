package process

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

const (
	freshMemory = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_NORESERVE
	readWrite   = unix.PROT_READ | unix.PROT_WRITE
	moveTo      = unix.MREMAP_MAYMOVE | unix.MREMAP_FIXED
)

// convert turns mappings of blobs into what they stand for, through a thread that is on its way back from the notice,
// and then makes its call for it. If it gives up early, the thread makes the call again and we hear of it again.
func (st *stopper) convert(ctx context.Context, n *notice, t *thread) error {
	if err := st.await(ctx, []*thread{t}); err != nil {
		return err
	}
	if t.Regs.Rax != restartAlways || callIn(&t.Regs) != (call{int(n.nr), n.args, n.ip}) {
		return nil // a signal handler runs first
	}
	if !n.zeros {
		// What other threads wrote between the copy and the switch would be lost.
		threads, err := st.stopProcess(ctx, int(t.status.Uint("Tgid", 10)))
		if err != nil {
			return err
		}
		resumeTransfers(threads)
	}
	parts, err := st.sandbox.affected(n) // again, now that nothing else of ours can change it
	if err != nil {
		return err
	}
	for _, part := range parts {
		c := &converter{Thread: t.Thread, ip: n.ip - 2}
		if n.zeros {
			c.empty(part.Mapping)
		} else {
			c.copy(part)
		}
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

// empty puts fresh memory with the same flags in the place of a mapping.
func (c *converter) empty(m tracee.Mapping) {
	flags := c.flagsOfDiscarded(m.Start)
	c.call(unix.SYS_MMAP, m.Start, m.Size(), uint64(m.Prot), freshMemory|unix.MAP_FIXED, ^uint64(0), 0)
	setFlags(c.call, m.Range, flags)
}

// flagsOfDiscarded costs the page its contents. Only smaps shows flags, and walks the page tables of all that comes
// before them, so the page is first moved to the front.
func (c *converter) flagsOfDiscarded(page uint64) uint32 {
	const front = stubAddr - 2*pageSize
	defer c.reserve(front, pageSize)()
	if c.call(unix.SYS_MREMAP, page, pageSize, pageSize, moveTo|unix.MREMAP_DONTUNMAP, front); c.err != nil {
		c.err = nil // the program has something there
		return c.flagsAt(page)
	}
	return c.flagsAt(front)
}

func (c *converter) flagsAt(addr uint64) (flags uint32) {
	if c.err == nil {
		var m tracee.Mapping
		m, c.err = tracee.ReadSmapsAt(c.TID, addr)
		flags, _ = parseFlags(&m)
	}
	return flags
}

// copy builds a copy elsewhere and moves it into place, so that a failure leaves the original.
func (c *converter) copy(m part) {
	if m.Size() > maxCopied { // it has changed since cure looked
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
	flags, addr := c.flagsAt(m.Start), aside
	if m.segment != nil {
		addr += m.segment.offset + m.Start - m.segment.Start
	}
	defer c.reserve(aside, addr+m.Size()-aside+pageSize)()
	if m.segment != nil {
		c.mapFileAgain(maps, m.segment.header, aside, addr+m.Size()-aside)
	}
	if c.err == nil {
		c.err = copyPages(c.TID, m, addr)
	}
	if m.Prot != readWrite {
		c.call(unix.SYS_MPROTECT, addr, m.Size(), uint64(m.Prot))
	}
	setFlags(c.call, span{Start: addr, End: addr + m.Size()}, flags)
	c.call(unix.SYS_MREMAP, addr, m.Size(), m.Size(), moveTo, m.Start)
}

// mapFileAgain maps the first size bytes of the file whose first page is at header. It uses one more page at addr.
func (c *converter) mapFileAgain(maps []tracee.Mapping, header, addr, size uint64) {
	var before, after [pageSize]byte
	if !slices.ContainsFunc(maps, func(m tracee.Mapping) bool { return m.Start == header && isHeader(&m) }) {
		c.err = errors.New("the start of a segment's file is not mapped any more")
	}
	if c.err == nil {
		c.err = tracee.ReadMemory(c.TID, header, before[:])
	}
	c.call(unix.SYS_MREMAP, header, pageSize, pageSize, moveTo|unix.MREMAP_DONTUNMAP, addr+size)
	if c.err == nil && tracee.ReadMemory(c.TID, header, after[:]) == nil && after != before { // it had been written, and has moved
		c.err = tracee.WriteMemory(c.TID, header, before[:])
	}
	c.call(unix.SYS_MREMAP, addr+size, pageSize, size, moveTo, addr)
	c.call(unix.SYS_MPROTECT, addr, size, readWrite)
}

// copyPages leaves out the pages of zeros, unless a file lies beneath them.
func copyPages(tid int, m part, addr uint64) error {
	data, free := borrowBuffer(bufferSize)
	defer free()
	var zeros [pageSize]byte
	for batch := range (pages{m.Range}).batches(bufferSize, 1) {
		if err := tracee.ReadMemory(tid, batch[0].Start, data[:batch[0].Size()]); err != nil {
			return err
		}
		var written pages
		packed := data[:0]
		for at := uint64(0); at < batch[0].Size(); at += pageSize {
			if page := data[at:][:pageSize]; m.segment != nil || [pageSize]byte(page) != zeros {
				to := addr + batch[0].Start - m.Start + at
				written, packed = written.add(span{Start: to, End: to + pageSize}), append(packed, page...)
			}
		}
		if written != nil {
			if err := movePages(tid, written, packed, true); err != nil {
				return err
			}
		}
	}
	return nil
}

// isLocked reports whether any memory in a range is, which the kernel may refuse to discard.
func isLocked(tid int, limits span) bool {
	if status, _ := tracee.ReadFields(tid, "status"); status.Uint("VmLck", 10) == 0 {
		return false
	}
	maps, _ := tracee.ReadSmaps(tid) // a thread that is gone needs no answer
	return slices.ContainsFunc(maps, func(m tracee.Mapping) bool { return m.Has("lo") && m.Start < limits.End && limits.Start < m.End })
}
