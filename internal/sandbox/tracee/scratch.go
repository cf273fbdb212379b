package tracee

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// trampoline runs the records at rbx, then sends its own thread the signal in r12. It does not end in a
// breakpoint, because the kernel resets the handler of a SIGTRAP that is blocked or ignored.
var trampoline = [codeSize]byte{
	0x48, 0x63, 0x03, // 0: movsxd rax,dword ptr [rbx]
	0x48, 0x8b, 0x7b, 0x08, // 3: mov rdi,qword ptr [rbx+0x8]
	0x48, 0x8b, 0x73, 0x10, // 7: mov rsi,qword ptr [rbx+0x10]
	0x48, 0x8b, 0x53, 0x18, // b: mov rdx,qword ptr [rbx+0x18]
	0x4c, 0x8b, 0x53, 0x20, // f: mov r10,qword ptr [rbx+0x20]
	0x4c, 0x8b, 0x43, 0x28, // 13: mov r8,qword ptr [rbx+0x28]
	0x4c, 0x8b, 0x4b, 0x30, // 17: mov r9,qword ptr [rbx+0x30]
	0x83, 0xf8, 0xff, // 1b: cmp eax,0xffffffff
	0x74, 0x23, // 1e: je 43
	0x7c, 0x1a, // 20: jl 3c
	0x0f, 0x05, // 22: syscall
	0x48, 0x89, 0x43, 0x38, // 24: mov qword ptr [rbx+0x38],rax
	0x48, 0x3d, 0x00, 0xf0, 0xff, 0xff, // 28: cmp rax,0xfffffffffffff000
	0x76, 0x06, // 2e: jbe 36
	0x83, 0x7b, 0x04, 0x00, // 30: cmp dword ptr [rbx+0x4],0x0
	0x74, 0x0d, // 34: je 43
	0x48, 0x83, 0xc3, 0x40, // 36: add rbx,0x40
	0xeb, 0xc4, // 3a: jmp 0
	0x48, 0x89, 0xd1, // 3c: mov rcx,rdx
	0xf3, 0xa4, // 3f: rep movs byte ptr es:[rdi],byte ptr ds:[rsi]
	0xeb, 0xf3, // 41: jmp 36
	0xb8, 0xba, 0x00, 0x00, 0x00, // 43: mov eax,0xba
	0x0f, 0x05, // 48: syscall
	0x89, 0xc7, // 4a: mov edi,eax
	0x44, 0x89, 0xe6, // 4c: mov esi,r12d
	0xb8, 0xc8, 0x00, 0x00, 0x00, // 4f: mov eax,0xc8
	0x0f, 0x05, // 54: syscall
	0x0f, 0x0b, // 56: ud2
}

const (
	codeSize = 128
	// MaxScratch is the room that a Scratch may grow into, and so bounds the size of a Batch.
	MaxScratch   = 1 << 32
	firstScratch = 128 << 10
	// UserTop is the end of the address space that programs get.
	UserTop = 0x7ffffffff000
)

var (
	syscallOpcode = []byte{0x0f, 0x05}
	firstSyscall  = uint64(bytes.Index(trampoline[:], syscallOpcode))
	doorbellRung  = uint64(bytes.LastIndex(trampoline[:], syscallOpcode) + len(syscallOpcode))
)

// A Range is the addresses from Start up to End.
type Range struct{ Start, End uint64 }

// Size returns the number of bytes in r.
func (r Range) Size() uint64 { return r.End - r.Start }

// ErrNoRoom says that programs have reserved nearly all addresses.
var ErrNoRoom = errors.New("its address space is full, and leaves no room for a page of ours")

// FindRoom returns an address for a Scratch, far from all the used ranges. They may overlap, in any order.
func FindRoom(used []Range) (uint64, error) {
	used = append(slices.Clone(used), Range{UserTop, UserTop})
	slices.SortFunc(used, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	var widest Range
	var at uint64
	for _, r := range used {
		if start := min(r.Start, UserTop); start > at && start-at > widest.Size() {
			widest = Range{at, start}
		}
		at = max(at, r.End)
	}
	if widest.Size() < 4*MaxScratch {
		return 0, ErrNoRoom
	}
	return (widest.Start + widest.Size()/2) &^ (MaxScratch - 1), nil
}

// A Scratch is memory of ours in a traced process, in which its threads can run Batches. A
// process that is forked from it has the same: copy the value.
type Scratch struct{ Addr, Size uint64 }

// Install maps a Scratch into the thread's process, whose mappings are given. Nothing else in that process may
// run until it has been removed. Ranges in avoid are left free as well.
func Install(t *Thread, maps []Mapping, avoid ...Range) (*Scratch, error) {
	used := slices.Clone(avoid)
	for _, m := range maps {
		used = append(used, m.Range)
	}
	addr, err := FindRoom(used)
	if err != nil {
		return nil, err
	}
	ip, err := findSyscall(t, maps)
	if err != nil {
		return nil, err
	}
	s := &Scratch{Addr: addr}
	if err := s.grow(t, ip, firstScratch); err != nil {
		return nil, err
	}
	if err := WriteMemory(t.TID, addr, trampoline[:]); err != nil {
		_, _ = t.Syscall(ip, unix.SYS_MUNMAP, s.Addr, s.Size)
		return nil, err
	}
	return s, nil
}

// findSyscall returns the address of a syscall instruction in the thread's process.
func findSyscall(t *Thread, maps []Mapping) (uint64, error) {
	text := make([]byte, 2*PageSize)
	if ip := t.Regs.Rip - 2; int64(t.Regs.Orig_rax) >= 0 && ReadMemory(t.TID, ip, text[:2]) == nil && bytes.HasPrefix(text, syscallOpcode) {
		return ip, nil
	}
	for _, m := range slices.Backward(maps) { // the vdso and the loader are near the top
		for at := m.Start; m.Prot&unix.PROT_EXEC != 0 && at < min(m.End, m.Start+4<<20); at += uint64(len(text)) {
			part := text[:min(uint64(len(text)), m.End-at)]
			if ReadMemory(t.TID, at, part) != nil {
				break
			}
			if i := bytes.Index(part, syscallOpcode); i >= 0 {
				return at + uint64(i), nil
			}
		}
	}
	return 0, fmt.Errorf("thread %d has no syscall instruction", t.TID)
}

func (s *Scratch) grow(t *Thread, ip, size uint64) error {
	const prot = unix.PROT_READ | unix.PROT_WRITE | unix.PROT_EXEC
	const flags = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_FIXED_NOREPLACE | unix.MAP_NORESERVE
	if size > MaxScratch {
		return fmt.Errorf("a batch of %d bytes is too large", size)
	}
	if _, err := t.Syscall(ip, unix.SYS_MMAP, s.Addr+s.Size, size-s.Size, prot, flags, ^uint64(0), 0); err != nil {
		return fmt.Errorf("mapping scratch memory: %w", err)
	}
	s.Size = size
	return nil
}

// SyscallAddr returns the address of a syscall instruction, for Thread.Syscall.
func (s *Scratch) SyscallAddr() uint64 { return s.Addr + firstSyscall }

// Remove unmaps the Scratch.
func (s *Scratch) Remove(t *Thread) error {
	_, err := t.Syscall(s.SyscallAddr(), unix.SYS_MUNMAP, s.Addr, s.Size)
	return err
}

// Run runs a Batch in a thread of the process. A call that fails is reported as a *CallError.
func (s *Scratch) Run(t *Thread, b *Batch) error {
	_, err := RunAll([]Job{{t, s, b}})
	return err
}

// A Job is a Batch for a thread. The threads of one process must have the same *Scratch.
type Job struct {
	Thread  *Thread
	Scratch *Scratch
	Batch   *Batch
}

// RunAll runs jobs side by side, each in another thread, and none may wait for another. An error comes with the index of its job.
func RunAll(jobs []Job) (failed int, err error) {
	tables, ends := make([]uint64, len(jobs)), map[*Scratch]uint64{}
	for i, job := range jobs {
		s, b := job.Scratch, job.Batch
		if b.err != nil {
			return i, b.err
		}
		if b.Empty() {
			continue
		}
		b.record(opEnd)
		at := max(ends[s], codeSize)
		tables[i], ends[s] = s.Addr+at, at+uint64(len(b.table)+len(b.data))
		if ends[s] > s.Size {
			if err := s.grow(job.Thread, s.SyscallAddr(), (ends[s]+firstScratch)&^(PageSize-1)); err != nil {
				return i, err
			}
		}
	}
	started := 0
	for ; started < len(jobs); started++ {
		if tables[started] == 0 {
			continue
		}
		if err = jobs[started].start(tables[started]); err != nil {
			failed = started
			break
		}
	}
	for i, job := range jobs[:started] {
		if tables[i] == 0 {
			continue
		}
		why := job.Scratch.finish(job.Thread, job.Batch, tables[i])
		if why != nil && job.Thread.rebuilding() { // it may have cloned a thread that we trace, and never heard of
			job.Thread.tracer.lost = true
		}
		if why != nil && err == nil {
			failed, err = i, why
		}
	}
	return failed, err
}

// start puts the Batch at an address, and sets the thread going.
func (j Job) start(table uint64) error {
	t, b := j.Thread, j.Batch
	image := slices.Concat(b.table, b.data)
	offset := func(p place) int {
		if p.inData {
			return len(b.table) + p.offset
		}
		return p.offset
	}
	for _, l := range b.links {
		le.PutUint64(image[offset(l.at):], table+uint64(offset(l.to)))
	}
	if err := WriteMemory(t.TID, table, image); err != nil {
		return err
	}
	if err := t.enter(j.Scratch.Addr, t.rebuilding(), func(r *unix.PtraceRegs) { r.Rbx, r.R12 = table, uint64(t.doorbell) }); err != nil {
		return err
	}
	return t.resume(unix.PTRACE_CONT)
}

// finish waits for the doorbell, and reads the results back.
func (s *Scratch) finish(t *Thread, b *Batch, table uint64) error {
	var regs unix.PtraceRegs
	var record uint64
	for absorbed := 0; ; {
		status, _, err := t.wait(0)
		if err == nil {
			err = getRegs(t.TID, &regs)
		}
		if err != nil {
			return err
		}
		if event(status) == 0 && status.StopSignal() == t.doorbell && regs.Rip == s.Addr+doorbellRung {
			break
		}
		if regs.Rbx != record {
			record, absorbed = regs.Rbx, 0
		}
		if e := event(status); e == unix.PTRACE_EVENT_FORK || e == unix.PTRACE_EVENT_CLONE {
			err = t.adopt(b.callAt(regs.Rbx - table))
		} else {
			err = t.absorb(status, &absorbed)
		}
		if err == nil {
			err = t.resume(unix.PTRACE_CONT)
		}
		if err != nil {
			return err
		}
	}
	image := make([]byte, len(b.table)+b.outEnd)
	if err := ReadMemory(t.TID, table, image); err != nil {
		return err
	}
	copy(b.data, image[copy(b.table, image):])
	if call := b.callAt(regs.Rbx - table); call != nil {
		return call.Err()
	}
	return b.checkCounts()
}

func (b *Batch) callAt(offset uint64) *Call {
	i, ok := slices.BinarySearchFunc(b.calls, offset, func(c *Call, offset uint64) int { return cmp.Compare(uint64(c.offset), offset) })
	if !ok {
		return nil
	}
	return b.calls[i]
}

// adopt takes charge of the child that the thread has just cloned.
func (t *Thread) adopt(call *Call) error {
	tid, err := unix.PtraceGetEventMsg(t.TID)
	if err != nil {
		return fmt.Errorf("child of thread %d: %w", t.TID, err)
	}
	child := t.tracer.track(int(tid))
	child.options = t.options
	status, _, err := child.wait(0)
	if err != nil {
		return err
	}
	if call != nil {
		call.child = child
	}
	return child.settle(status)
}
