package process

import (
	"errors"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

// isPaged takes a mapping from smaps. Only the pager traps missing pages, as programs have no userfaultfd.
func isPaged(m *tracee.Mapping) bool { return m.Has("um") }

func pagedRanges(maps []tracee.Mapping) (paged pages) {
	for i := range maps {
		if isPaged(&maps[i]) {
			paged = paged.add(maps[i].Range)
		}
	}
	return paged
}

// scanPaged finds what a stopped process with those mappings has written, in those that were paged or have been adopted since.
func scanPaged(space *pager.Space, pid int, maps []tracee.Mapping, adopted pages, purpose pager.Purpose) (*pager.Stopped, error) {
	stopped, err := space.Scan(pid, pagedRanges(maps).union(adopted), purpose)
	if err != nil {
		return nil, err
	}
	var unreadable pages
	for i := range maps {
		if isPaged(&maps[i]) && maps[i].Prot&unix.PROT_READ == 0 {
			unreadable = unreadable.add(maps[i].Range)
		}
	}
	return stopped, stopped.ForgetReclaimed(unreadable)
}

// waitsForPager reports whether a thread waits for a page. Its state is then that of any other sleep.
func waitsForPager(tid int) bool {
	function, _ := tracee.ReadFile(tid, "wchan") // empty if it is gone
	return strings.Contains(function, "userfault")
}

// installScratch puts a scratch into a process, at an address that findPaged can tell it by.
func (f *Frozen) installScratch(p *frozenProcess, all allMappings) (*tracee.Scratch, error) {
	maps, err := all[p]()
	if err != nil {
		return nil, err
	}
	if f.everyMapping == nil && f.sandbox.memory.Spaces() > 0 {
		for _, read := range all {
			theirs, err := read()
			if err != nil {
				return nil, err
			}
			var used pages
			for _, m := range theirs {
				used = used.add(m.Range)
			}
			f.everyMapping = f.everyMapping.union(used)
		}
	}
	return tracee.Install(p.threads[0].Thread, maps, f.everyMapping...)
}

// findPaged returns the Space of the process that has those mappings and that scratch, or nil if it has none. A Space
// lasts as long as its address space, even with nothing left in it.
func (f *Frozen) findPaged(maps []tracee.Mapping, scratch *tracee.Scratch) (*pager.Space, error) {
	space, err := f.sandbox.memory.FindMarked(span{Start: scratch.Addr, End: scratch.Addr + scratch.Size})
	if errors.Is(err, pager.ErrNoSpace) && pagedRanges(maps) == nil {
		return nil, nil //nolint:nilnil // most processes have none
	}
	if err == nil && pagedRanges(maps) == nil {
		space.SetVersions(nil) // a child that it has forked since got no Space, and so has none of these
	}
	return space, err
}

// makeUserfault queues the making of a userfaultfd, through the task's descriptor for the device.
func (t *task) makeUserfault(device int) *tracee.Call {
	return t.batch.Call(unix.SYS_IOCTL, device, pager.NewRequest, pager.NewFlags).Label("userfaultfd")
}

// attach gives that to the pager, once it has been made. It queues a call that must run before the program does.
func (t *task) attach(memory *pager.Group, made *tracee.Call) (*pager.Space, error) {
	t.batch.Call(unix.SYS_CLOSE, made.Result())
	fd, err := tracee.BorrowFD(t.threads[0].TID, int(made.Result()))
	if err != nil {
		return nil, err
	}
	space, err := memory.Attach(fd)
	return space, onHost(err)
}

// lockPages returns the futex words that a thread is about to give the kernel, or may be. For a mutex that inherits
// priority the kernel cannot wait for the pager, and counts on the program having just touched the word.
func lockPages(regs *unix.PtraceRegs) (needed pages) {
	const operation, lockPI, waitRequeuePI, lockPI2 = 0x7f, 6, 11, 13
	inCall := int64(regs.Orig_rax) >= 0
	inherits := regs.Orig_rax == unix.SYS_FUTEX && slices.Contains([]uint64{lockPI, waitRequeuePI, lockPI2}, regs.Rsi&operation)
	if inCall && !inherits {
		return nil
	}
	for _, addr := range []uint64{regs.Rdi, regs.R8} {
		if addr < tracee.UserTop {
			needed = needed.union(pages{{Start: addr &^ (pageSize - 1), End: roundUp(addr + 1)}})
		}
	}
	return needed
}

// exitWords returns the words that the kernel may change when a thread exits: the one that it clears for pthread_join, and
// those of the robust mutexes that the thread holds. links are what it reads to find them.
func exitWords(tid int, clearTID, robustHead uint64) (words []uint64, links []span) {
	const mostEntries, linkSize = 2048, 8 // the kernel follows no more
	words = append(words, clearTID)
	var head [robustHeadSize]byte
	if robustHead == 0 || tracee.ReadMemory(tid, robustHead, head[:]) != nil {
		return words, nil
	}
	links = append(links, span{Start: robustHead, End: robustHead + robustHeadSize})
	// The lowest bit of a link says what kind of mutex it leads to.
	entry, toFutex, pending := le.Uint64(head[:])&^1, le.Uint64(head[8:]), le.Uint64(head[16:])&^1
	if pending != 0 {
		words = append(words, pending+toFutex)
	}
	var next [linkSize]byte
	for range mostEntries {
		if entry == robustHead || tracee.ReadMemory(tid, entry, next[:]) != nil {
			break
		}
		words, links = append(words, entry+toFutex), append(links, span{Start: entry, End: entry + linkSize})
		entry = le.Uint64(next[:]) &^ 1
	}
	return words, links
}

// exitPages returns the pages of both. An exiting thread cannot wait for the pager, so these must stay present.
func exitPages(tid int, clearTID, robustHead uint64) pages {
	return pagesOfExit(exitWords(tid, clearTID, robustHead))
}

func pagesOfExit(words []uint64, touched []span) (needed pages) {
	for _, addr := range words {
		touched = append(touched, span{Start: addr, End: addr + futexSize})
	}
	for _, s := range touched {
		if s.Start != 0 && s.Start < tracee.UserTop {
			needed = append(needed, span{Start: s.Start &^ (pageSize - 1), End: roundUp(s.End)})
		}
	}
	return needed.union(nil)
}
