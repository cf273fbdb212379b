package process

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A sleeper is a thread in a poll of ten minutes. It is the only one of its process that takes SIGWINCH, which runs no handler.
type sleeper struct {
	*box
	pid, tid int
}

func (w *world) startSleeper() sleeper {
	b := w.startPython(`import select, signal; threading.Thread(target=select.poll().poll, args=[600000]).start(); ` +
		`signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGWINCH])`)
	pids, err := childrenOf(b.init)
	check(b, err)
	tids, err := tracee.ListNumbers(pids[0], "task")
	check(b, err)
	s := sleeper{b, pids[0], slices.DeleteFunc(tids, func(tid int) bool { return tid == pids[0] })[0]}
	s.await(func(o observation) bool { return o.call.nr == unix.SYS_POLL })
	return s
}

func (s sleeper) await(wanted func(observation) bool) {
	for o := observe(s.tid); o.switches == 0 || !wanted(o); o = observe(s.tid) {
		time.Sleep(time.Millisecond)
	}
}

// look does what the sandbox's meter does for a thread that has fallen asleep.
func (s sleeper) look() {
	s.await(func(observation) bool { return true })
	s.sleepers.unseen = map[int]bool{s.tid: true}
	if s.sleepers.observed == nil {
		s.sleepers.observed = map[int]observation{}
	}
	s.sleepers.look()
}

func (s sleeper) rouse() {
	before := observe(s.tid)
	check(s, unix.Kill(s.pid, unix.SIGWINCH))
	s.await(func(o observation) bool { return o.switches > before.switches })
}

// deadline is the one that a capture would save.
func (s sleeper) deadline() int64 {
	f, err := s.Freeze(s.Context())
	check(s, err)
	defer f.Thaw()
	return f.threads[s.tid].sleep.deadline
}

// PS-6.
func TestASignalThatRunsNoHandlerDoesNotMoveADeadline(t *testing.T) {
	t.Parallel()
	s := newWorld(t).startSleeper()
	s.look()
	time.Sleep(2 * time.Second)
	latest := monotonic() + int64(10*time.Minute)
	s.rouse()
	s.look()
	s.rouse()
	first := s.deadline()
	if first == 0 || first >= latest {
		t.Fatalf("the timeout counts from %v after a signal that came 2 s into it", time.Duration(first-latest))
	}
	s.look()
	s.rouse()
	if second := s.deadline(); second != first {
		t.Errorf("a signal after a stop has moved the deadline by %v", time.Duration(second-first))
	}
}
