package process

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// loadProcesses gives processes their descriptors and threads.
func (r *restorer) loadProcesses(c crew) error {
	clones := map[int32]*tracee.Call{}
	for _, m := range c {
		if alone := r.queueProcess(m, clones); alone {
			if err := m.flush(); err != nil {
				return m.blame(err)
			}
		}
	}
	if err := c.flush(); err != nil {
		return err
	}
	var chores []chore
	for _, m := range c {
		for _, thread := range m.Threads[1:] {
			if call := clones[thread.Tid]; call != nil {
				m.threads = append(m.threads, call.Child())
			} else {
				m.threads = append(m.threads, r.bearers[thread.Tid])
			}
		}
		// These write to pages that are protected, which some kernels let only the tracer's own thread do.
		tid := m.threads[0].TID
		if err := errors.Join(r.tellStubs(m.Process, m.task), mendExitWords(tid, m.Process)); err != nil {
			return m.blame(err)
		}
		chores = append(chores, m.own(func(context.Context) error { return setProcNumbers(tid, m.Process) })...)
	}
	return doChores(r.ctx, chores)
}

// queueProcess reports whether its calls must run beside no other's.
func (r *restorer) queueProcess(m member, clones map[int32]*tracee.Call) (alone bool) {
	b := m.batch
	alone = r.files.Execute(b, m.Exe, func(exe int) { setLandmarks(b, m.Memory, exe) })
	setLoginUID(b, m.Process)
	if !r.isInitRoot(m.Root) {
		b.Call(unix.SYS_FCHDIR, r.files.FD(m.Root))
		b.Call(unix.SYS_CHROOT, ".").Label("root directory")
	}
	b.Call(unix.SYS_FCHDIR, r.files.FD(m.Cwd)).Label("working directory")
	b.Call(unix.SYS_UMASK, m.Umask)
	if m.task != r.keeper {
		b.Call(unix.SYS_UNSHARE, unix.CLONE_FILES)
	}
	r.files.Place(b, int(m.Pid))
	setSettings(b, memorySettings, m.Settings)
	for _, thread := range m.Threads[1:] {
		if r.bearers[thread.Tid] == nil {
			clones[thread.Tid] = clone(b, threadFlags, 0, thread.Tid)
		}
	}
	return alone
}

func (r *restorer) isInitRoot(id fds.ID) bool {
	files := r.state.Files.GetFiles()
	return id > 0 && int(id) <= len(files) && string(files[id-1].GetPath().GetName()) == "/"
}

// finishAll begins with the processes whose first threads exit, parents first, since no child may have asked to hear of that yet.
func (r *restorer) finishAll() error {
	var headless, others crew
	for _, m := range r.members() {
		if m.LeaderExited {
			headless = append(headless, m)
		} else {
			others = append(others, m)
		}
	}
	if err := r.inCrews(headless, 1, r.finishProcesses); err != nil {
		return err
	}
	return r.inCrews(others, sideBySide, r.finishProcesses)
}

// A lastJob is the calls with which a thread sets itself up and gives up init's privileges.
type lastJob struct {
	member
	thread  int
	ticking map[int32]bool // see takeTicks
}

// finishProcesses has a process's last thread go first, as that sets the actions of signals, and its leader last.
func (r *restorer) finishProcesses(c crew) error {
	var rounds [][]lastJob
	for _, m := range c {
		jobs := r.lastJobs(m)
		for round := 0; len(jobs) > 0; round++ {
			count := 1
			if round > 0 {
				count = min(max(len(jobs)-1, 1), sideBySide)
			}
			if round == len(rounds) {
				rounds = append(rounds, nil)
			}
			rounds[round], jobs = append(rounds[round], jobs[:count]...), jobs[count:]
		}
	}
	for _, round := range rounds {
		if err := r.finishThreads(round); err != nil {
			return err
		}
	}
	for _, m := range c {
		if m.LeaderExited {
			if _, err := m.threads[0].Syscall(m.scratch.SyscallAddr(), unix.SYS_EXIT, 0); !errors.Is(err, tracee.ErrGone) {
				return m.blame(errors.Join(err, errors.New("its first thread did not exit")))
			}
		}
		if err := m.scratch.Remove(m.threads[len(m.threads)-1]); err != nil {
			return m.blame(err)
		}
	}
	return nil
}

// lastJobs returns a process's, from its last thread to its first.
func (r *restorer) lastJobs(m member) (jobs []lastJob) {
	p := m.Process
	pending := signalSet(p.Pending)
	for _, in := range p.Threads {
		pending |= signalSet(in.Pending)
	}
	ticking := r.takeTicks(p)
	for i, thread := range slices.Backward(m.threads) {
		thread.AvoidSignals(pending)
		jobs = append(jobs, lastJob{m, i, ticking})
	}
	return jobs
}

// lastCalls reads the clock for timers, so they must run at once.
func (r *restorer) lastCalls(j lastJob) (*tracee.Batch, error) {
	p, i := j.Process, j.thread
	in, b := p.Threads[i], new(tracee.Batch)
	if i == len(j.threads)-1 {
		// Actions come before signals, since ignoring one discards it.
		dropSignal(b, unix.SIGCHLD)
		setActions(b, p, r.init)
	}
	setThread(b, p.Pid, in)
	if i == 0 {
		for _, info := range p.Pending {
			b.Call(unix.SYS_RT_SIGQUEUEINFO, p.Pid, signalOf(info), info).Label("pending signal")
		}
		if err := r.setTimers(b, p, j.ticking); err != nil {
			return nil, err
		}
		setLimits(b, p, r.limits)
	}
	setCredentials(b, in.Credentials, r.init)
	setSettings(b, threadSettings, in.Settings)
	if i == 0 {
		setSettings(b, processSettings, p.Settings)
	}
	return b, nil
}

func (r *restorer) finishThreads(round []lastJob) error {
	jobs := make([]tracee.Job, len(round))
	for i, j := range round {
		calls, err := r.lastCalls(j)
		if err != nil {
			return j.blame(err)
		}
		jobs[i] = tracee.Job{Thread: j.threads[j.thread], Scratch: &j.scratch, Batch: calls}
	}
	if failed, err := tracee.RunAll(jobs); err != nil {
		j := round[failed]
		return j.blame(fmt.Errorf("thread %d: %w", j.Threads[j.thread].Tid, err))
	}
	for _, j := range round {
		thread, in := j.threads[j.thread], j.Threads[j.thread]
		if err := r.sandbox.restoreAffinity(thread.TID, in.Affinity); err != nil {
			return j.blame(err)
		}
		if err := r.loadRegisters(thread, &j.scratch, in); err != nil {
			return j.blame(err)
		}
	}
	return nil
}
