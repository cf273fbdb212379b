package process

import (
	"context"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// answerLife is how long a process is taken not to have changed its timers.
const answerLife = time.Second

// A TimerWatch finds the timers that are about to fall due in a sandbox that runs on. The zero value is ready for use.
type TimerWatch struct {
	answers map[int]timerAnswer // by process
}

type timerAnswer struct {
	at   time.Time
	left time.Duration
}

// Due returns the sessions that have a process, or a descendant of one, with a timer that falls due within that time.
func (w *TimerWatch) Due(ctx context.Context, s *Sandbox, within time.Duration) (sessions []uint32) {
	clocks, err := s.readOffsets()
	if err != nil {
		return nil
	}
	var clock schedClock
	known := w.answers
	w.answers = map[int]timerAnswer{}
	var visit func(pid int) (due bool)
	visit = func(pid int) (due bool) {
		status, _ := tracee.ReadFields(pid, "status") // one that has ended has no threads either
		tids, _ := tracee.ListNumbers(pid, "task")
		sleeper := 0
		for _, tid := range tids {
			children, _ := childrenOf(tid)
			for _, child := range children {
				due = visit(child) || due
			}
			if own, _ := tracee.ReadFields(tid, "status"); !strings.HasPrefix(own.Get("State"), "S") {
				continue
			}
			if left := s.untilWake(tid, clocks, &clock); left > 0 {
				sleeper, due = tid, due || left < within
			}
		}
		due = due || len(tids) > 0 && timerfdIsDue(pid, within)
		if !due && mayHaveTimers(pid, status) {
			answer, seen := known[pid]
			if time.Since(answer.at) > answerLife {
				if left, ok := s.askForTimers(ctx, pid, sleeper); ok {
					answer = timerAnswer{time.Now(), left}
				}
			}
			// One that has never answered may just be starting. After that, in doubt it has a timer that is due.
			w.answers[pid], due = answer, (seen || !answer.at.IsZero()) && answer.left-time.Since(answer.at) < within
		}
		if due {
			sessions = append(sessions, uint32(status.Uint("NSsid", 10)))
		}
		return due
	}
	pids, _ := childrenOf(s.init)
	for _, pid := range pids {
		visit(pid)
	}
	return sessions
}

func timerfdIsDue(pid int, within time.Duration) bool {
	for _, info := range timerfdsOf(pid) {
		var sec, nsec uint64
		_, _ = fmt.Sscanf(info.Get("it_value"), "(%d, %d)", &sec, &nsec)
		if left := time.Duration(decodeTime(sec, nsec, time.Nanosecond)); left > 0 && left < within {
			return true
		}
	}
	return false
}

// mayHaveTimers overlooks an alarm that would kill its process.
func mayHaveTimers(pid int, status tracee.Fields) bool {
	timers, _ := tracee.ReadFile(pid, "timers")
	return !isDead(status) && (timers != "" || status.Uint("SigCgt", 16)&(1<<(unix.SIGALRM-1)) != 0)
}

// askForTimers returns how long it is until the first of a process's own timers. Only the process can tell, so it borrows
// a thread that sleeps in a call which can be restarted.
func (s *Sandbox) askForTimers(ctx context.Context, pid, sleeper int) (left time.Duration, ok bool) {
	if sleeper == 0 || s.gate.enter(ctx) != nil {
		return 0, false
	}
	st := newStopper(s)
	done, thawed := s.keepThawed(ctx)
	if thawed {
		defer done()
	}
	defer st.resume()
	if !thawed {
		return 0, false
	}
	_ = st.tracer.Do(func() error {
		tids, _ := tracee.ListNumbers(pid, "task")
		if st.refuseTraced(tids) != nil {
			return nil
		}
		ctx, cancel := context.WithTimeout(context.Background(), freezeTimeout)
		defer cancel()
		t, err := st.interruptOnceFree(ctx, pid, sleeper)
		if err != nil || st.await(ctx, []*thread{t}) != nil {
			return nil //nolint:nilerr // it has no answer
		}
		if resumeTransfers([]*thread{t}); t.sleep.interrupted && t.StopSignal == 0 {
			left, ok = firstTimerOf(&frozenProcess{pid: pid, threads: []*thread{t}})
		}
		return nil
	})
	return left, ok
}

// firstTimerOf makes calls in p's one stopped thread, which is in a call of its own.
func firstTimerOf(p *frozenProcess) (time.Duration, bool) {
	timers, err := listTimers(p)
	if err != nil {
		return 0, false
	}
	t, first := p.threads[0], Never
	var times [32]byte
	spare := (t.Regs.Rsp - redZone - uint64(len(times))) &^ 15
	for _, timer := range timers {
		if isCPUClock(timer.Clock) {
			continue
		}
		get, unit := timerCalls(timer)
		if _, err := t.Syscall(t.Regs.Rip-2, get, uint64(timer.Id), spare); err != nil || tracee.ReadMemory(t.TID, spare, times[:]) != nil {
			return 0, false
		}
		if left := decodeTime(le.Uint64(times[16:]), le.Uint64(times[24:]), unit); left > 0 {
			first = min(first, time.Duration(left))
		}
	}
	return first, true
}
