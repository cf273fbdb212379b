package stubs

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// The kernel writes its own numbers into mountinfo, maps, locks and fdinfo, and find, lsof and fuser compare those with
// what stat says. So when code that is shown constant numbers has opened one, its stub puts a translated copy in the
// descriptor's place. If there is nothing to translate, or anything fails, the descriptor stays as the kernel gave it.
// A process's own maps are left alone, as runtimes read them at every start. journal/bugs/fdinfo-numbers.md has the alternatives.

// textRoutines follow the others in a Template's pages, whose stubs call these in their place. They pass on most calls.
// Neither a capture nor a restore knows of them.
var textRoutines, announceAt = func() (r sharedRoutines, announce uint64) {
	a := &assembler{address: uint64(Second.headerSize() + len(routines.code))}
	large := a.here()
	a.largeCallRoutine()
	announce = a.here()
	a.announcingRoutine()
	r.sequel = a.here()
	a.emit(0x48, 0x83, 0xf8, 0xfc) // cmp rax, -EINTR
	uninterrupted := a.skip(shortIfNotEqual)
	a.returnIfLarge(large)
	uninterrupted()
	a.textSequel()
	r.dispatch = a.here()
	a.emit(0x89, 0xc1) // mov ecx, eax
	a.emitRelative(announce, callOpcode)
	a.returnIfLarge(large)
	a.textDispatch(r.sequel)
	// These keep the flags and step back over the red zone themselves, which makes each stub shorter.
	for _, entry := range []*uint64{&r.sequel, &r.dispatch, &announce} {
		inner := *entry
		*entry = a.here()
		a.callKeepingFlags(inner)
		a.emit(0xc2, 0x80, 0) // ret 128
	}
	r.code = a.code
	return r, announce
}()

func (p *Page) routines() *sharedRoutines {
	if p.showsConstants() {
		return &textRoutines
	}
	return &routines
}

// copySeals also tell a copy from a program's own memfd, which has no use for both seals against writing.
const copySeals = unix.F_SEAL_SEAL | unix.F_SEAL_SHRINK | unix.F_SEAL_GROW | unix.F_SEAL_WRITE | unix.F_SEAL_FUTURE_WRITE

// textDispatch also lets an epoll_ctl of a copy succeed. Programs watch mountinfo for changes, and can make none.
func (a *assembler) textDispatch(sequel uint64) {
	made := []byte{0x31, 0xc9, ret} // xor ecx, ecx
	a.statCopyAsOriginal()
	a.emitWith32(unix.SYS_OPENAT, 0x3d) // cmp eax, SYS_openat
	isOpenat := a.skip(shortIfEqual)
	a.emit(0x83, 0xf8, unix.SYS_OPEN) // cmp eax, SYS_open
	isOpen := a.skip(shortIfEqual)
	a.emitWith32(unix.SYS_EPOLL_CTL, 0x3d) // cmp eax, SYS_epoll_ctl
	a.emitRelative(routines.dispatch, 0x0f, farIfNotEqual)
	a.emit(syscallOpcode...)
	a.emit(0x83, 0xf8, 0xff) // cmp eax, -EPERM
	answered := a.skip(shortIfNotEqual)
	a.emit(0x57, 0x56, 0x89, 0xd7) // push rdi; push rsi; mov edi, edx
	a.set(rsi, unix.F_GET_SEALS)
	a.call(unix.SYS_FCNTL)
	a.emit(0x83, 0xe0, 0xff^unix.F_SEAL_EXEC, 0x83, 0xe8, copySeals) // and eax, ~F_SEAL_EXEC; sub eax, copySeals
	a.emit(0xf7, 0xd8, 0x48, 0x19, 0xc0, 0x5e, 0x5f)                 // neg eax; sbb rax, rax; pop rsi; pop rdi
	answered()
	a.emit(made...)
	isOpenat()
	isOpen()
	a.emit(0x89, 0xc1, 0x51) // mov ecx, eax; push rcx
	a.emit(syscallOpcode...)
	a.emit(0x59) // pop rcx
	a.emitRelative(sequel, callOpcode)
	a.emit(made...)
}

func (a *assembler) textSequel() {
	a.emit(0x48, 0x85, 0xc0) // test rax, rax
	a.emitRelative(routines.sequel, 0x0f, farIfNegative)
	a.emit(0x49, 0x89, 0xf3)                        // mov r11, rsi
	a.emitWith32(unix.SYS_OPENAT, 0x48, 0x81, 0xf9) // cmp rcx, SYS_openat
	hasPath := a.skip(shortIfEqual)
	a.emit(0x49, 0x89, 0xfb, 0x48, 0x83, 0xf9, unix.SYS_OPEN) // mov r11, rdi; cmp rcx, SYS_open
	a.emitRelative(routines.sequel, 0x0f, farIfNotEqual)
	hasPath()
	a.emit(0x56, 0x52, 0x50) // push rsi; push rdx; push rax
	other := a.unlessPathEndsIn("ntinfo", "//maps", "/locks", "dinfo/")
	a.replaceText()
	other()
	a.emit(0x58, 0x5a, 0x5e, ret) // pop rax; pop rdx; pop rsi
}

// The routine maps memory for the limit on a file's size, what one read returns, and its translation.
const (
	readAt, readSize = 64, 64 << 10
	toTranslation    = readSize + 64
	textMemory       = 6 * readSize
)

func (a *assembler) emitWith32(value uint32, opcode ...byte) {
	a.emit(le.AppendUint32(opcode, value)...)
}

// back emits a short jump to an earlier address.
func (a *assembler) back(opcode byte, target uint64) { a.emit(opcode, byte(target-a.here()-2)) }

const rcx, rdx, rsi, rdi register = 1, 2, 6, 7

// set is as short as it can be, as every page has a copy of the routines.
func (a *assembler) set(r register, value uint32) {
	if value < 0x80 {
		a.emit(0x6a, byte(value), 0x58+byte(r)) // push value; pop r
	} else {
		a.emitWith32(value, loadOpcode+byte(r)) // mov r, value
	}
}

func (a *assembler) call(number uint32) {
	a.set(rax, number)
	a.emit(syscallOpcode...)
}

// unlessPathEndsIn emits a jump that is taken unless the path at r11, after "//" and less its digits, ends in one of these
// six-letter texts. It changes rax, rcx, rdx and rsi.
func (a *assembler) unlessPathEndsIn(endings ...string) (land func()) {
	a.emit(0x4c, 0x89, 0xde, 0xba, '/', '/', 0, 0) // mov rsi, r11; mov edx, "//"
	next := a.here()
	a.emit(0xac, 0x8d, 0x48, 256-'0', 0x80, 0xf9, 9) // lodsb; lea ecx, [rax-'0']; cmp cl, 9
	a.back(shortIfNotAbove, next)
	a.emit(0x48, 0xc1, 0xe2, 8, 0x08, 0xc2) // shl rdx, 8; or dl, al
	a.back(shortIfNotEqual, next)
	a.emit(0x48, 0xc1, 0xe2, 8) // shl rdx, 8
	for _, ending := range endings {
		a.emit(le.AppendUint64([]byte{0x48, 0xb9}, binary.BigEndian.Uint64([]byte(ending+"\x00\x00")))...) // mov rcx, ending
		a.emit(0x48, 0x39, 0xca)                                                                           // cmp rdx, rcx
		defer a.skip(shortIfEqual)()
	}
	return a.skipFar(jumpOpcode)
}

// replaceText takes the descriptor from the top of the stack. It keeps that in r12, the copy in r13, and its memory in rbx.
func (a *assembler) replaceText() {
	a.emit(0x8b, 0x04, 0x24, 0x57, 0x53, 0x55) // mov eax, [rsp]; push rdi; push rbx; push rbp
	for r := range byte(8) {
		a.emit(0x41, 0x50+r) // push r8 to r15
	}
	a.emit(0x41, 0x89, 0xc4, 0x31, 0xff) // mov r12d, eax; xor edi, edi
	a.set(rsi, textMemory)
	a.set(rdx, unix.PROT_READ|unix.PROT_WRITE)
	a.emitWith32(unix.MAP_SHARED|unix.MAP_ANONYMOUS, 0x41, 0xba) // mov r10d, the flags; so it joins no neighbour
	a.emit(0x49, 0x83, 0xc8, 0xff, 0x45, 0x31, 0xc9)             // or r8, -1; xor r9d, r9d
	a.call(unix.SYS_MMAP)
	a.emit(0x48, 0x85, 0xc0) // test rax, rax
	noMemory := a.skipFar(0x0f, farIfNegative)
	a.emit(0x48, 0x89, 0xc3, 0x48, 0x89, 0xc6, 0x44, 0x89, 0xe7) // mov rbx, rax; mov rsi, rax; mov edi, r12d
	a.call(unix.SYS_FSTATFS)
	a.emitWith32(unix.PROC_SUPER_MAGIC, 0x81, 0x3b) // cmp dword [rbx], PROC_SUPER_MAGIC
	notProc := a.skipFar(0x0f, farIfNotEqual)
	a.set(rdi, unix.RLIMIT_FSIZE)
	a.call(unix.SYS_GETRLIMIT)
	a.emitWith32(toTranslation, 0x48, 0x8d, 0xbb) // lea rdi, [rbx+toTranslation], which is an empty name
	a.set(rsi, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	a.call(unix.SYS_MEMFD_CREATE)
	a.emit(0x48, 0x85, 0xc0) // test rax, rax
	noCopy := a.skipFar(0x0f, farIfNegative)
	a.emit(0x41, 0x89, 0xc5) // mov r13d, eax
	failures := a.copyText()
	a.emit(0x45, 0x85, 0xc9) // test r9d, r9d
	same := a.skip(shortIfEqual)
	a.markCopy()
	a.emit(0x44, 0x89, 0xe7) // mov edi, r12d
	a.set(rsi, unix.F_GETFD)
	a.call(unix.SYS_FCNTL)
	a.emitWith32(unix.O_CLOEXEC, 0x69, 0xd0) // imul edx, eax, O_CLOEXEC
	a.emit(0x89, 0xfe, 0x44, 0x89, 0xef)     // mov esi, edi; mov edi, r13d
	a.call(unix.SYS_DUP3)
	a.set(rsi, unix.F_ADD_SEALS)
	a.set(rdx, copySeals)
	a.call(unix.SYS_FCNTL)
	for _, land := range append(failures, same) {
		land()
	}
	a.emit(0x44, 0x89, 0xef) // mov edi, r13d
	a.call(unix.SYS_CLOSE)
	noCopy()
	notProc()
	a.emit(0x48, 0x89, 0xdf) // mov rdi, rbx
	a.set(rsi, textMemory)
	a.call(unix.SYS_MUNMAP)
	noMemory()
	for r := range byte(8) {
		a.emit(0x41, 0x5f-r) // pop r15 to r8
	}
	a.emit(0x5d, 0x5b, 0x5f) // pop rbp; pop rbx; pop rdi
}

// copyText sets r9 if the copy differs. It keeps the two offsets in r14 and r15, and begins again if a restore has changed
// the disk's device from that in rbp. /proc ends a read at the end of a line, unless the read fills its buffer.
func (a *assembler) copyText() (failures []func()) {
	begin := a.here()
	a.emitRelative(deviceNowAt, 0x48, 0x8b, 0x2d) // mov rbp, [now]
	a.emit(0x45, 0x31, 0xf6, 0x45, 0x31, 0xff)    // xor r14d, r14d; xor r15d, r15d
	a.emit(0x44, 0x89, 0xef, 0x31, 0xf6)          // mov edi, r13d; xor esi, esi
	a.call(unix.SYS_FTRUNCATE)
	next := a.here()
	a.emit(0x44, 0x89, 0xe7, 0x48, 0x8d, 0x73, readAt, 0x4d, 0x89, 0xf2) // mov edi, r12d; lea rsi, [rbx+readAt]; mov r10, r14
	a.set(rdx, readSize)
	a.call(unix.SYS_PREAD64)
	a.emit(0x48, 0x85, 0xc0) // test rax, rax
	end := a.skipFar(0x0f, farIfEqual)
	a.emitWith32(readSize-1, 0x48, 0x3d) // cmp rax, readSize-1
	failures = append(failures, a.skipFar(0x0f, farIfAbove))
	a.emit(0x49, 0x01, 0xc6, 0x4c, 0x8d, 0x04, 0x06) // add r14, rax; lea r8, [rsi+rax]
	a.emit(0x41, 0x83, 0x20, 0)                      // and dword [r8], 0
	a.emitWith32(toTranslation, 0x48, 0x8d, 0xbe)    // lea rdi, [rsi+toTranslation]
	failures = append(failures, a.translateLines())
	a.emitWith32(readAt+toTranslation, 0x48, 0x8d, 0xb3)         // lea rsi, [rbx+readAt+toTranslation]
	a.emit(0x48, 0x89, 0xfa, 0x48, 0x29, 0xf2, 0x44, 0x89, 0xef) // mov rdx, rdi; sub rdx, rsi; mov edi, r13d
	a.emit(0x4d, 0x89, 0xfa, 0x49, 0x01, 0xd7, 0x4c, 0x3b, 0x3b) // mov r10, r15; add r15, rdx; cmp r15, [rbx]
	failures = append(failures, a.skipFar(0x0f, farIfAbove))     // or it would get SIGXFSZ
	a.call(unix.SYS_PWRITE64)
	a.emit(0x48, 0x39, 0xd0) // cmp rax, rdx
	failures = append(failures, a.skipFar(0x0f, farIfNotEqual))
	a.emitRelative(next, jumpOpcode)
	end()
	a.emitRelative(deviceNowAt, 0x48, 0x3b, 0x2d) // cmp rbp, [now]
	a.emitRelative(begin, 0x0f, farIfNotEqual)
	return failures
}

// translateLines copies the text between rsi and r8 to rdi. The first device of a line is the disk's if its major is zero
// and its minor is the header's. In mountinfo it is "0:45". Elsewhere it is "00:2d", and an inode number follows.
// It jumps out at a line that begins with rbx: those are the process's own maps, with memory that is about to go.
func (a *assembler) translateLines() (own func()) {
	var ends []func()
	copyByte := func() {
		const farIfNotBelow = 0x83
		a.emit(0x4c, 0x39, 0xc6) // cmp rsi, r8
		ends = append(ends, a.skipFar(0x0f, farIfNotBelow))
		a.emit(0xac, 0xaa) // lodsb; stosb
	}
	setBase := func(base byte) { a.emit(0x41, 0xb2, base) } // mov r10b, base
	const major, minor = statxVariant, statxVariant + 4
	over := a.skip(shortJump)
	parse, format := a.parseRoutine(), a.formatRoutine()
	over()
	a.emit(0x45, 0x31, 0xd2) // xor r10d, r10d
	line := a.here()
	setBase(16)
	a.emitRelative(parse, callOpcode)
	a.emit(0x48, 0x39, 0xd8) // cmp rax, rbx
	own = a.skipFar(0x0f, farIfEqual)
	a.emit(0x31, 0xd2) // xor edx, edx, which has the last four bytes
	search := a.here()
	copyByte()
	a.emit(0xc1, 0xe2, 8, 0x88, 0xc2) // shl edx, 8; mov dl, al
	setBase(16)
	a.emit(0x81, 0xfa, ':', '0', '0', ' ') // cmp edx, " 00:"
	found := a.skip(shortIfEqual)
	setBase(10)
	a.emit(0x89, 0xd1, 0xc1, 0xe1, 8, 0x81, 0xf9, 0, ':', '0', ' ') // mov ecx, edx; shl ecx, 8; cmp ecx, " 0:"
	a.back(shortIfNotEqual, search)
	found()
	a.emitRelative(parse, callOpcode)
	a.emitRelative(deviceNowAt+minor, 0x3b, 0x05) // cmp eax, [now]
	rests := []func(){a.skip(shortIfNotEqual)}
	a.emit(0x48, 0x83, 0xef, 2)                     // sub rdi, 2
	a.emitRelative(deviceBirthAt+major, 0x8b, 0x05) // mov eax, [birth]
	a.emitRelative(format, callOpcode)
	a.emit(0xb0, ':', 0xaa)                         // mov al, ':'; stosb
	a.emitRelative(deviceBirthAt+minor, 0x8b, 0x05) // mov eax, [birth]
	a.emitRelative(format, callOpcode)
	a.emit(0x41, 0xb1, 1, 0x41, 0x83, 0xfa, 10) // mov r9b, 1; cmp r10d, 10
	rests = append(rests, a.skip(shortIfEqual))

	a.emit(0xa4) // movsb
	setBase(10)
	a.emitRelative(parse, callOpcode)
	a.emitRelative(takenInodesAt, 0x8b, 0x0d) // mov ecx, [taken]; see setApartIfTaken
	a.emit(0x48, 0x39, 0xc8, 0x89, 0xc0)      // cmp rax, rcx; mov eax, eax
	free := a.skip(shortIfAbove)
	a.emit(0x48, 0x0f, 0xba, 0xe8, 32) // bts rax, 32
	free()
	a.emitRelative(format, callOpcode)

	// In maps, the path stays in its column.
	a.emit(0x66, 0x81, 0x3e, ' ', ' ') // cmp word [rsi], "  "
	rests = append(rests, a.skip(shortIfNotEqual))
	spaces := a.here()
	a.emit(0xac, 0x38, 0x06) // lodsb; cmp [rsi], al
	a.back(shortIfEqual, spaces)
	a.emitWith32(toTranslation, 0x48, 0x8d, 0x8e) // lea rcx, [rsi+toTranslation]
	padding := a.here()
	a.emit(0xaa, 0x48, 0x39, 0xcf) // stosb; cmp rdi, rcx
	a.back(shortIfBelow, padding)

	for _, land := range rests {
		land()
	}
	rest := a.here()
	copyByte()
	a.emit(0x3c, '\n') // cmp al, '\n'
	a.back(shortIfNotEqual, rest)
	a.emitRelative(line, jumpOpcode)
	for _, land := range ends {
		land()
	}
	return own
}

// parseRoutine reads the number at rsi, in the base r10, into rax. It leaves its end in r11.
func (a *assembler) parseRoutine() (address uint64) {
	address = a.here()
	a.emit(0x4c, 0x8d, 0x5e, 0xff, 0x31, 0xc0, 0x31, 0xc9) // lea r11, [rsi-1]; xor eax, eax; xor ecx, ecx
	digit := a.here()
	a.emit(0x49, 0x0f, 0xaf, 0xc2, 0x48, 0x01, 0xc8) // imul rax, r10; add rax, rcx
	a.emit(0x49, 0xff, 0xc3, 0x41, 0x0f, 0xb6, 0x0b) // inc r11; movzx ecx, byte [r11]
	a.emit(0x83, 0xe9, '0', 0x83, 0xf9, 9)           // sub ecx, '0'; cmp ecx, 9
	a.back(shortIfNotAbove, digit)
	a.emit(0x83, 0xe9, 'a'-'0', 0x83, 0xf9, 5, 0x8d, 0x49, 10) // sub ecx, 'a'-'0'; cmp ecx, 5; lea ecx, [rcx+10]
	a.back(shortIfNotAbove, digit)
	a.emit(ret)
	return address
}

// formatRoutine writes rax at rdi, in the base r10, in place of the number that was parsed. It moves rsi and rdi past the two.
func (a *assembler) formatRoutine() (address uint64) {
	address = a.here()
	divide := []byte{0x31, 0xd2, 0x49, 0xf7, 0xf2} // xor edx, edx; div r10
	a.emit(0x4c, 0x89, 0xde, 0x50)                 // mov rsi, r11; push rax
	count := a.here()
	a.emit(divide...)
	a.emit(0x48, 0xff, 0xc7, 0x48, 0x85, 0xc0) // inc rdi; test rax, rax
	a.back(shortIfNotEqual, count)
	a.emit(0x58, 0x48, 0x89, 0xf9) // pop rax; mov rcx, rdi
	digit := a.here()
	a.emit(divide...)
	a.emit(0x80, 0xc2, '0', 0x80, 0xfa, '9') // add dl, '0'; cmp dl, '9'
	decimal := a.skip(shortIfNotAbove)
	a.emit(0x80, 0xc2, 'a'-'0'-10) // add dl, 'a'-'0'-10
	decimal()
	a.emit(0x48, 0xff, 0xc9, 0x88, 0x11, 0x48, 0x85, 0xc0) // dec rcx; mov [rcx], dl; test rax, rax
	a.back(shortIfNotEqual, digit)
	a.emit(ret)
	return address
}
