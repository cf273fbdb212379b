package process

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

const (
	restartTimeout = 2 * time.Second
	// Attaching to a frozen thread can wait for the thaw itself, as in an exec. Giving up lets programs
	// notice, so this outlasts the restarting of calls at the last thaw, which is slow on a busy machine.
	attachTimeout = restartTimeout + time.Second
)

// HideFreeze calls thaw, which must undo a cgroup freeze, so that programs cannot tell that there was one. The freezer
// interrupts calls as a signal does: dd would copy a short block, and a write to a pipe would end early. So each
// thread is caught on its way out of the kernel. One that cannot be caught in time is left as the freezer left it,
// and if it could tell, missed is called before it runs.
// HideFreeze returns as soon as programs run again, so that nothing delays the next freeze.
// If it is told when the freeze began, it returns the threads that would have slept through all of it anyway.
func (s *Sandbox) HideFreeze(thaw, missed func(), began time.Time) (rested map[int]bool) {
	thaw = sync.OnceFunc(thaw)
	defer thaw()
	var caught atomic.Bool
	attaching, attached := context.WithTimeout(context.Background(), attachTimeout)
	defer attached()
	defer func() {
		if !caught.Load() && errors.Is(attaching.Err(), context.DeadlineExceeded) {
			slog.Warn("a sandbox was thawed before all its threads were caught, and may notice the stall")
			missed()
		}
	}()
	if entered, err := s.gate.enterOr(attaching, thaw); !entered {
		caught.Store(err == nil)
		return nil
	}
	rest := s.watchRest(began)
	go func() {
		st := newStopper(s)
		st.rest = rest
		defer st.resume()
		_ = st.tracer.Do(func() error {
			if !st.interruptAll(attaching) {
				missed()
			}
			caught.Store(true)
			thaw()
			if st.restartCalls(attached); st.worthWaiting() {
				missed()
			}
			return nil
		})
	}()
	<-attaching.Done()
	return rest.threads()
}

// A Freezer stalls a sandbox, and thaws it through HideFreeze. Neither method may wait for a thaw.
type Freezer interface {
	PutOffFreeze() (done func(), ok bool)
	Frozen() bool
}

// SetFreezer names what to keep away while we run calls in a program. Call it before any program runs.
func (s *Sandbox) SetFreezer(f Freezer) { s.freezer.Store(&f) }

// enterUnstalled is gate.enterFor, but also waits out any stall while ctx lasts, and keeps the next away until done.
// A holder of the gate whose threads are frozen would keep HideFreeze from the thaw that it waits for.
func (s *Sandbox) enterUnstalled(ctx context.Context, tid int, giveWay func()) (done func(), ok bool) {
	for s.gate.enterFor(ctx, tid, giveWay) {
		s.mu.Lock()
		freezer, closed := s.freezer.Load(), s.closed
		s.mu.Unlock()
		if freezer == nil || closed {
			return func() {}, true
		}
		if done, ok := (*freezer).PutOffFreeze(); ok {
			return done, true
		}
		s.gate.leave(func() {})
		if ctx.Err() != nil {
			break
		}
		time.Sleep(2 * time.Millisecond)
	}
	return nil, false
}

// keepThawed is for the holder of the gate. It keeps the next stall away until done, unless that has begun.
func (s *Sandbox) keepThawed(ctx context.Context) (done func(), ok bool) {
	freezer := s.freezer.Load()
	if freezer == nil {
		return func() {}, true
	}
	for round := 0; ; round++ {
		if done, ok := (*freezer).PutOffFreeze(); ok || (*freezer).Frozen() || tracee.Backoff(ctx, round) != nil {
			return done, ok
		}
	}
}

// interruptAll passes over the threads that are gone or traced. It reports whether none of those could tell a freeze.
func (st *stopper) interruptAll(ctx context.Context) (caught bool) {
	caught = true
	pids, _ := st.sandbox.childrenOfInits()
	for i := 0; i < len(pids); i++ {
		tids, _ := tracee.ListNumbers(pids[i], "task")
		traced := st.refuseTraced(tids) != nil && slices.ContainsFunc(tids, hasExited)
		for _, tid := range tids {
			children, _ := childrenOf(tid)
			pids = append(pids, children...)
			if st.threads[tid] != nil {
				continue
			}
			if !traced {
				_, _ = st.interruptOnceFree(ctx, pids[i], tid)
			}
			caught = caught && (st.threads[tid] != nil || !mayBeCutShort(tid))
		}
	}
	st.sandbox.gate.noteCaughtAll(caught)
	return caught
}

// restartCalls lets no thread go, nor calls running, while another is about to stop. Restarting a call can run calls in a thread.
// A freeze in the middle of those would keep the gate from the next thaw, which the other threads would notice.
// It does not hold them for one that waits in the kernel, which may be waiting for them.
func (st *stopper) restartCalls(running func()) {
	const patience = 100 // rounds; about 10 ms
	ctx, cancel := context.WithTimeout(context.Background(), restartTimeout)
	defer cancel()
	var restarted []*thread
	var late bool // running has been called, so a freeze may come at any time
	letGo := func() {
		st.sandbox.gate.noteCaughtAll(false)
		var traced []*tracee.Thread
		for _, t := range restarted {
			t.sleep.shorten(t.Thread)
			st.sandbox.noteSleep(t.TID, t.sleep)
			st.sandbox.gate.noteInterrupted(t.TID, false)
			traced = append(traced, t.Thread)
		}
		st.tracer.Release(traced)
		restarted, late = nil, true
		running()
	}
	defer letGo()
	for round := 0; ; round++ {
		stopping := false
		for tid, t := range st.threads {
			stopped, err := t.Poll()
			if stopped && err == nil {
				done, thawed := func() {}, true
				if late {
					done, thawed = st.sandbox.keepThawed(ctx)
				}
				if !thawed {
					return // it runs no instruction before the next thaw, which restarts its call
				}
				if t.status == "" {
					st.settle(t)
				}
				st.rest.judge(t)
				resumeTransfers([]*thread{t})
				go done() // it can wait for the next thaw, which waits for the gate
				restarted = append(restarted, t)
			}
			if stopped || err != nil {
				delete(st.threads, tid)
			} else {
				stopping = stopping || isRunnable(tid)
			}
		}
		if !stopping {
			letGo()
		}
		if len(st.threads) == 0 || !stopping && round >= patience && !st.worthWaiting() || tracee.Backoff(ctx, round) != nil {
			return
		}
	}
}

// worthWaiting reports whether a thread that has yet to stop would notice if it were left: it waits, as for a page,
// inside a call that the freeze has cut short. Once there is another freeze, that is for the next thaw.
func (st *stopper) worthWaiting() bool {
	return len(st.threads) > 0 && !st.sandbox.frozen() && slices.ContainsFunc(slices.Collect(maps.Keys(st.threads)), mayBeCutShort)
}

func (s *Sandbox) frozen() bool {
	freezer := s.freezer.Load()
	return freezer != nil && (*freezer).Frozen()
}

// mayBeCutShort reports whether a thread may be in a call that the kernel does not restart.
func mayBeCutShort(tid int) bool {
	// One look must decide: a thread that takes fault after fault runs between any two.
	text, _ := tracee.ReadFile(tid, "syscall")
	first, _, _ := strings.Cut(strings.TrimSpace(text), " ")
	nr, err := strconv.Atoi(first)
	return first == "running" || err == nil && (failsWhenStopped[nr] || nr == unix.SYS_GETRANDOM || nr == unix.SYS_COPY_FILE_RANGE)
}

func hasExited(tid int) bool {
	status, _ := tracee.ReadFields(tid, "status") // empty if it has gone
	return isDead(status)
}

// isRunnable tells a thread that is about to stop, or just has, from one that waits for a file system or for memory.
func isRunnable(tid int) bool {
	stat, err := tracee.ReadStat(tid)
	// A thread shows as waiting for an instant as it leaves the freezer of cgroup v1. Only syscall asks the scheduler.
	if err == nil && stat.State == 'D' {
		if text, _ := tracee.ReadFile(tid, "syscall"); strings.HasPrefix(text, "running") {
			return true
		}
		stat, err = tracee.ReadStat(tid) // it may have stopped since
	}
	return err == nil && (stat.State == 'R' || stat.State == 't')
}
