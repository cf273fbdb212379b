package process

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// Some kernels let only a program's tracer write its code. There a start takes the gate, which keeps all other tracers
// away, and we trace the program while it waits for our answer. If it has a debugger, that is made to write for us.

// takeStart runs answer when a program's start may be worked on. If it reports that it has not, the notice needs no answer.
func (s *Sandbox) takeStart(n *notice, answer func()) bool {
	if tracee.AnybodyOverrides() {
		return s.starting.take(n, answer)
	}
	done, ok := s.enterUnstalled(n.ctx, int(n.tid), n.restart)
	if ok {
		defer done()
		defer s.gate.leave(func() {})
		answer()
	}
	return ok
}

// writeCode writes into the caller of a notice, in order, until a write fails.
func (s *Sandbox) writeCode(n *notice, mem memoryFile, writes ...stubs.Write) error {
	through := func(write func(uint64, []byte) error) error {
		for _, w := range writes {
			if err := write(w.Address, w.Data); err != nil {
				return err
			}
		}
		return nil
	}
	if tracee.AnybodyOverrides() {
		return through(mem.write)
	}
	ctx, cancel := context.WithTimeout(n.ctx, stubbingPatience)
	defer cancel()
	tid := int(n.tid)
	for round := 0; ; round++ {
		err := tracee.Claiming(tid, func() error { return through(mem.write) })
		if errors.Is(err, unix.EPERM) && isTracedByAnother(tid) {
			err = s.writeByDebugger(ctx, tid, through)
		}
		// A tracer that is ending, or a debugger whose threads come and go, is soon out of the way.
		if passing := errors.Is(err, unix.EPERM) || errors.Is(err, errUnsettled); !passing || n.check() != nil || tracee.Backoff(ctx, round) != nil {
			return err
		}
	}
}

func (s *Sandbox) writeByDebugger(ctx context.Context, tid int, through func(write func(uint64, []byte) error) error) error {
	status, _ := tracee.ReadFields(tid, "status") // empty if it was killed
	debugger := int(status.Uint("TracerPid", 10))
	its, err := tracee.ReadFields(debugger, "status")
	if err != nil {
		return errUnsettled
	}
	st := newStopper(s)
	defer s.gate.letGo(st.release)
	return st.tracer.Do(func() error {
		if _, err := st.stopProcess(ctx, int(its.Uint("Tgid", 10))); err != nil {
			return err
		}
		if st.threads[debugger] == nil {
			return errUnsettled
		}
		return st.threads[debugger].WriteFor(int32(status.Uint("NSpid", 10)), through)
	})
}
