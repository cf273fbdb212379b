package sandbox

import (
	"context"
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

	copiesDropped = "its host had no room for its workers' copies of their memory"
	timerFellDue  = ", and a timer of its own fell due before it had caught up"
)

// A lateWork is what has been late in a sandbox.
type lateWork struct {
	// droppedNs is when noteCopiesDropped was last called.
	droppedNs atomic.Int64

	mu          sync.Mutex
	began, last time.Time
	sessions    map[uint32]bool
	// processes has a pidfd of each that has been late while the sandbox was behind.
	// An alarm with no handler shows nowhere until it has killed one.
	processes map[int]lateProcess
	watched   bool
}

type lateProcess struct {
	pidfd   int
	session uint32
}

// noteLate is for threads that a slow part has just cost time.
func (s *Sandbox) noteLate(threads []seenThread) {
	l, reason := &s.late, s.stalls.Behind()
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.watched && time.Since(l.last) > stall.CatchUp*stall.Tolerated {
		l.began, l.sessions = time.Now(), map[uint32]bool{}
	}
	l.last = time.Now()
	if reason != "" && !l.watched {
		slog.Debug("a sandbox is behind", "sandbox", s.id, "why", reason)
		l.watched, l.processes = true, map[int]lateProcess{}
		go s.watchTimers()
	}
	for _, t := range threads {
		l.sessions[t.session] = true
		if _, known := l.processes[t.process]; l.watched && !known && len(l.processes) < mostLateProcesses {
			if pidfd, err := unix.PidfdOpen(t.process, 0); err == nil {
				l.processes[t.process] = lateProcess{pidfd, t.session}
			}
		}
	}
}

// noteCopiesDropped is for workers whose copies of paged memory do not fit the host. They must read those again, which is
// too much like work for the meter to see all of it. So this sets the sandbox back, and our deadline counts as a timer too.
func (s *Sandbox) noteCopiesDropped(r *run, began time.Time) {
	s.stalls.SetBack(time.Since(began), copiesDropped)
	s.late.droppedNs.Store(s.commands.now())
	var threads []seenThread
	for _, session := range r.threads() {
		threads = append(threads, seenThread{session: session})
	}
	s.noteLate(threads)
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
func (s *Sandbox) watchTimers() {
	defer panics.Recover(s.loseTo)
	l, watch := &s.late, process.TimerWatch{}
	for interval := timerInterval; ; time.Sleep(interval) {
		due := s.dueSessions(&watch, horizonLooks*interval)
		s.commands.mu.Lock()
		s.commands.reviewTimersLocked(due)
		s.commands.mu.Unlock()
		l.mu.Lock()
		if interval = timerInterval; time.Since(l.last) > stall.Tolerated {
			interval = calmInterval
		}
		if l.watched = s.stalls.Behind() != "" && s.life.Err() == nil; !l.watched {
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

func (s *Sandbox) dueSessions(watch *process.TimerWatch, within time.Duration) []uint32 {
	if !s.gate.TryAcquire(1) { // it is being captured or restored
		return nil
	}
	defer s.gate.Release(1)
	r := s.current()
	if r == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.life, timerInterval)
	defer cancel()
	return watch.Due(ctx, r.processes, within)
}

// reviewTimersLocked is for sessions that have a timer falling due. It adds those in which an alarm has killed.
func (t *commands) reviewTimersLocked(due []uint32) {
	s := t.sandbox
	reason := s.stalls.Behind()
	if reason == "" {
		return
	}
	due = append(due, s.late.takeAlarmed()...)
	for _, c := range t.list {
		if c.account != nil && slices.Contains(due, c.Info.Pid) {
			if reason := c.account.Behind(); reason != "" {
				c.account.Interrupt(reason + timerFellDue)
			}
			due = slices.DeleteFunc(due, func(session uint32) bool { return session == c.Info.Pid && c.account.Lost().Interruption == "" })
		}
	}
	s.late.mu.Lock()
	defer s.late.mu.Unlock()
	due = slices.DeleteFunc(due, func(session uint32) bool { return !s.late.sessions[session] })
	for _, session := range due {
		delete(s.late.sessions, session) // once is enough
	}
	t.markLocked(s.marksFor(s.late.began, due, reason+timerFellDue))
}

// reviewAlarmsLocked is for a command that has its exit code.
func (t *commands) reviewAlarmsLocked(c *command) {
	var due []uint32
	if c.Exit.Code == alarmCode {
		due = append(due, c.Info.Pid)
	}
	t.reviewTimersLocked(due)
}
