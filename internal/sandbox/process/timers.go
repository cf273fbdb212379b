package process

import (
	"bufio"
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/cpuclass"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

const (
	notifySignal   = 0
	notifyNone     = 1
	notifyThreadID = 4
	sigeventSize   = 64
)

var intervalClocks = [...]int32{
	unix.ITIMER_REAL: unix.CLOCK_MONOTONIC, unix.ITIMER_VIRTUAL: unix.CLOCK_PROCESS_CPUTIME_ID, unix.ITIMER_PROF: unix.CLOCK_PROCESS_CPUTIME_ID,
}

// saveTimersAndSignals saves both as of one moment. Timers run on while a process is frozen, and one that expired
// between the two readings would fire twice. It asks q of the leader on the way.
func (c *capture) saveTimersAndSignals(q *question, p *frozenProcess, scratch *tracee.Scratch, out *state.Process) error {
	timers, err := listTimers(p)
	if err != nil {
		return err
	}
	for again := 3; again > 0; again-- {
		began := time.Now()
		soonest := Never
		for _, timer := range timers {
			c.askTimer(q, timer, &soonest)
		}
		if err := q.ask(p.threads[0], scratch); err != nil {
			return err
		}
		if out.Pending, err = pendingSignals(p.threads[0], true); err != nil {
			return err
		}
		for i, t := range p.threads {
			if out.Threads[i].Pending, err = pendingSignals(t, false); err != nil {
				return err
			}
		}
		if soonest > time.Since(began) {
			break
		}
		q = new(question)
	}
	out.Timers = slices.DeleteFunc(timers, func(t *state.Timer) bool { return !t.Posix && t.DeadlineNs == 0 && t.IntervalNs == 0 })
	return nil
}

func listTimers(p *frozenProcess) (timers []*state.Timer, err error) {
	for which, clock := range intervalClocks {
		timers = append(timers, &state.Timer{Id: int32(which), Clock: clock})
	}
	text, err := tracee.ReadFile(p.pid, "timers")
	if err != nil {
		return nil, err
	}
	entries := strings.NewReader(strings.NewReplacer("/", " ", ".", " ").Replace(text))
	for entries.Len() > 0 {
		timer := &state.Timer{Posix: true}
		var how, whom string
		var target int
		if _, err := fmt.Fscanf(entries, "ID: %d\nsignal: %d %x\nnotify: %s %s %d\nClockID: %d\n",
			&timer.Id, &timer.Signal, &timer.Value, &how, &whom, &target, &timer.Clock); err != nil {
			return nil, fmt.Errorf("reading timers: %w", err)
		}
		if !restorableHere(timer) {
			return nil, uncapturable(p.threads[0].status, "a timer with an id above %d, which needs Linux 6.15", maxCountedTimerID)
		}
		timer.Notify = map[string]int32{"signal": notifySignal, "none": notifyNone, "thread": 2}[how]
		if whom == "tid" {
			i := slices.IndexFunc(p.threads, func(t *thread) bool { return t.TID == target })
			if timer.Notify = notifyNone; i >= 0 { // a thread that is gone hears nothing
				timer.Notify, timer.Tid = notifyThreadID, int32(p.threads[i].status.Uint("NSpid", 10))
			}
		}
		timers = append(timers, timer)
	}
	return timers, nil
}

func timerCalls(timer *state.Timer) (get int, unit time.Duration) {
	if timer.Posix {
		return unix.SYS_TIMER_GETTIME, time.Nanosecond
	}
	return unix.SYS_GETITIMER, time.Microsecond
}

func (c *capture) askTimer(q *question, timer *state.Timer, soonest *time.Duration) {
	get, unit := timerCalls(timer)
	times := q.Out(32)
	// The readings on either side tell, to a microsecond, when it ends.
	var before, after tracee.Buffer
	if timer.Clock == unix.CLOCK_REALTIME {
		before, after = q.Out(16), q.Out(16)
		q.Call(unix.SYS_CLOCK_GETTIME, unix.CLOCK_REALTIME, before)
	}
	if q.Call(get, timer.Id, times).Label("timer"); timer.Clock == unix.CLOCK_REALTIME {
		q.Call(unix.SYS_CLOCK_GETTIME, unix.CLOCK_REALTIME, after)
	}
	q.then(func() error {
		timer.IntervalNs = decodeTime(times.Word(0), times.Word(1), unit)
		left := decodeTime(times.Word(2), times.Word(3), unit)
		if left == 0 && !timer.Posix && timer.Id == unix.ITIMER_REAL {
			left = timer.IntervalNs // it is rearmed only when its signal is taken; the others have been stopped
		}
		if timer.DeadlineNs = left; left != 0 && !isCPUClock(timer.Clock) {
			timer.DeadlineNs += monotonic() + c.clocks.monotonic
			*soonest = min(*soonest, time.Duration(left))
		}
		if timer.Wall = false; left != 0 && timer.Clock == unix.CLOCK_REALTIME {
			at := func(now tracee.Buffer) int64 { return decodeTime(now.Word(0), now.Word(1), unit) + left }
			if deadline, ok := findWallTimer(at(before), at(after)); ok {
				timer.Wall, timer.DeadlineNs = true, deadline
			}
		}
		return nil
	})
}

// findWallTimer returns the deadline of a POSIX timer that is set for a time on the wall clock, between two bounds.
// Nothing but the machine's list of timers tells it from one that was set for a length of time: that is queued on
// the monotonic clock.
func findWallTimer(earliest, latest int64) (deadline int64, ok bool) {
	const slack = 2000 // for reading two clocks
	ahead := readClock(unix.CLOCK_REALTIME) - monotonic()
	for range 2 { // the list skips entries as it changes
		list, err := os.Open("/proc/timer_list")
		if err != nil {
			return 0, false
		}
		defer list.Close()
		for lines, posix := bufio.NewScanner(list), false; lines.Scan(); posix = strings.Contains(lines.Text(), "posix_timer_fn") {
			if !posix {
				continue
			}
			_, _ = fmt.Sscanf(lines.Text(), " # expires at %d", &deadline)
			if earliest <= deadline && deadline <= latest {
				return deadline, true
			} else if earliest-slack <= deadline+ahead && deadline+ahead <= latest+slack {
				return 0, false
			}
		}
	}
	return 0, false
}

// untilTimer returns how long it is until a timer of real time ends.
func (o offsets) untilTimer(timer *state.Timer) time.Duration {
	if timer.Wall {
		return o.until(unix.CLOCK_REALTIME, timer.DeadlineNs)
	}
	return o.until(unix.CLOCK_MONOTONIC, timer.DeadlineNs)
}

// canRepeatTick reports whether a timer can be set for the end of its last period, and so fire at once and keep its phase.
func (r *restorer) canRepeatTick(timer *state.Timer) bool {
	if !timer.Posix || timer.IntervalNs == 0 || timer.Notify == notifyNone || !timer.Wall && timer.Clock != unix.CLOCK_MONOTONIC {
		return false
	}
	last := timer.DeadlineNs - timer.IntervalNs
	sinceBoot := timer.Wall || last > r.clocks.monotonic // the kernel knows no earlier time
	return last > 0 && sinceBoot && r.clocks.untilTimer(timer) <= time.Duration(timer.IntervalNs)
}

// takeTicks removes, from a process's queues, the blocked signals of its periodic timers, and returns the ids of those, which are to
// fire at once instead. A timer queues no signal while its own still waits, but would not know a copy for its own.
func (r *restorer) takeTicks(p *state.Process) (ticking map[int32]bool) {
	const siTimer, codeAt, idAt = -2, 8, 16
	timers, ticking := map[int32]*state.Timer{}, map[int32]bool{}
	for _, timer := range p.Timers {
		if r.canRepeatTick(timer) {
			timers[timer.Id] = timer
		}
	}
	take := func(queue [][]byte, tid int32, blocked uint64) [][]byte {
		return slices.DeleteFunc(queue, func(info []byte) bool {
			timer := timers[int32(le.Uint32(info[idAt:]))]
			if timer == nil || int32(le.Uint32(info[codeAt:])) != siTimer || timer.Tid != tid || uint32(timer.Signal) != signalOf(info) ||
				blocked&signalBit(signalOf(info)) == 0 {
				return false
			}
			delete(timers, timer.Id)
			ticking[timer.Id] = true
			return true
		})
	}
	byAll := ^uint64(0)
	for i, t := range p.Threads {
		if t.Pending = take(t.Pending, t.Tid, t.Blocked); i > 0 || !p.LeaderExited {
			byAll &= t.Blocked
		}
	}
	p.Pending = take(p.Pending, 0, byAll)
	return ticking
}

// ownClock reports whether a clock is the CPU time of whichever thread uses it.
func ownClock(clock int32) bool { return clock < 0 && ^clock>>3 == 0 && clock&4 != 0 }

// hasEnded reports whether a clock is the CPU time of a process that is gone, or of a thread that p no longer has.
func (r *restorer) hasEnded(clock int32, p *state.Process) bool {
	id := ^clock >> 3
	switch {
	case clock >= 0 || id == 0:
		return false
	case clock&4 != 0:
		return !slices.ContainsFunc(p.Threads, func(t *state.Thread) bool { return t.Tid == id })
	}
	return id != initPID && !slices.ContainsFunc(r.state.Processes, func(other *state.Process) bool { return other.Pid == id })
}

// choosesTimerIDs is false before Linux 6.15, where a process's timers are numbered from zero as they are made.
var choosesTimerIDs = sync.OnceValue(func() bool {
	_, err := unix.PrctlRetInt(unix.PR_TIMER_CREATE_RESTORE_IDS, unix.PR_TIMER_CREATE_RESTORE_IDS_GET, 0, 0, 0)
	return err == nil
})

// maxCountedTimerID is the highest id that such a kernel is made to count up to, with timers that are deleted at once.
const maxCountedTimerID = 1 << 14

// restorableHere reports whether this kernel can give a timer its id again.
func restorableHere(timer *state.Timer) bool {
	return timer.Id <= maxCountedTimerID || choosesTimerIDs()
}

// withTimerNeeds adds to needs what the processes' timers ask of a kernel.
func withTimerNeeds(needs string, processes []*state.Process) string {
	for _, p := range processes {
		if slices.ContainsFunc(p.Timers, func(timer *state.Timer) bool { return timer.Id > maxCountedTimerID }) {
			return cpuclass.With(needs, cpuclass.TimerIDs)
		}
	}
	return needs
}

// setTimers appends the calls that make a new process's timers.
func (r *restorer) setTimers(b *tracee.Batch, p *state.Process, ticking map[int32]bool) error {
	var next int32
	for _, timer := range slices.SortedFunc(slices.Values(p.Timers), func(a, b *state.Timer) int { return cmp.Compare(a.Id, b.Id) }) {
		if !restorableHere(timer) {
			return &IncompatibleError{What: "Linux 6.15, as a process has made very many timers"}
		}
		if timer.Posix && !choosesTimerIDs() {
			unused := b.Words(0)
			for ; next < timer.Id; next++ {
				b.Call(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC, nil, unused).Label("skipping a timer's id")
				b.Call(unix.SYS_TIMER_DELETE, next).Label("skipping a timer's id")
			}
			next++
		}
		if r.hasEnded(timer.Clock, p) { // it will never fire, but it keeps its id
			timer.Clock, timer.DeadlineNs, timer.IntervalNs = unix.CLOCK_MONOTONIC, 0, 0
		}
		setTimer(b, timer, r.clocks, timer.Posix && ticking[timer.Id])
	}
	return nil
}

// setTimer appends the calls that make a timer. Its target thread must exist.
func setTimer(b *tracee.Batch, timer *state.Timer, clocks offsets, ticking bool) {
	left, flags := timer.DeadlineNs, 0
	switch {
	case ticking:
		left, flags = left-timer.IntervalNs, unix.TIMER_ABSTIME
	case timer.Wall:
		flags = unix.TIMER_ABSTIME
	case left != 0 && !isCPUClock(timer.Clock):
		left = max(int64(clocks.untilTimer(timer)), 1)
	}
	_, unit := timerCalls(timer)
	times := append(encodeTime(timer.IntervalNs, unit), encodeTime(left, unit)...)
	if !timer.Posix {
		b.Call(unix.SYS_SETITIMER, timer.Id, times, nil).Label("interval timer")
		return
	}
	event := make([]byte, sigeventSize)
	le.PutUint64(event, timer.Value)
	for i, field := range []int32{timer.Signal, timer.Notify, timer.Tid} {
		le.PutUint32(event[8+4*i:], uint32(field))
	}
	clock := timer.Clock
	if ownClock(clock) && timer.Tid != 0 {
		clock = ^timer.Tid<<3 | clock&7 // we are not that thread, and it is nearly always the one to be told
	}
	if choosesTimerIDs() {
		b.Call(unix.SYS_PRCTL, unix.PR_TIMER_CREATE_RESTORE_IDS, 1).Label("choosing a timer's id")
	}
	b.Call(unix.SYS_TIMER_CREATE, clock, event, b.Words(uint64(timer.Id))).Label("timer")
	if choosesTimerIDs() {
		b.Call(unix.SYS_PRCTL, unix.PR_TIMER_CREATE_RESTORE_IDS, 0)
	}
	b.Call(unix.SYS_TIMER_SETTIME, timer.Id, flags, times, nil).Label("timer")
}
