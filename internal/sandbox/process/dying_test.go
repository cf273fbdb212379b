package process

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// An expiring context has ended, and calls a function before it says so.
type expiring struct {
	context.Context
	before func()
}

func (e expiring) Err() error {
	e.before()
	return context.DeadlineExceeded
}

// A copy-up would take any other error for readers that cannot be stopped, and fail its writer with ETXTBSY.
func TestAThreadThatDiesBetweenTwoLooksIsOnlyAChange(t *testing.T) {
	t.Parallel()
	// The parent of a vfork cannot stop while its child waits to open a FIFO.
	fifo := t.TempDir() + "/fifo"
	check(t, unix.Mkfifo(fifo, 0o600))
	const spawn = `import os, sys; os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, sys.argv[1], os.O_RDONLY, 0)])`
	parent, err := os.StartProcess("/usr/bin/python3", []string{"python3", "-c", spawn, fifo}, &os.ProcAttr{})
	check(t, err)
	defer parent.Release()
	var children []int
	for ; len(children) == 0; time.Sleep(time.Millisecond) {
		children, err = childrenOf(parent.Pid)
		check(t, errors.Join(err, t.Context().Err()))
	}
	defer func() { check(t, unix.Kill(children[0], unix.SIGKILL)) }()

	st := &stopper{tracer: tracee.NewTracer(), threads: map[int]*thread{}}
	defer st.tracer.Close()
	err = st.tracer.Do(func() error {
		traced, err := st.tracer.Interrupt(parent.Pid)
		if err != nil {
			return err
		}
		return st.await(expiring{t.Context(), func() {
			for _ = parent.Kill(); !hasExited(parent.Pid); {
				time.Sleep(time.Millisecond)
			}
		}}, []*thread{{Thread: traced}})
	})
	if !errors.Is(err, errUnsettled) {
		t.Fatal(err)
	}
}

// The new program would get the errno with which we restart a call, and no interruption would be pending to hide it.
func TestAnInterruptionDoesNotPassToTheThreadThatTakesItsID(t *testing.T) {
	t.Parallel()
	b := newWorld(t).start("echo ready; read")
	b.expect("ready")
	pids, err := childrenOf(b.init)
	check(t, err)
	check(t, b.gate.enter(t.Context()))
	st := newStopper(b.Sandbox)
	defer st.resume()
	check(t, st.tracer.Do(func() error {
		leader, err := st.interrupt(pids[0])
		if err != nil {
			return err
		}
		if !b.gate.giveWayFor(leader.TID, func() {}) {
			t.Error("a call does not give way to its interruption")
		}
		// After an exec by another thread the id is likewise that of one which we do not trace.
		return errors.Join(leader.Wait(t.Context()), leader.Detach())
	}))
	if b.gate.giveWayFor(pids[0], func() {}) {
		t.Error("a call gives way with no interruption pending")
	}
}

// killAndReapAThread kills the only process, which is frozen and has two threads, and waits until the second is gone.
func (b *box) killAndReapAThread() {
	pids, err := childrenOf(b.init)
	check(b, err)
	tids, err := tracee.ListNumbers(pids[0], "task")
	check(b, errors.Join(err, unix.Kill(pids[0], unix.SIGKILL)))
	second := leaderLast(tids, pids[0])[0]
	for {
		if _, err := unix.Wait4(second, nil, unix.WALL, nil); !errors.Is(err, unix.EINTR) {
			check(b, err)
			return
		}
	}
}

func TestAProcessThatIsKilledWhileFrozenOnlyDelaysWork(t *testing.T) {
	t.Parallel()
	for name, work := range map[string]func(*box) error{
		"capture": func(b *box) error {
			frozen, err := b.Freeze(b.Context())
			check(b, err)
			defer frozen.Thaw()
			b.killAndReapAThread()
			sink := b.env.Scratch.NewWriter()
			defer sink.Close()
			_, err = frozen.Capture(b.Context(), CaptureOptions{Reader: b.env.Chunks, Sink: sink, External: b.streams()})
			return err
		},
		"offload": func(b *box) error {
			return b.OffloadWatched(b.Context(), func(func() bool) func() error {
				b.killAndReapAThread()
				return func() error { return nil }
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newWorld(t).start(`exec python3 -uc 'import signal, threading; threading.Thread(target=signal.pause).start(); print("ready"); input()'`)
			b.expect("ready")
			err := work(b)
			if refusal, ok := errors.AsType[*UncapturableError](err); !ok || !refusal.Transient {
				t.Fatal(err)
			}
		})
	}
}
