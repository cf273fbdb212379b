package process

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A call that is made again has the whole of its socket's timeout, so frequent stops would keep it from ever timing
// out. So a thread that was waiting to receive spends the rest of that time in a ppoll, whose deadline is kept like any
// other, and makes its call again once there is something to receive. The frame, below the red zone, is
// {return address, call, pollfd, timespec, the program's first four arguments}.
var receiveStub = []byte{
	0x0f, 0x05, // syscall
	0x48, 0x8b, 0x7c, 0x24, 0x28, // mov rdi, [rsp+40]
	0x48, 0x8b, 0x74, 0x24, 0x30, // mov rsi, [rsp+48]
	0x48, 0x8b, 0x54, 0x24, 0x38, // mov rdx, [rsp+56]
	0x4c, 0x8b, 0x54, 0x24, 0x40, // mov r10, [rsp+64]
	0x48, 0x83, 0xf8, 0xfc, // cmp rax, -EINTR
	0x74, 0x16, // je end
	0x48, 0x85, 0xc0, // test rax, rax
	0x48, 0xc7, 0xc0, 0xf5, 0xff, 0xff, 0xff, // mov rax, -EAGAIN
	0x74, 0x0a, // je end
	0x48, 0x8b, 0x44, 0x24, 0x08, // mov rax, [rsp+8]
	0x48, 0x83, 0x2c, 0x24, 0x02, // sub qword [rsp], 2: back to the program's syscall
	0xc2, redZone + receiveFrame - 8, 0, // end: ret, dropping the frame
}

const (
	receiveFrame = 72
	receiveAddr  = stubAddr - pageSize
)

// receives reports whether the call, on a socket, waits for as long as SO_RCVTIMEO says.
func (c call) receives() bool {
	return slices.Contains([]int{unix.SYS_READ, unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_ACCEPT, unix.SYS_ACCEPT4}, c.nr)
}

// keepReceiveTimeout sends a thread through the stub if it needs that. One that has no room for it waits afresh.
// So does one that has siblings: they could cancel it, which cannot unwind through a stub, or close its descriptor.
func keepReceiveTimeout(t *thread) {
	if t.status.Uint("Threads", 10) != 1 {
		return
	}
	r, c := &t.Regs, t.sleep.call
	if !t.sleep.interrupted || r.Rax != restartNoHand || !c.receives() || isInTransfer(r) || t.loan != nil || r.Cs != longMode {
		return
	}
	number := int(int32(c.args[0]))
	whole := receiveTimeout(t.TID, number)
	if whole == 0 || socketOption(t.TID, number, unix.SO_RCVLOWAT) != 1 { // then poll can wait for more than the call
		return
	}
	waiting := sleep{interrupted: true, deadline: t.deadlineOf(whole)}
	frame := le.AppendUint64(le.AppendUint64(nil, r.Rip), uint64(c.nr))
	frame = le.AppendUint32(le.AppendUint32(frame, uint32(c.args[0])), unix.POLLIN)
	frame = append(frame, encodeTime(waiting.left(), time.Nanosecond)...)
	for _, arg := range c.args[:4] {
		frame = le.AppendUint64(frame, arg)
	}
	sp := r.Rsp - redZone - receiveFrame
	if t.needsFlags() || installStub(t.Thread, receiveAddr, receiveStub) != nil || tracee.WriteMemory(t.TID, sp, frame) != nil {
		return
	}
	r.Rip, r.Rsp, r.Orig_rax = receiveAddr+2, sp, unix.SYS_PPOLL
	r.Rdi, r.Rsi, r.Rdx, r.R10 = sp+16, 1, sp+24, 0
	waiting.call = callIn(r)
	t.sleep = waiting
}

// receiveTimeout returns a socket's SO_RCVTIMEO in nanoseconds, or zero.
func receiveTimeout(tid, number int) int64 {
	fd, err := tracee.BorrowFD(tid, number)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	limit, err := unix.GetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_RCVTIMEO)
	if err != nil {
		return 0
	}
	return decodeTime(uint64(limit.Sec), uint64(limit.Usec), time.Microsecond)
}
