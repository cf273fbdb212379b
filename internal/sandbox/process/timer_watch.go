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

const alarmBit = 1 << (unix.SIGALRM - 1)

// A TimerWatch finds the timers that are about to fall due in a sandbox that runs on. The zero value is ready for use.
type TimerWatch struct {
	// Thorough also finds an alarm that would kill its process, for which every process must be asked.
	Thorough bool

	answers map[int]timerAnswer // by process
	clock   schedClock
	// At the last look, of that sandbox when it had used that much CPU time, the first timer was due after soonest.
	sandbox  *Sandbox
	used     time.Duration
	lookedAt time.Time
	soonest  time.Duration
}

type timerAnswer struct {
	firstAsked, at time.Time
	left           time.Duration
}

// Due returns the sessions that have a process, or a descendant of one, with a timer that falls due within that time.
// used is the sandbox's CPU time. While that stays the same no timer can have been set, and so there is nothing to read.
func (w *TimerWatch) Due(ctx context.Context, s *Sandbox, used, within time.Duration) (sessions []uint32) {
	if s == w.sandbox && used == w.used && w.soonest-time.Since(w.lookedAt) >= within {
		return nil
	}
	clocks, err := s.readOffsets()
	if err != nil {
		return nil
	}
	w.sandbox, w.used, w.lookedAt, w.soonest = s, used, time.Now(), Never
	isDue := func(left time.Duration) bool {
		w.soonest = min(w.soonest, left)
		return left < within
	}
	w.clock = w.clock.next()
	known := w.answers
	w.answers = map[int]timerAnswer{}
	var visit func(container *Sandbox, pid int) (due bool)
	visit = func(container *Sandbox, pid int) (due bool) {
		status, _ := tracee.ReadFields(pid, "status") // one that has ended has no threads either
		tids, _ := tracee.ListNumbers(pid, "task")
		for _, tid := range tids {
			children, _ := childrenOf(tid)
			for _, child := range children {
				due = visit(container, child) || due
			}
			if own, _ := tracee.ReadFields(tid, "status"); !strings.HasPrefix(own.Get("State"), "S") {
				continue
			}
			if left := s.untilWake(tid, clocks, &w.clock); left > 0 {
				due = isDue(left) || due
			}
		}
		due = due || len(tids) > 0 && isDue(firstTimerfd(pid))
		if !due && w.mayHaveTimers(pid, status) {
			answer := known[pid]
			if time.Since(answer.at) > answerLife {
				answer = answer.ask(ctx, s, pid)
				status, _ = tracee.ReadFields(pid, "status") // it gives no answer if it has ended meanwhile
			}
			w.soonest = min(w.soonest, answer.remaining())
			w.answers[pid], due = answer, answer.due(within) && w.mayHaveTimers(pid, status) || status.Uint("ShdPnd", 16)&alarmBit != 0
		}
		if due {
			w.soonest = 0
			sessions = append(sessions, container.ownSession(status))
		}
		return due
	}
	for _, container := range s.containers {
		pids, _ := childrenOf(container.init)
		for _, pid := range pids {
			visit(container, pid)
		}
	}
	return sessions
}

// firstTimerfd returns how long until one of a process's timerfds expires, or Never.
func firstTimerfd(pid int) time.Duration {
	first := Never
	for _, info := range timerfdsOf(pid) {
		var sec, nsec uint64
		_, _ = fmt.Sscanf(info.Get("it_value"), "(%d, %d)", &sec, &nsec)
		if left := time.Duration(decodeTime(sec, nsec, time.Nanosecond)); left > 0 {
			first = min(first, left)
		}
	}
	return first
}

func (w *TimerWatch) mayHaveTimers(pid int, status tracee.Fields) bool {
	timers, _ := tracee.ReadFile(pid, "timers")
	return !isDead(status) && (w.Thorough || timers != "" || status.Uint("SigCgt", 16)&alarmBit != 0)
}

// ask brings an answer up to date, if the process can give one.
func (a timerAnswer) ask(ctx context.Context, s *Sandbox, pid int) timerAnswer {
	if a.firstAsked.IsZero() {
		a.firstAsked = time.Now()
	}
	s.borrow(ctx, pid, func(b *borrowed) {
		if left, ok := b.firstTimer(); ok {
			a.at, a.left = time.Now(), left
		}
	})
	return a
}

// remaining is zero for a process that has yet to answer, or whose answer is due to be renewed.
func (a timerAnswer) remaining() time.Duration {
	if time.Since(a.at) > answerLife {
		return 0
	}
	return a.left - time.Since(a.at)
}

// due is true in doubt, once a process has long given no answer. Programs that set no alarm have handlers too, such as sort.
func (a timerAnswer) due(within time.Duration) bool {
	if a.at.IsZero() {
		return time.Since(a.firstAsked) > answerLife
	}
	return a.left-time.Since(a.at) < within
}
