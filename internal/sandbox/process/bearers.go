package process

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A parent death signal comes when the thread that made the child ends, and no call hands a child to a chosen thread.
// So such a thread, a bearer, is made before its child, while all still share init's descriptor table. A thread can
// leave a table but not join one. The process with bearers therefore keeps that table while all the others leave it,
// and there can be only one.

const (
	parentDeathSignal = "parent death signal"
	threadFlags       = unix.CLONE_VM | unix.CLONE_FS | unix.CLONE_FILES | unix.CLONE_SIGHAND | unix.CLONE_THREAD | unix.CLONE_SYSVSEM
)

// saveBearers must follow the saving of every process.
func (c *capture) saveBearers(saved map[*frozenProcess]*state.Process, steps []step) error {
	var keeper *frozenProcess
	for _, p := range c.processes {
		out := saved[p]
		told := slices.ContainsFunc(out.Threads, func(t *state.Thread) bool { return t.Settings[parentDeathSignal] != 0 })
		if !told || p.parent == nil || p.bearer == p.parent.threads[0] {
			continue
		}
		if keeper != nil && keeper != p.parent || saved[p.parent].StopSignal != 0 || !slices.Contains(steps, step{fork, out.Parent, out.Pid}) {
			return transient(p.threads[0].status, "it is to be told when a thread of its parent ends, which we can arrange under one running parent only")
		}
		keeper, out.ParentThread = p.parent, int32(p.bearer.status.Uint("NSpid", 10))
	}
	return nil
}

// bearerOf returns the task in which a parent makes a child.
func (r *restorer) bearerOf(child *state.Process, parent *task) (*task, error) {
	tid := child.GetParentThread()
	if tid == 0 || parent != r.tasks[child.Parent] {
		return parent, nil
	}
	if r.bearers[tid] == nil {
		made := clone(parent.batch, threadFlags, 0, tid)
		if err := parent.flush(); err != nil {
			return nil, err
		}
		r.keeper, r.bearers[tid] = parent, made.Child()
	}
	return &task{[]*tracee.Thread{r.bearers[tid]}, parent.scratch, new(tracee.Batch)}, parent.flush()
}

// leaveTableToKeeper lets the process with bearers change the table without the others noticing.
func (r *restorer) leaveTableToKeeper() error {
	for _, t := range r.tasks {
		if r.keeper == nil || t == r.keeper {
			continue
		}
		t.batch.Call(unix.SYS_UNSHARE, unix.CLONE_FILES)
		if err := t.flush(); err != nil {
			return err
		}
	}
	return nil
}

// checkBearers makes sure that each bearer is a thread that the restore will take init's privileges from.
func checkBearers(processes []*state.Process) error {
	var keeper *state.Process
	for _, p := range processes {
		if p.ParentThread == 0 {
			continue
		}
		if i := slices.IndexFunc(processes, func(parent *state.Process) bool { return parent.Pid == p.Parent }); keeper == nil && i >= 0 {
			keeper = processes[i]
		}
		if keeper.GetPid() != p.Parent || keeper.StopSignal != 0 ||
			!slices.ContainsFunc(keeper.Threads[1:], func(t *state.Thread) bool { return t.Tid == p.ParentThread }) {
			return corrupt("the thread that made process %d", p.Pid)
		}
	}
	return nil
}
