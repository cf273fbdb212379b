package command

import (
	"context"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// A sandbox can make a slow part slower, so waiting for one interrupts nothing by itself: our deadlines stop. Only a program's
// own timers run on. So for as long as a sandbox is behind, we look for one that falls due. See journal/one-meter.md.

const (
	// Timers are looked at every timerInterval while the sandbox is still losing time, and every calmInterval after.
	timerInterval, calmInterval = 100 * time.Millisecond, 400 * time.Millisecond
	// horizonLooks is within how many intervals a timer must be due to count. Afterwards it is gone.
	horizonLooks = 3
	// mostLateProcesses bounds the descriptors that one sandbox has us hold.
	mostLateProcesses = 16

	// alarmCode is the exit code of a process that an alarm has killed, and of a script that ends with it.
	alarmCode = 128 + int32(unix.SIGALRM)
	// timeoutCode is that of timeout(1).
	timeoutCode = 124

	copiesDropped = "its host had no capacity for its workers' copies of their memory"
	timerFellDue  = ", and a timer of its own fell due before it had caught up"
)

// A lateWork is what has been late in a sandbox.
type lateWork struct {
	// droppedNs is when noteCopiesDropped was last called.
	droppedNs atomic.Int64
	// resentNs is when a request to a service last lost more than stall.Tolerated, and caughtUpNs when that is made up for.
	resentNs, caughtUpNs atomic.Int64

	mu          sync.Mutex
	began, last time.Time
	sessions    map[uint32]bool
	// processes has a pidfd of each that has been late while the sandbox was behind.
	// An alarm with no handler shows nowhere until it has killed one.
	processes map[int]lateProcess
	watched   bool
}

// A Thread is known by its process's id on the host, and by its session in the sandbox.
type Thread struct {
	Process int
	Session uint32
}

type lateProcess struct {
	pidfd   int
	session uint32
}

// NoteLate is for threads that a slow part has just cost time.
func (t *Table) NoteLate(threads []Thread) {
	l, reason := &t.late, t.Stalls.Behind()
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.watched && time.Since(l.last) > stall.CatchUp*stall.Tolerated {
		l.began, l.sessions = time.Now(), map[uint32]bool{}
	}
	l.last = time.Now()
	if reason != "" && !l.watched {
		slog.Debug("a sandbox is behind", "sandbox", t.ID, "why", reason)
		l.watched, l.processes = true, map[int]lateProcess{}
		go t.watchTimers()
	}
	for _, thread := range threads {
		l.sessions[thread.Session] = true
		if _, known := l.processes[thread.Process]; l.watched && !known && len(l.processes) < mostLateProcesses {
			if pidfd, err := unix.PidfdOpen(thread.Process, 0); err == nil {
				l.processes[thread.Process] = lateProcess{pidfd, thread.Session}
			}
		}
	}
}

// NoteCopiesDropped is for workers whose copies of paged memory do not fit the host. They must read those again, which is
// too much like work for the meter to see all of it. So this sets the sandbox back, and our deadline counts as a timer too.
func (t *Table) NoteCopiesDropped(sessions iter.Seq[uint32], began time.Time) {
	t.Stalls.SetBack(time.Since(began), copiesDropped)
	t.late.droppedNs.Store(t.now())
	var threads []Thread
	for session := range sessions {
		threads = append(threads, Thread{Session: session})
	}
	t.NoteLate(threads)
}

// takeAlarmed returns the sessions of the late processes that an alarm has killed. Before Linux 6.15 it finds none.
func (l *lateWork) takeAlarmed() (sessions []uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for pid, p := range l.processes {
		info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
		if err := unix.IoctlPidfdInfo(p.pidfd, &info); err == nil && info.Mask&unix.PIDFD_INFO_EXIT == 0 {
			continue
		}
		if status := unix.WaitStatus(info.Exit_code); status.Signaled() && status.Signal() == unix.SIGALRM {
			sessions = append(sessions, p.session)
		}
		closeAll(p.pidfd)
		delete(l.processes, pid)
	}
	return sessions
}

// watchTimers lasts for as long as the sandbox is behind. It interrupts each command that is, if it has a timer about to fall due,
// and marks each job that has one, if it has been late.
func (t *Table) watchTimers() {
	defer panics.Recover(t.Sandbox.LoseTo)
	l, watch := &t.late, process.TimerWatch{}
	for interval := timerInterval; ; time.Sleep(interval) {
		ctx, cancel := context.WithTimeout(t.Life, stall.Tolerated)
		due := t.Sandbox.DueSessions(ctx, &watch, horizonLooks*interval)
		cancel()
		t.mu.Lock()
		t.reviewTimersLocked(due)
		t.mu.Unlock()
		l.mu.Lock()
		if interval = timerInterval; time.Since(l.last) > stall.Tolerated {
			interval = calmInterval
		}
		if l.watched = t.Stalls.Behind() != "" && t.Life.Err() == nil; !l.watched {
			for _, p := range l.processes {
				closeAll(p.pidfd)
			}
			l.processes = nil
			l.mu.Unlock()
			return
		}
		l.mu.Unlock()
	}
}

// reviewTimersLocked is for sessions that have a timer falling due. It adds those in which an alarm has killed.
func (t *Table) reviewTimersLocked(due []uint32) {
	reason := t.Stalls.Behind()
	if reason == "" {
		return
	}
	due = append(due, t.late.takeAlarmed()...)
	for _, c := range t.list {
		if c.account != nil && slices.Contains(due, c.session()) {
			if reason := c.account.Behind(); reason != "" {
				c.account.Interrupt(reason + timerFellDue)
			}
			due = slices.DeleteFunc(due, func(session uint32) bool { return session == c.session() && c.account.Lost().Interruption == "" })
		}
	}
	t.late.mu.Lock()
	defer t.late.mu.Unlock()
	due = slices.DeleteFunc(due, func(session uint32) bool { return !t.late.sessions[session] })
	for _, session := range due {
		delete(t.late.sessions, session) // once is enough
	}
	t.markLocked(t.MarksFor(t.late.began, due, reason+timerFellDue))
}

// reviewAlarmsLocked is for a command that has its exit code.
func (t *Table) reviewAlarmsLocked(c *command) {
	resent := t.late.resentNs.Load() > c.StartedNs && c.EndedNs < t.late.caughtUpNs.Load()
	if resent && (c.Exit.Code == alarmCode || c.Exit.Code == timeoutCode) {
		c.account.Interrupt("a request to a service had to be sent again" + timerFellDue)
	}
	var due []uint32
	if c.Exit.Code == alarmCode {
		due = append(due, c.session())
	}
	t.reviewTimersLocked(due)
}
