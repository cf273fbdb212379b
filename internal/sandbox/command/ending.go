package command

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/hostend"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// This is how a command ends. When its first process has, others may still be passing its output on, as tee does.
// So it is ending until its outputs are closed, or have been quiet for a while. A server that it left must not keep it
// for long, but a filter, whose input has been closed, will soon have done. These times are on the clock of its deadline.

const (
	endingQuiet, longestEnding = 500 * time.Millisecond, 2 * time.Second
	filterQuiet, longestFilter = 2 * time.Second, time.Minute
	// mostLate is about the most that is read of each output during an ending with no filter.
	mostLate    = 8 << 20
	endingCheck = 50 * time.Millisecond
	// reapPatience is how long init may take to report a process that has been killed. A tracer can keep it from that for ever.
	reapPatience = 2 * time.Second
)

// condemnLocked has a command killed, for a reason that its callers get as an error.
func (t *Table) condemnLocked(c *command, kind api.Failure_Kind, message string) {
	if c.Exit == nil && c.Failure == nil {
		c.Failure = &api.Failure{Kind: kind, Message: message}
		go t.kill(c)
	}
}

// kill kills a command's session, since programs such as timeout make process groups of their own.
func (t *Table) kill(c *command) {
	err := t.Sandbox.Call(context.Background(), func(ctx context.Context) error {
		return t.Sandbox.Inside(ctx, func(r *Run) error {
			return t.killInside(ctx, r, c, true)
		})
	})
	if err != nil && t.Sandbox.Parked() {
		t.Sandbox.WakeSoon() // which goes on trying; serveLocked then calls us again
	} else if err != nil && t.Life.Err() == nil { // as while it is stuck
		time.AfterFunc(time.Second, func() { t.kill(c) })
	}
}

// signal signals a command's process group, or its first process alone, unless that has ended.
func (t *Table) signal(ctx context.Context, r *Run, c *command, signal unix.Signal, alone bool) error {
	t.mu.Lock()
	running, pid := c.running(), int(c.Info.Pid)
	t.mu.Unlock()
	if !running {
		return nil
	}
	if !alone {
		pid = -pid
	}
	if err := r.jailOf(c.Container).Signal(ctx, pid, signal); !errors.Is(err, unix.ESRCH) {
		return err
	}
	return nil
}

// killInside kills a command's process group or its whole session. Its first process then counts as ended, reaped or not.
func (t *Table) killInside(ctx context.Context, r *Run, c *command, wholeSession bool) error {
	defer r.Jail.KeepThawed()() // a frozen process does not die, and a frozen init does not say so
	t.mu.Lock()
	ended, session := c.Exit != nil, c.session()
	c.lastCall = c.lastCall || c.Ending != nil // nobody wants to wait for its filter
	t.mu.Unlock()
	// The first process goes first, so that it never acts on the death of another.
	if err := t.signal(ctx, r, c, unix.SIGKILL, false); err != nil || ended {
		return err
	}
	if wholeSession {
		r.killSession(ctx, r.jailOf(c.Container), session)
	}
	patient, cancel := context.WithTimeout(ctx, reapPatience)
	defer cancel()
	t.mu.Lock()
	defer t.mu.Unlock()
	for c.running() && t.waitLocked(patient) == nil {
	}
	if c.running() && t.Life.Err() == nil {
		t.beginEndingLocked(c, unix.WaitStatus(unix.SIGKILL), jail.Usage{})
	}
	return nil
}

// killSession looks again until it finds no group that is new, as those that it has yet to kill can make more.
func (r *Run) killSession(ctx context.Context, in *jail.Jail, session uint32) {
	const mostLooks = 16 // a sandbox must not hold its gate for ever
	killed := map[int]bool{}
	for look, before := 0, -1; len(killed) > before && look < mostLooks; look++ {
		before = len(killed)
		for group := range r.session(session).groups {
			killed[group] = true
			_ = in.Signal(ctx, -group, unix.SIGKILL) // it may be gone
		}
	}
}

// A session is what runs in that of a command.
type session struct {
	groups  map[int]bool
	threads []int
	// busy says that some thread has work to do.
	busy bool
}

func (r *Run) session(id uint32) session {
	found := session{groups: map[int]bool{}}
	for _, thread := range r.Jail.Cgroup().ThreadIDs() {
		status, _ := tracee.ReadFields(thread, "status") // one that has ended is in no session
		if r.Processes.SessionOf(thread, status) != id {
			continue
		}
		if group := int(status.Uint("NSpgid", 10)); group > 1 { // to kill(2), 0 and -1 mean more than a group
			found.groups[group] = true
		}
		found.threads = append(found.threads, thread)
		found.busy = found.busy || stall.WaitOf(thread, status) != stall.Asleep
	}
	return found
}

// filters reports whether some thread's input is a pipe that nothing writes to any more, and not the command's own;
// and whether such a pipe has bytes that have yet to be read.
func (s session) filters(ownInput uint64) (found, unread bool) {
	for _, thread := range s.threads {
		if events := inputEvents(thread, ownInput); events&unix.POLLHUP != 0 {
			found, unread = true, unread || events&unix.POLLIN != 0
		}
	}
	return found, unread
}

// inputEvents polls a thread's input, if that is a pipe other than except.
func inputEvents(thread int, except uint64) int16 {
	var input unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, tracee.Path(thread, "fd/0"), unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE|unix.STATX_INO, &input)
	if err != nil || input.Mode&unix.S_IFMT != unix.S_IFIFO || input.Ino == except {
		return 0
	}
	fd, err := tracee.BorrowFD(thread, 0)
	if err != nil {
		return 0
	}
	defer closeAll(fd)
	return hostend.Poll(fd, unix.POLLIN)
}

func (t *Table) beginEndingLocked(c *command, status unix.WaitStatus, used jail.Usage) {
	c.stopTimer()
	c.EndedNs, c.lastHeard = t.now(), t.usedLocked(c)
	c.Ending = &Ending{Status: uint32(status), UsedNs: int64(c.lastHeard), CpuUs: uint64((used.CPU + c.earlierCPU).Microseconds()), PeakMemory: used.PeakMemory}
	if !t.endIfOverLocked(c) {
		t.watchEndingLocked(c)
	}
	t.notifyLocked()
}

// Ending reports whether any command is, and so must not be left parked.
func (t *Table) Ending() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.list, func(c *command) bool { return c.Ending != nil })
}

// noteLateLocked takes note of a read of n bytes during c's ending.
func (t *Table) noteLateLocked(c *command, o *output, n int) {
	if o.late += uint64(n); n > 0 {
		c.lastHeard = t.usedLocked(c)
	}
	t.endIfOverLocked(c)
}

// spent reports whether nothing more can come of o.
func (o *output) spent() bool { return o.file == nil || o.atEOF }

// checkDrained reports whether all has been read that o's pipe held when the command's first process ended.
func (o *output) checkDrained() bool {
	o.drained = o.drained || o.spent() || o.late > maxDrain || !o.reading && !hostend.Ready(o.file, unix.POLLIN)
	return o.drained
}

// endIfOverLocked ends c if nothing more is to be waited for, not even for a while.
func (t *Table) endIfOverLocked(c *command) bool {
	out, errs := &c.outputs[0], &c.outputs[1]
	if t.pipesStopped {
		return false
	}
	drained := out.checkDrained()
	drained = errs.checkDrained() && drained
	over := out.spent() && errs.spent() || drained && (c.Failure != nil || c.lastCall)
	if over {
		t.endLocked(c)
	}
	return over
}

// hasHadEnough reports whether o must not be read until c's ending has been judged.
func (c *command) hasHadEnough(o *output) bool {
	return c.Ending != nil && !c.filtered && o.late >= mostLate
}

// endingTimesLocked returns for how long c has been ending and quiet, and whether either is too long.
func (t *Table) endingTimesLocked(c *command) (lasted, quiet time.Duration, overdue, silent bool) {
	used := t.usedLocked(c)
	lasted, quiet = used-time.Duration(c.Ending.UsedNs), used-c.lastHeard
	if c.filtered {
		timedOut := c.DeadlineNs != 0 && used >= time.Duration(c.DeadlineNs-c.StartedNs)
		return lasted, quiet, lasted >= longestFilter || timedOut && lasted >= longestEnding, quiet >= filterQuiet
	}
	return lasted, quiet, lasted >= longestEnding || c.hasHadEnough(&c.outputs[0]) || c.hasHadEnough(&c.outputs[1]), quiet >= endingQuiet
}

// watchEndingLocked looks at an ending now and then, for as long as its jail lasts.
func (t *Table) watchEndingLocked(c *command) {
	jail := t.disconnects
	interval := endingCheck
	if c.filtered {
		interval *= 5
	}
	c.timer = time.AfterFunc(interval, func() {
		defer panics.Recover(t.Sandbox.LoseTo)
		t.mu.Lock()
		defer t.mu.Unlock()
		watched := func() bool { return t.disconnects == jail && c.Ending != nil && t.Life.Err() == nil }
		if watched() && !t.pipesStopped && !t.endIfOverLocked(c) {
			t.judgeEndingLocked(c, watched)
		}
		if watched() {
			t.watchEndingLocked(c)
		}
	})
}

// judgeEndingLocked ends a command that has been quiet or ending for long, unless more is on its way.
// It gives up mu meanwhile, and so asks watched again.
func (t *Table) judgeEndingLocked(c *command, watched func() bool) {
	_, quiet, overdue, silent := t.endingTimesLocked(c)
	if !overdue && !silent && !c.filtered {
		return
	}
	stuck := quiet >= endingQuiet && (c.outputs[0].reading || c.outputs[1].reading)
	busy, filtered := t.lookAtEndingLocked(c, stuck)
	if !watched() || t.pipesStopped {
		return
	}
	if c.filtered && !filtered { // it has done, and what follows it gets the usual time
		c.lastHeard = t.usedLocked(c)
		c.Ending.UsedNs = int64(c.lastHeard)
		c.readAfresh()
	}
	c.filtered = filtered
	switch lasted, quiet, overdue, silent := t.endingTimesLocked(c); {
	case silent && !busy && !c.flowing():
		t.endLocked(c)
	case stuck && quiet >= 5*longestEnding, lasted >= 2*longestFilter: // a program keeps us from its own pipe
		t.endLocked(c)
	case overdue && !c.lastCall:
		c.lastCall = true
		c.readAfresh()
		t.endIfOverLocked(c)
	}
	t.notifyLocked()
}

// readAfresh has all that c's pipes now hold read before it ends.
func (c *command) readAfresh() {
	for i := range c.outputs {
		c.outputs[i].late, c.outputs[i].drained = 0, false
	}
}

// lookAtEndingLocked gives up mu while it looks at what c has left running.
func (t *Table) lookAtEndingLocked(c *command, stuck bool) (busy, filtered bool) {
	r, session, input := t.run, c.session(), c.inputPipe
	t.mu.Unlock()
	defer t.mu.Lock()
	if stuck {
		t.loosenPipes(c.flowing)
	}
	if r == nil {
		return false, false
	}
	left := r.session(session)
	filtered, unread := left.filters(input)
	return left.busy || unread, filtered
}

// loosenPipes stops the sandbox for as long as busyLocked is true. A process that waits in splice keeps its pipe locked otherwise.
func (t *Table) loosenPipes(busyLocked func() bool) {
	t.Sandbox.WhileStopped(longestEnding, func(ctx context.Context) {
		t.mu.Lock()
		defer t.mu.Unlock()
		for busyLocked() && t.waitLocked(ctx) == nil {
		}
	})
}

// flowing reports whether c's pipes have bytes that have yet to be kept.
func (c *command) flowing() bool {
	return slices.ContainsFunc(c.outputs[:], func(o output) bool { return !o.spent() && (o.reading || hostend.Ready(o.file, unix.POLLIN)) })
}

// endLocked gives an ending command its result. The table is not held.
func (t *Table) endLocked(c *command) {
	status := unix.WaitStatus(c.Ending.Status)
	c.Exit = &api.Exit{Code: int32(status.ExitStatus()), Timing: &api.Timing{RunUs: (c.EndedNs - c.StartedNs) / 1000}}
	c.Exit.CpuUs, c.Exit.PeakMemory, c.Ending = c.Ending.CpuUs, c.Ending.PeakMemory, nil
	c.release(&c.outputs[0])
	c.release(&c.outputs[1])
	if status.Signaled() {
		c.Exit.Signal = int32(status.Signal())
		c.Exit.Code = 128 + c.Exit.Signal
	}
	t.reviewForksLocked(c.StartedNs)
	t.reviewHarmLocked()
	t.reviewAlarmsLocked(c)
	c.reviewInput()
	c.wantedInput = c.hasLongWantedInput()
	c.endingUs = new(max(t.now()-c.EndedNs, 0) / 1000)
	c.covers = t.lossesLocked()
	c.Exit.Stalled = t.stalledLocked(c)
	c.reviewWallClock(c.Exit.Stalled, time.Now())
	if len(t.marks) > 0 {
		interrupt(c.Exit.Stalled, jobHarmed+t.marks[0].Reason)
	}
	if c.Bound != nil && t.Resets.Review() {
		interrupt(c.Exit.Stalled, resetMet)
	}
	c.applyBound()
	c.stopTiming()
	t.applyWeightLocked()
	c.Exit.OomKills = t.killsDuring(c)
	// With any other code the victim was some other process, or the command got over its death.
	if c.Failure == nil && c.Exit.OomKills > 0 && c.Exit.Code == killedCode {
		c.Failure = &api.Failure{Kind: api.OutOfMemory, Message: "a process was killed, as the sandbox passed its memory limit"}
	}
	if c.Failure == nil {
		c.Failure = c.shellFailure()
	}
	c.Exit.Hint = t.hintForLocked(c)
	if c.Exit.OutputCut = c.filtered && (!c.outputs[0].spent() || !c.outputs[1].spent()); c.Exit.OutputCut {
		c.Exit.Hint = strings.TrimSpace(c.Exit.Hint + " Its output may be cut short: a process that it left running was still passing that on.")
	}
	c.filtered = false
	if c.Entry != nil {
		t.logEndLocked(c)
		c.Entry = nil
	}
	t.Containers.noteEndLocked(c)
	c.Info = &api.CommandInfo{Command: c.Info.Command, Pid: c.Info.Pid, Pty: c.Info.Pty, Tag: c.dockerTag(), Container: c.Info.Container}
	t.closeInputLocked(c)
	for i := range c.outputs {
		o := &c.outputs[i]
		o.Start, o.Data = o.end(), nil
		t.closeIfSpentLocked(c, o)
	}
	t.tidyLocked()
	t.notifyLocked()
}
