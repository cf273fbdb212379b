package process

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A task is a process that is being rebuilt. Its calls are queued, and run when their effect is needed.
type task struct {
	threads []*tracee.Thread
	scratch tracee.Scratch
	batch   *tracee.Batch
}

func (t *task) flush() error {
	batch := t.batch
	t.batch = new(tracee.Batch)
	return t.scratch.Run(t.threads[0], batch)
}

func (t *task) forFiles() fds.Task { return fds.Task{Thread: t.threads[0], Scratch: &t.scratch} }

// receive passes descriptors of ours to the task, and returns its numbers for them.
func (t *task) receive(files map[uint32]int) (map[uint32]int, error) {
	ends := t.batch.Out(8)
	t.batch.Call(unix.SYS_SOCKETPAIR, unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK, 0, ends)
	if err := t.flush(); err != nil {
		return nil, err
	}
	in, out := int(le.Uint32(ends.Bytes())), int(le.Uint32(ends.Bytes()[4:]))
	socket, err := tracee.BorrowFD(t.threads[0].TID, out)
	if err != nil {
		return nil, err
	}
	defer unix.Close(socket)
	var keys []uint32
	for key := range files {
		keys = append(keys, key)
	}
	numbers := map[uint32]int{}
	const perMessage = 250
	for part := range slices.Chunk(keys, perMessage) {
		var ours []int
		for _, key := range part {
			ours = append(ours, files[key])
		}
		rights := unix.UnixRights(ours...)
		if err := unix.Sendmsg(socket, nil, rights, nil, 0); err != nil {
			return nil, fmt.Errorf("passing descriptors: %w", err)
		}
		control := t.batch.Out(len(rights))
		t.batch.Call(unix.SYS_RECVMSG, in, t.batch.Words(0, 0, 0, 0, 0, uint64(len(rights)), 0).Point(32, control), 0)
		if err := t.flush(); err != nil {
			return nil, err
		}
		if control.Word(0) != uint64(unix.CmsgLen(4*len(part))) {
			return nil, fmt.Errorf("passing descriptors: %w", unix.EMFILE)
		}
		for i, key := range part {
			numbers[key] = int(le.Uint32(control.Bytes()[unix.CmsgLen(4*i):]))
		}
	}
	t.batch.Call(unix.SYS_CLOSE, in)
	t.batch.Call(unix.SYS_CLOSE, out)
	return numbers, nil
}

// each calls stage for the processes that are still alive.
func (r *restorer) each(stage func(*state.Process, *task) error) error {
	for _, p := range r.state.Processes {
		if t := r.tasks[p.Pid]; t != nil {
			if err := errors.Join(stage(p, t), r.ctx.Err()); err != nil {
				return fmt.Errorf("process %d: %w", p.Pid, err)
			}
		}
	}
	return nil
}

// A member is a saved process, and the task that is to become it.
type member struct {
	*state.Process
	*task
}

func (m member) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("process %d: %w", m.Pid, err)
}

// own has chores name the process in their errors.
func (m member) own(chores ...chore) []chore {
	for i, do := range chores {
		chores[i] = func(ctx context.Context) error { return m.blame(do(ctx)) }
	}
	return chores
}

// A crew is processes that go through a stage side by side.
type crew []member

// sideBySide bounds the processes of a crew, and the threads of one process that make calls for us at once.
const sideBySide = 16

func (c crew) flush() error {
	jobs := make([]tracee.Job, len(c))
	for i, m := range c {
		jobs[i], m.batch = tracee.Job{Thread: m.threads[0], Scratch: &m.scratch, Batch: m.batch}, new(tracee.Batch)
	}
	failed, err := tracee.RunAll(jobs)
	return c[failed].blame(err)
}

// members lists the processes that are still alive.
func (r *restorer) members() (all crew) {
	for _, p := range r.state.Processes {
		if t := r.tasks[p.Pid]; t != nil {
			all = append(all, member{p, t})
		}
	}
	return all
}

func (r *restorer) eachCrew(stage func(crew) error) error {
	return r.inCrews(r.members(), sideBySide, stage)
}

func (r *restorer) inCrews(all crew, size int, stage func(crew) error) error {
	for c := range slices.Chunk(all, size) {
		if err := errors.Join(stage(c), r.ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
