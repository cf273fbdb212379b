package process

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A debugger that waits, with all threads of its program stopped as at a breakpoint, lends them to a capture. It gets
// them back at the thaw and at a restore. Any other traced thread is refused.

// A tracing is what a debugger has asked of ptrace for a thread. Only the calls themselves show that.
type tracing struct {
	debugger int
	options  uint32
	seized   bool // which an attach could not bring back
}

// A loan is a thread that we have taken from its debugger.
type loan struct {
	tracee.DebuggerStop
	from *thread
}

// noteTracing is told of each ptrace that starts to trace, or sets options.
func (s *Sandbox) noteTracing(n *notice) {
	const mostNoted = 4096 // those that are forgotten are refused
	target := int(n.tid)
	if n.args[0] != unix.PTRACE_TRACEME {
		target, _ = s.hostThread(int32(n.args[1])) // or else the call fails
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch known := s.tracings[target]; {
	case n.args[0] == unix.PTRACE_TRACEME || n.args[0] == unix.PTRACE_ATTACH:
		delete(s.tracings, target)
	case len(s.tracings) >= mostNoted:
		clear(s.tracings)
	default:
		seized := n.args[0] == unix.PTRACE_SEIZE || known.seized && known.debugger == int(n.tid)
		s.tracings[target] = tracing{int(n.tid), uint32(n.args[3]), seized}
	}
}

// hasDebuggers reports whether any may be at work.
func (s *Sandbox) hasDebuggers() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.tracings) > 0
}

// tracingOf returns how a thread is traced, if it is stopped and that is known. A new thread has its maker's options.
func (s *Sandbox) tracingOf(tid int, status tracee.Fields) (how tracing, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if how, ok = s.tracings[tid]; !ok {
		how, ok = s.tracings[int(status.Uint("Tgid", 10))]
	}
	stopPending := (status.Uint("SigPnd", 16)|status.Uint("ShdPnd", 16))&signalBit(unix.SIGSTOP) != 0
	return how, ok && !how.seized && how.debugger == int(status.Uint("TracerPid", 10)) && status.Get("State")[0] == 't' && !stopPending
}

// borrowFromDebugger takes the threads of a process if a debugger can lend them all. Otherwise it leaves them for
// stopProcess to refuse.
func (f *Frozen) borrowFromDebugger(ctx context.Context, pid int) error {
	if !f.toMove || f.threads[pid] != nil || !f.sandbox.hasDebuggers() {
		return nil
	}
	tids, _ := tracee.ListNumbers(pid, "task") // it may have gone
	statuses, hows := make([]tracee.Fields, len(tids)), make([]tracing, len(tids))
	for i, tid := range tids {
		var ok bool
		statuses[i], _ = tracee.ReadFields(tid, "status") // empty if it has gone
		if hows[i], ok = f.sandbox.tracingOf(tid, statuses[i]); !ok {
			return nil
		}
	}
	for i, tid := range tids {
		from, err := f.stopDebugger(ctx, hows[i].debugger)
		if from == nil {
			return err
		}
		l := &loan{tracee.DebuggerStop{TID: int32(statuses[i].Uint("NSpid", 10)), Options: hows[i].options}, from}
		taking, cancel := context.WithTimeout(context.WithoutCancel(ctx), freezeTimeout)
		taken, err := f.tracer.TakeFrom(taking, from.Thread, tid, &l.DebuggerStop)
		if cancel(); taken != nil {
			f.threads[tid] = &thread{Thread: taken, at: monotonic(), loan: l}
		}
		if errors.Is(err, tracee.ErrBusy) || errors.Is(err, tracee.ErrGone) {
			return transient(statuses[i], err.Error())
		} else if err != nil {
			return err
		}
	}
	return nil
}

// stopDebugger stops the process of a thread, and returns that thread if it was waiting in a call.
func (f *Frozen) stopDebugger(ctx context.Context, tid int) (*thread, error) {
	status, _ := tracee.ReadFields(tid, "status") // empty if it has gone
	if f.threads[tid] == nil && !observe(tid).blocked {
		return nil, nil
	}
	if _, err := f.stopProcess(ctx, int(status.Uint("Tgid", 10))); err != nil {
		return nil, err
	}
	if t := f.threads[tid]; t != nil && t.sleep.interrupted && t.loan == nil {
		return t, nil
	}
	return nil, nil
}

// repayDebuggers comes before any thread is let go.
func (f *Frozen) repayDebuggers() {
	for tid, t := range f.threads {
		if t.loan == nil {
			continue
		}
		ctx, cancel := context.WithTimeout(context.Background(), freezeTimeout)
		err := t.GiveBack(ctx, t.loan.from.Thread, &t.loan.DebuggerStop)
		if cancel(); err != nil && !errors.Is(err, tracee.ErrGone) {
			slog.Warn("a debugger has not got its thread back", "thread", tid, "error", err)
		}
		f.sandbox.noteSleep(tid, t.sleep)
		delete(f.threads, tid)
	}
}

func (l *loan) save() *state.Debugged {
	if l == nil {
		return nil
	}
	return &state.Debugged{Debugger: int32(l.from.status.Uint("NSpid", 10)), Options: l.Options, Siginfo: l.Siginfo}
}

// giveToDebuggers comes when every thread has its own credentials and registers.
func (r *restorer) giveToDebuggers(p *state.Process, t *task) error {
	for i, in := range p.Threads {
		if in.Debugged == nil {
			continue
		}
		debugger := r.thread(in.Debugged.Debugger)
		if debugger == nil || len(in.Debugged.Siginfo) != tracee.SiginfoSize {
			return corrupt("the debugger of thread %d", in.Tid)
		}
		ctx, cancel := context.WithTimeout(r.ctx, freezeTimeout)
		err := t.threads[i].GiveBack(ctx, debugger, &tracee.DebuggerStop{TID: in.Tid, Options: in.Debugged.Options, Siginfo: in.Debugged.Siginfo})
		if cancel(); err != nil {
			return fmt.Errorf("giving thread %d to its debugger: %w", in.Tid, err)
		}
		r.sandbox.mu.Lock()
		r.sandbox.tracings[t.threads[i].TID] = tracing{debugger: debugger.TID, options: in.Debugged.Options}
		r.sandbox.mu.Unlock()
	}
	return nil
}

// thread returns a restored thread by its id in the sandbox, or nil.
func (r *restorer) thread(tid int32) *tracee.Thread {
	for _, p := range r.state.Processes {
		if i := slices.IndexFunc(p.Threads, func(t *state.Thread) bool { return t.Tid == tid }); i >= 0 && r.tasks[p.Pid] != nil {
			return r.tasks[p.Pid].threads[i]
		}
	}
	return nil
}
