package stubs

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Overlayfs copies an inherited file or directory up at its first change. A signal fails that with EINTR, and a wait for
// another thread's copy even under SA_RESTART. Nothing else makes these calls give that error, and they have then done
// nothing. So they are made again, with every signal blocked. An open of a FIFO or a device keeps its EINTR.
var (
	opens   = []uint32{unix.SYS_OPEN, unix.SYS_CREAT, unix.SYS_OPENAT, unix.SYS_OPENAT2}
	changes = []uint32{
		unix.SYS_MKDIR, unix.SYS_MKDIRAT, unix.SYS_RMDIR, unix.SYS_UNLINK, unix.SYS_UNLINKAT, unix.SYS_MKNOD, unix.SYS_MKNODAT,
		unix.SYS_RENAME, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_LINK, unix.SYS_LINKAT, unix.SYS_SYMLINK, unix.SYS_SYMLINKAT,
		unix.SYS_CHMOD, unix.SYS_FCHMOD, unix.SYS_FCHMODAT, unix.SYS_FCHMODAT2,
		unix.SYS_CHOWN, unix.SYS_FCHOWN, unix.SYS_LCHOWN, unix.SYS_FCHOWNAT, unix.SYS_TRUNCATE, unix.SYS_BIND,
		unix.SYS_UTIME, unix.SYS_UTIMES, unix.SYS_FUTIMESAT, unix.SYS_UTIMENSAT,
		unix.SYS_SETXATTR, unix.SYS_LSETXATTR, unix.SYS_FSETXATTR, unix.SYS_REMOVEXATTR, unix.SYS_LREMOVEXATTR, unix.SYS_FREMOVEXATTR,
		unix.SYS_ARCH_PRCTL, // which the host hears of, to give a program its stubs
	}
)

func mayBlock(number uint32) bool { return slices.Contains(opens, number) || number == unix.SYS_WAIT4 }

// isForSecond leaves out waitid, to which C libraries pass no struct rusage.
func isForSecond(number uint32) bool {
	return mayBlock(number) || slices.Contains(changes, number) || number == unix.SYS_EPOLL_CTL
}

// sharedRoutines follow the header of each page of the second edition. Their addresses are offsets in it.
type sharedRoutines struct {
	code []byte
	// dispatch takes the registers of a system call. It makes one that needs a stub and leaves 0 in ecx, or else -1.
	dispatch uint64
	// sequel takes the registers that a call has left, and its number in rcx.
	sequel   uint64
	repeated []extent
}

var routines = func() (r sharedRoutines) {
	a := &assembler{address: uint64(Second.headerSize()), edition: Second}
	r.sequel = a.here()
	a.sequelRoutine()
	r.dispatch = a.here()
	r.repeated = a.dispatchRoutine(r.sequel)
	r.code = a.code
	return r
}()

const (
	ret        = 0xc3
	farIfAbove = 0x87
)

// callRoutine steps over the red zone, and keeps the program's flags.
func (a *assembler) callRoutine(address uint64) {
	a.emit(0x48, 0x8d, 0x64, 0x24, 0x80) // lea rsp, [rsp-128]
	if a.page.showsConstants() {         // see textRoutines
		a.emitRelative(address, callOpcode)
		return
	}
	a.callKeepingFlags(address)
	a.emit(0x48, 0x8d, 0xa4, 0x24, 0x80, 0, 0, 0) // lea rsp, [rsp+128]
}

func (a *assembler) dispatchRoutine(sequel uint64) (repeated []extent) {
	made := []byte{0x31, 0xc9, ret} // xor ecx, ecx
	for _, call := range translated {
		next := a.unlessNumber(call.number)
		if call.answer == ticksInRDI {
			repeated = append(repeated, a.callForTicks(call))
		} else {
			repeated = append(repeated, a.callTranslated(call, 0)...)
		}
		a.emit(made...)
		next()
	}
	// These are left to block where they are, unless their arguments call for a sequel.
	var others []func()
	const writes = unix.O_ACCMODE | unix.O_CREAT | unix.O_TRUNC
	for _, call := range []struct {
		number uint32
		test   []byte
	}{
		{unix.SYS_OPEN, le.AppendUint32([]byte{0xf7, 0xc6}, writes)},   // test esi, writes
		{unix.SYS_OPENAT, le.AppendUint32([]byte{0xf7, 0xc2}, writes)}, // test edx, writes
		{unix.SYS_WAIT4, []byte{0x4d, 0x85, 0xd2}},                     // test r10, r10
		{unix.SYS_WAITID, []byte{0x4d, 0x85, 0xc0}},                    // test r8, r8
	} {
		next := a.unlessNumber(call.number)
		a.emit(call.test...)
		others = append(others, a.skipFar(0x0f, farIfEqual))
		next()
	}
	a.emit(0x89, 0xc1) // mov ecx, eax
	others = append(others, a.unlessAmong(slices.Concat(opens, changes, []uint32{unix.SYS_WAIT4, unix.SYS_WAITID})))
	a.emit(0x51) // push rcx
	a.emit(syscallOpcode...)
	a.emit(0x59) // pop rcx
	a.emitRelative(sequel, callOpcode)
	a.emit(made...)
	for _, land := range others {
		land()
	}
	a.touchFutex()
	a.emit(0x83, 0xc9, 0xff, ret) // or ecx, -1
	return repeated
}

// unlessAmong emits a jump that is taken unless rcx is one of the numbers.
func (a *assembler) unlessAmong(numbers []uint32) (land func()) {
	const farIfNotBelow = 0x83
	set := make([]byte, (slices.Max(numbers)/32+1)*4)
	for _, number := range numbers {
		set[number/8] |= 1 << (number % 8)
	}
	over := a.skip(shortJump)
	at := a.here()
	a.emit(set...)
	over()
	a.emit(le.AppendUint32([]byte{0x48, 0x81, 0xf9}, slices.Max(numbers))...) // cmp rcx, the highest
	high := a.skipFar(0x0f, farIfAbove)
	a.emitRelative(at, 0x0f, 0xa3, 0x0d) // bt [set], ecx
	absent := a.skipFar(0x0f, farIfNotBelow)
	return func() {
		high()
		absent()
	}
}

func (a *assembler) sequelRoutine() {
	a.emit(0x48, 0x83, 0xf8, 0xfc) // cmp rax, -EINTR
	uninterrupted := a.skipFar(0x0f, farIfNotEqual)
	other := a.unlessAmong(slices.Concat(opens, changes))
	a.callAgain()
	other()
	a.emit(ret)
	uninterrupted()
	a.addToWait()
	a.emit(ret)
}

// callAgain has this frame: a struct stat, or else a set of signals and the old mask; then the call's number, r10, rdx, rsi and rdi.
func (a *assembler) callAgain() {
	const statSize, modeAt, numberAt = 144, 24, 144
	a.emit(0x57, 0x56, 0x52, 0x41, 0x52, 0x51)                     // push rdi; push rsi; push rdx; push r10; push rcx
	a.emit(le.AppendUint32([]byte{0x48, 0x81, 0xec}, statSize)...) // sub rsp, statSize
	notOpen := a.unlessAmong(opens)
	a.emit(le.AppendUint32([]byte{0x81, 0xf9}, unix.SYS_OPENAT)...) // cmp ecx, SYS_openat
	hasDirectory := a.skip(shortIfNotBelow)
	a.emit(0x48, 0x89, 0xfe, 0x6a, 0x9c, 0x5f) // mov rsi, rdi; push AT_FDCWD; pop rdi
	hasDirectory()
	a.emit(0x48, 0x89, 0xe2, 0x45, 0x31, 0xd2) // mov rdx, rsp; xor r10d, r10d
	a.loadNumber(unix.SYS_NEWFSTATAT)
	a.emit(syscallOpcode...)
	a.emit(0x48, 0x85, 0xc0) // test rax, rax
	missing := a.skip(shortIfNotEqual)
	a.emit(0x6a, 0xfc, 0x58)                 // push -EINTR; pop rax
	a.emit(0xf6, 0x44, 0x24, modeAt+1, 0x30) // test the bits that only a FIFO or a device has
	special := a.skipFar(0x0f, farIfNotEqual)
	missing()
	notOpen()
	setMask := func(setAt byte) {
		a.emit(0xbf, unix.SIG_SETMASK, 0, 0, 0) // mov edi, SIG_SETMASK
		a.emit(0x48, 0x8d, 0x74, 0x24, setAt)   // lea rsi, [rsp+setAt]
		a.emit(0x48, 0x8d, 0x54, 0x24, setAt+8) // lea rdx, [rsp+setAt+8]
		a.emit(0x41, 0xba, 8, 0, 0, 0)          // mov r10d, 8
		a.loadNumber(unix.SYS_RT_SIGPROCMASK)
		a.emit(syscallOpcode...)
	}
	a.emit(0x48, 0x83, 0x0c, 0x24, 0xff) // or qword [rsp], -1
	setMask(0)
	again := a.here() // a stop still interrupts it
	for i, load := range [][]byte{{0x48, 0x8b, 0x84}, {0x4c, 0x8b, 0x94}, {0x48, 0x8b, 0x94}, {0x48, 0x8b, 0xb4}, {0x48, 0x8b, 0xbc}} {
		a.emit(le.AppendUint32(append(load, 0x24), uint32(numberAt+8*i))...) // mov rax, r10, rdx, rsi and rdi, from the frame
	}
	a.emit(syscallOpcode...)
	a.emit(0x48, 0x83, 0xf8, 0xfc) // cmp rax, -EINTR
	a.emit(shortIfEqual, byte(again-a.here()-2))
	a.emit(0x48, 0x89, 0x04, 0x24) // mov [rsp], rax
	setMask(8)
	a.emit(0x48, 0x8b, 0x04, 0x24) // mov rax, [rsp]
	special()
	a.emit(le.AppendUint32([]byte{0x48, 0x81, 0xc4}, statSize+8)...) // add rsp, statSize+8
	a.emit(0x41, 0x5a, 0x5a, 0x5e, 0x5f)                             // pop r10; pop rdx; pop rsi; pop rdi
}

// addToWait adds the earlier times of the child that a wait4 or a waitid has reported, and of those that it has waited for.
func (a *assembler) addToWait() {
	const pidInSiginfo = 16
	a.emit(0x48, 0x83, 0xf9, unix.SYS_WAIT4) // cmp rcx, SYS_wait4
	notWait4 := a.skip(shortIfNotEqual)
	a.emit(0x89, 0xc1, 0x4d, 0x89, 0xd3) // mov ecx, eax; mov r11, r10
	known := a.skip(shortJump)
	notWait4()
	a.emit(le.AppendUint32([]byte{0x48, 0x81, 0xf9}, unix.SYS_WAITID)...) // cmp rcx, SYS_waitid
	ends := []func(){a.skipFar(0x0f, farIfNotEqual)}
	a.emit(0x48, 0x85, 0xc0) // test rax, rax
	ends = append(ends, a.skipFar(0x0f, farIfNotEqual))
	a.emit(0x48, 0x85, 0xd2) // test rdx, rdx
	ends = append(ends, a.skipFar(0x0f, farIfEqual))
	a.emit(0x8b, 0x4a, pidInSiginfo, 0x4d, 0x89, 0xc3) // mov ecx, [rdx+pid]; mov r11, r8
	known()
	const farIfNotMore = 0x8e
	a.emit(0x85, 0xc9) // test ecx, ecx
	ends = append(ends, a.skipFar(0x0f, farIfNotMore))
	a.emit(0x4d, 0x85, 0xdb) // test r11, r11
	ends = append(ends, a.skipFar(0x0f, farIfEqual))
	a.emit(0x50, 0x57, 0x56, 0x52, 0x53) // push rax; push rdi; push rsi; push rdx; push rbx
	a.emit(0x4c, 0x89, 0xde, 0x89, 0xca) // mov rsi, r11; mov edx, ecx
	a.forDescendants(func() (skips []func()) {
		a.emit(0x39, 0x53, 4) // cmp [rbx+child], edx
		skips = append(skips, a.skipFar(0x0f, farIfNotEqual))
		a.emit(0x39, 0x13) // cmp [rbx], edx
		itself := a.skip(shortIfEqual)
		defer itself()
		return append(skips, a.unlessGone(0))
	})
	a.emit(0x5b, 0x5a, 0x5e, 0x5f, 0x58) // pop rbx; pop rdx; pop rsi; pop rdi; pop rax
	for _, land := range ends {
		land()
	}
}

// forDescendants adds the times of the header's descendants to the two timevals at rsi, if the header is this process's.
// choose emits the jumps that skip the one at rbx. It changes rax, rbx and rdi.
func (a *assembler) forDescendants(choose func() (skips []func())) {
	a.emitRelative(descendantsAt, 0x48, 0x8d, 0x1d) // lea rbx, [descendants]
	loop := a.here()
	a.emit(0x83, 0x3b, 0) // cmp dword [rbx], 0
	last := a.skipFar(0x0f, farIfEqual)
	skips := choose()
	a.loadNumber(unix.SYS_GETPID)
	a.emit(syscallOpcode...)
	a.emitRelative(usedAt+pidAt, 0x3b, 0x05) // cmp eax, [pid]
	inherited := a.skipFar(0x0f, farIfNotEqual)
	a.emit(0x4c, 0x8d, 0x5b, 8) // lea r11, [rbx+8]
	a.addTime(0, 1e6)
	a.addTime(timeSize, 1e6)
	for _, land := range skips {
		land()
	}
	a.emit(0x48, 0x83, 0xc3, descendantSize) // add rbx, descendantSize
	a.emitRelative(loop, jumpOpcode)
	last()
	inherited()
}

// unlessGone emits a jump that is taken if there is a process with the pid at that offset from rbx.
func (a *assembler) unlessGone(pidAt byte) (land func()) {
	a.emit(0x8b, 0x7b, pidAt) // mov edi, [rbx+pidAt]
	a.loadNumber(unix.SYS_GETPGID)
	a.emit(syscallOpcode...)
	a.emit(0x85, 0xc0) // test eax, eax
	return a.skipFar(0x0f, farIfPositive)
}

// callForTicks emits a times that counts descendants as getrusage does, and returns the stretch that is repeated.
// Its frame is two timevals and the result, and then rdi, rsi, rdx and rbx.
func (a *assembler) callForTicks(call translatedCall) extent {
	const resultAt, bufferAt, childrenAt = 2 * timeSize, 2*timeSize + 8, 16
	a.emit(0x53, 0x52, 0x56, 0x57)     // push rbx; push rdx; push rsi; push rdi
	a.emit(0x48, 0x83, 0xec, bufferAt) // sub rsp, bufferAt
	again := a.here()
	loadBuffer := []byte{0x48, 0x8b, 0x7c, 0x24, bufferAt} // mov rdi, [rsp+bufferAt]
	a.emit(loadBuffer...)
	a.callForCPU(call, usedAt)
	a.emit(0x48, 0x89, 0x44, 0x24, resultAt) // mov [rsp+resultAt], rax
	a.emit(0x48, 0x85, 0xc0)                 // test rax, rax
	failed := a.skipFar(0x0f, farIfNegative)
	a.emit(0x48, 0x85, 0xff) // test rdi, rdi
	nowhere := a.skipFar(0x0f, farIfEqual)
	a.emit(0x48, 0x89, 0xe6) // mov rsi, rsp
	for at := byte(0); at < resultAt; at += 8 {
		a.emit(0x48, 0x83, 0x66, at, 0) // and qword [rsi+at], 0
	}
	a.forDescendants(func() []func() { return []func(){a.unlessGone(0), a.unlessGone(4)} })
	a.emit(loadBuffer...)
	a.emit(le.AppendUint32([]byte{0xbb}, uint32(tick/time.Microsecond))...) // mov ebx, the microseconds of a tick
	for i := range byte(2) {
		a.emit(0x48, 0x8b, 0x46, i*timeSize+8)                       // mov rax, [rsi+microseconds]
		a.emit(0x31, 0xd2, 0x48, 0xf7, 0xf3)                         // xor edx, edx; div rbx
		a.emit(0x48, 0x6b, 0x4e, i*timeSize, byte(time.Second/tick)) // imul rcx, [rsi+seconds], the ticks of a second
		a.emit(0x48, 0x01, 0xc8)                                     // add rax, rcx
		a.emit(0x48, 0x01, 0x47, childrenAt+8*i)                     // add [rdi+children], rax
	}
	failed()
	nowhere()
	repeated := extent{again, a.here()}
	a.emit(0x48, 0x8b, 0x44, 0x24, resultAt) // mov rax, [rsp+resultAt]
	a.emit(0x48, 0x83, 0xc4, bufferAt)       // add rsp, bufferAt
	a.emit(0x5f, 0x5e, 0x5a, 0x5b)           // pop rdi; pop rsi; pop rdx; pop rbx
	return repeated
}
