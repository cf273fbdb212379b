package process

import (
	"errors"
	"fmt"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

// clone appends a clone3 that gives the child a chosen id.
func clone(b *tracee.Batch, flags, exitSignal uint64, id int32) *tracee.Call {
	const setTID, size = 64, 88
	args := b.Words(flags, 0, 0, 0, exitSignal, 0, 0, 0, 0, 1, 0).Point(setTID, b.Words(uint64(id)))
	return b.Call(unix.SYS_CLONE3, args, size).Label("clone")
}

// buildTree makes every process, as a copy of init that shares its descriptor table.
func (r *restorer) buildTree(steps []step) error {
	processes := map[int32]*state.Process{}
	for _, p := range r.state.Processes {
		processes[p.Pid] = p
	}
	// One task at a time has calls queued, so that they run in the order of the steps.
	current := r.tasks[initPID]
	switchTo := func(pid int32) error {
		previous := current
		if current = r.tasks[pid]; current == nil {
			return corrupt("no process %d", pid)
		}
		if current == previous {
			return nil
		}
		return errors.Join(previous.flush(), r.ctx.Err())
	}
	for _, s := range steps {
		if s.kind == reap {
			if err := switchTo(s.pid); err != nil {
				return err
			}
			if err := r.end(s.pid, 0); err != nil {
				return err
			}
		}
		if err := switchTo(s.actor); err != nil {
			return err
		}
		switch b := current.batch; s.kind {
		case fork, forkSibling:
			flags := uint64(unix.CLONE_FILES)
			signal := uint64(processes[s.pid].GetExitSignal())
			if s.kind == forkSibling {
				flags, signal = flags|unix.CLONE_PARENT, 0 // it gets the actor's
			} else if processes[s.pid] == nil {
				signal = uint64(unix.SIGCHLD)
			}
			bearer, err := r.bearerOf(processes[s.pid], current)
			if err != nil {
				return err
			}
			call := clone(bearer.batch, flags, signal, s.pid)
			if err = bearer.flush(); call.Child() != nil {
				r.tasks[s.pid] = &task{[]*tracee.Thread{call.Child()}, current.scratch, new(tracee.Batch)}
			}
			if err != nil {
				return fmt.Errorf("making process %d: %w", s.pid, err)
			}
		case newSession:
			b.Call(unix.SYS_SETSID)
			r.files.Session(b, int(s.actor))
		case joinGroup:
			b.Call(unix.SYS_SETPGID, 0, s.pid).Label("process group")
		case reap:
			b.Call(unix.SYS_WAIT4, s.pid, nil, unix.WALL, nil)
		case adopt:
			b.Call(unix.SYS_PRCTL, unix.PR_SET_CHILD_SUBREAPER, s.pid)
		}
	}
	return current.flush()
}

// end makes a process exit with a wait status.
func (r *restorer) end(pid int32, status unix.WaitStatus) error {
	t := r.tasks[pid]
	thread := t.threads[0]
	if status.Signaled() {
		// The signal is taken as soon as the thread is let go. It cannot dump core, being a copy of init.
		thread.AvoidSignals(signalBit(status.Signal()))
		thread.Regs.Rip, thread.Mask = 0, ^signalBit(status.Signal())
		t.batch.Call(unix.SYS_RT_SIGACTION, status.Signal(), defaultAction, nil, sigsetSize).MayFail()
		t.batch.Call(unix.SYS_KILL, pid, status.Signal())
	} else {
		t.batch.Call(unix.SYS_EXIT_GROUP, status.ExitStatus())
	}
	if err := t.flush(); err != nil && !errors.Is(err, tracee.ErrGone) {
		return err
	}
	delete(r.tasks, pid)
	_ = thread.Detach() // it is dead either way
	return nil
}

// endZombie and stopJob tell the parent, which must hear of it exactly as often as the original would have.
func (r *restorer) endZombie(p *state.Process, t *task) error {
	if !p.Zombie {
		return nil
	}
	t.batch.Call(unix.SYS_PRCTL, unix.PR_SET_NAME, string(p.Threads[0].Name))
	setCredentials(t.batch, p.Threads[0].Credentials, r.init)
	if err := r.end(p.Pid, unix.WaitStatus(p.WaitStatus)); err != nil {
		return err
	}
	parent := r.tasks[p.Parent]
	parent.batch.Call(unix.SYS_WAITID, unix.P_PID, p.Pid, nil, unix.WEXITED|unix.WNOWAIT|unix.WALL, nil)
	if p.ExitSignal != 0 {
		dropSignal(parent.batch, unix.Signal(p.ExitSignal))
	}
	return parent.flush()
}

// stopJob comes after every endZombie: the kernel hangs up on a group with a stopped process when an exit orphans it.
func (r *restorer) stopJob(p *state.Process, t *task) error {
	if p.ContinueUnreported && t != r.keeper { // its other threads, which we hold, could not join in a stop
		if err := t.threads[0].JobStop(unix.SIGSTOP); err != nil {
			return err
		}
		t.batch.Call(unix.SYS_KILL, p.Pid, unix.SIGCONT)
		dropSignal(t.batch, unix.SIGCONT)
		return t.flush()
	}
	if p.StopSignal == 0 {
		return nil
	}
	if err := t.threads[0].JobStop(unix.Signal(p.StopSignal)); err != nil || p.StopUnreported {
		return err
	}
	parent := r.tasks[p.Parent]
	parent.batch.Call(unix.SYS_WAITID, unix.P_PID, p.Pid, nil, unix.WSTOPPED|unix.WNOHANG|unix.WALL, nil)
	return parent.flush()
}
