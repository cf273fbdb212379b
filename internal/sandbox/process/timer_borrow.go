package process

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// Only a process can read or set its timers, so we stop one of its threads and make the calls there.

// timerSize is that of a timer's interval and time left, as the kernel takes them.
const timerSize = 32

// A borrowed is a stopped thread of a process that may be running otherwise.
type borrowed struct {
	*thread
	pid int
	// alone says that no other thread can set a timer meanwhile.
	alone bool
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
			f(&borrowed{t, pid, t.status.Uint("Threads", 10) == 1, ip, (t.Regs.Rsp - redZone - timerSize) &^ 15})
		}
		return err
	})
}

// exchange makes a call with in at b.spare, and returns what it has left there. That memory is then as before.
func (b *borrowed) exchange(in []byte, nr int, args ...uint64) (out []byte, ok bool) {
	out = make([]byte, timerSize)
	if tracee.ReadMemory(b.TID, b.spare, out) != nil || tracee.WriteMemory(b.TID, b.spare, in) != nil {
		return nil, false
	}
	before := slices.Clone(out)
	defer func() { _ = tracee.WriteMemory(b.TID, b.spare, before) }() // unless it has been killed
	_, err := b.Syscall(b.ip, nr, args...)
	return out, err == nil && tracee.ReadMemory(b.TID, b.spare, out) == nil
}

type armedTimer struct {
	*state.Timer
	left    time.Duration
	repeats bool
}

func decodeTimer(timer *state.Timer, times []byte) armedTimer {
	_, unit := timerCalls(timer)
	at := func(i int) time.Duration {
		return time.Duration(decodeTime(le.Uint64(times[i:]), le.Uint64(times[i+8:]), unit))
	}
	return armedTimer{timer, at(timerSize / 2), at(0) > 0}
}

// armedTimers returns those that count real time.
func (b *borrowed) armedTimers() (armed []armedTimer, ok bool) {
	timers, err := listTimers(&frozenProcess{pid: b.pid, threads: []*thread{b.thread}})
	if err != nil {
		return nil, false
	}
	for _, timer := range timers {
		if isCPUClock(timer.Clock) {
			continue
		}
		get, _ := timerCalls(timer)
		times, ok := b.exchange(make([]byte, timerSize), get, uint64(timer.Id), b.spare)
		if !ok {
			return nil, false
		}
		if timer := decodeTimer(timer, times); timer.left > 0 {
			armed = append(armed, timer)
		}
	}
	return armed, true
}
