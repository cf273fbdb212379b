package sandbox

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// This is how a command ends. When its first process has, others may still be passing its output on, as tee does.
// So it is ending until its outputs are closed, or have been quiet for a while. Those times are on the clock of its deadline.

const (
	endingQuiet   = 500 * time.Millisecond
	longestEnding = 2 * time.Second
	// mostLate is the most that is read of each output during an ending.
	mostLate    = 8 << 20
	endingCheck = 50 * time.Millisecond
	// reapPatience is how long init may take to report a process that has been killed. A tracer can keep it from that for ever.
	reapPatience = 2 * time.Second
)

// condemnLocked has a command killed, for a reason that its callers get as an error.
func (t *commands) condemnLocked(c *command, kind api.Failure_Kind, message string) {
	if c.Exit == nil && c.Failure == nil {
		c.Failure = &api.Failure{Kind: kind, Message: message}
		go t.kill(c)
	}
}

// kill kills a command's session, since programs such as timeout make process groups of their own.
func (t *commands) kill(c *command) {
	s := t.sandbox
	err := s.call(context.Background(), func(ctx context.Context) error {
		return s.inside(ctx, func(r *run) error {
			return t.killInside(ctx, r, c, true)
		})
	})
	if err != nil && s.Parked() {
		s.wakeSoon() // which goes on trying; serveLocked then calls us again
	} else if err != nil && s.life.Err() == nil { // as while it is stuck
		time.AfterFunc(time.Second, func() { t.kill(c) })
	}
}

// signal signals a command's process group, unless its first process has ended.
func (t *commands) signal(ctx context.Context, r *run, c *command, signal unix.Signal) error {
	t.mu.Lock()
	running, pid := c.running(), int(c.Info.Pid)
	t.mu.Unlock()
	if !running {
		return nil
	}
	if err := r.jail.Signal(ctx, -pid, signal); !errors.Is(err, unix.ESRCH) {
		return err
	}
	return nil
}

// killInside kills a command's process group or its whole session. Its first process then counts as ended, reaped or not.
func (t *commands) killInside(ctx context.Context, r *run, c *command, wholeSession bool) error {
	defer r.jail.Excuse()() // a frozen process does not die, and a frozen init does not say so
	t.mu.Lock()
	ended, pid := c.Exit != nil, c.Info.Pid
	t.mu.Unlock()
	// The first process goes first, so that it never acts on the death of another.
	if err := t.signal(ctx, r, c, unix.SIGKILL); err != nil || ended {
		return err
	}
	if wholeSession {
		groups, _ := r.session(pid)
		for _, group := range groups {
			_ = r.jail.Signal(ctx, -group, unix.SIGKILL) // it may be gone
		}
	}
	patient, cancel := context.WithTimeout(ctx, reapPatience)
	defer cancel()
	t.mu.Lock()
	defer t.mu.Unlock()
	for c.running() && t.waitLocked(patient) == nil {
	}
	if c.running() && t.sandbox.life.Err() == nil {
		t.beginEndingLocked(c, unix.WaitStatus(unix.SIGKILL))
	}
	return nil
}

// session returns the process groups of a command's session, and whether any of its threads has work to do.
func (r *run) session(pid uint32) (groups []int, busy bool) {
	found := map[int]bool{}
	for _, thread := range r.jail.Cgroup().ThreadIDs() {
		status, _ := tracee.ReadFields(thread, "status") // one that has ended is in no session
		if status.Uint("NSsid", 10) != uint64(pid) {
			continue
		}
		if group := int(status.Uint("NSpgid", 10)); group > 1 { // to kill(2), 0 and -1 mean more than a group
			found[group] = true
		}
		function, _ := tracee.ReadFile(thread, "wchan")
		busy = busy || strings.HasPrefix(status.Get("State"), "R") || awaitsData([]byte(status), []byte(function))
	}
	return slices.Collect(maps.Keys(found)), busy
}

func (t *commands) beginEndingLocked(c *command, status unix.WaitStatus) {
	c.stopTimer()
	c.EndedNs, c.lastHeard = t.now(), t.usedLocked(c)
	c.Ending = &Ending{Status: uint32(status), UsedNs: int64(c.lastHeard)}
	if !t.endIfOverLocked(c) {
		t.watchEndingLocked(c)
	}
	t.notifyLocked()
}

// ending reports whether any command is, and so must not be left parked.
func (t *commands) ending() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.list, func(c *command) bool { return c.Ending != nil })
}

// noteLateLocked takes note of a read of n bytes during c's ending.
func (t *commands) noteLateLocked(c *command, o *output, n int) {
	if o.late += uint64(n); n > 0 {
		c.lastHeard = t.usedLocked(c)
	}
	t.endIfOverLocked(c)
}

// spent reports whether nothing more can come of o.
func (o *output) spent() bool { return o.file == nil || o.atEOF }

// checkDrained reports whether all has been read that o's pipe held when the command's first process ended.
func (o *output) checkDrained() bool {
	o.drained = o.drained || o.spent() || o.late > maxDrain || !o.reading && !ready(o.file, unix.POLLIN)
	return o.drained
}

// endIfOverLocked ends c if nothing more is to be waited for, not even for a while.
func (t *commands) endIfOverLocked(c *command) bool {
	out, errs := &c.outputs[0], &c.outputs[1]
	if t.held {
		return false
	}
	drained := out.checkDrained()
	drained = errs.checkDrained() && drained
	over := out.spent() && errs.spent() ||
		drained && (c.Failure != nil || max(out.late, errs.late) >= mostLate || t.endingTimeLocked(c) >= longestEnding)
	if over {
		t.endLocked(c)
	}
	return over
}

func (t *commands) endingTimeLocked(c *command) time.Duration {
	return t.usedLocked(c) - time.Duration(c.Ending.UsedNs)
}

// watchEndingLocked looks at an ending now and then, for as long as its jail lasts.
func (t *commands) watchEndingLocked(c *command) {
	jail := t.disconnects
	c.timer = time.AfterFunc(endingCheck, func() {
		defer panics.Recover(t.sandbox.loseTo)
		t.mu.Lock()
		defer t.mu.Unlock()
		watched := func() bool { return t.disconnects == jail && c.Ending != nil && t.sandbox.life.Err() == nil }
		quiet := func() bool { return watched() && !t.held && t.usedLocked(c)-c.lastHeard >= endingQuiet }
		if watched() && !t.endIfOverLocked(c) && quiet() {
			t.judgeQuietLocked(c, quiet)
		}
		if watched() {
			t.watchEndingLocked(c)
		}
	})
}

// judgeQuietLocked ends a command from which nothing has been read for a while, unless more is on its way.
// It gives up mu meanwhile, so it asks stillQuiet again.
func (t *commands) judgeQuietLocked(c *command, stillQuiet func() bool) {
	pid, stuck, busy := c.Info.Pid, c.flowing(), false
	func() {
		t.mu.Unlock()
		defer t.mu.Lock()
		if r := t.sandbox.current(); stuck {
			_, _ = watched(t.sandbox.life, t.sandbox, func(ctx context.Context) (any, error) {
				t.loosenPipes(ctx, c)
				return nil, nil
			}, nil)
		} else if r != nil {
			_, busy = r.session(pid)
		}
	}()
	switch {
	case !stillQuiet():
	case !c.flowing() && !busy && !t.sandbox.mayAwaitOutage.Load():
		t.endLocked(c)
	case t.endingTimeLocked(c) >= 5*longestEnding: // a program keeps us from its own pipe
		t.endLocked(c)
	}
}

// loosenPipes stops the sandbox until c's pipes have been read. A process that waits in splice keeps them locked otherwise.
func (t *commands) loosenPipes(ctx context.Context, c *command) {
	s := t.sandbox
	ctx, cancel := context.WithTimeout(ctx, longestEnding)
	defer cancel()
	if s.acquire(ctx, wholeGate) != nil {
		return
	}
	defer s.gate.Release(wholeGate)
	r := s.current()
	if r == nil {
		return
	}
	defer r.jail.Excuse()()
	frozen, err := r.processes.Freeze(ctx)
	if err != nil {
		return
	}
	defer s.stalls.Begin(stall.Pause, "its sandbox is stopped while a command's last output is read")()
	defer frozen.Thaw()
	t.mu.Lock()
	defer t.mu.Unlock()
	for c.flowing() && t.waitLocked(ctx) == nil {
	}
}

// flowing reports whether c's pipes have bytes that have yet to be kept.
func (c *command) flowing() bool {
	return slices.ContainsFunc(c.outputs[:], func(o output) bool { return !o.spent() && (o.reading || ready(o.file, unix.POLLIN)) })
}

// endLocked gives an ending command its result. The table is not held.
func (t *commands) endLocked(c *command) {
	status := unix.WaitStatus(c.Ending.Status)
	c.Ending = nil
	c.Exit = &api.Exit{Code: int32(status.ExitStatus()), Timing: &api.Timing{RunUs: (c.EndedNs - c.StartedNs) / 1000}}
	if status.Signaled() {
		c.Exit.Signal = int32(status.Signal())
		c.Exit.Code = 128 + c.Exit.Signal
	}
	c.Exit.Stalled = c.stalled()
	c.stopTiming()
	c.Exit.OomKills = t.killsDuring(c)
	// With any other code the victim was some other process, or the command got over its death.
	if c.Failure == nil && c.Exit.OomKills > 0 && c.Exit.Code == killedCode {
		c.Failure = t.sandbox.outOfMemory()
	}
	c.Exit.Hint = t.sandbox.hintFor(c.CommandState)
	if c.Entry != nil {
		t.log.add(c.logEntry())
		c.Entry = nil
	}
	c.Info = &api.CommandInfo{Command: c.Info.Command, Pid: c.Info.Pid, Pty: c.Info.Pty}
	t.closeInputLocked(c)
	for i := range c.outputs {
		o := &c.outputs[i]
		o.Start, o.Data = o.end(), nil
		t.closeIfSpentLocked(c, o)
	}
	t.tidyLocked()
	t.notifyLocked()
}
