package fds

import (
	"fmt"
	"iter"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// Eventfds, signalfds and timerfds: a few numbers each.

const timerfdSetTicks = 0x40085400 // TFD_IOC_SET_TICKS

// farFuture stands in for lengths of time whose sums would overflow: a century, in nanoseconds.
const farFuture = int64(100 * 365 * 24 * time.Hour)

func captureEventfd(d *description) {
	d.file.Kind = &File_Eventfd{&Eventfd{Count: d.info.Uint("eventfd-count", 16), Semaphore: d.info.Uint("eventfd-semaphore", 10) != 0}}
}

func captureSignalfd(d *description) { d.file.Kind = &File_Signalfd{d.info.Uint("sigmask", 16)} }

// captureTimerfd records a deadline and not the time left, because time passes for a parked sandbox.
func (c *Capture) captureTimerfd(d *description) error {
	timer := &Timerfd{Clock: int32(d.info.Uint("clockid", 10)), Flags: uint32(d.info.Uint("settime flags", 8))}
	timer.MonotonicDeadline = timer.Clock == unix.CLOCK_BOOTTIME && c.sandbox.Level >= level.Four
	d.file.Kind = &File_Timerfd{timer}
	return d.borrow(func(fd int) error {
		var spec unix.ItimerSpec
		var now int64
		// Asking for the time left makes the kernel count the periods that have gone by.
		for try := range 3 {
			var err error
			if try > 0 {
				if err := awaitDueTimers(c.sandbox.InitPID); err != nil {
					return err
				}
			}
			if now, err = timer.atOnce(c.sandbox.InitPID, func(int64) error { return unix.TimerfdGettime(fd, &spec) }); err != nil {
				return err
			}
			if spec.Value.Nano() > 0 || spec.Interval.Nano() == 0 {
				break
			}
		}
		// The timer runs on meanwhile, so its ticks are read afterwards, and a period that ends in between must not count twice.
		info, err := d.fields()
		if err != nil {
			return err
		}
		timer.Ticks, timer.IntervalNs = info.Uint("ticks", 10), min(spec.Interval.Nano(), farFuture)
		// A periodic timer that has ticks is running, though its period may be too short ever to show time left.
		if left := min(spec.Value.Nano(), farFuture); left > 0 || timer.IntervalNs > 0 && timer.Ticks > 0 {
			timer.DeadlineNs = now + left
			if info.Get("it_value") == "(0, 0)" && timer.Ticks > 0 {
				timer.Ticks--
			}
		} else if timer.IntervalNs == 0 && timer.Ticks == 0 {
			c.idleTimers = append(c.idleTimers, d)
		}
		return nil
	})
}

// A timer that is due, but that the kernel has yet to fire, shows no time left and no new tick, like one that is not set.
// Only waiting tells them apart, and no length of time is sure to be enough. But a timer stays on the processor that
// set it, and each fires its own in order. So awaitDueTimers sleeps for a moment on each that init may use.
func awaitDueTimers(initPID int) error {
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(initPID, &all); err != nil {
		return err
	}
	var sleepers sync.WaitGroup
	for cpu, left := 0, all.Count(); left > 0; cpu++ {
		if all.IsSet(cpu) {
			left--
			sleepers.Go(func() { sleepOn(cpu) })
		}
	}
	sleepers.Wait()
	return nil
}

func sleepOn(cpu int) {
	const moment = 100 * time.Microsecond
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, only unix.CPUSet
	if only.Set(cpu); unix.SchedGetaffinity(0, &allowed) == nil && unix.SchedSetaffinity(0, &only) == nil { // or it has gone offline
		defer func() { _ = unix.SchedSetaffinity(0, &allowed) }()
	}
	for unix.Nanosleep(new(unix.NsecToTimespec(int64(moment))), nil) == unix.EINTR {
	}
}

// recountTimers looks again at the single timers that seemed not to be set.
func (c *Capture) recountTimers() error {
	if c.idleTimers == nil {
		return nil
	}
	if err := awaitDueTimers(c.sandbox.InitPID); err != nil {
		return err
	}
	for _, d := range c.idleTimers {
		info, err := d.fields()
		if err != nil {
			return err
		}
		d.file.GetTimerfd().Ticks = info.Uint("ticks", 10)
	}
	return nil
}

// fields reads d's fdinfo afresh.
func (d *description) fields() (tracee.Fields, error) {
	return tracee.ReadFields(d.pid, fmt.Sprintf("fdinfo/%d", d.fd))
}

// DeadlineClock returns the clock that DeadlineNs is on.
func (t *Timerfd) DeadlineClock() int32 {
	if t.Clock == unix.CLOCK_BOOTTIME && !t.MonotonicDeadline || t.onWallClock() {
		return t.Clock
	}
	return unix.CLOCK_MONOTONIC
}

// clock returns a function that reads the timer's clock as the children of init see it.
func (t *Timerfd) clock(initPID int) (func() int64, error) {
	clock := t.DeadlineClock()
	name := map[int32]string{unix.CLOCK_MONOTONIC: "monotonic", unix.CLOCK_BOOTTIME: "boottime"}[clock]
	var offset unix.Timespec
	if name != "" {
		offsets, err := tracee.ReadFile(initPID, "timens_offsets")
		if err != nil {
			return nil, err
		}
		_, rest, _ := strings.Cut(offsets, name)
		if _, err = fmt.Sscan(rest, &offset.Sec, &offset.Nsec); err != nil {
			return nil, err
		}
	}
	return func() int64 {
		var now unix.Timespec
		_ = unix.ClockGettime(clock, &now) // cannot fail for these clocks
		return now.Nano() + offset.Nano()
	}, nil
}

// atOnce repeats f until nothing has held it up, and returns when it ended. f converts between a deadline and the
// time left, so the timer would be late for good by as long as we had waited for a processor.
func (t *Timerfd) atOnce(initPID int, f func(now int64) error) (ended int64, err error) {
	const longest, mostTries = 200 * time.Microsecond, 100
	now, err := t.clock(initPID)
	for try := 0; err == nil && try < mostTries; try++ {
		began := now()
		err = f(began)
		if ended = now(); time.Duration(ended-began) <= longest {
			break
		}
	}
	return ended, err
}

// WallDeadlines yields each time on the wall clock that a timerfd is set for, with each process that has it open.
func (s *State) WallDeadlines() iter.Seq2[int32, int64] {
	return func(yield func(int32, int64) bool) {
		for _, table := range s.GetTables() {
			for _, d := range table.Descriptors {
				if timer := s.Files[d.File-1].GetTimerfd(); timer != nil && timer.onWallClock() && !yield(table.Pid, timer.DeadlineNs) {
					return
				}
			}
		}
	}
}

// onWallClock is false for a relative timer of the wall clock, which setting that clock does not move.
func (t *Timerfd) onWallClock() bool {
	return t.Clock == unix.CLOCK_REALTIME && t.Flags&unix.TFD_TIMER_ABSTIME != 0
}

func (r *Restorer) openEvents() {
	for slot, file := range r.files {
		switch kind := file.Kind.(type) {
		case *File_Eventfd:
			flags := unix.EFD_NONBLOCK
			if kind.Eventfd.Semaphore {
				flags |= unix.EFD_SEMAPHORE
			}
			r.keep(r.call(unix.SYS_EVENTFD2, 0, flags), slot)
			r.call(unix.SYS_WRITE, slot, r.batch.Words(kind.Eventfd.Count), 8)
		case *File_Signalfd:
			r.keep(r.call(unix.SYS_SIGNALFD4, -1, r.batch.Words(kind.Signalfd), 8, 0), slot)
		case *File_Epoll:
			r.keep(r.call(unix.SYS_EPOLL_CREATE1, 0), slot)
		case *File_Inotify:
			r.keep(r.call(unix.SYS_INOTIFY_INIT1, 0), slot)
		case *File_Timerfd:
			r.keep(r.call(unix.SYS_TIMERFD_CREATE, kind.Timerfd.Clock, 0), slot)
			r.startTimer(slot, kind.Timerfd)
		}
	}
}

func (t *Timerfd) start(fd int, now int64) error {
	// Expiries that are already due are counted here, since setting the ticks would overwrite the kernel's count.
	ticks, left := t.Ticks, min(t.DeadlineNs-now, farFuture)
	switch {
	case t.DeadlineNs == 0:
		left = 0
	case left <= 0 && t.IntervalNs > 0:
		missed := -left/t.IntervalNs + 1
		ticks, left = ticks+uint64(missed), left+missed*t.IntervalNs
	case left <= 0:
		ticks, left = ticks+1, 0
	}
	if left > 0 && t.Flags&unix.TFD_TIMER_ABSTIME != 0 {
		var ours unix.Timespec
		if err := unix.ClockGettime(t.Clock, &ours); err != nil {
			return err
		}
		left += ours.Nano()
	}
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(left), Interval: unix.NsecToTimespec(t.IntervalNs)}
	if err := unix.TimerfdSettime(fd, int(t.Flags), &spec, nil); err != nil || ticks == 0 {
		return err
	}
	return ioctl(fd, timerfdSetTicks, le.AppendUint64(nil, ticks))
}
