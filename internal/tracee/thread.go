package tracee

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

type state int

const (
	stopping state = iota // asked to stop, and not seen to have
	stopped
	running // in calls of ours
	released
)

// Exits are traced because waiting for a dead leader would block for as long as its other threads are traced.
// Seccomp is suspended because our calls are not the program's.
const options = unix.PTRACE_O_TRACESYSGOOD | unix.PTRACE_O_TRACEEXIT | unix.PTRACE_O_SUSPEND_SECCOMP

// A Thread is a traced thread.
type Thread struct {
	// TID is the thread's id in our pid namespace.
	TID int
	// Regs and Mask are the registers and blocked signals found when the thread stopped. Detach gives them back
	// to it, so changing them changes how it carries on.
	Regs unix.PtraceRegs
	Mask uint64
	// StopSignal is the signal that holds the thread in a job control stop, or zero.
	StopSignal unix.Signal

	tracer   *Tracer
	state    state
	blocked  uint64        // the mask in force
	doorbell unix.Signal   // ends a batch
	deferred []unix.Signal // arrived during our calls, to be sent again
}

func (tr *Tracer) track(tid int) *Thread {
	t := &Thread{TID: tid, tracer: tr, doorbell: unix.SIGSTKFLT}
	tr.threads = append(tr.threads, t)
	return t
}

// Interrupt attaches to a thread and asks it to stop. Follow it with Wait or Poll.
func (tr *Tracer) Interrupt(tid int) (*Thread, error) {
	if err := ptrace(unix.PTRACE_SEIZE, tid, 0, options); err != nil {
		return nil, err
	}
	t := tr.track(tid)
	if err := ptrace(unix.PTRACE_INTERRUPT, tid, 0, 0); err != nil && !errors.Is(err, ErrGone) {
		return nil, err
	}
	return t, nil
}

// Seize attaches to a thread and waits until it has stopped.
func (tr *Tracer) Seize(ctx context.Context, tid int) (*Thread, error) {
	t, err := tr.Interrupt(tid)
	if err != nil {
		return nil, err
	}
	return t, t.Wait(ctx)
}

// Wait returns once an interrupted thread has stopped. That can take long: a thread that waits for a file system
// does not notice the request.
func (t *Thread) Wait(ctx context.Context) error {
	for round := 0; ; round++ {
		if ok, err := t.Poll(); ok || err != nil {
			return err
		}
		if err := Backoff(ctx, round); err != nil {
			return fmt.Errorf("stopping thread %d: %w", t.TID, err)
		}
	}
}

// Backoff pauses between polls of something that usually takes microseconds. wait4 has no timeout, so whatever
// may never happen is polled for.
func Backoff(ctx context.Context, round int) error {
	if round < 20 {
		_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		return nil
	}
	pause := unix.NsecToTimespec(int64(min(time.Duration(round)*time.Microsecond, 2*time.Millisecond)))
	_ = unix.Nanosleep(&pause, nil)
	return ctx.Err()
}

// Poll reports whether an interrupted thread has stopped, and has not been killed since.
func (t *Thread) Poll() (bool, error) {
	if t.state == stopped {
		_, _, _ = t.wait(unix.WNOHANG)
	}
	for t.state == stopping {
		status, ok, err := t.wait(unix.WNOHANG)
		if !ok {
			return false, err
		}
		if event(status) == unix.PTRACE_EVENT_STOP {
			return true, t.settle(status)
		}
		// A signal came first. Let it be delivered; any stop cancels our request, so make it again.
		t.state = stopping
		_ = ptrace(unix.PTRACE_INTERRUPT, t.TID, 0, 0) // if it was killed, the next wait says so
		_ = ptrace(unix.PTRACE_CONT, t.TID, 0, uintptr(status.StopSignal()))
	}
	if t.state == released {
		return false, ErrGone
	}
	return true, nil
}

func event(status unix.WaitStatus) int { return int(status >> 16) }

// settle records the state in which the thread stopped.
func (t *Thread) settle(status unix.WaitStatus) error {
	if sig := status.StopSignal(); sig != unix.SIGTRAP {
		t.StopSignal = sig
	}
	err := errors.Join(getRegs(t.TID, &t.Regs), sigmask(unix.PTRACE_GETSIGMASK, t.TID, &t.Mask))
	t.blocked = 0
	return err
}

// wait returns the thread's next stop. An exit is reported as ErrGone, and the thread is let go.
func (t *Thread) wait(flags int) (status unix.WaitStatus, ok bool, err error) {
	for {
		pid, err := unix.Wait4(t.TID, &status, unix.WALL|flags, nil)
		switch {
		case errors.Is(err, unix.EINTR):
			continue
		case err == nil && pid == 0:
			return 0, false, nil
		case err == nil && status.Stopped() && event(status) != unix.PTRACE_EVENT_EXIT:
			t.state = stopped
			return status, true, nil
		case err == nil && status.Stopped():
			_ = ptrace(unix.PTRACE_DETACH, t.TID, 0, 0)
		case err != nil: // an exec gave it its leader's id
			t.tracer.lost = true
		}
		t.state = released
		return 0, false, fmt.Errorf("thread %d: %w", t.TID, ErrGone)
	}
}

// Stopped reports whether the thread is stopped and ours.
func (t *Thread) Stopped() bool { return t.state == stopped }

// TraceChildren makes the threads and processes that a Batch clones start out stopped (see Call.Child). The
// thread and its clones are killed if the tracer dies before it has detached.
func (t *Thread) TraceChildren() error {
	const clones = unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACECLONE | unix.PTRACE_O_EXITKILL
	return ptrace(unix.PTRACE_SETOPTIONS, t.TID, 0, options|clones)
}

// Detach lets the thread carry on from Regs and Mask. It does nothing the second time.
func (t *Thread) Detach() error {
	if t.state == stopping {
		if ok, err := t.Poll(); !ok {
			return errors.Join(err, fmt.Errorf("thread %d has not stopped", t.TID))
		}
	}
	if t.state == running {
		_ = ptrace(unix.PTRACE_INTERRUPT, t.TID, 0, 0)
		_, _, _ = t.wait(0)
	}
	if t.state == released {
		return nil
	}
	err := errors.Join(setRegs(t.TID, &t.Regs), sigmask(unix.PTRACE_SETSIGMASK, t.TID, &t.Mask))
	for _, sig := range t.deferred {
		_, _, _ = unix.Syscall(unix.SYS_TKILL, uintptr(t.TID), uintptr(sig), 0)
	}
	if err != nil && !errors.Is(err, ErrGone) {
		// It would carry on inside our code.
		_, _, _ = unix.Syscall(unix.SYS_TKILL, uintptr(t.TID), uintptr(unix.SIGKILL), 0)
	}
	for t.state != released && ptrace(unix.PTRACE_DETACH, t.TID, 0, 0) != nil {
		_, _, _ = t.wait(0) // it was killed, and is on the way to its exit stop
	}
	t.state = released
	return err
}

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

// enter points the thread at code of ours, with every signal but the doorbell blocked.
func (t *Thread) enter(ip uint64, set func(*unix.PtraceRegs)) error {
	if t.state != stopped {
		return fmt.Errorf("thread %d: %w", t.TID, ErrGone)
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

func (t *Thread) resume(request int) error {
	if _, err := t.Poll(); err != nil { // resuming it from its exit stop would lose track of it
		return err
	}
	if err := ptrace(request, t.TID, 0, 0); err != nil {
		return err
	}
	t.state = running
	return nil
}

// absorb deals with a stop that our own code did not ask for.
func (t *Thread) absorb(status unix.WaitStatus) error {
	switch sig := status.StopSignal(); {
	case event(status) != 0:
	case sig == unix.SIGSTOP || sig == t.doorbell:
		t.deferred = append(t.deferred, sig)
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
	err := t.enter(ip, func(r *unix.PtraceRegs) {
		r.Rax, r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9 = uint64(nr), a[0], a[1], a[2], a[3], a[4], a[5]
	})
	if err != nil {
		return 0, err
	}
	for stops := 0; stops < 2; { // entry and exit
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
		if status.StopSignal() == unix.SIGTRAP|0x80 {
			stops++
		} else if err := t.absorb(status); err != nil {
			return 0, err
		}
	}
	var regs unix.PtraceRegs
	err = getRegs(t.TID, &regs)
	return regs.Rax, err
}

// JobStop stops the thread's process as SIGSTOP does, so that it stays stopped after Detach.
func (t *Thread) JobStop() error {
	if err := t.enter(0, func(*unix.PtraceRegs) {}); err != nil { // it never gets as far as running
		return err
	}
	_, _, _ = unix.Syscall(unix.SYS_TKILL, uintptr(t.TID), uintptr(unix.SIGSTOP), 0)
	for deliver := unix.Signal(0); ; {
		if err := ptrace(unix.PTRACE_CONT, t.TID, 0, uintptr(deliver)); err != nil {
			return err
		}
		t.state = running
		status, _, err := t.wait(0)
		switch {
		case err != nil:
			return err
		case status.StopSignal() != unix.SIGSTOP:
			deliver, err = 0, t.absorb(status)
			if err != nil {
				return err
			}
		case event(status) == unix.PTRACE_EVENT_STOP:
			return nil
		default:
			deliver = unix.SIGSTOP
		}
	}
}

func errnoOf(result uint64) unix.Errno {
	if r := int64(result); r < 0 && r > -4096 {
		return unix.Errno(-r)
	}
	return 0
}
