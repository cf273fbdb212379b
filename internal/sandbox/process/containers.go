package process

import (
	"errors"
	"iter"

	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// The containers of a sandbox have one gate, and whoever stops its threads stops those of all. So a first write finds its readers
// in any container, and no two stops can wait for each other. Each container has a State of its own, with its own pids and paths.
// A capture and a restore take each step in all of them before the next, on one tracer. See journal/several-containers.md.

// A Container is one init of a sandbox. All have the same ids, clocks and disk.
type Container struct {
	Name    string
	InitPID int
	Site    fds.Site
	// Containers whose Circles differ can have no file in common, not even by passing it on.
	Circle int
}

// Containers returns the Sandbox of each container, in order.
func (s *Sandbox) Containers() []*Sandbox { return s.containers }

// containerShift is past the highest pid.
const containerShift = 24

// Session returns the number by which the whole sandbox knows a session or a process of one of its containers.
// All sessions that this package takes or returns are such numbers.
func Session(container int, pid uint32) uint32 { return uint32(container)<<containerShift | pid }

// SessionOf returns the Session of any of the sandbox's threads, which is given by its id on the host and its status.
func (s *Sandbox) SessionOf(tid int, status tracee.Fields) uint32 {
	if len(s.containers) > 1 {
		if c := s.containerOf(tid); c != nil {
			s = c
		}
	}
	return s.ownSession(status)
}

// ownSession is SessionOf for a thread of this container.
func (s *Sandbox) ownSession(status tracee.Fields) uint32 {
	return Session(s.index, uint32(status.Uint("NSsid", 10)))
}

// containerOf returns nil for a thread that is gone, or is not the sandbox's.
func (w *whole) containerOf(tid int) *Sandbox {
	namespace, _ := namespaceOf(tid)
	for _, c := range w.containers {
		if c.namespace == namespace {
			return c
		}
	}
	return nil
}

// childrenOfInits lists those of every container.
func (w *whole) childrenOfInits() (pids []int, err error) {
	for _, c := range w.containers {
		own, failed := childrenOf(c.init)
		pids, err = append(pids, own...), errors.Join(err, failed)
	}
	return pids, err
}

// blame names the container in a refusal.
func (s *Sandbox) blame(err error) error {
	if refusal, ok := errors.AsType[*UncapturableError](err); ok && refusal.Container == "" {
		refusal.Container = s.name
	}
	return err
}

// partOf returns the stopped processes of one container. Only f itself may be thawed or killed.
func (f *Frozen) partOf(container *Sandbox) *Frozen {
	if len(f.sandbox.containers) == 1 {
		return f
	}
	part := &Frozen{stopper: &stopper{sandbox: container, tracer: f.tracer, threads: map[int]*thread{}}}
	for _, p := range f.processes {
		if p.container != container {
			continue
		}
		part.processes = append(part.processes, p)
		for _, t := range p.threads {
			part.threads[t.TID] = t
		}
	}
	return part
}

// statesOf yields the state of each container.
func statesOf(first *state.State) iter.Seq[*state.State] {
	return func(yield func(*state.State) bool) {
		if !yield(first) {
			return
		}
		for _, other := range first.Others {
			if !yield(other) {
				return
			}
		}
	}
}

// inStep takes each step for all containers before the next.
func inStep[T any](containers []T, steps ...func(T) error) error {
	for _, step := range steps {
		for _, c := range containers {
			if err := step(c); err != nil {
				return err
			}
		}
	}
	return nil
}
