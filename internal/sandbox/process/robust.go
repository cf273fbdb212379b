package process

import (
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// When a thread is killed, the kernel marks the robust mutexes that it holds as left by the dead. Those in a mapped file stay
// so on a disk that outlives the processes: after a park, and after a wake that has failed. So a capture saves those
// words, and a restore puts them back. If the processes are never restored, the marks are true.

const futexSize = 4

func sharedForWriting(memory *state.Memory) (shared pages) {
	for _, a := range memory.Areas {
		if a.Shared && a.Protection&unix.PROT_WRITE != 0 {
			shared = shared.add(span{Start: a.Start, End: a.End})
		}
	}
	return shared
}

func (p pages) holdsWord(addr uint64) bool {
	return addr < tracee.UserTop && p.within(span{Start: addr, End: addr + futexSize}).bytes() == futexSize
}

// saveExitWords follows the saving of a process's areas and threads.
func (c *capture) saveExitWords(pid int, out *state.Process) error {
	const owner, costOfEach = 1<<30 - 1, 128 // FUTEX_TID_MASK
	shared := sharedForWriting(out.Memory)
	if shared != nil {
		out.ExitWords = map[uint64]uint32{}
	}
	for _, t := range out.Threads {
		words, links := exitWords(pid, t.ClearTid, t.RobustList)
		if len(links) > 1 { // a restore pins these pages, and each may need a page table
			c.all.pinnedBytes += 2 * pagesOfExit(words, links).bytes()
		}
		for _, addr := range words {
			var word [futexSize]byte
			if !shared.holdsWord(addr) || tracee.ReadMemory(pid, addr, word[:]) != nil { // then the kernel cannot write it either
				continue
			}
			if value := le.Uint32(word[:]); addr == t.ClearTid || value&owner == uint32(t.Tid) {
				if err := budget.Spend(c.ctx, costOfEach); err != nil {
					return err
				}
				out.ExitWords[addr] = value
			}
		}
	}
	return nil
}

// mendExitWords writes only those that differ, so that a fork leaves its files as they are.
func mendExitWords(tid int, p *state.Process) error {
	shared := sharedForWriting(p.Memory)
	for _, addr := range slices.Sorted(maps.Keys(p.ExitWords)) {
		var word [futexSize]byte
		if !shared.holdsWord(addr) {
			return corrupt("a lock at %#x", addr)
		}
		if err := tracee.ReadMemory(tid, addr, word[:]); err != nil {
			return err
		}
		if le.Uint32(word[:]) == p.ExitWords[addr] {
			continue
		}
		if err := tracee.WriteMemory(tid, addr, le.AppendUint32(nil, p.ExitWords[addr])); err != nil {
			return err
		}
	}
	return nil
}
