package process

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// until waits for a condition.
func (b *box) until(what string, holds func() bool) {
	b.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.Fatalf("it did not happen that %s", what)
		}
	}
}

func (b *box) awaitIdle() {
	b.Helper()
	b.until("it was idle", func() bool {
		idle, _, err := b.Idle()
		check(b, err)
		return idle
	})
}

// python returns the first of its processes that has that name.
func (b *box) python() int {
	b.Helper()
	pids, err := childrenOf(b.init)
	check(b, err)
	for i := 0; i < len(pids); i++ {
		if status, _ := tracee.ReadFields(pids[i], "status"); status.Get("Name") == "python3" {
			return pids[i]
		}
		children, _ := childrenOf(pids[i])
		pids = append(pids, children...)
	}
	b.Fatal("it has no Python")
	return 0
}

func hasState(pid int, state byte) bool {
	stat, err := tracee.ReadStat(pid)
	return err == nil && stat.State == state
}

// A parent that we have stopped in wait4 does not notice that its child exits. Here it does not notice as it waits for something else.
func TestAnExitAfterTheLookIsWork(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for _, state := range []byte{'S', 'T'} {
		b := w.startPython(`os.fork() or signal.pause()`)
		children, err := childrenOf(b.python())
		check(t, err)
		child := children[0]
		if state == 'T' {
			check(t, unix.Kill(child, unix.SIGSTOP))
		}
		b.until("the child came to rest", func() bool { return hasState(child, state) })
		b.until("it had nothing to do", func() bool { b.awaitIdle(); return b.capture(true).nextTimer == Never })
		b.awaitIdle()
		check(t, unix.Kill(child, unix.SIGKILL))
		b.until("the child exited", func() bool { return hasState(child, 'Z') })
		if next := b.capture(true).nextTimer; next != 0 {
			t.Errorf("a child in state %c has exited, and the next work is in %v", state, next)
		}
	}
}

// A timer that fires while its thread is stopped leaves no deadline, and rouses nobody.
func TestATimerThatFiresInTheFreezeIsWork(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for name, timer := range map[string]struct {
		setUp string
		// fire stands in for the passing of time, and returns once the timer has fired.
		fire func(b *box, pid int)
	}{
		"an alarm": {`signal.signal(signal.SIGALRM, lambda *_: None)`, func(b *box, pid int) { check(b, unix.Kill(pid, unix.SIGALRM)) }},
		"a timerfd": {`os.dup2(libc.timerfd_create(1, 0), 50); threading.Thread(target=os.read, args=[50, 8]).start()`, func(b *box, pid int) {
			timer, err := tracee.BorrowFD(pid, 50)
			check(b, err)
			defer unix.Close(timer)
			check(b, unix.TimerfdSettime(timer, 0, &unix.ItimerSpec{Value: unix.Timespec{Nsec: 1}}, nil))
			b.until("it fired", func() bool {
				return slices.ContainsFunc(timerfdsOf(pid), func(info tracee.Fields) bool { return info.Uint("ticks", 10) > 0 })
			})
		}},
	} {
		b := w.startPython(timer.setUp)
		b.until("it had nothing to do", func() bool { b.awaitIdle(); return b.capture(true).nextTimer == Never })
		b.awaitIdle()
		frozen, err := b.Freeze(t.Context())
		check(t, err)
		timer.fire(b, b.python())
		sink := b.env.Scratch.NewWriter()
		pending, err := frozen.Capture(t.Context(), CaptureOptions{Reader: b.env.Chunks, Sink: sink, External: b.streams()})
		frozen.Kill()
		check(t, err)
		_, err = pending.Finish()
		sink.Close()
		if check(t, err); pending.NextTimer != 0 {
			t.Errorf("%s has fired, and the next work is in %v", name, pending.NextTimer)
		}
	}
}

// A signal that was pending before the look is one that nobody takes.
func TestABlockedSignalIsNoWork(t *testing.T) {
	t.Parallel()
	b := newWorld(t).startPython(`signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1]); os.kill(os.getpid(), signal.SIGUSR1)`)
	b.until("it had nothing to do", func() bool { b.awaitIdle(); return b.capture(true).nextTimer == Never })
}

// A watch reads nothing while the sandbox does not run, and must still see the timers that it has found come nearer.
func TestAWatchSeesATimerOfAStillSandboxFallDue(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for _, setUp := range []string{
		`threading.Thread(target=time.sleep, args=[500]).start()`,
		`import struct; libc.timerfd_settime(libc.timerfd_create(1, 0), 0, struct.pack("4q", 0, 0, 500, 0), None)`,
		`signal.signal(signal.SIGALRM, lambda *_: None); signal.alarm(500)`,
	} {
		b := w.startPython(setUp)
		var watch TimerWatch
		b.until("no timer was near", func() bool {
			b.awaitIdle()
			watch.sandbox = nil
			return len(watch.Due(t.Context(), b.Sandbox, 1, time.Minute)) == 0 && watch.soonest > time.Minute && watch.soonest != Never
		})
		looked := watch.lookedAt
		if due := watch.Due(t.Context(), b.Sandbox, 1, time.Minute); due != nil || !watch.lookedAt.Equal(looked) {
			t.Errorf("after %q it looked again, and found %v", setUp, due)
		}
		if watch.Due(t.Context(), b.Sandbox, 1, 500*time.Second) == nil {
			t.Errorf("after %q no timer is due", setUp)
		}
	}
}

func TestStolenTimeDoesNotPostponeAWatchedSleep(t *testing.T) {
	t.Parallel()
	o := observation{cpu: 1, lastRan: 1000}
	clock := schedClock{offsets: map[int]int64{1: 50}, converted: map[schedTime]int64{}}
	for stolen := range int64(3) {
		if since, _ := clock.asleepSince(o); since != 1050 {
			t.Errorf("at look %d it has slept since %d", stolen, since)
		}
		clock = clock.next()
		clock.offsets, clock.converted = map[int]int64{1: 51 + stolen}, map[schedTime]int64{}
	}
	if since, _ := clock.asleepSince(observation{cpu: 1, lastRan: 2000}); since != 2053 {
		t.Errorf("its next sleep began at %d", since)
	}
}

func TestACountOfSwitchesTellsWhetherAThreadHasRun(t *testing.T) {
	t.Parallel()
	b := newWorld(t).startPython(`signal.signal(signal.SIGUSR1, lambda *_: None)`)
	before := time.Now()
	var pid int
	var since time.Time
	b.until("it was seen asleep", func() bool {
		b.awaitIdle()
		pids, _ := childrenOf(b.init)
		pid, since = pids[0], time.Now()
		return b.sleepers.sleptThrough(pid, since)
	})
	if b.sleepers.sleptThrough(pid, before) {
		t.Error("it slept through a time before it was seen")
	}
	if err := unix.Kill(pid, unix.SIGUSR1); err != nil {
		t.Fatal(err)
	}
	b.awaitIdle()
	if b.sleepers.sleptThrough(pid, since) || !b.RanSince(before)(pid) {
		t.Error("it slept through a signal")
	}
}
