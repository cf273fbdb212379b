package process

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A signal aborts a copy-up, so one that takes longer than the time between two signals would never end.
// A thread that keeps beginning again therefore makes its call in a stub, with the signals that it handles
// blocked. It is not traced meanwhile, so a long copy holds up neither other threads nor a capture. The frame,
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

// noteOldStubs finds processes that were saved at level 1. Their stubs repeat no call, so even their first try gets the shield.
func (s *Sandbox) noteOldStubs(saved *state.State) {
	isOld := func(page *stubs.Page) bool { return stubs.Edition(page.Edition) == stubs.First }
	if !slices.ContainsFunc(saved.Processes, func(p *state.Process) bool { return slices.ContainsFunc(p.Memory.GetStubs(), isOld) }) {
		return
	}
	s.oldStubs.Store(true)
	if disk := s.disk.Load(); disk != nil && disk.AnnounceFirstTries != nil {
		disk.AnnounceFirstTries()
	}
}

// handlesSignals reports whether any would run a handler in a thread now.
func handlesSignals(tid int) bool {
	status, _ := tracee.ReadFields(tid, "status") // empty if it was killed
	return status.Uint("SigCgt", 16)&^status.Uint("SigBlk", 16) != 0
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
