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

// callOptions are set before a thread runs calls of ours. Exits are traced because waiting for a dead leader would
// block for as long as its other threads are traced.
const callOptions = unix.PTRACE_O_TRACESYSGOOD | unix.PTRACE_O_TRACEEXIT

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
	// SleptOn says that it is still in the restart_syscall into which we last let it go.
	SleptOn bool

	tracer   *Tracer
	state    state
	found    unix.PtraceRegs
	options  uintptr
	blocked  uint64        // the mask in force
	doorbell unix.Signal   // ends a batch
	deferred []unix.Signal // arrived during our calls, to be sent again
	halted   bool          // job control has stopped it at some time

	// The rest is for its release.
	leader    *Thread       // of its process, if that is another thread, and ours
	leads     bool          // it is some thread's leader
	backAfter time.Duration // of its own running
}

// track is for a thread that we have just begun to trace. An earlier one with its id has gone, as a leader does in an exec.
// Requests go by id, so that one must make no more: it would let this one go with our registers.
func (tr *Tracer) track(tid int) *Thread {
	if earlier := tr.byID[tid]; earlier != nil {
		earlier.state = released
	}
	t := &Thread{TID: tid, tracer: tr, doorbell: unix.SIGSTKFLT}
	tr.threads, tr.byID[tid] = append(tr.threads, t), t
	return t
}

// attach has execs reported, since on newer kernels one that ends other threads cancels a request to stop.
func (tr *Tracer) attach(tid int) error {
	defer tr.reapMeanwhile()()
	return ptrace(unix.PTRACE_SEIZE, tid, 0, unix.PTRACE_O_TRACEEXEC)
}

// Interrupt attaches to a thread and asks it to stop. Follow it with Wait or Poll.
func (tr *Tracer) Interrupt(tid int) (*Thread, error) {
	if err := tr.attach(tid); err != nil {
		return nil, err
	}
	t := tr.track(tid)
	if err := t.askToStop(); err != nil {
		return nil, err
	}
	return t, nil
}

// askToStop is for a thread that is running. If it is not found, it may have taken its leader's id in an exec,
// and whoever waits for that leader now waits for it.
func (t *Thread) askToStop() error {
	if err := ptrace(unix.PTRACE_INTERRUPT, t.TID, 0, 0); !errors.Is(err, ErrGone) {
		return err
	}
	for _, other := range t.tracer.threads {
		if (other.state == stopping || other.state == stopped) && !other.isHeld() {
			_ = ptrace(unix.PTRACE_INTERRUPT, other.TID, 0, 0) // if it was killed, the next wait says so
		}
	}
	return nil
}

// isHeld asks the kernel whether the thread with this id is in a stop of ours, which it is not once it has been killed.
func (t *Thread) isHeld() bool {
	var mask uint64
	return sigmask(unix.PTRACE_GETSIGMASK, t.TID, &mask) == nil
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

// yields is for how many rounds Backoff does not sleep.
const yields = 20

// Backoff pauses between polls of something that usually takes microseconds. wait4 has no timeout, so whatever
// may never happen is polled for.
func Backoff(ctx context.Context, round int) error {
	if round < yields {
		_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		return nil
	}
	pause := unix.NsecToTimespec(int64(min(time.Duration(round)*time.Microsecond, 2*time.Millisecond)))
	_ = unix.Nanosleep(&pause, nil)
	return ctx.Err()
}

// Poll reports whether an interrupted thread has stopped, and has not been killed since. One that has been is not stopped
// for a while before it is gone: it needs a processor to die, and a leader's id passes to the thread whose exec has killed it.
func (t *Thread) Poll() (bool, error) {
	killed := t.state == stopped && !t.isHeld() // first, as only the wait can tell a later stop from ours
	ok, err := t.collect()
	return ok && !killed, err
}

// collect takes what the kernel has to report of the thread, and says whether it was last seen to stop.
func (t *Thread) collect() (bool, error) {
	if t.state == stopped {
		if status, again, _ := t.wait(unix.WNOHANG); again {
			// It was a leader, and this is the thread that killed it in an exec.
			t.release(signalIn(status))
		}
	}
	for t.state == stopping {
		status, ok, err := t.wait(unix.WNOHANG)
		if !ok {
			return false, err
		}
		if event(status) == unix.PTRACE_EVENT_STOP {
			return true, t.settle(status)
		}
		t.state = stopping
		// A signal or an exec came first. Let it go on; any stop cancels our request, so make it again.
		_ = ptrace(unix.PTRACE_INTERRUPT, t.TID, 0, 0) // if it was killed, the next wait says so
		_ = ptrace(unix.PTRACE_CONT, t.TID, 0, uintptr(signalIn(status)))
	}
	if t.state == released {
		return false, ErrGone
	}
	return true, nil
}

func event(status unix.WaitStatus) int { return int(status >> 16) }

// signalIn returns the signal that a stop is about to deliver, or zero.
func signalIn(status unix.WaitStatus) unix.Signal {
	if event(status) != 0 {
		return 0
	}
	return status.StopSignal()
}

// settle records the state in which the thread stopped.
func (t *Thread) settle(status unix.WaitStatus) error {
	if sig := status.StopSignal(); sig != unix.SIGTRAP {
		t.StopSignal = sig
	}
	err := errors.Join(getRegs(t.TID, &t.Regs), sigmask(unix.PTRACE_GETSIGMASK, t.TID, &t.Mask))
	t.found = t.Regs
	t.SleptOn = unmarkRestart(&t.Regs)
	return err
}

// wait returns the thread's next stop. An exit is reported as ErrGone, and the thread is let go.
func (t *Thread) wait(flags int) (status unix.WaitStatus, ok bool, err error) {
	if flags&unix.WNOHANG == 0 {
		t.tracer.alarm.set()
		defer t.tracer.alarm.clear()
	}
	for {
		pid, err := unix.Wait4(t.TID, &status, unix.WALL|flags, nil)
		switch {
		case errors.Is(err, unix.EINTR) && !t.isExiting():
			continue
		case err == nil && pid == 0:
			return 0, false, nil
		case err == nil && status.Stopped() && event(status) != unix.PTRACE_EVENT_EXIT:
			t.state = stopped
			t.halted = t.halted || event(status) == unix.PTRACE_EVENT_STOP && status.StopSignal() != unix.SIGTRAP
			return status, true, nil
		case err == nil && status.Stopped():
			_ = ptrace(unix.PTRACE_DETACH, t.TID, 0, 0)
		case err != nil: // it was reaped meanwhile, an exec gave it its leader's id, or its exit waits for us
			t.tracer.lost = true
		}
		if t.rebuilding() { // it may have cloned a thread that we trace, and never heard of
			t.tracer.lost = true
		}
		t.state = released
		return 0, false, fmt.Errorf("thread %d: %w", t.TID, ErrGone)
	}
}

// isExiting reports whether the thread is past its exit stop.
func (t *Thread) isExiting() bool {
	const flags, exiting = 9, 0x4 // PF_EXITING
	stat, err := ReadStat(t.TID)
	return err == nil && stat.Field(flags)&exiting != 0
}

// RunFor lets a thread that has made no calls for us run for a moment, and interrupts it again. Changes to Regs
// and Mask are lost. Follow it with Wait or Poll.
func (t *Thread) RunFor(d time.Duration) {
	_ = ptrace(unix.PTRACE_CONT, t.TID, 0, 0) // if it was killed, the next wait says so
	t.state = stopping
	pause := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&pause, nil)
	_ = t.askToStop()
}

// StepSignals are those that a step can raise. The kernel would reset the action of one that is blocked or ignored.
const StepSignals = 1<<(unix.SIGTRAP-1) | 1<<(unix.SIGSEGV-1) | 1<<(unix.SIGBUS-1)

// StepOutOf runs a thread that has made no calls for us, an instruction at a time, until it has left some code. None of
// StepSignals may be pending or ignored. It gives up before a system call, at a fault, which the thread will meet again, and after a while.
func (t *Thread) StepOutOf(code Range) {
	const mostSteps = 5000
	defer t.killIfLooping()()
	t.blocked = ^uint64(StepSignals)
	if t.setOptions(t.options|callOptions) != nil || sigmask(unix.PTRACE_SETSIGMASK, t.TID, &t.blocked) != nil {
		return
	}
	for steps, absorbed := 0, 0; steps < mostSteps && t.Regs.Rip-code.Start < code.Size(); steps++ {
		var next [2]byte
		if ReadMemory(t.TID, t.Regs.Rip, next[:]) != nil || next == [2]byte{0x0f, 0x05} || t.resume(unix.PTRACE_SYSEMU_SINGLESTEP) != nil {
			return
		}
		status, _, err := t.wait(0)
		switch {
		case err != nil || getRegs(t.TID, &t.Regs) != nil:
			return // it was killed, which the next poll finds
		case status.StopSignal() == callStop: // it has rewritten the code to hide a call, which has not been made
			_, _, _ = unix.Syscall(unix.SYS_TKILL, uintptr(t.TID), uintptr(unix.SIGKILL), 0)
			return
		case (status.StopSignal() != unix.SIGTRAP || event(status) != 0) && t.absorb(status, &absorbed) != nil:
			return
		}
	}
}

// callStop is what a thread reports on its way into and out of a system call.
const callStop = unix.SIGTRAP | 0x80

// Stopped reports whether the thread is stopped and ours.
func (t *Thread) Stopped() bool { return t.state == stopped }

// TraceChildren makes the threads and processes that a Batch clones start out stopped (see Call.Child). The
// thread and its clones are killed if the tracer dies before a Release. Their batches bypass seccomp.
func (t *Thread) TraceChildren() error {
	const clones = unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACECLONE | unix.PTRACE_O_EXITKILL
	return t.setOptions(t.options | callOptions | clones)
}

// rebuilding reports whether the thread, or the one that cloned it, was given to TraceChildren.
func (t *Thread) rebuilding() bool { return t.options&unix.PTRACE_O_TRACEFORK != 0 }

func (t *Thread) setOptions(options uintptr) error {
	if t.options == options {
		return nil
	}
	t.options = options
	return ptrace(unix.PTRACE_SETOPTIONS, t.TID, 0, t.options)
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
	defer t.release(0)
	var now unix.PtraceRegs
	if t.options == 0 && (getRegs(t.TID, &now) != nil || now != t.found) {
		return ErrGone // it was killed, perhaps by the exec of the thread that now has its id
	}
	regs := markRestart(t.Regs)
	err := errors.Join(setRegs(t.TID, &regs), sigmask(unix.PTRACE_SETSIGMASK, t.TID, &t.Mask))
	for _, sig := range t.deferred {
		_, _, _ = unix.Syscall(unix.SYS_TKILL, uintptr(t.TID), uintptr(sig), 0)
	}
	if err != nil && !errors.Is(err, ErrGone) {
		// It would carry on inside our code.
		_, _, _ = unix.Syscall(unix.SYS_TKILL, uintptr(t.TID), uintptr(unix.SIGKILL), 0)
	}
	return err
}

func (t *Thread) release(signal unix.Signal) {
	if ptrace(unix.PTRACE_DETACH, t.TID, 0, uintptr(signal)) != nil {
		t.tracer.lost = true // it was killed; waiting for it could take as long as its file system does
	}
	t.state = released
}
