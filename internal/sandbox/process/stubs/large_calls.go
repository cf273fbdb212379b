package stubs

import (
	"bytes"
	"slices"

	"golang.org/x/arch/x86/x86asm"
	"golang.org/x/sys/unix"
)

// The host admits large reads and writes, so a signal can fail one with EINTR before the host has heard of it. A Template's
// stubs make the call again if it is one that Linux never interrupts. Captures leave these sites alone.
//
// pthread_cancel cannot unwind a stub, and threads spend much of their time in these calls. So the jump replaces the
// start of the code that handles the call's errors, and a call that succeeds runs nothing of ours.

// LeastLargeCall is the least length that the filter reports.
const LeastLargeCall = 16 << 20

var (
	transfers = []uint32{unix.SYS_READ, unix.SYS_WRITE, unix.SYS_PREAD64, unix.SYS_PWRITE64}
	// testForError is how glibc goes on after a call. A ja follows.
	testForError = []byte{0x48, 0x3d, 0x00, 0xf0, 0xff, 0xff} // cmp rax, -4096
)

func (site *Site) handlesErrors() bool {
	return site.Sequel != nil && !site.Sequel.Cancellable && slices.Contains(transfers, site.Sequel.Number)
}

// errorHandlerOf returns nil unless a call branches at once, for an error, to an instruction that nothing else leads to.
func (l *listing) errorHandlerOf(call int, sequel *Sequel) *Site {
	branch := call + 2
	if branch >= len(l.all) || !bytes.HasPrefix(l.code[l.all[call].end():], testForError) || l.all[branch].op != x86asm.JA ||
		l.jumpsTo[l.all[call+1].at] != nil || l.jumpsTo[l.all[branch].at] != nil {
		return nil
	}
	handler, isInstruction := l.indexOf(l.all[branch].target)
	if !isInstruction {
		return nil
	}
	for i := handler; ; i-- {
		if i == 0 || i < handler && l.jumpsTo[l.all[i].at] != nil {
			return nil
		}
		if !l.fallsInto(i) {
			break
		}
		if !l.all[i-1].isPadding() {
			return nil
		}
	}
	in := &l.all[handler]
	if len(l.jumpsTo[in.at]) != 1 || !in.movable || in.isPadding() || in.length < jumpLength {
		return nil
	}
	return &Site{Offset: l.start + uint64(in.at), Code: bytes.Clone(l.code[in.at:in.end()]), Replaced: uint32(in.length), Sequel: sequel, Calls: l.sparesStack(call)}
}

// errorStub is this:
//
//	if rax is -EINTR, call the routine for sequels; if that has changed rax, jmp to the instruction after the call
//	the site's instruction
//	jmp to the instruction after it
func (a *assembler) errorStub(site *Site, original uint64, page *Page) (*stub, error) {
	ifInterrupted := []byte{0x48, 0x8d, 0x48, byte(unix.EINTR)} // lea rcx, [rax+EINTR]
	a.emit(ifInterrupted...)
	interrupted := a.skip(shortIfRCXIsZero)
	s := &stub{movedCall: a.here()}
	if err := a.emitCopy(site.Code, original); err != nil {
		return nil, err
	}
	a.emitRelative(original+uint64(len(site.Code)), jumpOpcode)
	interrupted()
	a.set(rcx, site.Sequel.Number)
	a.callRoutine(page.Address + page.routines().sequel)
	a.emit(ifInterrupted...)
	a.back(shortIfRCXIsZero, s.movedCall)
	a.emitRelative(original-site.Offset+site.Sequel.CallOffset+syscallLength, jumpOpcode)
	return a.finish(s)
}

// largeCallRoutine takes the registers of a system call, and its number in rcx. If that is a large transfer that cannot
// block, it makes it until it is not interrupted, and clears the carry flag. Otherwise it sets that, and changes only r11.
// Its frame is a struct stat, and then rsi, rcx and rax.
func (a *assembler) largeCallRoutine() {
	const (
		statSize, modeAt, deviceAt = 144, 24, 40
		memoryDevices              = 1 // the major of /dev/null and its like
	)
	a.emitWith32(LeastLargeCall, 0x48, 0x81, 0xfa) // cmp rdx, LeastLargeCall
	large := a.skip(shortIfNotBelow)
	a.emit(ret)
	large()
	other := a.unlessAmong(transfers)
	a.emit(0x50, 0x51, 0x56)                 // push rax; push rcx; push rsi
	a.emitWith32(statSize, 0x48, 0x81, 0xec) // sub rsp, statSize
	again := a.here()
	a.set(rsi, unix.F_GETFL)
	a.call(unix.SYS_FCNTL)
	a.emit(0xf6, 0xc4, unix.O_NONBLOCK>>8) // test ah, O_NONBLOCK>>8, which an error has too
	cannotBlock := []func(){a.skip(shortIfNotEqual)}
	a.emit(0x48, 0x89, 0xe6) // mov rsi, rsp
	a.call(unix.SYS_FSTAT)
	a.emit(0x85, 0xc0) // test eax, eax
	mayBlock := []func(){a.skip(shortIfNotEqual)}
	a.emit(0x8b, 0x46, modeAt, 0xc1, 0xe8, 12, 0x3c, unix.S_IFREG>>12) // mov eax, [rsi+mode]; shr eax, 12; cmp al, S_IFREG>>12
	cannotBlock = append(cannotBlock, a.skip(shortIfEqual))
	a.emit(0x3c, unix.S_IFCHR>>12) // cmp al, S_IFCHR>>12
	mayBlock = append(mayBlock, a.skip(shortIfNotEqual))
	a.emit(0x83, 0x7e, deviceAt+1, memoryDevices) // cmp dword [rsi+the major], memoryDevices
	mayBlock = append(mayBlock, a.skip(shortIfNotEqual))
	for _, land := range cannotBlock {
		land()
	}
	a.emitWith32(statSize, 0x48, 0x8b, 0xb4, 0x24) // mov rsi, its place in the frame
	a.emitWith32(statSize+8, 0x8b, 0x84, 0x24)     // mov eax, rcx's
	a.emit(syscallOpcode...)
	a.emit(0x48, 0x83, 0xf8, 0xfc) // cmp rax, -EINTR
	a.back(shortIfEqual, again)
	a.emitWith32(statSize+24, 0x48, 0x81, 0xc4) // add rsp, the frame, which leaves no carry
	a.emit(ret)
	for _, land := range mayBlock {
		land()
	}
	a.emitWith32(statSize, 0x48, 0x81, 0xc4) // add rsp, statSize
	a.emit(0x5e, 0x59, 0x58)                 // pop rsi; pop rcx; pop rax
	other()
	a.emit(0xf9, ret) // stc
}

// returnIfLarge returns as dispatch does for a call that it has made, if the largeCallRoutine at an address makes it.
func (a *assembler) returnIfLarge(routine uint64) {
	a.emitRelative(routine, callOpcode)
	other := a.skip(shortIfBelow)
	a.emit(0x31, 0xc9, ret) // xor ecx, ecx
	other()
}
