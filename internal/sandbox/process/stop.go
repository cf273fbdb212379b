package process

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/budget"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

// A thread is one that a stopper has interrupted.
type thread struct {
	*tracee.Thread
	before observation   // just before the interruption
	at     int64         // when it was interrupted
	status tracee.Fields // once it has stopped
	sleep  sleep
	tie    tie
	nudges int
	// asleepSince is when it blocked in a call with a timeout, if that is known.
	asleepSince int64
	inVDSO      string        // see tieOf
	frames      []signalFrame // see tieOf
	// starved counts the nudges that have not moved it in the vDSO, as when it got no processor.
	starved int
	loan    *loan // unless we stopped it ourselves
}

// A stopper stops threads so that they cannot tell afterwards. Its user holds the gate.
type stopper struct {
	sandbox *Sandbox
	tracer  *tracee.Tracer
	threads map[int]*thread
	clock   schedClock
	// toMove asks that threads stop where a restore could carry on: with no tie, if that can be helped.
	toMove bool
	// stoppingAll is set from the start of stopAll until that has succeeded.
	stoppingAll bool
	// rest, if set, is shown the threads whose calls are restarted.
	rest *restWatch
}

func newStopper(s *Sandbox) *stopper {
	return &stopper{sandbox: s, tracer: tracee.NewTracer(), threads: map[int]*thread{}}
}

// errUnsettled says that threads came or went, so that the caller must look again.
var errUnsettled = errors.New("threads are changing")

// An exitingError is for a leader that has exited as we attached to it. Only the next stopper can pass over it.
type exitingError struct{ *UncapturableError }

func (e exitingError) Unwrap() error { return e.UncapturableError }

func isExiting(err error) bool { return errors.As(err, new(exitingError)) }

// stopProcess stops the live threads of a process and returns them, leader first.
func (st *stopper) stopProcess(ctx context.Context, pid int) ([]*thread, error) {
	for {
		tids, err := tracee.ListNumbers(pid, "task")
		if err != nil {
			return nil, errors.Join(errUnsettled, err)
		}
		if err := st.refuseTraced(tids); err != nil {
			return nil, err
		}
		var threads []*thread
		settled := true
		for _, tid := range leaderLast(tids, pid) {
			t := st.threads[tid]
			if t == nil {
				if t, err = st.interrupt(tid); err != nil {
					if err = st.explain(pid, tid, err); err != nil {
						return nil, err
					}
					continue
				}
				settled = false
			}
			if tid == pid {
				threads = slices.Insert(threads, 0, t)
			} else {
				threads = append(threads, t)
			}
		}
		if err := st.await(ctx, threads); err != nil {
			return nil, err
		}
		if settled {
			return threads, nil
		}
	}
}

// leaderLast is the order in which to interrupt threads. Once a leader has been, its process's signals go to any that has not.
func leaderLast(tids []int, pid int) []int {
	if i := slices.Index(tids, pid); i >= 0 {
		return append(slices.Delete(tids, i, i+1), pid)
	}
	return tids
}

// refuseTraced is for the threads of one process. Attaching to any waits for an exec, and an exec waits until
// its other threads have been reaped, which a debugger need never do.
func (st *stopper) refuseTraced(tids []int) error {
	for _, tid := range tids {
		if len(tids) > 1 && st.threads[tid] == nil && isTracedByAnother(tid) {
			status, _ := tracee.ReadFields(tid, "status") // empty if it has gone
			return transient(status, "it is being traced with ptrace")
		}
	}
	return nil
}

func isTracedByAnother(tid int) bool {
	status, _ := tracee.ReadFields(tid, "status") // empty if it has gone
	tracer := int(status.Uint("TracerPid", 10))
	return tracer != 0 && unix.Tgkill(unix.Getpid(), tracer, 0) != nil && unix.Kill(tracer, 0) == nil
}

func isTracedByUs(tid int) bool {
	status, _ := tracee.ReadFields(tid, "status") // empty if it has gone
	return unix.Tgkill(unix.Getpid(), int(status.Uint("TracerPid", 10)), 0) == nil
}

func (st *stopper) interrupt(tid int) (*thread, error) {
	st.sandbox.gate.noteInterrupted(tid, false) // that was another thread, whose id this one has taken in an exec
	before := st.sandbox.sleepers.beforeFreeze(tid, observe(tid))
	if before.blocked && before.call.receives() {
		before.addTimes(tid)
	}
	before = st.sandbox.sleepers.date(tid, before)
	if before.blocked && before.call.takesAnyFile() {
		before.wchan, _ = tracee.ReadFile(tid, "wchan") // empty if it has gone
	}
	st.sandbox.seizing.Lock()
	traced, err := st.tracer.Interrupt(tid)
	st.sandbox.seizing.Unlock()
	if err != nil {
		return nil, err
	}
	st.sandbox.gate.noteInterrupted(tid, true)
	t := &thread{Thread: traced, before: before, at: monotonic()}
	st.threads[tid] = t
	return t, nil
}

// interruptOnceFree is interrupt, but waits for an earlier tracer of ours that is still ending.
func (st *stopper) interruptOnceFree(ctx context.Context, pid, tid int) (*thread, error) {
	for round := 0; ctx.Err() == nil; round++ {
		t, err := st.interrupt(tid)
		if !errors.Is(err, unix.EPERM) || !errors.Is(st.explain(pid, tid, err), errUnsettled) {
			return t, err
		}
		_ = tracee.Backoff(ctx, round)
	}
	return nil, ctx.Err()
}

// explain says why a thread could not be interrupted. It returns nil for a leader that has exited.
func (st *stopper) explain(pid, tid int, err error) error {
	status, statusErr := tracee.ReadFields(tid, "status")
	tracer := int(status.Uint("TracerPid", 10))
	switch dead := isDead(status); {
	case statusErr != nil, errors.Is(err, tracee.ErrGone), dead && tid != pid:
		return errUnsettled
	case tracer == unix.Gettid(): // a thread of ours took over the leader's id
		return transient(status, "it is in the middle of an exec")
	case tracer != 0 && unix.Tgkill(unix.Getpid(), tracer, 0) == nil: // an earlier tracer of ours is ending
		return errUnsettled
	case tracer != 0 && errors.Is(unix.Kill(tracer, 0), unix.ESRCH), tracer == 0 && !dead && errors.Is(err, unix.EPERM): // or has just ended
		return errUnsettled
	case tracer != 0:
		return transient(status, "it is being traced with ptrace") // strace and gdb -batch are soon done
	case dead:
		return nil
	}
	return transient(status, err.Error())
}

func isDead(status tracee.Fields) bool {
	state := status.Get("State")
	return state == "" || state[0] == 'Z' || state[0] == 'X'
}

// await waits until the threads have stopped. It keeps polling those that have, as an exec kills its siblings
// and waits for them.
func (st *stopper) await(ctx context.Context, threads []*thread) error {
	const patience = 200 // rounds; about 30 ms
	discards := discardWatch{next: time.Now().Add(30 * time.Millisecond)}
	for round := 0; ; round++ {
		var slow *thread
		var gone bool
		for _, t := range threads {
			switch stopped, err := t.Poll(); {
			case errors.Is(err, tracee.ErrGone):
				delete(st.threads, t.TID)
				gone = true
			case err != nil:
				return err
			case !stopped:
				slow = t
			case t.status == "":
				if st.settle(t); st.nudge(t) {
					slow = t
				}
			}
		}
		if gone {
			return errUnsettled
		}
		if slow == nil {
			return nil
		}
		// A fence has frozen the sandbox halfway, and its thaw cannot have the gate.
		if st.stoppingAll && round%patience == patience-1 && st.sandbox.frozen() {
			st.interruptAll(ctx)
		}
		if st.stoppingAll && round%patience == patience/2 {
			st.interruptLockHolders()
		}
		if st.stoppingAll && round > patience && round%patience == 0 && st.waitsForChild(slow.TID) {
			budget.LeaveTurn(ctx)
		}
		if st.stoppingAll {
			discards.look(threads)
		}
		if err := tracee.Backoff(ctx, round); err != nil || round == patience {
			status, _ := tracee.ReadFields(slow.TID, "status")
			switch wchan, _ := tracee.ReadFile(slow.TID, "wchan"); {
			case errors.Is(err, context.Canceled):
				return err
			case isDead(status):
				if _, err := slow.Poll(); errors.Is(err, tracee.ErrGone) { // since the last look
					delete(st.threads, slow.TID)
					return errUnsettled
				}
				return exitingError{transient(status, "its main thread is exiting")}
			case err != nil && st.waitsForChild(slow.TID):
				return uncapturable(status, "it did not stop in time, as the child of its vfork is blocked")
			case err != nil && discards.goOn():
				return uncapturable(status, "it did not stop in time, as it is discarding very many mappings")
			case err != nil: // for storage, memory or a processor: the host's trouble, which passes
				if st.sandbox.awaitsFill(slow.TID) {
					err = fmt.Errorf("%w: %w", errFilling, err)
				}
				return fmt.Errorf("%s did not stop in time, waiting in %s: %w", status.Get("Name"), wchan, err)
			}
		}
	}
}

// interruptLockHolders interrupts, out of their turn, the threads that may be waiting with a lock held: a pipe's in a splice,
// or a file's in a copy-up that waits at the gate. Whoever needs that lock cannot stop before they do. The child of a vfork must go on.
func (st *stopper) interruptLockHolders() {
	pids, _ := st.sandbox.childrenOfInits()
	for i := 0; i < len(pids); i++ {
		tids, _ := tracee.ListNumbers(pids[i], "task")
		for _, tid := range tids {
			children, _ := childrenOf(tid)
			if pids = append(pids, children...); st.threads[tid] != nil {
				continue
			}
			nr := observe(tid).call.nr
			mayHold := nr == unix.SYS_SPLICE || nr == unix.SYS_SENDFILE || copiesUp[nr] && st.sandbox.gate.isAwaitedFor(tid)
			if mayHold && !isVforked(tid, 0) && st.refuseTraced(tids) == nil {
				_, _ = st.interrupt(tid) // its turn will say why not
			}
		}
	}
}

// waitsForChild reports whether a thread is the parent of a vfork whose child waits for another program.
// A child that interruptAll has caught waits for us.
func (st *stopper) waitsForChild(tid int) bool {
	children, _ := childrenOf(tid)
	o := observe(tid)
	return o.blocked && o.call.makesChild() &&
		slices.ContainsFunc(children, func(child int) bool {
			stat, err := tracee.ReadStat(child)
			return err == nil && st.threads[child] == nil && stat.State != 'D' && stat.State != 'R' && !waitsForPager(child) && compareKernel(tid, child, sameMemory) == 0
		})
}

func (c call) makesChild() bool {
	return c.nr == unix.SYS_VFORK || c.nr == unix.SYS_CLONE || c.nr == unix.SYS_CLONE3
}

// settle works out how a thread that has just stopped is to carry on.
func (st *stopper) settle(t *thread) {
	t.status, _ = tracee.ReadFields(t.TID, "status") // empty if it was killed, which the next poll finds
	t.AvoidSignals(t.status.Uint("SigPnd", 16) | t.status.Uint("ShdPnd", 16))
	st.sandbox.mu.Lock()
	known := st.sandbox.sleeps[t.TID]
	st.sandbox.mu.Unlock()
	// The copy ends as an open of a FIFO would, which a handler may interrupt.
	if _, ok := st.sandbox.calledOff.LoadAndDelete(t.TID); ok && wasCalledOff(t) {
		t.Regs.Rax = restartAlways
	}
	t.sleep = prepareRestart(t, known, &st.clock)
}

// nudge lets a thread that has stopped with a tie run on for a moment, and reports whether it did.
func (st *stopper) nudge(t *thread) bool {
	const maxNudges = 40
	if !st.toMove {
		return false
	}
	if t.StopSignal != 0 && !t.sleep.interrupted && t.loan == nil {
		stepOutOfVDSO(t)
	}
	was := t.inVDSO
	if t.tie, t.inVDSO = tieOf(t); t.tie == (tie{}) || t.sleep.interrupted || t.StopSignal != 0 || t.loan != nil || t.nudges >= maxNudges {
		return false
	}
	if t.inVDSO != "" && t.inVDSO == was {
		t.starved++
	}
	t.status = ""
	t.nudges++
	st.sandbox.gate.noteInterrupted(t.TID, false)
	t.RunFor(time.Duration(t.nudges) * 5 * time.Microsecond << min(t.starved, 5))
	st.sandbox.gate.noteInterrupted(t.TID, true)
	return true
}

// resume lets every thread carry on, and gives up the gate.
func (st *stopper) resume() { st.sandbox.gate.leave(st.release) }

func (st *stopper) release() {
	_ = st.tracer.Do(func() error {
		for _, t := range st.threads {
			if stopped, _ := t.Poll(); !stopped {
				continue
			}
			if t.status == "" {
				st.settle(t)
			}
			t.sleep.shorten(t.Thread)
			st.sandbox.noteSleep(t.TID, t.sleep)
		}
		return nil
	})
	st.tracer.ReleaseAll()
}

// childrenOf lists the children of one thread.
func childrenOf(tid int) ([]int, error) {
	text, err := tracee.ReadFile(tid, "task/"+strconv.Itoa(tid)+"/children")
	var pids []int
	for _, pid := range tracee.Fields("children:"+text).Uints("children", 10) {
		pids = append(pids, int(pid))
	}
	return pids, err
}
