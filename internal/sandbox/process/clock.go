package process

import (
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

func readClock(id int32) int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(id, &now)
	return now.Nano()
}

// monotonic reads our own CLOCK_MONOTONIC. Times held in memory are on it; stored ones are on the sandbox's.
func monotonic() int64 { return readClock(unix.CLOCK_MONOTONIC) }

// offsets says how far a sandbox's clocks are ahead of ours.
type offsets struct{ monotonic, boottime int64 }

func (s *Sandbox) readOffsets() (offsets, error) {
	text, err := tracee.ReadFile(s.init, "timens_offsets")
	var o offsets
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		if len(words) != 3 {
			continue
		}
		sec, _ := strconv.ParseInt(words[1], 10, 64)
		nsec, _ := strconv.ParseInt(words[2], 10, 64)
		if words[0] == "monotonic" {
			o.monotonic = sec*1e9 + nsec
		} else {
			o.boottime = sec*1e9 + nsec
		}
	}
	return o, err
}

// until returns how long it is until a time on one of the sandbox's clocks.
func (o offsets) until(clock int32, when int64) time.Duration {
	switch clock {
	case unix.CLOCK_MONOTONIC:
		when -= o.monotonic
	case unix.CLOCK_BOOTTIME:
		when -= o.boottime
	}
	return time.Duration(when - readClock(clock))
}

// An observation is what /proc shows of a thread that is not stopped.
type observation struct {
	blocked bool
	call    call
	// The rest is read only for calls with a relative timeout. The kernel does not reveal when they end, but the
	// scheduler knows when the thread last ran.
	lastRan  int64 // on the scheduler's clock for cpu
	cpu      int
	seenAt   int64 // on our clock, if lastRan is zero: see sleepers.date
	switches uint64
	wchan    string
	frozen   bool // since then, so its timeout may be over
	// firstRestart is what switches was when this wait was first observed, if it was in restart_syscall by then.
	firstRestart uint64
}

func observe(tid int) (o observation) {
	text, _ := tracee.ReadFile(tid, "syscall")
	words := strings.Fields(text)
	if len(words) != 9 {
		return o
	}
	o.blocked = true
	o.call.nr, _ = strconv.Atoi(words[0])
	for i := range o.call.args {
		o.call.args[i], _ = strconv.ParseUint(words[1+i], 0, 64)
	}
	o.call.ip, _ = strconv.ParseUint(words[8], 0, 64)
	if o.call.nr == unix.SYS_RESTART_SYSCALL {
		o.wchan, _ = tracee.ReadFile(tid, "wchan")
	} else if _, timed := o.call.relative(); !timed {
		return o
	}
	o.addTimes(tid)
	if o.call.nr == unix.SYS_RESTART_SYSCALL {
		o.firstRestart = o.switches
	}
	return o
}

func (o *observation) isDated() bool { return o.lastRan != 0 || o.seenAt != 0 }

func (o *observation) addTimes(tid int) {
	if stat, err := tracee.ReadStat(tid); err == nil && (stat.State == 'S' || stat.State == 'D') { // as cgroup v1 shows one that is frozen
		o.cpu = int(stat.Field(39))
		o.lastRan, o.switches = readSched(tid)
	}
}

func readSched(tid int) (lastRan int64, switches uint64) {
	text, _ := tracee.ReadFile(tid, "sched")
	for line := range strings.Lines(text) {
		switch key, value, _ := strings.Cut(line, ":"); strings.TrimSpace(key) {
		case "se.exec_start": // milliseconds, with six decimals
			lastRan, _ = strconv.ParseInt(strings.Replace(strings.TrimSpace(value), ".", "", 1), 10, 64)
		case "nr_voluntary_switches":
			switches, _ = strconv.ParseUint(strings.TrimSpace(value), 10, 64)
		}
	}
	return lastRan, switches
}

// A schedClock converts from the scheduler's clocks, of which each CPU has its own. They stand still while time
// is stolen, so a converted time may be late but is never early. Use one for a moment only.
type schedClock struct {
	offsets map[int]int64 // by CPU
	// converted has its results, and earlier those of the clock before it. Those are late by less, as less had been stolen.
	converted, earlier map[schedTime]int64
}

// A schedTime is a time on one CPU's clock.
type schedTime struct {
	cpu int
	ns  int64
}

// next returns a clock for a later moment, on which the sleeps that c has seen do not seem to begin later and later.
func (c *schedClock) next() schedClock { return schedClock{earlier: c.converted} }

// asleepSince returns when an observed thread blocked, or false if that is unknown.
func (c *schedClock) asleepSince(o observation) (int64, bool) {
	if o.lastRan == 0 {
		return o.seenAt, o.isDated()
	}
	if c.offsets == nil {
		c.offsets, c.converted = map[int]int64{}, map[schedTime]int64{}
	}
	at := schedTime{o.cpu, o.lastRan}
	since, ok := c.earlier[at]
	if !ok {
		offset, ok := c.offsets[o.cpu]
		if !ok {
			if offset, ok = schedOffset(o.cpu); !ok {
				return 0, false
			}
			c.offsets[o.cpu] = offset
		}
		since = o.lastRan + offset
	}
	c.converted[at] = since
	return since, true
}

// schedOffset reads a CPU's scheduler clock by running there.
func schedOffset(cpu int) (int64, bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, only unix.CPUSet
	only.Set(cpu)
	if unix.SchedGetaffinity(0, &allowed) != nil || unix.SchedSetaffinity(0, &only) != nil {
		return 0, false
	}
	defer func() { _ = unix.SchedSetaffinity(0, &allowed) }()
	readClock(unix.CLOCK_THREAD_CPUTIME_ID) // brings exec_start up to date
	now, _ := readSched(unix.Gettid())
	return monotonic() - now, now != 0
}
