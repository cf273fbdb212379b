package process

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

const (
	// freezeTimeout bounds the wait for a thread that is stuck in the kernel, such as the parent of a vfork.
	freezeTimeout = 10 * time.Second
	// longestFreeze bounds the waits for all processes together. Each needs a processor to stop, one after
	// another, so on a crowded machine they add up though none is stuck.
	longestFreeze = 3 * freezeTimeout
)

// Frozen is a sandbox with every thread but init stopped. It must end in Thaw or Kill.
type Frozen struct {
	*stopper
	processes []*frozenProcess // parents first
	end       sync.Once
	// everyMapping is all the addresses that any process uses, once that has been needed.
	everyMapping pages
	// spares, if set, picks processes that run on. It is only for those that a debugger keeps us from stopping.
	spares func(pid int) bool
}

type frozenProcess struct {
	container *Sandbox
	id        int
	pid       int            // of a thread that lives, for /proc
	parent    *frozenProcess // nil under init
	bearer    *thread        // of the parent
	threads   []*thread      // none for a zombie
	stubs     []*stubs.Page  // once a capture has installed them
}

// Freeze stops the sandbox. Init must not start commands meanwhile. If it fails, the sandbox runs on.
func (s *Sandbox) Freeze(ctx context.Context) (*Frozen, error) { return s.freeze(ctx, true) }

func (s *Sandbox) freeze(ctx context.Context, toMove bool) (*Frozen, error) {
	return s.freezeSparing(ctx, toMove, nil)
}

// freezeSparing outlasts a fill, whose pace is the store's and the disk's.
func (s *Sandbox) freezeSparing(ctx context.Context, toMove bool, spares func(pid int) bool) (*Frozen, error) {
	for {
		f, err := s.freezeOnce(ctx, toMove, spares)
		if !errors.Is(err, errFilling) || ctx.Err() != nil {
			return f, err
		}
	}
}

func (s *Sandbox) freezeOnce(ctx context.Context, toMove bool, spares func(pid int) bool) (*Frozen, error) {
	if err := s.enterToFreeze(ctx, freezeTimeout); err != nil {
		return nil, err
	}
	f := &Frozen{stopper: newStopper(s), spares: spares}
	f.toMove = toMove
	if err := f.tracer.Do(func() error { return f.stopAll(ctx) }); err != nil {
		f.Thaw()
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.sleeps, func(tid int, _ sleep) bool { return f.threads[tid] == nil })
	return f, nil
}

// standStill calls work while the threads that can be stopped are. Init may go on starting commands.
func (s *Sandbox) standStill(ctx context.Context, work func()) {
	defer context.AfterFunc(ctx, s.gate.wake)()
	done, ok := s.enterUnstalled(ctx, 0, nil)
	if !ok {
		return
	}
	defer done()
	f := &Frozen{stopper: newStopper(s)}
	defer f.Thaw()
	_ = f.tracer.Do(func() error { return f.stopAll(ctx) }) // some may be enough
	work()
}

// enterToFreeze takes the gate. It waits out a copy-up, whose pace is the store's and the disk's, and another freeze.
// Any other call is blamed once it has kept the gate for patience, unless our work for it was starved of a processor.
func (s *Sandbox) enterToFreeze(ctx context.Context, patience time.Duration) error {
	for began := time.Now(); ; {
		copying := s.ownCalls.Load()
		queued := s.holdersQueueTime()
		entering, cancel := context.WithTimeout(ctx, patience)
		err := s.gate.enter(entering)
		if cancel(); err == nil || ctx.Err() != nil {
			return err
		}
		switch status, gone := tracee.ReadFields(s.gate.holder(), "status"); {
		case copying || s.ownCalls.Load():
		case gone == nil && s.holdersQueueTime()-queued < patience/4:
			return uncapturable(status, "it took too long to open an inherited file, or to move or discard its memory")
		case time.Since(began) > longestFreeze+freezeTimeout:
			return fmt.Errorf("an earlier stop has not ended: %w", err)
		}
	}
}

// holdersQueueTime returns how long the OS thread that works for the gate's holder has ever waited for a processor, or zero.
func (s *Sandbox) holdersQueueTime() time.Duration {
	status, _ := tracee.ReadFields(s.gate.holder(), "status") // empty if there is none
	text, _ := tracee.ReadFile(os.Getpid(), fmt.Sprintf("task/%d/schedstat", status.Uint("TracerPid", 10)))
	var ran, queued time.Duration
	_, _ = fmt.Sscan(text, &ran, &queued)
	return queued
}

// stopAll walks the tree until two walks agree. By then nothing runs that could change it.
func (f *Frozen) stopAll(ctx context.Context) error {
	f.stoppingAll = true
	defer f.sandbox.memory.Stopping()()
	same := func(a, b *frozenProcess) bool { return a.pid == b.pid && slices.Equal(a.threads, b.threads) }
	ctx, cancel := context.WithTimeout(ctx, longestFreeze)
	defer cancel()
	settling, cancel := context.WithTimeout(ctx, freezeTimeout)
	defer cancel()
	for round := 0; ; round++ {
		found, err := f.walk(ctx)
		if err != nil && !errors.Is(err, errUnsettled) {
			return err
		}
		if err == nil && f.processes != nil && slices.EqualFunc(found, f.processes, same) {
			f.stoppingAll = false
			f.sandbox.gate.noteCaughtAll(true)
			for _, p := range found {
				resumeTransfers(p.threads)
			}
			f.processes = found
			return nil
		}
		f.processes = found
		if err := tracee.Backoff(settling, round); errors.Is(err, context.Canceled) {
			return err
		} else if err != nil {
			return &UncapturableError{PID: 1, Command: "init", What: "its processes did not come to rest in time"}
		}
	}
}

// walk stops parents before their children, since the parent of a vfork cannot stop until its child has gone on.
func (f *Frozen) walk(ctx context.Context) ([]*frozenProcess, error) {
	found := []*frozenProcess{}
	var spared []frozenProcess // one for each thread
	visit := func(container *Sandbox, parent *frozenProcess, tid int) error {
		children, err := childrenOf(tid)
		if err != nil && parent != nil {
			return errUnsettled
		}
		for _, pid := range children {
			threads, err := f.stopOne(ctx, pid)
			if err != nil && f.spares != nil && f.spares(pid) {
				tids, _ := tracee.ListNumbers(pid, "task") // it may have gone
				for _, tid := range tids {
					spared = append(spared, frozenProcess{container: container, pid: tid})
				}
				continue
			} else if err != nil {
				return container.blame(err)
			}
			if parent != nil || threads != nil { // init reaps its own
				p := &frozenProcess{container: container, id: pid, pid: pid, parent: parent, bearer: f.threads[tid], threads: threads}
				if found = append(found, p); threads != nil {
					p.pid = threads[0].TID
				}
			}
		}
		return err
	}
	for _, container := range f.sandbox.containers {
		if err := visit(container, nil, container.init); err != nil {
			return nil, err
		}
	}
	for i := 0; i < len(found) || len(spared) > 0; {
		if i == len(found) {
			thread := spared[0]
			spared = spared[1:]
			if err := visit(thread.container, new(frozenProcess), thread.pid); err != nil {
				return nil, err
			}
			continue
		}
		for _, t := range found[i].threads {
			if err := visit(found[i].container, found[i], t.TID); err != nil {
				return nil, err
			}
		}
		i++
	}
	return found, nil
}

// stopOne outlasts a pager that is slow but answers. A thread that copies to absent pages in a call needs them all
// before it can stop, and seems to be running meanwhile: with a stop pending, the kernel retries its fault and never sleeps.
func (f *Frozen) stopOne(ctx context.Context, pid int) (threads []*thread, err error) {
	one, cancel := context.WithTimeout(ctx, freezeTimeout)
	defer cancel()
	if err := f.borrowFromDebugger(one, pid); err != nil {
		return nil, err
	}
	threads, err = f.stopProcess(one, pid)
	for errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil && f.sandbox.memory.AnsweredWithin(freezeTimeout/2) {
		more, cancel := context.WithTimeout(ctx, freezeTimeout/2)
		threads, err = f.stopProcess(more, pid)
		cancel()
	}
	return threads, err
}

// findKilled returns an error if a thread has been killed since it stopped, as for want of memory.
func (f *Frozen) findKilled() error {
	for _, p := range f.processes {
		for _, t := range p.threads {
			if stopped, _ := t.Poll(); !stopped {
				return fmt.Errorf("thread %d: %w", t.TID, tracee.ErrGone)
			}
		}
	}
	return nil
}

// unlessKilled is for a failure of work on the processes. What a dying one shows says nothing about the next attempt.
func (f *Frozen) unlessKilled(err error) error {
	if err == nil || errors.Is(err, ErrTorn) || errors.Is(err, context.Canceled) || f.findKilled() == nil {
		return err
	}
	return diedMeanwhile(err)
}

func diedMeanwhile(err error) *UncapturableError {
	return &UncapturableError{What: fmt.Sprintf("a process died meanwhile: %v", err), Transient: true}
}

// Thaw lets the sandbox run on. After Thaw or Kill, both do nothing.
func (f *Frozen) Thaw() {
	f.end.Do(func() {
		_ = f.tracer.Do(func() error {
			if f.repayDebuggers(); f.stoppingAll { // that has failed, but it has cut calls short
				f.restartCalls(func() {})
			}
			return nil
		})
		f.resume()
	})
}

// Kill ends the frozen processes without letting them run again. Init stays.
func (f *Frozen) Kill() {
	f.end.Do(func() {
		// All are signalled before any is let go, so none sees another die.
		for _, p := range f.processes {
			if len(p.threads) > 0 && p.threads[0].Stopped() { // being traced, it still has its id
				_ = unix.Kill(p.pid, unix.SIGKILL)
			}
		}
		f.sandbox.gate.leave(f.tracer.Close)
	})
}
