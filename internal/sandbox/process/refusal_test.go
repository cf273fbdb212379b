package process

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
)

const python = `exec python3 -c 'import ctypes, os, signal, sys, threading, time; libc = ctypes.CDLL(None); %s
print("ready", flush=True); input(); print("fine", flush=True); input()'`

func (w *world) startPython(setUp string) *box {
	b := w.start(strings.Replace(python, "%s", setUp, 1))
	b.expect("ready")
	return b
}

func TestRefusalsAreNamedAndHarmless(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	for what, setUp := range map[string]string{
		"traced":           `os.fork() or time.sleep(99); libc.ptrace(0x4206, os.getpid() + 1, 0, 0)`,
		"descriptor table": `done = threading.Event(); threading.Thread(target=lambda: (libc.unshare(0x400), done.set(), time.sleep(99))).start(); done.wait()`,
		"shares its":       `libc.syscall(56, 0x200 | 17, 0, 0, 0, 0) or time.sleep(99)`,
	} {
		b := w.startPython(setUp)
		_, err := b.tryCapture(true)
		if refusal := (*UncapturableError)(nil); !errors.As(err, &refusal) || !strings.Contains(refusal.What, what) || refusal.Command != "python3" {
			t.Errorf("%s: got %v", what, err)
		}
		if got := b.ask(""); got != "fine" {
			t.Errorf("%s: then it said %q", what, got)
		}
	}
}

func TestStuckThreadEndsTheFreeze(t *testing.T) {
	t.Parallel()
	// The parent of a vfork cannot stop until its child has gone on.
	b := newWorld(t).start(`mkfifo /tmp/fifo; python3 -c 'import os
os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 5, "/tmp/fifo", os.O_RDONLY, 0)]); print("fine")' &
		until grep -q "State:.D" /proc/$!/status && [ -n "$(cat /proc/$!/task/*/children)" ]; do sleep .01; done; echo ready; read; echo >/tmp/fifo; wait; read`)
	b.expect("ready")
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if _, err := b.Freeze(ctx); !errors.As(err, new(*UncapturableError)) {
		t.Fatalf("got %v", err)
	}
	if got := b.ask(""); got != "fine" {
		t.Fatalf("then it said %q", got)
	}
	b.capture(true)
}

// A stallingReader keeps its readers waiting while it is locked.
type stallingReader struct {
	sync.RWMutex
	chunks snapshot.Reader
}

func (r *stallingReader) Get(ctx context.Context, ref pack.Ref) ([]byte, error) {
	r.RLock()
	defer r.RUnlock()
	return r.chunks.Get(ctx, ref)
}

// A thread that waits for a page inside a system call cannot stop. That is the host's trouble, and passes.
func TestStorageOutageIsNoRefusal(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	store := &stallingReader{chunks: w.env.Chunks}
	w.pager = newPager(t, store)
	b := w.start("gcc -O1 -w -pthread -o /tmp/program paging.c && exec /tmp/program kernel_reads")
	b.expect("ready")
	b = b.move(Forking)
	b.ask("")
	store.Lock()
	carryOn := sync.OnceFunc(store.Unlock)
	defer carryOn()
	_, err := b.in.WriteString("\n")
	for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if b.waitsForHost() {
			if idle, _, _ := b.Idle(); idle {
				t.Error("it counts as idle")
			}
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			var frozen *Frozen
			if frozen, err = b.Freeze(ctx); err == nil { // that wait was for something else, and the page is still to come
				frozen.Thaw()
			}
			cancel()
		}
	}
	if !errors.Is(err, context.DeadlineExceeded) || errors.As(err, new(*UncapturableError)) {
		t.Errorf("got %v", err)
	}
	carryOn()
	b.expect("ok")
}

func (b *box) waitsForHost() bool {
	pids, err := childrenOf(b.init)
	check(b, err)
	return slices.ContainsFunc(pids, waitsForPager)
}

// A capture that fails has write-protected pages all the same. The next must not take them for saved.
func TestCancelledCaptureLosesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	b := w.startServer(16)
	b.capture(true)
	b.ask("dirty 500")
	want := b.ask("sum")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	frozen, err := b.Freeze(ctx)
	check(t, err)
	pending, err := frozen.Capture(ctx, CaptureOptions{Reader: w.env.Chunks, Sink: w.env.Sink, External: b.streams(), RunsOn: true})
	frozen.Thaw()
	check(t, err)
	cancel()
	if _, err := pending.Finish(); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v", err)
	}
	if w.fork(b.capture(true)).ask("sum") != want {
		t.Error("writes were lost")
	}
}

func TestIdle(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	const soon = 500 * time.Second
	for setUp, want := range map[string]time.Duration{
		``:                  Never,
		`signal.alarm(500)`: soon,
		`threading.Thread(target=time.sleep, args=[500]).start()`:                         soon,
		`threading.Thread(target=threading.Event().wait, args=[500]).start()`:             soon,
		`import select; threading.Thread(target=select.epoll().poll, args=[500]).start()`: soon,
		`threading.Thread(target=libc.poll, args=[0, 0, 500000]).start()`:                 soon,
		// CI-21: a relative timer of the wall clock.
		`import struct; libc.timerfd_settime(libc.timerfd_create(0, 0), 0, struct.pack("4q", 0, 0, 500, 0), None)`: soon,
	} {
		b := w.startPython(setUp)
		for range 2 { // the second time, its calls are ones that we restarted
			var next time.Duration
			for deadline := time.Now().Add(time.Minute); next == 0 && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
				idle, _, err := b.Idle()
				if check(t, err); idle {
					next = b.capture(true).nextTimer
				}
			}
			if next > want || next < want-2*time.Minute {
				t.Errorf("after %q, the next timer is in %v", setUp, next)
			}
		}
	}
	b := w.start(`echo ready; while :; do :; done`)
	b.expect("ready")
	if idle, _, err := b.Idle(); idle || err != nil || b.capture(true).nextTimer != 0 {
		t.Errorf("a busy loop is idle: %v, %v", idle, err)
	}
}

func TestForgedImagesAreRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	good := w.startPython("").capture(false)
	for name, forge := range map[string]func(*state.State, *state.Process){
		"capability": func(_ *state.State, p *state.Process) { p.Threads[0].Credentials.Permitted |= 1 << unix.CAP_SYS_ADMIN },
		"uid":        func(_ *state.State, p *state.Process) { p.Threads[0].Credentials.Uids[0] = 3 << 30 },
		"no ids":     func(_ *state.State, p *state.Process) { p.Threads[0].Credentials = nil },
		"pid":        func(_ *state.State, p *state.Process) { p.Pid, p.Threads[0].Tid = 1, 1 },
		"parent":     func(_ *state.State, p *state.Process) { p.Parent = p.Pid },
		"bearer":     func(_ *state.State, p *state.Process) { p.ParentThread = 99 },
		"blob":       func(_ *state.State, p *state.Process) { p.Memory.Own = 99 },
		"pages":      func(_ *state.State, p *state.Process) { p.Memory.Areas[0].Changed = []uint64{0, 1 << 60} },
		"deltas":     func(_ *state.State, p *state.Process) { p.Memory.Deltas = p.Memory.Own },
		"patched":    func(_ *state.State, p *state.Process) { p.Memory.Areas[0].Patched = []uint64{0, 1} },
		"file":       func(_ *state.State, p *state.Process) { p.Cwd = 9999 },
		"registers":  func(_ *state.State, p *state.Process) { p.Threads[0].Registers = nil },
		"nice":       func(_ *state.State, p *state.Process) { p.Threads[0].Scheduling = []byte{unix.SCHED_FIFO} },
		"component":  func(_ *state.State, p *state.Process) { p.Threads[0].Vectors.Components = map[uint32][]byte{40: {1}} },
		"class":      func(s *state.State, _ *state.Process) { s.Needs = "0123-1" },
	} {
		s := new(state.State)
		check(t, proto.Unmarshal(good.State, s))
		forge(s, s.Processes[0])
		data, err := proto.Marshal(s)
		check(t, err)
		b := w.emptyFor(good)
		if b.tryRestore(&shot{Image: &Image{State: data, Memory: good.Memory}}, Forking) == nil {
			t.Errorf("%s: it was restored", name)
		}
		b.destroy()
	}
}

func TestAnOlderStateIsReadIfItHasNoProcesses(t *testing.T) {
	const empty = "\x08\x03\x2a\x00" // version 3, and no descriptors
	_, err := decode(&Image{State: []byte(empty)}, 0)
	check(t, err)
	_, err = decode(&Image{State: []byte(empty + "\x22\x00")}, 0)
	if _, refused := errors.AsType[*IncompatibleError](err); !refused {
		t.Errorf("with a process it gives %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	credentials := &state.Credentials{Uids: make([]uint32, 4), Gids: make([]uint32, 4)}
	s := new(state.State)
	check(f, proto.Unmarshal([]byte{0x08, stateVersion, 0x2a, 0}, s))
	for _, ids := range [][4]int32{{3, 1, 2, 2}, {4, 3, 4, 4}, {5, 1, 6, 4}} {
		s.Processes = append(s.Processes, &state.Process{
			Pid: ids[0], Parent: ids[1], Group: ids[2], Session: ids[3], Limits: make([]uint64, 2*resources),
			Threads: []*state.Thread{{Tid: ids[0], Credentials: credentials, SignalStack: make([]byte, signalStackSize)}},
			Memory: &state.Memory{Own: 1, Base: 1, Landmarks: make([]uint64, landmarks), Areas: []*state.Area{
				{Start: pageSize, End: 99 * pageSize, Inherited: []uint64{1, 50}, Changed: []uint64{3, 4, 5, 6}},
			}},
		})
	}
	seed, err := proto.Marshal(s)
	check(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := decode(&Image{State: data, Memory: make([]snapshot.Blob, 2)}, 0)
		if err != nil {
			if slices.Equal(data, seed) {
				t.Fatal(err)
			}
			return
		}
		_, _ = planTree(s.Processes)
		_, _ = planMemory(s, Forking)
	})
}
