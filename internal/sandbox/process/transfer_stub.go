package process

import (
	"math"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A stop cuts short a blocking write that has moved some of its bytes, and a program that expects no signals may
// not look at the count: Python's unbuffered output does not. So the thread finishes the transfer in a stub, which
// stays in the process as ordinary memory. It makes one call, and then one for each iovec that is left. Its frame,
// below the red zone, is {return address, bytes done, next iovec, end of iovecs, call, the program's six arguments}.
var transferStub = []byte{
	0x0f, 0x05, // start: syscall
	0x48, 0x85, 0xc0, // test rax, rax
	0x78, 0x29, // js end: an error after some bytes is not reported
	0x48, 0x01, 0x44, 0x24, 0x08, // add [rsp+8], rax
	0x48, 0x39, 0xd0, // cmp rax, rdx
	0x75, 0x1f, // jne end
	0x48, 0x8b, 0x4c, 0x24, 0x10, // mov rcx, [rsp+16]
	0x48, 0x3b, 0x4c, 0x24, 0x18, // cmp rcx, [rsp+24]
	0x73, 0x13, // jae end
	0x48, 0x83, 0x44, 0x24, 0x10, 0x10, // add [rsp+16], 16
	0x48, 0x8b, 0x31, // mov rsi, [rcx]
	0x48, 0x8b, 0x51, 0x08, // mov rdx, [rcx+8]
	0x8b, 0x44, 0x24, 0x20, // mov eax, [rsp+32]
	0xeb, 0xd0, // jmp start
	0x48, 0x8b, 0x44, 0x24, 0x08, // end: mov rax, [rsp+8]
	0x48, 0x8b, 0x7c, 0x24, 0x28, // mov rdi, [rsp+40]
	0x48, 0x8b, 0x74, 0x24, 0x30, // mov rsi, [rsp+48]
	0x48, 0x8b, 0x54, 0x24, 0x38, // mov rdx, [rsp+56]
	0x4c, 0x8b, 0x54, 0x24, 0x40, // mov r10, [rsp+64]
	0x4c, 0x8b, 0x44, 0x24, 0x48, // mov r8, [rsp+72]
	0x4c, 0x8b, 0x4c, 0x24, 0x50, // mov r9, [rsp+80]
	0xc2, redZone + transferFrame - 8, 0, // ret, dropping the frame
}

// streamStub, of level 2, does three things more. It ends at a total that lies within the iovecs. It finishes a message
// of a sendmmsg. And it does not swallow the reset of a TCP connection, which a call takes if it has moved nothing itself:
// a receive waits in poll, which takes no error, and a send reports the error in place of its count.
// Its frame goes on with {the total, pollfd, timeout, buffer, length}.
var streamStub = []byte{
	0x0f, 0x05, // start: syscall
	0x48, 0x85, 0xc0, // test rax, rax
	0x78, 0x30, // js failed
	0x48, 0x01, 0x44, 0x24, 0x08, // add [rsp+8], rax
	0x48, 0x39, 0xd0, // cmp rax, rdx
	0x74, 0x4a, // je next
	0x48, 0x8b, 0x44, 0x24, 0x08, // end: mov rax, [rsp+8]
	0x48, 0x8b, 0x7c, 0x24, 0x28, // report: mov rdi, [rsp+40]
	0x48, 0x8b, 0x74, 0x24, 0x30, // mov rsi, [rsp+48]
	0x48, 0x8b, 0x54, 0x24, 0x38, // mov rdx, [rsp+56]
	0x4c, 0x8b, 0x54, 0x24, 0x40, // mov r10, [rsp+64]
	0x4c, 0x8b, 0x44, 0x24, 0x48, // mov r8, [rsp+72]
	0x4c, 0x8b, 0x4c, 0x24, 0x50, // mov r9, [rsp+80]
	0xc2, redZone + streamFrame - 8, 0, // ret, dropping the frame
	0x48, 0x83, 0xf8, 0x98, // failed: cmp rax, -ECONNRESET
	0x7f, 0xd4, // jg end
	0xf6, 0x44, 0x24, 0x64, 0x04, // test [rsp+100], POLLOUT
	0x74, 0xcd, // je end
	0xeb, 0xd0, // jmp report
	0x48, 0x85, 0xc0, // sent: test rax, rax
	0x78, 0xcb, // js report
	0x89, 0x46, 0xf8, // mov [rsi-8], eax: the msg_len of the message before
	0x48, 0x3b, 0x44, 0x24, 0x58, // cmp rax, [rsp+88]
	0x75, 0xbc, // jne end
	0x8b, 0x44, 0x24, 0x20, // again: mov eax, [rsp+32]
	0xeb, 0xa5, // jmp start
	0x48, 0x8b, 0x4c, 0x24, 0x10, // next: mov rcx, [rsp+16]
	0x48, 0x3b, 0x4c, 0x24, 0x18, // cmp rcx, [rsp+24]
	0x73, 0xaa, // jae end
	0x48, 0x83, 0x44, 0x24, 0x10, 0x10, // add [rsp+16], 16
	0x48, 0x8b, 0x31, // mov rsi, [rcx]
	0x48, 0x8b, 0x54, 0x24, 0x58, // mov rdx, [rsp+88]
	0x48, 0x2b, 0x54, 0x24, 0x08, // sub rdx, [rsp+8]
	0x48, 0x3b, 0x51, 0x08, // cmp rdx, [rcx+8]
	0x48, 0x0f, 0x47, 0x51, 0x08, // cmova rdx, [rcx+8]
	0x48, 0x85, 0xd2, // test rdx, rdx
	0x74, 0xd3, // je next
	0xf6, 0x44, 0x24, 0x64, 0x01, // test [rsp+100], POLLIN
	0x74, 0xc6, // je again
	0x48, 0x89, 0x74, 0x24, 0x70, // mov [rsp+112], rsi
	0x48, 0x89, 0x54, 0x24, 0x78, // mov [rsp+120], rdx
	0x48, 0x8d, 0x7c, 0x24, 0x60, // lea rdi, [rsp+96]
	0xbe, 0x01, 0x00, 0x00, 0x00, // mov esi, 1
	0x48, 0x8b, 0x54, 0x24, 0x68, // mov rdx, [rsp+104]
	0xb8, 0x07, 0x00, 0x00, 0x00, // mov eax, SYS_poll
	0x0f, 0x05, // syscall
	0x48, 0x85, 0xc0, // polled: test rax, rax
	0x0f, 0x8e, 0x59, 0xff, 0xff, 0xff, // jle end
	0x8b, 0x7c, 0x24, 0x60, // mov edi, [rsp+96]
	0xf6, 0x44, 0x24, 0x66, 0x10, // test [rsp+102], POLLHUP
	0x74, 0x1c, // je ready
	0xbe, 0x1b, 0x54, 0x00, 0x00, // mov esi, FIONREAD
	0x48, 0x8d, 0x54, 0x24, 0x24, // lea rdx, [rsp+36]
	0xb8, 0x10, 0x00, 0x00, 0x00, // mov eax, SYS_ioctl
	0x0f, 0x05, // syscall
	0x83, 0x7c, 0x24, 0x24, 0x00, // cmp dword [rsp+36], 0
	0x0f, 0x84, 0x32, 0xff, 0xff, 0xff, // je end
	0x48, 0x8b, 0x74, 0x24, 0x70, // ready: mov rsi, [rsp+112]
	0x48, 0x8b, 0x54, 0x24, 0x78, // mov rdx, [rsp+120]
	0xe9, 0x67, 0xff, 0xff, 0xff, // jmp again
}

const (
	redZone       = 128
	transferFrame = 88
	streamFrame   = 128
	// stubAddr lies below anywhere that executables are linked, and above mmap_min_addr.
	stubAddr   = 0xe0000
	streamAddr = stubAddr + 2*pageSize
	sentAddr   = streamAddr + 0x46
	polledAddr = streamAddr + 0xaf
)

// Places in the frames.
const (
	doneAt    = 8
	totalAt   = 88
	pollfdAt  = 96
	timeoutAt = 104
	bufferAt  = 112
	lengthAt  = 120
)

func isInTransfer(r *unix.PtraceRegs) bool { return r.Rip == stubAddr+2 || r.Rip == streamAddr+2 }

// needsFlags reports whether a thread goes on to read the flags that it had before its call, which these stubs change.
func (t *thread) needsFlags() bool {
	return stubs.ReadsFlags(func(address uint64, p []byte) error { return tracee.ReadMemory(t.TID, address, p) }, t.Regs.Rip)
}

// finish sends a thread that is returning from a transfer through a stub, unless it has no room for that.
func (rest remainder) finish(t *thread) {
	r := t.Regs
	addr, stub, size := uint64(stubAddr), transferStub, transferFrame
	needed := rest.total != 0 || rest.message != nil
	if r.Rip == streamAddr+2 || r.Rip != stubAddr+2 && (needed || rest.tcpEvents(t.TID) != 0) {
		addr, stub, size = streamAddr, streamStub, streamFrame
	} else if needed {
		return
	}
	if !isInTransfer(&r) && (t.needsFlags() || installStub(t.Thread, addr, stub) != nil) || rest.enter(t.TID, &r, addr, size) != nil {
		return
	}
	t.Regs, t.sleep = r, sleep{call: callIn(&r), interrupted: true}
}

// enter writes a frame, and sets the registers to make the stub's first call as they would an interrupted one.
func (rest remainder) enter(tid int, r *unix.PtraceRegs, addr uint64, size int) error {
	frame := make([]byte, streamFrame)
	if isInTransfer(r) { // cut short again
		if err := tracee.ReadMemory(tid, r.Rsp, frame[:size]); err != nil {
			return err
		}
		le.PutUint64(frame[doneAt:], le.Uint64(frame[doneAt:])+r.Rax)
	} else {
		args := callIn(r).args
		for i, word := range append([]uint64{r.Rip, r.Rax, rest.iovecs.Start, rest.iovecs.End, uint64(rest.nr)}, args[:]...) {
			le.PutUint64(frame[8*i:], word)
		}
		le.PutUint64(frame[totalAt:], math.MaxInt64)
		r.Rsp -= redZone + uint64(size)
	}
	if rest.total != 0 {
		le.PutUint64(frame[totalAt:], rest.total)
	}
	at, first := r.Rsp, call{nr: rest.nr, args: rest.args, ip: addr + 2}
	if addr == streamAddr {
		events := rest.tcpEvents(tid)
		le.PutUint64(frame[pollfdAt:], uint64(uint32(rest.args[0]))|events<<32)
		if events == unix.POLLIN {
			first = call{nr: unix.SYS_POLL, args: rest.args, ip: polledAddr}
			first.args[0], first.args[1], first.args[2] = at+pollfdAt, 1, math.MaxUint64
			if whole := receiveTimeout(tid, int(int32(rest.args[0]))); whole != 0 {
				first.args[2] = milliseconds(whole)
			}
			le.PutUint64(frame[timeoutAt:], first.args[2])
			le.PutUint64(frame[bufferAt:], rest.args[1])
			le.PutUint64(frame[lengthAt:], rest.args[2])
		}
	}
	r.Rip, r.Orig_rax, r.Rax = first.ip, uint64(first.nr), restartNoHand
	for i, register := range argRegisters(r) {
		*register = first.args[i]
	}
	if rest.message != nil { // which comes first, in a frame of its own
		r.Rip, r.Rax = sentAddr, rest.sent
		if err := rest.message.enter(tid, r, addr, size); err != nil {
			return err
		}
	}
	return tracee.WriteMemory(tid, at, frame[:size])
}

// tcpEvents returns what a call waits for, if it is one that leaves a TCP socket's error for the next.
func (c call) tcpEvents(tid int) uint64 {
	switch {
	case c.nr != unix.SYS_RECVFROM && c.nr != unix.SYS_SENDTO && c.nr != unix.SYS_WRITE,
		socketOption(tid, int(int32(c.args[0])), unix.SO_PROTOCOL) != unix.IPPROTO_TCP:
		return 0
	case c.nr == unix.SYS_RECVFROM:
		return unix.POLLIN
	}
	return unix.POLLOUT
}

// stubReturns lists where a thread that is in one of the stubs at fixed addresses keeps its way back.
func stubReturns(t *thread) []uint64 {
	r := &t.Regs
	if r.Rip-streamAddr < uint64(len(streamStub)) {
		var word [8]byte
		if tracee.ReadMemory(t.TID, r.Rsp, word[:]) == nil && le.Uint64(word[:]) == sentAddr {
			return []uint64{r.Rsp + streamFrame + redZone}
		}
		return []uint64{r.Rsp}
	}
	if r.Rip-stubAddr < uint64(len(transferStub)) || r.Rip-shieldAddr < uint64(len(shieldStub)) ||
		r.Rip-receiveAddr < uint64(len(receiveStub)) {
		return []uint64{r.Rsp}
	}
	return nil
}
