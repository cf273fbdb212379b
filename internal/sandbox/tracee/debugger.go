package tracee

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"
)

// A thread can have one tracer. One that a debugger holds passes to us, and back, by calls that the debugger's own thread
// makes for us. While it has neither it sleeps in pause with every signal blocked, so it runs none of its own code.

// ErrBusy says that a debugger has a thread in a state that cannot be given back to it.
var ErrBusy = errors.New("it is being traced with ptrace")

func busy(why string) error { return fmt.Errorf("%w, and %s", ErrBusy, why) }

// A DebuggerStop is how a debugger has a thread: stopped for a signal, as at a breakpoint, of which it has been told.
type DebuggerStop struct {
	TID     int32  // in the debugger's pid namespace
	Options uint32 // which the kernel does not show
	Siginfo []byte
}

// A debugger makes calls about one thread. The first failure is kept and makes the rest do nothing.
type debugger struct {
	thread  *Thread
	scratch *Scratch
	target  uint64
	err     error
}

// asDebugger lets f make calls in a thread of a process whose threads are all stopped.
func asDebugger(t *Thread, target int32, f func(d *debugger) error) error {
	maps, err := ReadMaps(t.TID)
	if err != nil {
		return err
	}
	scratch, err := Install(t, maps)
	if err != nil {
		return err
	}
	return errors.Join(f(&debugger{thread: t, scratch: scratch, target: uint64(target)}), scratch.Remove(t))
}

// buffer is where data is while a call is made.
func (d *debugger) buffer() uint64 { return d.scratch.Addr + PageSize }

// call returns what the kernel has left in place of data.
func (d *debugger) call(data []byte, nr int, args ...uint64) []byte {
	if d.err == nil && len(data) > 0 {
		d.err = WriteMemory(d.thread.TID, d.buffer(), data)
	}
	if d.err == nil {
		_, d.err = d.thread.Syscall(d.scratch.SyscallAddr(), nr, args...)
	}
	left := make([]byte, len(data))
	if d.err == nil && len(data) > 0 {
		d.err = ReadMemory(d.thread.TID, d.buffer(), left)
	}
	return left
}

func (d *debugger) ptrace(request, addr uint64, data []byte) []byte {
	return d.call(data, unix.SYS_PTRACE, request, d.target, addr, d.buffer())
}

func (d *debugger) command(request uint64, value uint32) {
	d.call(nil, unix.SYS_PTRACE, request, d.target, 0, uint64(value))
}

// hear waits for nothing, and reports whether the debugger had yet to hear of a stop.
func (d *debugger) hear(flags uint64) bool {
	return le.Uint32(d.call(make([]byte, SiginfoSize), unix.SYS_WAITID, unix.P_PID, d.target, d.buffer(), unix.WSTOPPED|unix.WNOHANG|unix.WALL|flags)) != 0
}

func (d *debugger) load(regs unix.PtraceRegs, mask uint64) {
	data, _ := binary.Append(nil, le, &regs) // fixed-size values always encode
	d.ptrace(unix.PTRACE_SETREGS, 0, data)
	d.ptrace(unix.PTRACE_SETSIGMASK, 8, le.AppendUint64(nil, mask))
}

// asleep returns registers with which a thread does nothing but pause.
func (t *Thread) asleep() (regs unix.PtraceRegs, err error) {
	const trapFlag = 0x100
	maps, err := ReadMaps(t.TID)
	if err == nil {
		regs = t.Regs
		regs.Rax, regs.Orig_rax, regs.Eflags = unix.SYS_PAUSE, ^uint64(0), regs.Eflags&^trapFlag
		regs.Rip, err = findSyscall(t, maps)
	}
	return regs, err
}

// inspect fills in the signal of a Hold, and returns the thread as the debugger has it. It changes nothing.
func (d *debugger) inspect(tid int, hold *DebuggerStop) (*Thread, error) {
	const debugControl, rseqConfiguration, longMode = 848 + 7*8, 24, 0x33 // the offset of DR7 in struct user
	if d.hear(unix.WNOWAIT) {
		return nil, busy("its debugger has yet to hear that it has stopped")
	}
	held := &Thread{TID: tid}
	hold.Siginfo = d.ptrace(unix.PTRACE_GETSIGINFO, 0, make([]byte, SiginfoSize))
	_, _ = binary.Decode(d.ptrace(unix.PTRACE_GETREGS, 0, make([]byte, binary.Size(held.Regs))), le, &held.Regs) // it has that size
	held.Mask = le.Uint64(d.ptrace(unix.PTRACE_GETSIGMASK, 8, make([]byte, 8)))
	watching := le.Uint64(d.ptrace(unix.PTRACE_PEEKUSR, debugControl, make([]byte, 8)))&0xff != 0
	rseq := le.Uint64(d.ptrace(unix.PTRACE_GET_RSEQ_CONFIGURATION, rseqConfiguration, make([]byte, rseqConfiguration)))
	// This needs the same right as attaching, which a debugger whose child asked to be traced may lack.
	vectors, _ := binary.Append(nil, le, []uint64{d.buffer(), 1, held.Regs.Rsp, 1})
	d.call(vectors, unix.SYS_PROCESS_VM_READV, d.target, d.buffer(), 1, d.buffer()+16, 1, 0)
	if errors.Is(d.err, unix.EFAULT) {
		d.err = nil
	}
	d.command(unix.PTRACE_SETOPTIONS, hold.Options)
	var sequence [8]byte
	if rseq != 0 {
		_ = ReadMemory(tid, rseq+8, sequence[:]) // then it is in none
	}
	switch signal, code := le.Uint32(hold.Siginfo), le.Uint32(hold.Siginfo[8:]); {
	case errors.Is(d.err, ErrGone):
		return nil, d.err
	case d.err != nil:
		return nil, busy(fmt.Sprint("its debugger could not take it back: ", d.err))
	case signal == uint32(unix.SIGTRAP) && code&0x7f == signal:
		return nil, busy("is stopped inside a system call")
	case watching:
		return nil, busy("has a hardware watchpoint")
	case sequence != [8]byte{} || held.Regs.Cs != longMode:
		return nil, busy("is in a restartable sequence or in 32-bit code")
	}
	return held, nil
}

// TakeFrom stops a thread that the stopped thread from holds, and fills in hold.Siginfo. Unless the thread is then killed,
// it must go back by GiveBack. After a failure the debugger still has it, unless one of the two was killed.
func (tr *Tracer) TakeFrom(ctx context.Context, from *Thread, tid int, hold *DebuggerStop) (taken *Thread, err error) {
	err = asDebugger(from, hold.TID, func(d *debugger) error {
		held, err := d.inspect(tid, hold)
		if err != nil {
			return err
		}
		regs, err := held.asleep()
		if err != nil {
			return err
		}
		d.load(regs, ^uint64(0))
		d.command(unix.PTRACE_DETACH, 0)
		// Even if that has failed: a debugger that is killed lets go too.
		taken, err = tr.rouse(ctx, held)
		return errors.Join(d.err, err)
	})
	return taken, err
}

// rouse stops a thread that is asleep, and gives it back the registers and the mask that it had.
func (tr *Tracer) rouse(ctx context.Context, was *Thread) (*Thread, error) {
	t, err := tr.Seize(ctx, was.TID)
	if err != nil {
		return nil, err
	}
	t.Regs, t.Mask = was.Regs, was.Mask
	return t, nil
}

// GiveBack detaches from a thread, and leaves it held by the stopped thread to, with Regs and Mask. If that fails the
// thread is ours again, and runs on without a debugger when the Tracer is closed.
func (t *Thread) GiveBack(ctx context.Context, to *Thread, hold *DebuggerStop) error {
	return asDebugger(to, hold.TID, func(d *debugger) error {
		status, err := ReadFields(to.TID, "status")
		if err != nil {
			return err
		}
		regs, err := t.asleep()
		if err != nil {
			return err
		}
		was := &Thread{TID: t.TID, Regs: t.Regs, Mask: t.Mask}
		t.Regs, t.Mask = regs, ^uint64(0)
		if err := t.Detach(); err != nil {
			return err
		}
		if d.command(unix.PTRACE_ATTACH, 0); d.err != nil {
			_, err := t.tracer.rouse(ctx, was)
			return errors.Join(d.err, err)
		}
		d.awaitStop(ctx)
		if t.StopSignal != 0 { // it has reported its job's stop, and the signal of the attach comes next
			d.command(unix.PTRACE_CONT, 0)
			d.awaitStop(ctx)
		}
		d.load(was.Regs, was.Mask)
		d.ptrace(unix.PTRACE_SETSIGINFO, 0, hold.Siginfo)
		d.command(unix.PTRACE_SETOPTIONS, hold.Options)
		if d.err != nil || status.Uint("ShdPnd", 16)&bit(unix.SIGCHLD) != 0 {
			return d.err
		}
		// The debugger is not to hear of the stop by a signal either. It may have asked for none.
		signalAndTime, _ := binary.Append(nil, le, []uint64{bit(unix.SIGCHLD), 0, 0})
		d.call(signalAndTime, unix.SYS_RT_SIGTIMEDWAIT, d.buffer(), 0, d.buffer()+8, 8)
		return nil
	})
}

func (d *debugger) awaitStop(ctx context.Context) {
	for round := 0; !d.hear(0) && d.err == nil; round++ {
		d.err = Backoff(ctx, round)
	}
}
