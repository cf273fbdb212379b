package stubs

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel cannot set a process's CPU times, so stubs add what it had used before it was restored. A child that
// inherits them has another pid, and gets the kernel's answers.

// Used is the CPU time of a process from before its last restore. The zero value belongs to no process.
type Used struct {
	PID int32
	// Times are the user and system time of the process, and then those of the children that it has waited for.
	Times [4]time.Duration
	// Threads has each thread's own, by its id.
	Threads map[int32]time.Duration
	// Descendants are the busiest of those that it had yet to wait for, up to MaxDescendants.
	Descendants []Descendant
}

// A Descendant's times count among those of a process's children once it is gone, and so is the child that leads to it.
type Descendant struct {
	PID, Child int32
	// Times are its user and system time, with those of the children that it has waited for.
	Times [2]time.Duration
}

// A descendant is encoded as its two pids and two timevals. A pid of zero ends the list.
const (
	MaxDescendants = 64
	descendantSize = 8 + 2*timeSize
)

func (u Used) encodeDescendants(edition Edition) (b []byte) {
	for _, d := range u.Descendants[:min(len(u.Descendants), edition.descendants())] {
		b = le.AppendUint32(le.AppendUint32(b, uint32(d.PID)), uint32(d.Child))
		b = appendTime(appendTime(b, d.Times[0], time.Microsecond), d.Times[1], time.Microsecond)
	}
	return append(b, make([]byte, edition.headerSize()-descendantsAt-len(b))...)
}

func appendTime(b []byte, d, unit time.Duration) []byte {
	return le.AppendUint64(le.AppendUint64(b, uint64(d/time.Second)), uint64(d%time.Second/unit))
}

// Own returns the process's time, without its children's.
func (u Used) Own() time.Duration { return u.Times[0] + u.Times[1] }

// Where the parts of a Used lie in its encoding.
const (
	pidAt      = 0
	timevalsAt = 8  // as getrusage has them
	ticksAt    = 72 // as times does
	timespecAt = 104
	usedSize   = 120

	timeSize = 16
)

const tick = 10 * time.Millisecond

func (u Used) encode() []byte {
	b := le.AppendUint64(nil, uint64(u.PID))
	for _, d := range u.Times {
		b = appendTime(b, d, time.Microsecond)
	}
	for _, d := range u.Times {
		b = le.AppendUint64(b, uint64(d/tick))
	}
	return appendTime(b, u.Own(), time.Nanosecond)
}

// callForCPU emits a call whose answer has the Used at an address added to it:
//
//	if getpid() == used.pid: make the call; if it succeeded, add
//	else:                    make the call
//
// It returns a stretch, which may be empty, in which a thread must go back to that stretch's start to make the call again.
func (a *assembler) callForCPU(call translatedCall, used uint64) (inner extent) {
	again := a.here()
	a.loadNumber(unix.SYS_GETPID)
	a.emit(syscallOpcode...)
	a.emitRelative(used+pidAt, 0x3b, 0x05) // cmp eax, [pid]
	a.loadNumber(call.number)
	own := a.skip(shortIfEqual)
	a.emit(syscallOpcode...)
	inherited := a.skipFar(jumpOpcode)
	own()
	a.emit(syscallOpcode...)
	a.emit(0x48, 0x85, 0xc0) // test rax, rax
	failed := a.skipFar(0x0f, farIfNegative)
	switch call.answer {
	case usageInRSI:
		a.pointR11(used + timevalsAt)
		a.emit(0x85, 0xff) // test edi, edi
		self := a.skipFar(0x0f, farIfEqual)
		a.emit(0x83, 0xff, 0xff) // cmp edi, RUSAGE_CHILDREN
		thread := a.skipFar(0x0f, farIfNotEqual)
		inner = a.addDescendants(used+usedSize, again)
		a.pointR11(used + timevalsAt + 2*timeSize)
		self()
		a.addTime(0, 1e6)
		a.addTime(timeSize, 1e6)
		thread()
	case ticksInRDI:
		a.emit(0x48, 0x85, 0xff) // test rdi, rdi
		nowhere := a.skip(shortIfEqual)
		a.pointR11(used + ticksAt)
		for at := byte(0); at < 32; at += 8 {
			a.emit(0x49, 0x8b, 0x4b, at) // mov rcx, [r11+at]
			a.emit(0x48, 0x01, 0x4f, at) // add [rdi+at], rcx
		}
		nowhere()
	default:
		a.pointR11(used + timespecAt)
		a.addTime(0, 1e9)
	}
	inherited()
	failed()
	return inner
}

// addDescendants adds those of a list that are gone to the answer of getrusage(RUSAGE_CHILDREN). Only rdi is free across
// a call, as it is known to hold -1. Its high half has the place in the list, and its low half the pid to ask about.
func (a *assembler) addDescendants(list, again uint64) extent {
	restoreRDI := []byte{0x48, 0x83, 0xcf, 0xff} // or rdi, -1
	enter := a.skip(shortJump)
	start := a.here()
	a.emit(restoreRDI...)
	a.emitRelative(again, jumpOpcode)
	enter()
	a.emit(0x31, 0xff) // xor edi, edi
	loop := a.here()
	var ends, nexts []func()
	for _, pid := range []byte{0, 4} {
		a.emit(0x48, 0xc1, 0xef, 32) // shr rdi, 32
		a.pointR11(list)
		a.emit(0x41, 0x8b, 0x4c, 0x3b, pid) // mov ecx, [r11+rdi+pid]
		a.emit(0x85, 0xc9)                  // test ecx, ecx
		ends = append(ends, a.skipFar(0x0f, farIfEqual))
		a.emit(0x48, 0xc1, 0xe7, 32, 0x48, 0x09, 0xcf) // shl rdi, 32; or rdi, rcx
		a.loadNumber(unix.SYS_GETPGID)
		a.emit(syscallOpcode...)
		a.emit(0x85, 0xc0) // test eax, eax
		nexts = append(nexts, a.skipFar(0x0f, farIfPositive))
	}
	a.emit(0x48, 0x89, 0xf9, 0x48, 0xc1, 0xe9, 32) // mov rcx, rdi; shr rcx, 32
	a.pointR11(list + 8)
	a.emit(0x49, 0x01, 0xcb) // add r11, rcx
	a.addTime(0, 1e6)
	a.addTime(timeSize, 1e6)
	for _, land := range nexts {
		land()
	}
	a.emit(le.AppendUint64([]byte{0x48, 0xb9}, descendantSize<<32)...) // mov rcx, descendantSize<<32
	a.emit(0x48, 0x01, 0xcf)                                           // add rdi, rcx
	a.emitRelative(loop, jumpOpcode)
	for _, land := range ends {
		land()
	}
	a.emit(restoreRDI...)
	a.emit(0x31, 0xc0) // xor eax, eax
	return extent{start, a.here()}
}

func (a *assembler) pointR11(address uint64) { a.emitRelative(address, 0x4c, 0x8d, 0x1d) } // lea r11, [address]

// addTime adds the seconds and their fraction at r11+at to those at rsi+at.
func (a *assembler) addTime(at byte, perSecond uint32) {
	a.emit(0x49, 0x8b, 0x4b, at)   // mov rcx, [r11+at]
	a.emit(0x48, 0x01, 0x4e, at)   // add [rsi+at], rcx
	a.emit(0x49, 0x8b, 0x4b, at+8) // mov rcx, [r11+at+8]
	a.addFraction(at, perSecond)
}

// addFraction adds rcx to the fraction of the time at rsi+at.
func (a *assembler) addFraction(at byte, perSecond uint32) {
	a.emit(0x48, 0x03, 0x4e, at+8)                                  // add rcx, [rsi+at+8]
	a.emit(le.AppendUint32([]byte{0x48, 0x81, 0xf9}, perSecond)...) // cmp rcx, perSecond
	noCarry := a.skip(shortIfBelow)
	a.emit(le.AppendUint32([]byte{0x48, 0x81, 0xe9}, perSecond)...) // sub rcx, perSecond
	a.emit(0x48, 0xff, 0x46, at)                                    // inc qword [rsi+at]
	noCarry()
	a.emit(0x48, 0x89, 0x4e, at+8) // mov [rsi+at+8], rcx
}

// A ClockSite is the system call with which a vDSO reads the clocks that it cannot work out itself. Programs read
// their CPU clocks through it. Every restore gives a process a new vDSO, and so redirects it again, to a stub in
// the padding at the vDSO's end. Only one instruction is replaced, so no thread can be in the middle of the jump.
type ClockSite struct {
	// These are offsets in the vDSO: of the instruction that loads the call's number, and of the stub's data.
	load, used uint64
	end        uint64
	// clocks is how many entries the stub's table has room for.
	clocks int
}

// FindClockSite returns nil if a vDSO does not make the call in the usual way, or has no room for a stub.
func FindClockSite(vdso []byte) *ClockSite {
	call := append(le.AppendUint32([]byte{loadOpcode}, unix.SYS_CLOCK_GETTIME), syscallOpcode...)
	var header elf.Header64
	if _, err := binary.Decode(vdso, le, &header); err != nil || bytes.Count(vdso, call) != 1 {
		return nil
	}
	// The section headers come last.
	site := &ClockSite{load: uint64(bytes.Index(vdso, call)), used: header.Shoff + uint64(header.Shnum)*uint64(header.Shentsize)}
	site.clocks = 1
	if spare := len(vdso) - int(site.used) - len(site.stub(Used{})); spare >= 0 {
		site.clocks += spare / clockEntrySize
	} else {
		site.clocks = 0
	}
	site.end = site.used + uint64(len(site.stub(Used{})))
	if site.end > uint64(len(vdso)) || len(bytes.TrimRight(vdso, "\x00")) > int(site.used) {
		return nil
	}
	return site
}

// stub returns the data and then the code. Both refer to the vDSO only by distance.
func (s *ClockSite) stub(used Used) []byte {
	a := &assembler{address: s.used, code: used.encode()}
	done := s.load + jumpLength + syscallLength
	a.emit(0x83, 0xff, unix.CLOCK_PROCESS_CPUTIME_ID) // cmp edi, CLOCK_PROCESS_CPUTIME_ID
	other := a.skipFar(0x0f, farIfNotEqual)
	a.callForCPU(translatedCall{unix.SYS_CLOCK_GETTIME, timespecInRSI}, s.used)
	a.emitRelative(done, jumpOpcode)
	other()
	a.loadNumber(unix.SYS_CLOCK_GETTIME)
	if s.clocks == 0 {
		a.emitRelative(s.load+jumpLength, jumpOpcode)
		return a.code
	}
	a.emit(0x83, 0xff, unix.CLOCK_THREAD_CPUTIME_ID) // cmp edi, CLOCK_THREAD_CPUTIME_ID
	own := a.skip(shortIfEqual)
	a.emit(0x85, 0xff) // test edi, edi
	a.emitRelative(s.load+jumpLength, 0x0f, farIfPositive)
	own()
	a.callForClock(done)
	return append(a.code, used.clockTable(s.clocks)...)
}

// The id of a CPU clock is the complement of a process's or a thread's id, times eight, plus one of these.
const processClock, threadClock = 2, 6

// An entry of the table is a clock's id, seconds and nanoseconds. An id of zero ends it.
const clockEntrySize = 12

// clockTable has room for that many. The threads that have used least are left out.
func (u Used) clockTable(room int) (table []byte) {
	add := func(id, kind int32, d time.Duration) {
		for _, word := range []uint32{uint32(^id<<3 | kind), uint32(d / time.Second), uint32(d % time.Second)} {
			table = le.AppendUint32(table, word)
		}
	}
	add(u.PID, processClock, u.Own())
	busiest := func(a, b int32) int { return cmp.Or(cmp.Compare(u.Threads[b], u.Threads[a]), cmp.Compare(a, b)) }
	for _, tid := range slices.SortedFunc(maps.Keys(u.Threads), busiest) {
		add(tid, threadClock, u.Threads[tid])
	}
	table = table[:min(len(table), room*clockEntrySize)]
	return append(table, make([]byte, room*clockEntrySize+4-len(table))...)
}

// callForClock emits a clock_gettime that adds the clock's entry, if it has one, in the table that follows the code.
func (a *assembler) callForClock(done uint64) {
	a.emit(syscallOpcode...)
	a.emit(0x85, 0xc0) // test eax, eax
	a.emitRelative(done, 0x0f, farIfNotEqual)
	a.emit(0x89, 0xf8) // mov eax, edi
	a.emit(0x85, 0xff) // test edi, edi
	named := a.skip(shortIfNegative)
	a.loadNumber(unix.SYS_GETTID)
	a.emit(syscallOpcode...)
	a.emit(0xf7, 0xd0, 0xc1, 0xe0, 3, 0x83, 0xc8, threadClock) // not eax; shl eax, 3; or eax, threadClock
	named()
	table := a.skipFar(0x4c, 0x8d, 0x1d) // lea r11, [table]
	loop := len(a.code)
	a.emit(0x41, 0x8b, 0x0b)                 // mov ecx, [r11]
	a.emit(0x49, 0x83, 0xc3, clockEntrySize) // add r11, clockEntrySize
	a.emit(0x85, 0xc9)                       // test ecx, ecx
	missing := a.skip(shortIfEqual)
	a.emit(0x39, 0xc1) // cmp ecx, eax
	a.emit(shortIfNotEqual, byte(loop-len(a.code)-2))
	a.emit(0x41, 0x8b, 0x4b, 0xf8) // mov ecx, [r11-8]
	a.emit(0x48, 0x01, 0x0e)       // add [rsi], rcx
	a.emit(0x41, 0x8b, 0x4b, 0xfc) // mov ecx, [r11-4]
	a.addFraction(0, 1e9)
	missing()
	a.emit(0x31, 0xc0) // xor eax, eax
	a.emitRelative(done, jumpOpcode)
	table()
}

// Redirect writes to the vDSO at an address, in a process that is stopped.
func (s *ClockSite) Redirect(write func(address uint64, p []byte) error, vdso uint64, used Used) error {
	if err := write(vdso+s.used, s.stub(used)); err != nil {
		return err
	}
	jump := &assembler{address: s.load}
	jump.emitRelative(s.used+usedSize, jumpOpcode)
	return write(vdso+s.load, jump.code)
}

// Move returns where a thread that is captured at an address must carry on, so that it reads the clock wholly before
// or wholly after a restore.
func (s *ClockSite) Move(vdso, address uint64) uint64 {
	if offset := address - vdso; offset == s.load+jumpLength || s.used <= offset && offset < s.end {
		return vdso + s.load
	}
	return address
}
