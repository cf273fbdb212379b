package process

import (
	"context"
	"strings"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// Only a process can read its timers, so we stop one of its threads and make the calls there.

// timerSize is that of a timer's interval and time left, as the kernel takes them.
const timerSize = 32

// A borrowed is a stopped thread of a process that may be running otherwise.
type borrowed struct {
	*thread
	pid int
	// ip is that of a syscall instruction, and spare is timerSize bytes beyond its stack.
	ip, spare uint64
}

// lenderOf returns a thread that sleeps in a call which can be restarted, or the only one if that is running, or zero.
func (s *Sandbox) lenderOf(tids []int) int {
	clocks, err := s.readOffsets()
	if err != nil {
		return 0
	}
	var clock schedClock
	for _, tid := range tids {
		status, _ := tracee.ReadFields(tid, "status") // one that has ended is in no state
		now := status.Get("State")
		if strings.HasPrefix(now, "R") && len(tids) == 1 || strings.HasPrefix(now, "S") && s.untilWake(tid, clocks, &clock) > 0 {
			return tid
		}
	}
	return 0
}

// borrow calls f if the process has a thread to lend. ctx limits only the wait for our turn.
func (s *Sandbox) borrow(ctx context.Context, pid int, f func(*borrowed)) {
	tids, _ := tracee.ListNumbers(pid, "task") // one that has ended has none
	lender := s.lenderOf(tids)
	if lender == 0 || s.gate.enter(ctx) != nil {
		return
	}
	st := newStopper(s)
	done, thawed := s.keepThawed(ctx)
	if thawed {
		defer done()
	}
	defer st.resume()
	if !thawed {
		return
	}
	_ = st.tracer.Do(func() error { // f has run, or it has not
		if err := st.refuseTraced(tids); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(context.Background(), freezeTimeout)
		defer cancel()
		t, err := st.interruptOnceFree(ctx, pid, lender)
		if err != nil {
			return err
		}
		if err := st.await(ctx, []*thread{t}); err != nil {
			return err
		}
		resumeTransfers([]*thread{t})
		ip, err := t.SyscallSite()
		if err == nil && t.StopSignal == 0 {
			f(&borrowed{t, pid, ip, (t.Regs.Rsp - redZone - timerSize) &^ 15})
		}
		return err
	})
}

// firstTimer returns how long it is until the first of those that count real time. It leaves the process's memory as it was.
func (b *borrowed) firstTimer() (first time.Duration, ok bool) {
	var before, times [timerSize]byte
	timers, err := listTimers(&frozenProcess{pid: b.pid, threads: []*thread{b.thread}})
	if err != nil || tracee.ReadMemory(b.TID, b.spare, before[:]) != nil {
		return 0, false
	}
	defer func() { _ = tracee.WriteMemory(b.TID, b.spare, before[:]) }() // unless it has been killed
	first = Never
	for _, timer := range timers {
		if isCPUClock(timer.Clock) {
			continue
		}
		get, unit := timerCalls(timer)
		if _, err := b.Syscall(b.ip, get, uint64(timer.Id), b.spare); err != nil || tracee.ReadMemory(b.TID, b.spare, times[:]) != nil {
			return 0, false
		}
		if left := decodeTime(le.Uint64(times[16:]), le.Uint64(times[24:]), unit); left > 0 {
			first = min(first, time.Duration(left))
		}
	}
	return first, true
}
