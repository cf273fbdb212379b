package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// This file installs the stubs that keep files' device and inode numbers the same for a process. See package stubs.

// A Disk describes the layers of the overlay that is the sandbox's root.
type Disk struct {
	// Tree is the lower layer, and Reader reads it.
	Tree   snapshot.Tree
	Reader snapshot.Reader
	// OpenWritten opens a regular file of the upper layer. Its error is os.ErrNotExist unless the contents are there.
	OpenWritten func(path string) (*os.File, error)
	Filler      Filler
	// PathOf, if set, returns where on the disk a path of the container is. Without it, the container's root is the disk's.
	PathOf func(path string) string
	// Copying, if set, is called before a copy-up that a freeze would have to wait for.
	Copying func() (done func())
	// AnnounceFirstTries, if set, is called before processes are restored whose stubs do not repeat a first write.
	AnnounceFirstTries func()
}

func (d *Disk) pathOf(path string) string {
	if d.PathOf == nil {
		return path
	}
	return d.PathOf(path)
}

// SetDisk must be called for each container, before any program runs. Without it, captures and restores must all be on one mount.
func (s *Sandbox) SetDisk(disk Disk) {
	s.disk.Store(&disk)
}

func (s *Sandbox) mountedDisk() (stubs.Disk, error) {
	if known := s.mounted.Load(); known != nil {
		return *known, nil
	}
	var root unix.Stat_t
	if err := unix.Stat(tracee.Path(s.init, "root"), &root); err != nil {
		return stubs.Disk{}, fmt.Errorf("the sandbox's root: %w", err)
	}
	disk := stubs.Disk{Device: root.Dev, HighestInode: math.MaxUint32}
	if s.disk.Load() != nil {
		disk.HighestInode = uint32(s.disk.Load().Tree.MaxIno())
		s.mounted.Store(&disk)
	}
	return disk, nil
}

// installStubs redirects the sites of every process. It must come before their mappings and registers are read.
func (c *capture) installStubs() error {
	disk, err := c.sandbox.mountedDisk()
	if err != nil {
		return err
	}
	searcher := c.sandbox.newSearcher(c.ctx)
	for _, p := range c.processes {
		if p.threads == nil {
			continue
		}
		code, err := searcher.codeOf(tracee.Path(p.pid, ""))
		if err != nil {
			return err
		}
		if entry, emulates := emulatorEntry(p.pid); emulates {
			code = onlyFileAt(code, entry)
		}
		patient := &patient{frozenProcess: p, budget: searcher.budget}
		patient.undoDetour(&c.sandbox.detours)
		if p.threads[0].Regs.Fs_base == 0 { // it has yet to begin, and the call with which it does must come from its own code
			for i, c := range code {
				code[i].Findings = &stubs.Findings{Sites: c.Sites, Obstacle: c.Obstacle}
			}
		}
		var obstacle *stubs.Obstacle
		p.stubs, obstacle, err = stubs.Redirect(patient, code, disk)
		if err = cmp.Or(err, patient.moveClockReaders()); err != nil {
			return fmt.Errorf("redirecting the calls of process %d: %w", p.pid, err)
		}
		if obstacle != nil && c.all.untranslated == nil {
			c.all.untranslated = uncapturable(p.threads[0].status, "files would change their device and inode numbers for it, because of %.200s: %s",
				nameOfCode(p.pid, obstacle.Code.Start), obstacle.Why)
		}
	}
	c.state.SmallMinor = !c.sandbox.formerDevice.Load()
	return nil
}

// emulatorEntry recognises a program such as Valgrind, which loads another by hand and runs a translation of it: it
// is linked statically at a fixed address, and generates code. It would refuse a jump to a page that it does not know.
// It makes the other's system calls itself, so its own sites are the only ones that need stubs.
func emulatorEntry(pid int) (entry uint64, emulates bool) {
	const loaderBase, programEntry = 7, 9   // AT_BASE, AT_ENTRY
	auxv, _ := tracee.ReadFile(pid, "auxv") // if the process is gone, the capture fails elsewhere
	entry = valueOf([]byte(auxv), programEntry)
	if valueOf([]byte(auxv), loaderBase) != 0 || entry > math.MaxUint32 {
		return 0, false
	}
	maps, err := tracee.Open(pid, "maps", unix.O_RDONLY)
	if err != nil {
		return 0, false
	}
	defer unix.Close(maps)
	_, err = query(maps, 0, unix.PROT_WRITE|unix.PROT_EXEC) // the query's flags have the same values
	return entry, err == nil
}

// onlyFileAt keeps the mappings of the file that is mapped at an address, if one is.
func onlyFileAt(code []stubs.Code, address uint64) []stubs.Code {
	i := slices.IndexFunc(code, func(c stubs.Code) bool { return c.Start <= address && address < c.End })
	if i < 0 {
		return code
	}
	own := code[i].Findings
	return slices.DeleteFunc(code, func(c stubs.Code) bool { return c.Findings != own })
}

func nameOfCode(pid int, address uint64) string {
	m, err := tracee.ReadSmapsAt(pid, address)
	if err != nil {
		return "a file that it has mapped"
	}
	return m.Path
}

// A patient is a frozen process as package stubs needs it.
type patient struct {
	*frozenProcess
	budget *stubs.Budget
	// taken is its mappings in order, once a page has been needed.
	taken []tracee.Mapping
}

func (p *patient) ReadMemory(address uint64, data []byte) error {
	return tracee.ReadMemory(p.pid, address, data)
}

func (p *patient) WriteMemory(address uint64, data []byte) error {
	return tracee.WriteMemory(p.pid, address, data)
}

func (p *patient) MapPage(size, near, syscallAt uint64) (uint64, error) {
	if p.budget.Instructions < 0 {
		return 0, stubs.ErrNoRoom
	}
	leader := p.threads[0]
	if p.taken == nil {
		var err error
		if p.taken, err = tracee.ReadMaps(p.pid); err != nil {
			return 0, err
		}
	}
	p.budget.Instructions -= pageCost + int64(len(p.taken))
	address, found := roomNear(p.taken, size, near)
	if !found || leader.Regs.Cs != longMode {
		return 0, stubs.ErrNoRoom
	}
	rseq, err := leader.Rseq()
	if err != nil {
		return 0, err
	}
	abortSequence(leader.Thread, rseq)
	_, err = leader.Syscall(syscallAt, unix.SYS_MMAP, address, size, unix.PROT_READ|unix.PROT_EXEC, stubs.MapFlags, ^uint64(0), 0)
	if errors.As(err, new(*tracee.CallError)) {
		return 0, stubs.ErrNoRoom
	} else if err != nil {
		return 0, err
	}
	i, _ := slices.BinarySearchFunc(p.taken, address, func(m tracee.Mapping, address uint64) int { return cmp.Compare(m.Start, address) })
	p.taken = slices.Insert(p.taken, i, tracee.Mapping{Range: span{Start: address, End: address + size}})
	return address, nil
}

// roomNear returns free memory within reach of an address, with a free page on either side so that no neighbour joins it.
// It prefers the top of a gap, since the heap grows up from the bottom of one. Only the stack grows down.
func roomNear(taken []tracee.Mapping, size, near uint64) (uint64, bool) {
	needed := size + 2*pageSize
	var tops, bottoms []uint64
	below := tracee.Mapping{Range: span{End: shieldAddr + pageSize}}
	for _, m := range taken {
		if m.Start >= below.End+needed && m.Path != "[stack]" {
			tops = append(tops, m.Start-pageSize-size)
		}
		if m.Start >= below.End+needed && below.Path != "[heap]" {
			bottoms = append(bottoms, below.End+pageSize)
		}
		if m.End > below.End {
			below = m
		}
	}
	distance := func(address uint64) uint64 { return max(address, near) - min(address, near) }
	for _, choices := range [][]uint64{tops, bottoms} {
		if len(choices) == 0 {
			continue
		}
		nearest := slices.MinFunc(choices, func(a, b uint64) int { return cmp.Compare(distance(a), distance(b)) })
		if distance(nearest) < stubs.Reach {
			return nearest, true
		}
	}
	return 0, false
}

func (p *patient) MoveThreads(move func(uint64) uint64) error {
	for _, t := range p.threads {
		moveThread(t, move)
		returns := stubReturns(t) // where return addresses lie
		for _, frame := range t.frames {
			returns = append(returns, frame.address+uint64(len(frame.registers))-8)
		}
		for _, at := range returns {
			var word [8]byte
			if tracee.ReadMemory(p.pid, at, word[:]) != nil {
				continue // then it will not return
			}
			if to := move(le.Uint64(word[:])); to != le.Uint64(word[:]) {
				if err := tracee.WriteMemory(p.pid, at, le.AppendUint64(nil, to)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func moveThread(t *thread, move func(uint64) uint64) {
	const syscallLength = 2
	r := &t.Regs
	// The kernel would restart the call at its old instruction, where it is not translated.
	if t.sleep.interrupted && stubs.Translates(t.sleep.nr) {
		r.Rip, r.Rax, r.Orig_rax = r.Rip-syscallLength, uint64(t.sleep.nr), ^uint64(0)
		t.sleep = sleep{}
	}
	to := move(r.Rip)
	if t.sleep.interrupted {
		t.sleep.ip, r.Rcx = to, r.Rcx+to-r.Rip
	} else if to != r.Rip {
		r.Orig_rax = ^uint64(0)
	}
	r.Rip = to
}

// tellStubs tells a restored process's stubs about its new disk, and the CPU time that it has used.
func (r *restorer) tellStubs(p *state.Process, t *task) error {
	write := func(address uint64, data []byte) error { return tracee.WriteMemory(t.threads[0].TID, address, data) }
	for _, page := range p.Memory.Stubs {
		if err := write(page.Address, stubs.Header(page, r.disk, r.usedBy(p))); err != nil {
			return fmt.Errorf("its stubs: %w", err)
		}
	}
	if site := clockSite(); site != nil && r.vdsos[p.Pid] != 0 {
		if err := site.Redirect(write, r.vdsos[p.Pid], usedBy(p)); err != nil {
			return fmt.Errorf("its vDSO: %w", err)
		}
	}
	return nil
}

// moveClockReaders keeps any thread from being captured between a reading of its CPU clock and the stub's addition.
func (p *patient) moveClockReaders() error {
	site := clockSite()
	if site == nil || !slices.ContainsFunc(p.threads, func(t *thread) bool { return t.tie.vdso }) {
		return nil
	}
	maps, err := tracee.ReadMaps(p.pid)
	i := slices.IndexFunc(maps, func(m tracee.Mapping) bool { return m.Path == vdsoName && isKernelArea(&m) })
	if i < 0 {
		return err
	}
	return p.MoveThreads(func(address uint64) uint64 { return site.Move(maps[i].Start, address) })
}

// isPrivateMemory reports whether a page of stubs can lie at an address. Anywhere else might be the code that
// restores the process, which still has init's privileges.
func isPrivateMemory(memory *state.Memory, address uint64) bool {
	i, found := slices.BinarySearchFunc(memory.Areas, address, func(area *state.Area, address uint64) int {
		switch {
		case area.End <= address:
			return -1
		case area.Start > address:
			return 1
		}
		return 0
	})
	return found && address%pageSize == 0 && memory.Areas[i].Kernel == "" && !memory.Areas[i].Shared
}

// SearchCode searches the code that the processes have mapped, so that a capture need not do so while they are frozen.
// The caller keeps the host from freezing them meanwhile, so it leaves the rest to the capture after a while.
func (s *Sandbox) SearchCode(ctx context.Context) {
	const patience = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, c := range s.containers {
		searcher := c.newSearcher(ctx)
		pids, _ := tracee.ListNumbers(c.init, "root/proc") // if init is gone, so are they
		for _, pid := range pids {
			if pid != initPID && ctx.Err() == nil {
				_, _ = searcher.codeOf(tracee.Path(c.init, fmt.Sprintf("root/proc/%d/", pid))) // the capture meets any error again
			}
		}
	}
}
