package process

import (
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// These tell whether a program could notice that time has been taken from it. In doubt it could.

// A restWatch finds the threads that had nothing to do during a freeze. A nil one finds none.
type restWatch struct {
	frozenFor time.Duration
	clocks    offsets
	ticked    map[uint64]bool // hasTicked, by process

	mu     sync.Mutex
	rested map[int]bool
}

func (s *Sandbox) watchRest(began time.Time) *restWatch {
	if began.IsZero() {
		return nil
	}
	clocks, err := s.readOffsets()
	if err != nil {
		return nil
	}
	return &restWatch{frozenFor: time.Since(began), clocks: clocks, ticked: map[uint64]bool{}, rested: map[int]bool{}}
}

// judge is for a thread that has been caught at the thaw.
func (w *restWatch) judge(t *thread) {
	if w == nil || t.StopSignal == 0 && (!t.sleep.interrupted || w.timedOut(t) || w.hasNews(t)) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rested[t.TID] = true
}

func (w *restWatch) threads() map[int]bool {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return maps.Clone(w.rested)
}

// timedOut reports whether t's sleep may have been due to end by now.
func (w *restWatch) timedOut(t *thread) bool {
	left := t.sleep.untilWake(t.TID, w.clocks)
	limit, timed := t.sleep.relative()
	if !timed {
		return left <= 0
	}
	// What the kernel has said is left may be as of the freeze. Where it has not said, the sleep may be as old as the thread.
	left -= w.frozenFor
	if limit.left == 0 || t.sleep.args[limit.left] == 0 {
		whole, _ := readTime(t.TID, t.sleep.args[limit.arg], limit.unit)
		stat, err := tracee.ReadStat(t.TID)
		if err != nil {
			return true
		}
		left = min(left, time.Duration(stat.Field(22))*ClockTick+time.Duration(whole-readClock(unix.CLOCK_BOOTTIME)))
	}
	return left <= 0
}

// hasNews reports whether t has a signal to take, or its process a timerfd to read.
func (w *restWatch) hasNews(t *thread) bool {
	process := t.status.Uint("Tgid", 10)
	if _, known := w.ticked[process]; !known {
		w.ticked[process] = hasTicked(t.TID)
	}
	return w.ticked[process] || pendingIn(t.status) != 0
}

// pendingIn returns the signals that wait for a thread or for its process.
func pendingIn(status tracee.Fields) uint64 {
	return status.Uint("SigPnd", 16) | status.Uint("ShdPnd", 16)
}

// hasTicked reports whether a thread has a timerfd to read.
func hasTicked(tid int) bool {
	return slices.ContainsFunc(timerfdsOf(tid), func(info tracee.Fields) bool { return info.Uint("ticks", 10) > 0 })
}

// timerfdsOf returns the fdinfo of each timerfd that a thread has open.
func timerfdsOf(tid int) (infos []tracee.Fields) {
	numbers, _ := tracee.ListNumbers(tid, "fd") // one that has ended has none
	for _, number := range numbers {
		if link, _ := tracee.Readlink(tid, "fd/"+strconv.Itoa(number)); link == "anon_inode:[timerfd]" {
			info, _ := tracee.ReadFields(tid, "fdinfo/"+strconv.Itoa(number))
			infos = append(infos, info)
		}
	}
	return infos
}

// RanSince returns what tells whether a thread has run, or has wanted to, since then. Use it for a moment only.
func (s *Sandbox) RanSince(since time.Time) func(tid int) bool {
	began := monotonic() - int64(time.Since(since))
	var clock schedClock
	return func(tid int) bool {
		// Its status first, as reading the stat of a thread in an exec can wait.
		if status, _ := tracee.ReadFields(tid, "status"); isDead(status) || status.Get("State")[0] != 'S' {
			return isDead(status) || status.Get("State")[0] != 'T'
		}
		stat, err := tracee.ReadStat(tid)
		if err != nil || waitsForPager(tid) {
			return true
		}
		o := observation{cpu: int(stat.Field(39))}
		o.lastRan, _ = readSched(tid)
		asleep, known := clock.asleepSince(o)
		return (!known || asleep > began) && !s.sleepers.sleptThrough(tid, since)
	}
}

func (c *capture) sessionOf(p *state.Process) uint32 {
	return Session(c.sandbox.index, uint32(p.Session))
}

func (c *capture) sessions() (sessions []uint32) {
	for _, p := range c.state.Processes {
		if !p.Zombie {
			sessions = append(sessions, c.sessionOf(p))
		}
	}
	slices.Sort(sessions)
	return slices.Compact(sessions)
}

func (c *capture) busySessions() (sessions []uint32) {
	for _, t := range c.threads {
		if session := c.sandbox.ownSession(t.status); !t.sleep.interrupted && t.StopSignal == 0 && !slices.Contains(sessions, session) {
			sessions = append(sessions, session)
		}
	}
	return sessions
}

// toleratedShortening is as stall.Tolerated. A pause cannot take more from a wait than that has left.
const toleratedShortening = time.Second

// wallDeadlines is for Pending.WallDeadlines.
func (c *capture) wallDeadlines() map[uint32]int64 {
	byPID := map[int32]*state.Process{}
	deadlines := map[uint32]int64{}
	count := func(pid int32, deadline int64) {
		for p := byPID[pid]; p != nil && deadline != 0; p = byPID[p.Parent] {
			if first, ok := deadlines[c.sessionOf(p)]; !ok || deadline < first {
				deadlines[c.sessionOf(p)] = deadline
			}
		}
	}
	// To these a pause is a slow answer, and package service reports it if they give up. Their runtimes always have some
	// timer or helper that waits on the wall clock. So only a long sleep of the main thread counts, which is the program's own.
	askers, distant := c.state.Files.Askers(), time.Now().Add(toleratedShortening).UnixNano()
	note := func(pid int32, deadline int64) {
		if !askers[pid] {
			count(pid, deadline)
		}
	}
	for i, p := range c.state.Processes { // parents first, and as c.processes has them
		byPID[p.Pid] = p
		for _, t := range c.processes[i].threads {
			if deadline := c.wallDeadline(t); !askers[p.Pid] || t.TID == c.processes[i].pid && deadline > distant {
				count(p.Pid, deadline)
			}
		}
		for _, timer := range p.Timers {
			if timer.Wall {
				note(p.Pid, timer.DeadlineNs)
			}
		}
	}
	for pid, deadline := range c.state.Files.WallDeadlines() {
		note(pid, deadline)
	}
	return deadlines
}

// wallDeadline is the sleep's, which may also be on the boot clock where that keeps pace with the wall clock.
func (c *capture) wallDeadline(t *thread) int64 {
	s := t.sleep
	onBootClock := s.interrupted && s.nr == unix.SYS_CLOCK_NANOSLEEP && s.args[0] == unix.CLOCK_BOOTTIME && s.args[1]&unix.TIMER_ABSTIME != 0
	if !onBootClock || c.sandbox.level < level.Four {
		return s.wallDeadline(t.TID)
	}
	when, _ := readTime(t.TID, s.args[2], time.Nanosecond)
	return time.Now().Add(c.clocks.until(unix.CLOCK_BOOTTIME, when)).UnixNano()
}

// wallDeadline returns the time on the wall clock at which the sleep ends, or zero if it is not set for one.
func (s sleep) wallDeadline(tid int) int64 {
	const futexLockPI = 6
	var addr uint64
	switch operation := s.args[1] & futexOperation; {
	case !s.interrupted:
	case s.nr == unix.SYS_CLOCK_NANOSLEEP && s.args[1]&unix.TIMER_ABSTIME != 0 && (s.args[0] == unix.CLOCK_REALTIME || s.args[0] == unix.CLOCK_TAI):
		addr = s.args[2]
	case s.nr == unix.SYS_FUTEX && (operation == futexLockPI || operation != futexWait && s.args[1]&futexRealtime != 0):
		addr = s.args[3]
	case s.nr == unix.SYS_MQ_TIMEDSEND, s.nr == unix.SYS_MQ_TIMEDRECEIVE:
		addr = s.args[4]
	}
	if addr == 0 {
		return 0
	}
	when, _ := readTime(tid, addr, time.Nanosecond)
	return when
}
