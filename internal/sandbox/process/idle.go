package process

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

// Never is the time until the next timer of a sandbox that has none.
const Never = time.Duration(math.MaxInt64)

// A quietThread is a live one, as Idle found it.
type quietThread struct {
	// switches is how often it had blocked, and pending the signals that waited for it or for its process.
	switches, pending uint64
	stopped           bool
}

// Idle reports, without stopping anything, whether every thread is blocked, and how long until the first of their
// timeouts. It cannot see timers: Pending.NextTimer, from a capture that follows, has the last word.
func (s *Sandbox) Idle() (idle bool, next time.Duration, err error) {
	began := time.Now()
	s.mu.Lock()
	s.quiet, s.quietSince = nil, began
	s.mu.Unlock()
	clocks, err := s.readOffsets()
	if err != nil || s.largeCalls.Load() > 0 {
		return false, 0, err
	}
	pids, err := s.childrenOfInits()
	if err != nil {
		return false, 0, err
	}
	next = Never
	quiet := map[int]quietThread{}
	var clock schedClock
	for i := 0; i < len(pids); i++ {
		tids, err := tracee.ListNumbers(pids[i], "task")
		if err != nil {
			return false, 0, nil //nolint:nilerr // it has just exited
		}
		for _, tid := range tids {
			status, statusErr := tracee.ReadFields(tid, "status")
			children, childrenErr := childrenOf(tid)
			if errors.Join(statusErr, childrenErr) != nil {
				return false, 0, nil //nolint:nilerr // it has just exited
			}
			pids = append(pids, children...)
			state := status.Get("State")[0]
			if state == 'Z' {
				continue
			}
			quiet[tid] = quietThread{
				switches: status.Uint("voluntary_ctxt_switches", 10), pending: status.Uint("SigPnd", 16) | status.Uint("ShdPnd", 16), stopped: state == 'T',
			}
			switch state {
			case 'T':
			case 'S':
				next = min(next, s.untilWake(tid, clocks, &clock))
				// The first status may be from before its switch was counted. Once it has shown its call, that has been.
				if again, _ := tracee.ReadFields(tid, "status"); strings.HasPrefix(again.Get("State"), "S") {
					s.NoteStatus(tid, again, began)
				}
			default:
				next = 0
			}
			if next <= 0 {
				return false, 0, nil
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quiet = quiet
	return true, next, nil
}

// untilWake returns how long a sleeping thread will stay so if nobody wakes it, or zero if that is unknown.
func (s *Sandbox) untilWake(tid int, clocks offsets, clock *schedClock) time.Duration {
	o := s.sleepers.date(tid, observe(tid))
	// The kernel ends a wait for a lease by itself.
	if !o.blocked || strings.Contains(o.wchan, "break_lease") || s.memory.InUse() && waitsForPager(tid) {
		return 0
	}
	sl := sleep{call: o.call, interrupted: true}
	if sl.nr == unix.SYS_RESTART_SYSCALL {
		s.mu.Lock()
		known := s.sleeps[tid]
		s.mu.Unlock()
		// The note may be of an earlier sleep. It then errs on the safe side, until its time has passed.
		if known.mayStandFor(o.call) && (known.deadline == 0 || known.left() > 0) {
			return known.untilWake(tid, clocks)
		}
		sl.nr = guessRestarted(tid, o.call, o.wchan)
	}
	if limit, timed := sl.relative(); timed {
		whole, ok := readTime(tid, sl.args[limit.arg], limit.unit)
		since, known := clock.asleepSince(o)
		if !ok || !known {
			return 0
		}
		sl.deadline = since + whole
	}
	return sl.untilWake(tid, clocks)
}

// untilWake returns how long the sleep lasts if nobody ends it. That is zero for a call that may have done part of
// its work, such as a write.
func (s sleep) untilWake(tid int, clocks offsets) time.Duration {
	until := func(clock int32, addr uint64) time.Duration {
		when, ok := readTime(tid, addr, time.Nanosecond)
		if !ok || isCPUClock(clock) {
			return 0
		}
		return clocks.until(clock, when)
	}
	if _, timed := s.relative(); timed {
		return time.Duration(s.left())
	}
	switch s.nr {
	case unix.SYS_CLOCK_NANOSLEEP:
		return until(int32(s.args[0]), s.args[2])
	case unix.SYS_FUTEX:
		switch operation := s.args[1] & futexOperation; {
		case s.args[3] == 0:
			return Never
		case operation == futexWaitBits && s.args[1]&futexRealtime != 0:
			return until(unix.CLOCK_REALTIME, s.args[3])
		case operation == futexWaitBits:
			return until(unix.CLOCK_MONOTONIC, s.args[3])
		}
	case unix.SYS_READ, unix.SYS_READV, unix.SYS_RECVFROM, unix.SYS_RECVMSG, unix.SYS_ACCEPT, unix.SYS_ACCEPT4:
		if !hasReceiveTimeout(tid, int(int32(s.args[0]))) {
			return Never
		}
	case unix.SYS_PAUSE, unix.SYS_RT_SIGSUSPEND, unix.SYS_WAIT4, unix.SYS_WAITID, unix.SYS_FLOCK, unix.SYS_FCNTL,
		unix.SYS_MSGRCV, unix.SYS_SEMOP, unix.SYS_OPEN, unix.SYS_OPENAT:
		return Never
	default:
		if _, ok := timeouts[s.nr]; ok {
			return Never
		}
	}
	return 0
}

// hasReceiveTimeout reports whether a read of a socket or a terminal may end by itself.
func hasReceiveTimeout(tid, number int) bool {
	link, _ := tracee.Readlink(tid, "fd/"+strconv.Itoa(number))
	terminal := strings.HasPrefix(link, "/dev/pts/") || link == "/dev/tty"
	if !terminal && !strings.HasPrefix(link, "socket:") {
		return false
	}
	fd, err := tracee.BorrowFD(tid, number)
	if err != nil {
		return true
	}
	defer unix.Close(fd)
	if terminal {
		modes, err := unix.IoctlGetTermios(fd, unix.TCGETS)
		return err != nil || modes.Lflag&unix.ICANON == 0 && modes.Cc[unix.VTIME] != 0
	}
	limit, err := unix.GetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_RCVTIMEO)
	return err != nil || limit.Nano() != 0
}

// nextTimer returns how long the captured sandbox would have done nothing, if left alone.
func (c *capture) nextTimer() time.Duration {
	c.sandbox.mu.Lock()
	quiet, since := c.sandbox.quiet, c.sandbox.quietSince
	c.sandbox.mu.Unlock()
	if !c.files.TCPQuietSince(since) || c.hasNews(quiet) {
		return 0
	}
	next := Never
	for _, t := range c.threads {
		// A thread that has run since Idle may have given work to one that we had stopped already.
		was, seen := quiet[t.TID]
		switch {
		case (t.StopSignal != 0) != was.stopped: // which may be what its parent waits for
			return 0
		case was.stopped:
		case !seen || !t.sleep.interrupted || t.status.Uint("voluntary_ctxt_switches", 10) != was.switches+1:
			return 0
		default:
			next = min(next, t.sleep.untilWake(t.TID, c.clocks))
		}
	}
	for _, p := range c.state.Processes {
		for _, timer := range p.Timers {
			if timer.DeadlineNs != 0 && !isCPUClock(timer.Clock) {
				next = min(next, c.clocks.untilTimer(timer))
			}
		}
	}
	for _, file := range c.state.Files.GetFiles() {
		if timer := file.GetTimerfd(); timer.GetDeadlineNs() != 0 {
			next = min(next, c.clocks.until(timer.DeadlineClock(), timer.DeadlineNs))
		}
	}
	return max(next, 0)
}

// hasNews reports whether anything has happened since Idle that would have roused a thread, had we not stopped it first:
// an exit, a signal, or the expiry of a timerfd.
func (c *capture) hasNews(quiet map[int]quietThread) bool {
	for tid := range quiet {
		if c.all.threads[tid] == nil {
			return true
		}
	}
	for i, p := range c.processes {
		saved := c.state.Processes[i]
		var before uint64
		for _, t := range p.threads {
			before |= quiet[t.TID].pending
		}
		pending := signalSet(saved.Pending)
		for _, t := range saved.Threads {
			pending |= signalSet(t.Pending)
		}
		if pending&^before != 0 {
			return true
		}
	}
	return slices.ContainsFunc(c.state.Files.GetFiles(), func(file *fds.File) bool { return file.GetTimerfd().GetTicks() > 0 })
}
