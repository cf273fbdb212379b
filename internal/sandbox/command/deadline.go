package command

import (
	"cmp"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// This is rule 9 for one command: its deadline, and the time that it has lost.

// deadlineRecheck is the least time between two looks at a deadline that is standing still.
const deadlineRecheck = 20 * time.Millisecond

// silenceGrace is how long a deadline waits while a thread waits for its host. By then any silence that it began in has been charged.
const silenceGrace = stall.LeastSilence + 4*stall.Interval

const keptWaiting = "its host kept it waiting for its data for longer than its timeout"

// OpenAccounts starts to charge the running commands of a table that has been restored.
func (t *Table) OpenAccounts() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range t.list {
		t.openAccountLocked(c)
	}
}

func (t *Table) openAccountLocked(c *command) {
	if c.Exit == nil && c.account == nil {
		c.account = t.Stalls.Open(lostOf(c.Stalled))
	}
}

// usedLocked returns how much of its time a command that has not ended has had.
func (t *Table) usedLocked(c *command) time.Duration {
	return time.Duration(t.now()-c.StartedNs+c.PausedNs) - c.account.Lost().Excused()
}

// watchDeadlineLocked has a running command killed once it has had all of its time.
func (t *Table) watchDeadlineLocked(c *command) {
	timeout := time.Duration(c.DeadlineNs - c.StartedNs)
	own, hosts := c.account.Lost().Split(timeout, t.Sandbox.Inherited())
	left := timeout - t.usedLocked(c) - own - hosts
	if left <= 0 && left > -silenceGrace && t.Sandbox.AwaitsHost() {
		left += silenceGrace
	}
	if left <= 0 {
		if hosts > stall.Tolerated || own > stall.Tolerated && c.account.Behind() != "" {
			c.account.Interrupt(keptWaiting)
		} else if c.account.Behind() != "" && t.late.droppedNs.Load() > c.StartedNs {
			c.account.Interrupt(copiesDropped)
		}
		c.account.Settle()
		t.condemnLocked(c, api.CommandTimeout, "the command was killed after "+timeout.String())
		return
	}
	c.timer = time.AfterFunc(max(left, deadlineRecheck), func() {
		defer panics.Recover(t.Sandbox.LoseTo)
		t.mu.Lock()
		defer t.mu.Unlock()
		if c.account != nil && c.running() {
			t.watchDeadlineLocked(c)
		}
	})
}

func (c *command) stopTimer() {
	if c.timer != nil {
		c.timer.Stop()
		c.timer = nil
	}
}

// stopTiming is for a command that has ended, or whose sandbox has.
func (c *command) stopTiming() {
	c.stopTimer()
	if c.account != nil {
		c.account.Close()
		c.account = nil
	}
}

// stalled returns what a running command has lost so far.
func (c *command) stalled() *api.Stalled {
	lost := lostOf(c.Stalled)
	if c.account != nil {
		lost = c.account.Lost()
	}
	// While the daemon is late, nothing is looked at in time to see a timer fall due.
	if code := c.Exit.GetCode(); lost.Unserved > stall.Tolerated && (code == alarmCode || code == timeoutCode) {
		lost.Interruption = cmp.Or(lost.Interruption, "its host's daemon was far behind with its work"+timerFellDue)
	}
	stalled := &api.Stalled{Interrupted: lost.Interruption != "", Reason: lost.Interruption}
	for cause, us := range causeFields(stalled) {
		*us = lost.By[cause].Microseconds()
	}
	// A command may wait for a job, so what holds only that job up counts too.
	withJobs := c.Stalled.GetSinceStartUs()
	if c.account != nil {
		withJobs += c.account.AnyCommandHeld().Microseconds()
	}
	stalled.SinceStartUs = max(lost.Taken().Microseconds(), withJobs)
	stalled.ConnectionCut = c.Stalled.GetConnectionCut()
	return stalled
}

// stalledToSave reports a wait for cores as a queue. A host that does not know that cause would take it off the command's time.
func (c *command) stalledToSave() *api.Stalled {
	stalled := c.stalled()
	stalled.QueueUs, stalled.CpuUs = stalled.QueueUs+stalled.CpuUs, 0
	return stalled
}

func lostOf(stalled *api.Stalled) stall.Lost {
	lost := stall.Lost{Interruption: stalled.GetReason()}
	if stalled != nil {
		for cause, us := range causeFields(stalled) {
			lost.By[cause] = time.Duration(*us) * time.Microsecond
		}
		lost.Brief = max(time.Duration(stalled.SinceStartUs)*time.Microsecond-lost.Excused(), 0)
	}
	return lost
}

func causeFields(s *api.Stalled) map[stall.Cause]*int64 {
	return map[stall.Cause]*int64{
		stall.Fence: &s.FenceUs, stall.Store: &s.StoreUs, stall.Own: &s.OwnUs,
		stall.Host: &s.HostUs, stall.Pause: &s.PauseUs, stall.Queue: &s.QueueUs, stall.CPU: &s.CpuUs,
	}
}

// Interrupt is stall.Meter.Interrupt and Mark for a table that has been saved.
func (saved *CommandTable) Interrupt(reason string, marks []*Mark) {
	saved.Marks = withMarks(saved.Marks, marks)
	for _, c := range saved.GetCommands() {
		if c.Exit == nil {
			interrupt(c.Stalled, reason)
		}
	}
}

func interrupt(stalled *api.Stalled, reason string) {
	stalled.Interrupted, stalled.Reason = true, cmp.Or(stalled.Reason, reason)
}

// InterruptForWallClock is for a sandbox that is being resumed. The wall clock has run on, so a command that was waiting
// for a time on it has had its wait cut short, if it is still running then.
func (saved *CommandTable) InterruptForWallClock(deadlines map[uint32]int64, resumed time.Time) {
	now := resumed.UnixNano()
	if now-saved.GetSavedAtUnixNs() <= int64(stall.Tolerated) {
		return
	}
	for _, c := range saved.GetCommands() {
		if deadline, ok := deadlines[c.session()]; ok && c.Exit == nil && c.Stalled != nil {
			c.ShortenedWaitUnixNs = min(deadline, cmp.Or(c.ShortenedWaitUnixNs, deadline))
			c.reviewWallClock(c.Stalled, resumed)
		}
	}
}

func (c *CommandState) reviewWallClock(stalled *api.Stalled, now time.Time) {
	if c.ShortenedWaitUnixNs != 0 && c.ShortenedWaitUnixNs <= now.UnixNano() {
		interrupt(stalled, "a time on the wall clock that it was waiting for passed while its sandbox was paused, or too soon afterwards")
	}
}

// Rewind is for a restore that puts the sandbox's clocks back. Its running commands have been excused that time
// already, so it becomes part of their pause.
func (t *Table) Rewind(by time.Duration, putBack func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	putBack()
	for _, c := range t.list {
		if c.Exit == nil {
			c.PausedNs += int64(by)
		}
	}
	for _, m := range t.marks { // one that was made meanwhile must not lie ahead
		m.SinceNs = min(m.SinceNs, t.now())
	}
}
