package stubs

import "golang.org/x/sys/unix"

// cp and its like check that what they have opened is the file that they saw at the path. So a copy keeps its original's
// device and inode number in the seconds of its mtime, and an fstat gives those back.

// copyMark is the nanoseconds of that mtime.
const copyMark = 0x2f70726f

// markCopy takes the original in r12, the copy in r13, and memory in rbx.
func (a *assembler) markCopy() {
	a.emit(0x44, 0x89, 0xe7, 0x48, 0x89, 0xde) // mov edi, r12d; mov rsi, rbx
	a.call(unix.SYS_FSTAT)
	a.emit(0x8b, 0x03, 0x89, 0x43, 20)                                       // mov eax, [rbx+device]; mov [rbx+20], eax
	a.emit(0x8b, 0x43, 8, 0x89, 0x43, 16)                                    // mov eax, [rbx+inode]; mov [rbx+16], eax
	a.emitWith32(copyMark, 0x48, 0xc7, 0x43, 24)                             // mov qword [rbx+24], copyMark
	a.emitWith32(unix.UTIME_OMIT, 0x48, 0xc7, 0x43, 8)                       // mov qword [rbx+8], UTIME_OMIT
	a.emit(0x44, 0x89, 0xef, 0x31, 0xf6, 0x48, 0x89, 0xda, 0x45, 0x31, 0xd2) // mov edi, r13d; xor esi, esi; mov rdx, rbx; xor r10d, r10d
	a.call(unix.SYS_UTIMENSAT)
	a.set(rsi, 0o444)
	a.call(unix.SYS_FCHMOD)
}

// statCopyAsOriginal makes an fstat or a newfstatat, and returns from the routine. It falls through for any other call.
func (a *assembler) statCopyAsOriginal() {
	const inode, links, size, blocks, mtime, ctime = 8, 16, 48, 64, 88, 104
	a.emit(0x49, 0x89, 0xf3, 0x83, 0xf8, unix.SYS_FSTAT) // mov r11, rsi; cmp eax, SYS_fstat
	isFstat := a.skip(shortIfEqual)
	a.emitWith32(unix.SYS_NEWFSTATAT, 0x49, 0x89, 0xd3, 0x3d) // mov r11, rdx; cmp eax, SYS_newfstatat
	other := a.skip(shortIfNotEqual)
	isFstat()
	a.emit(0x41, 0x53) // push r11
	a.emitRelative(routines.dispatch, callOpcode)
	a.emit(0x41, 0x5b, 0x48, 0x85, 0xc0) // pop r11; test rax, rax
	failed := a.skip(shortIfNotEqual)
	a.emitWith32(copyMark, 0x41, 0x81, 0x7b, mtime+8) // cmp dword [r11+mtime+8], copyMark
	unmarked := a.skip(shortIfNotEqual)
	a.emit(0x49, 0x39, 0x43, links) // cmp [r11+links], rax
	named := a.skip(shortIfNotEqual)
	const narrow, wide = 0x41, 0x49
	move := func(width, from, to byte) { a.emit(width, 0x8b, 0x4b, from, 0x49, 0x89, 0x4b, to) } // mov rcx, [r11+from]; mov [r11+to], rcx
	move(narrow, mtime+4, 0)
	move(narrow, mtime, inode)
	move(wide, ctime, mtime)
	move(wide, ctime+8, mtime+8)
	a.emit(0x49, 0xff, 0x43, links)                          // inc qword [r11+links]
	a.emit(0x49, 0x89, 0x43, size, 0x49, 0x89, 0x43, blocks) // mov [r11+size], rax; mov [r11+blocks], rax
	failed()
	unmarked()
	named()
	a.emit(0x31, 0xc9, ret) // xor ecx, ecx
	other()
}
