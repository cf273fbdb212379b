package tracee

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"
)

// Linux gives a process's signal to its leader whenever that can take it, and CPython relies on it. So the other threads stay
// traced, or watched, until a release is over. One that takes such a signal meanwhile hands it over.

// threadsSignals are those that the kernel sends to the thread that caused them, and that C libraries send to a thread.
const threadsSignals = StepSignals | 1<<(unix.SIGILL-1) | 1<<(unix.SIGFPE-1) | 1<<(unix.SIGSYS-1) | 1<<(unix.SIGPIPE-1) | 1<<(unix.SIGXFSZ-1) |
	1<<(unix.SIGPROF-1) | 1<<(unix.SIGVTALRM-1) | 1<<(32-1) | 1<<(33-1)

// The values of si_code that say who sent a signal.
const sentByKill, sentByQueue, sentByTimer, sentToThread = 0, -1, -2, -6

type siginfo [SiginfoSize]byte

func (info *siginfo) code() int32 { return int32(le.Uint32(info[8:])) }

// sender is a pid in the sandbox, or a timer's id.
func (info *siginfo) sender() uint64 { return uint64(le.Uint32(info[16:])) }

func (t *Thread) runWatched(signal unix.Signal) {
	_ = ptrace(unix.PTRACE_CONT, t.TID, 0, uintptr(signal)) // if it was killed, the next wait says so
	t.state, t.backAfter = watched, 0
}

// watch lets the watched threads that have stopped go on, and returns them.
func (tr *Tracer) watch() (roused []*Thread) {
	for _, t := range tr.threads {
		if t.state != watched {
			continue
		}
		if status, ok, _ := t.wait(unix.WNOHANG); ok {
			t.passOn(status)
			if roused = append(roused, t); t.leader != nil && t.leader.state == watched {
				roused = append(roused, t.leader)
			}
		}
	}
	return roused
}

func (t *Thread) passOn(status unix.WaitStatus) {
	if t.halted {
		t.release(0)
		return
	}
	// Being traced, it is roused even by a signal that it ignores or hands over. That must fail no call.
	var regs unix.PtraceRegs
	inCall := getRegs(t.TID, &regs) == nil && int64(regs.Orig_rax) >= 0
	if inCall && errnoOf(regs.Rax) == unix.EINTR && regs.Orig_rax != unix.SYS_CLOSE {
		regs.Rax = ^uint64(restartUnlessHandled) + 1
		_ = setRegs(t.TID, &regs)
	}
	signal, info := status.StopSignal(), new(siginfo)
	_, err := ptraceData(unix.PTRACE_GETSIGINFO, t.TID, 0, info)
	switch {
	case err != nil || event(status) != 0:
		signal = 0
	case t.owed[signal] != nil && info.code() == sentToThread:
		_, _ = ptraceData(unix.PTRACE_SETSIGINFO, t.TID, 0, t.owed[signal])
		if delete(t.owed, signal); len(t.owed) == 0 {
			t.release(signal)
			return
		}
	case t.leader != nil && bit(signal)&(t.ownSignals|threadsSignals) == 0 && t.leader.takeOver(signal, info):
		signal = 0
	}
	t.runWatched(signal)
}

// takeOver sends a leader the signal that another thread has taken, if it would have been the leader's. Only its tracer
// can give that the right siginfo, as it is delivered.
func (t *Thread) takeOver(signal unix.Signal, info *siginfo) bool {
	status, err := ReadFields(t.TID, "status")
	takes := status.Uint("SigCgt", 16) &^ (t.Mask | status.Uint("SigPnd", 16))
	if t.state != stopped {
		takes &^= status.Uint("SigBlk", 16)
	}
	if err != nil || t.state == stopping || t.halted || t.owed[signal] != nil || takes&bit(signal) == 0 || !info.isForProcess(t.TID, status) {
		return false
	}
	if t.state == released {
		if t.tracer.attach(t.TID) != nil {
			return false
		}
		t.state, t.options, t.backAfter = watched, 0, 0
	}
	if unix.Tgkill(t.TID, t.TID, signal) != nil {
		return false
	}
	if t.owed == nil {
		t.owed = map[unix.Signal]*siginfo{}
	}
	t.owed[signal] = info
	return true
}

// isForProcess says no if it cannot tell, as for sigqueue within a process.
func (info *siginfo) isForProcess(pid int, status Fields) bool {
	const sentByKernel = 0x80
	switch info.code() {
	case sentByKill, sentByKernel:
		return true
	case sentByQueue:
		return info.sender() != status.Uint("NSpid", 10)
	case sentByTimer:
		timers, _ := ReadFile(pid, "timers") // empty if it was killed
		_, timer, _ := strings.Cut("\n"+timers, fmt.Sprintf("\nID: %d\n", info.sender()))
		return strings.HasPrefix(Fields(timer).Get("notify"), "signal/pid.")
	}
	return unix.Signal(le.Uint32(info[:])) == unix.SIGCHLD && info.code() > 0
}
