package process

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A signal aborts a copy-up, and fails the call with EINTR unless its handler has SA_RESTART, which /proc does not
// show. No other file system does that. So a thread that handles any signal makes its call again in a stub, with those
// signals blocked. It is not traced meanwhile, so a long copy holds up neither other threads nor a capture. The frame,
// below the red zone, is {return address, result, the signals, the program's first four arguments}.
var shieldStub = []byte{
	0x0f, 0x05, // syscall
	0x48, 0x89, 0x44, 0x24, 0x08, // mov [rsp+8], rax
	0xb8, unix.SYS_RT_SIGPROCMASK, 0, 0, 0, // mov eax, SYS_rt_sigprocmask
	0xbf, unix.SIG_UNBLOCK, 0, 0, 0, // mov edi, SIG_UNBLOCK
	0x48, 0x8d, 0x74, 0x24, 0x10, // lea rsi, [rsp+16]
	0xba, 0, 0, 0, 0, // mov edx, 0, as xor would change the flags
	0x41, 0xba, sigsetSize, 0, 0, 0, // mov r10d, 8
	0x0f, 0x05, // syscall
	0x48, 0x8b, 0x44, 0x24, 0x08, // mov rax, [rsp+8]
	0x48, 0x8b, 0x7c, 0x24, 0x18, // mov rdi, [rsp+24]
	0x48, 0x8b, 0x74, 0x24, 0x20, // mov rsi, [rsp+32]
	0x48, 0x8b, 0x54, 0x24, 0x28, // mov rdx, [rsp+40]
	0x4c, 0x8b, 0x54, 0x24, 0x30, // mov r10, [rsp+48]
	0xc2, redZone + shieldFrame - 8, 0, // ret, dropping the frame
}

const (
	shieldFrame = 56
	shieldAddr  = stubAddr + pageSize
)

// handledSignals returns those that would run a handler in a thread now.
func handledSignals(status tracee.Fields) uint64 {
	return status.Uint("SigCgt", 16) &^ status.Uint("SigBlk", 16)
}

// shield sends a thread whose copy-up has been called off through the stub. It returns false if the thread has no room
// for that, so that we must make its call.
func (st *stopper) shield(t *thread) bool {
	ctx, cancel := context.WithTimeout(context.Background(), freezeTimeout)
	defer cancel()
	if st.await(ctx, []*thread{t}) != nil || !wasCalledOff(t) {
		return true
	}
	r := &t.Regs
	r.Rax = restartAlways
	signals, args := t.status.Uint("SigCgt", 16)&^t.Mask, callIn(r).args
	var frame []byte
	for _, word := range slices.Concat([]uint64{r.Rip, 0, signals}, args[:4]) {
		frame = le.AppendUint64(frame, word)
	}
	sp := r.Rsp - redZone - shieldFrame
	if installStub(t.Thread, shieldAddr, shieldStub) != nil || tracee.WriteMemory(t.TID, sp, frame) != nil {
		return false
	}
	r.Rip, r.Rsp = shieldAddr+2, sp
	t.Mask |= signals
	t.sleep = sleep{call: callIn(r), interrupted: true}
	return true
}
