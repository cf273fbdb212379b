package tracee

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// AvoidSignals tells the thread which signals are pending for it, so that running a Batch leaves them alone.
func (t *Thread) AvoidSignals(pending uint64) {
	for _, sig := range []unix.Signal{unix.SIGSTKFLT, unix.SIGPWR, unix.SIGURG, unix.SIGWINCH, unix.SIGXFSZ, 63, 62, 61} {
		if pending&bit(sig) == 0 {
			t.doorbell = sig
			return
		}
	}
}

func bit(sig unix.Signal) uint64 { return 1 << (sig - 1) }

// enter points the thread at code of ours, with every signal but the doorbell blocked. Seccomp may be suspended
// only for a call that is checked as it begins, or in a process that has never run the program's code.
func (t *Thread) enter(ip uint64, unfiltered bool, set func(*unix.PtraceRegs)) error {
	if t.state != stopped {
		return fmt.Errorf("thread %d: %w", t.TID, ErrGone)
	}
	options := t.options&^unix.PTRACE_O_SUSPEND_SECCOMP | callOptions
	if unfiltered {
		options |= unix.PTRACE_O_SUSPEND_SECCOMP
	}
	if err := errors.Join(t.setOptions(options), t.leaveSequence()); err != nil {
		return err
	}
	if mask := ^bit(t.doorbell); t.blocked != mask {
		if err := sigmask(unix.PTRACE_SETSIGMASK, t.TID, &mask); err != nil {
			return err
		}
		t.blocked = mask
	}
	const userCode, userData, interruptsOn = 0x33, 0x2b, 0x202
	regs := unix.PtraceRegs{Rip: ip, Orig_rax: ^uint64(0), Cs: userCode, Ss: userData, Eflags: interruptsOn,
		Rsp: t.Regs.Rsp, Fs_base: t.Regs.Fs_base, Gs_base: t.Regs.Gs_base}
	set(&regs)
	return setRegs(t.TID, &regs)
}

// leaveSequence ends the thread's restartable sequence. The program says what addresses that covers, and if they
// include our code the kernel would run the program's abort handler in its place.
func (t *Thread) leaveSequence() error {
	const sequenceAt = 8
	rseq, err := t.Rseq()
	if err != nil || rseq.Addr == 0 {
		return err
	}
	var pointer, none [8]byte
	if err := ReadMemory(t.TID, rseq.Addr+sequenceAt, pointer[:]); err != nil || pointer == none {
		return err
	}
	return WriteMemory(t.TID, rseq.Addr+sequenceAt, none[:])
}

// killIfLooping kills the thread if it spends time in user mode, until stop is called. A single call spends none
// there, unless a thread that is still running has overwritten its instruction.
func (t *Thread) killIfLooping() (stop func()) {
	const every, userTime, mostTicks = time.Second, 14, 10
	var stopped atomic.Bool
	timer := time.AfterFunc(every, func() {
		first, err := ReadStat(t.TID)
		for now := first; err == nil && !stopped.Load(); now, err = ReadStat(t.TID) {
			if now.Field(userTime) > first.Field(userTime)+mostTicks {
				_, _, _ = unix.Syscall(unix.SYS_TKILL, uintptr(t.TID), uintptr(unix.SIGKILL), 0)
				return
			}
			time.Sleep(every)
		}
	})
	return func() { stopped.Store(true); timer.Stop() }
}

func (t *Thread) resume(request int) error {
	if _, err := t.collect(); err != nil { // resuming it from its exit stop would lose track of it
		return err
	}
	if err := ptrace(request, t.TID, 0, 0); err != nil {
		return err
	}
	t.state = running
	return nil
}

// ErrFlooded reports a thread that never gets to make a call for us, as a timer stops it again at once.
var ErrFlooded = errors.New("it gets signals that cannot be blocked faster than it can run")

// absorb deals with a stop that our own code did not ask for. absorbed counts those of one call.
func (t *Thread) absorb(status unix.WaitStatus, absorbed *int) error {
	const mostAbsorbed, firstQueued = 1000, 32
	if *absorbed++; *absorbed > mostAbsorbed {
		return fmt.Errorf("thread %d: %w", t.TID, ErrFlooded)
	}
	switch sig := status.StopSignal(); {
	case event(status) != 0:
	case sig == unix.SIGSTOP || sig == t.doorbell:
		if sig >= firstQueued || !slices.Contains(t.deferred, sig) {
			t.deferred = append(t.deferred, sig)
		}
	default: // all others are blocked, so this is a fault
		return fmt.Errorf("thread %d got %v while making calls for us", t.TID, unix.SignalName(sig))
	}
	return nil
}

// Syscall makes one system call in the thread, through the syscall instruction at ip. Prefer a Batch, which costs
// half as much for any number of calls.
func (t *Thread) Syscall(ip uint64, nr int, args ...uint64) (uint64, error) {
	var a [6]uint64
	copy(a[:], args)
	result, err := t.syscall(ip, nr, a, false)
	if errno := errnoOf(result); errno != 0 {
		return 0, &CallError{Nr: nr, Args: a, Errno: errno}
	}
	return result, err
}

// InterruptedSyscall is like Syscall, but interrupts the call as it begins, and returns rax as the kernel left it.
func (t *Thread) InterruptedSyscall(ip uint64, nr int, args ...uint64) (uint64, error) {
	var a [6]uint64
	copy(a[:], args)
	return t.syscall(ip, nr, a, true)
}

func (t *Thread) syscall(ip uint64, nr int, a [6]uint64, interrupt bool) (uint64, error) {
	defer t.killIfLooping()()
	err := t.enter(ip, true, func(r *unix.PtraceRegs) {
		r.Rax, r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9 = uint64(nr), a[0], a[1], a[2], a[3], a[4], a[5]
	})
	if err != nil {
		return 0, err
	}
	for stops, absorbed := 0, 0; stops < 2; { // entry and exit
		if interrupt && stops == 1 {
			_ = ptrace(unix.PTRACE_INTERRUPT, t.TID, 0, 0) // if it was killed, resume says so
		}
		if err := t.resume(unix.PTRACE_SYSCALL); err != nil {
			return 0, err
		}
		status, _, err := t.wait(0)
		if err != nil {
			return 0, err
		}
		if status.StopSignal() == callStop {
			if stops++; stops == 1 && !entering(t.TID, nr, a) {
				// Somebody has changed the instruction, to get a call of their own past seccomp.
				_, _, _ = unix.Syscall(unix.SYS_TKILL, uintptr(t.TID), uintptr(unix.SIGKILL), 0)
				return 0, fmt.Errorf("thread %d ran other code than ours: %w", t.TID, ErrGone)
			}
		} else if err := t.absorb(status, &absorbed); err != nil {
			return 0, err
		}
	}
	var regs unix.PtraceRegs
	err = getRegs(t.TID, &regs)
	return regs.Rax, err
}

// JobStop stops the thread's process with a stop signal whose action is the default, so that it stays stopped
// after Detach. In an orphaned group, which ignores the others, it uses SIGSTOP.
func (t *Thread) JobStop(signal unix.Signal) error {
	if err := t.enter(0, false, func(*unix.PtraceRegs) {}); err != nil { // if it gets as far as running, it faults
		return err
	}
	t.blocked = ^bit(signal)
	if err := sigmask(unix.PTRACE_SETSIGMASK, t.TID, &t.blocked); err != nil {
		return err
	}
	_, _, _ = unix.Syscall(unix.SYS_TKILL, uintptr(t.TID), uintptr(signal), 0)
	for deliver := unix.Signal(0); ; deliver = signal {
		if err := ptrace(unix.PTRACE_CONT, t.TID, 0, uintptr(deliver)); err != nil {
			return err
		}
		t.state = running
		switch status, _, err := t.wait(0); {
		case err != nil || event(status) == unix.PTRACE_EVENT_STOP:
			return err
		case status.StopSignal() != signal && signal != unix.SIGSTOP:
			return t.JobStop(unix.SIGSTOP)
		case status.StopSignal() != signal:
			return fmt.Errorf("thread %d got %v instead of stopping", t.TID, unix.SignalName(status.StopSignal()))
		}
	}
}

func errnoOf(result uint64) unix.Errno {
	if r := int64(result); r < 0 && r > -4096 {
		return unix.Errno(-r)
	}
	return 0
}
