package process

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/procstat"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A restored process shows its old start time and CPU times in /proc/PID/stat, because a restore covers that file
// with one of package procstat. Stubs add the CPU times to the answers of system calls.

// ClockTick is the unit of those times. The offset of a sandbox's CLOCK_BOOTTIME must be a multiple of it, or a start
// time that we read from outside could be rounded otherwise than one that a program reads inside.
const ClockTick = 10 * time.Millisecond

// maxCovered bounds the mounts of one restore. The processes nearest to init get them.
const maxCovered = 1024

// A covering is what a restored process is shown in place of the kernel's times.
type covering struct {
	realStart int64 // tells the process from a later one with its pid
	start     uint64
	used      stubs.Used
}

// coveringOf takes the process's pid on the host. One that was never restored is shown the kernel's times.
func (c *capture) coveringOf(pid int, stat tracee.Stat) covering {
	start := stat.Field(procstat.StartField)
	if before, covered := c.sandbox.coverings[pid]; covered && before.realStart == start {
		return before
	}
	return covering{start: uint64(max(start+c.clocks.boottime/int64(ClockTick), 0))}
}

// saveTimes takes the process's pid on the host. For one that lives, it leaves the CPU time since its restore to askCPU.
func (c *capture) saveTimes(pid int, out *state.Process) error {
	stat, err := tracee.ReadProcessStat(pid)
	if err != nil {
		return err
	}
	before := c.coveringOf(pid, stat)
	out.StartTicks, c.descendants[out] = before.start, before.used.Descendants
	for _, t := range out.Threads {
		t.CpuNs = int64(before.used.Threads[t.Tid])
	}
	for i, used := range before.used.Times {
		if out.Zombie {
			used += time.Duration(stat.Field(procstat.FirstCPUField+i)) * ClockTick
		}
		out.CpuNs = append(out.CpuNs, int64(used))
	}
	return nil
}

// countReaped follows saveTimes for all. It does for good what the stubs have done at each call since the restore.
func (c *capture) countReaped() {
	exists := map[int32]bool{}
	for _, p := range c.state.Processes {
		exists[p.Pid] = true
	}
	for p, descendants := range c.descendants {
		for _, d := range descendants {
			if !exists[d.PID] && !exists[d.Child] {
				p.CpuNs[2], p.CpuNs[3] = p.CpuNs[2]+int64(d.Times[0]), p.CpuNs[3]+int64(d.Times[1])
			}
		}
	}
}

// findDescendants returns, by pid, the busiest of those whose times a process will get by waiting. Parents come first.
func findDescendants(processes []*state.Process) map[int32][]stubs.Descendant {
	const noZombies = 2 // SA_NOCLDWAIT
	discardsChildren := func(a *state.Action) bool {
		return a.Signal == uint32(unix.SIGCHLD) && (le.Uint64(a.Sigaction) == 1 || le.Uint64(a.Sigaction[8:])&noZombies != 0)
	}
	found := map[int32][]stubs.Descendant{}
	for _, p := range slices.Backward(processes) {
		if slices.ContainsFunc(p.Actions, discardsChildren) {
			delete(found, p.Pid)
		}
		times := usedBy(p).Times
		own := stubs.Descendant{PID: p.Pid, Times: [2]time.Duration{times[0] + times[2], times[1] + times[3]}}
		all := found[p.Parent]
		for _, d := range append([]stubs.Descendant{own}, found[p.Pid]...) {
			d.Child = p.Pid
			all = append(all, d)
		}
		slices.SortStableFunc(all, func(a, b stubs.Descendant) int { return cmp.Compare(b.Times[0]+b.Times[1], a.Times[0]+a.Times[1]) })
		found[p.Parent] = all[:min(len(all), stubs.MaxDescendants)]
	}
	return found
}

// usedBy is with its descendants.
func (r *restorer) usedBy(p *state.Process) stubs.Used {
	used := usedBy(p)
	used.Descendants = r.plan.descendants[p.Pid]
	return used
}

// askCPU has the process report its times, since /proc has only ticks.
func askCPU(q *question, out *state.Process) {
	const usageSize = 144
	for i, who := range []int{unix.RUSAGE_SELF, unix.RUSAGE_CHILDREN} {
		usage := q.Out(usageSize)
		q.Call(unix.SYS_GETRUSAGE, who, usage)
		q.then(func() error {
			out.CpuNs[2*i] += decodeTime(usage.Word(0), usage.Word(1), time.Microsecond)
			out.CpuNs[2*i+1] += decodeTime(usage.Word(2), usage.Word(3), time.Microsecond)
			return nil
		})
	}
}

// askThreadCPU adds a thread's time since its restore.
func askThreadCPU(q *question, out *state.Thread) {
	clock := q.Out(16)
	q.Call(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, clock)
	q.then(func() error {
		out.CpuNs += decodeTime(clock.Word(0), clock.Word(1), time.Nanosecond)
		return nil
	})
}

func usedBy(p *state.Process) stubs.Used {
	used := stubs.Used{PID: p.Pid, Threads: map[int32]time.Duration{}}
	for _, t := range p.Threads {
		used.Threads[t.Tid] = time.Duration(max(t.CpuNs, 0))
	}
	for i, ns := range p.CpuNs[:min(len(p.CpuNs), len(used.Times))] {
		used.Times[i] = time.Duration(max(ns, 0))
	}
	return used
}

func timesOf(p *state.Process) procstat.Times {
	times := procstat.Times{Start: p.StartTicks}
	for i, used := range usedBy(p).Times {
		times.CPU[i] = uint64(used / ClockTick)
	}
	return times
}

// covers returns the files that a restore mounts over those of its processes.
func (r *restorer) covers() (files []procstat.File) {
	if r.options.StatDir == "" {
		return nil
	}
	for _, p := range r.state.Processes[:min(len(r.state.Processes), maxCovered)] {
		file := procstat.File{Init: r.sandbox.init, PID: int(p.Pid), Times: timesOf(p)}
		bases := []string{procstat.Stat}
		if r.showsAbsent(p.Pid) {
			file.Run, bases = r.options.Run, append(bases, procstat.Status, procstat.Statm)
		}
		for _, file.Base = range bases {
			files = append(files, file)
		}
	}
	return files
}

func (r *restorer) showsAbsent(pid int32) bool {
	return r.options.Run != 0 && r.layouts[pid].paged().bytes() >= leastShown
}

// coverNumber stands for the mount of one of covers among the numbers of the files that init is given.
func coverNumber(i int) uint32 { return 1<<30 | uint32(i) }

// openStats adds a detached mount for each of covers to files.
func (r *restorer) openStats(files map[uint32]int) error {
	r.covering = r.covers()
	for i, file := range r.covering {
		mount, err := unix.OpenTree(unix.AT_FDCWD, filepath.Join(r.options.StatDir, file.Name()), unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		if err != nil {
			return fmt.Errorf("the %s of process %d: %w", file.Base, file.PID, err)
		}
		files[coverNumber(i)] = mount
	}
	return nil
}

// coverStats needs the processes to exist. It comes before their descriptors are opened, some of which may be of these files.
func (r *restorer) coverStats() error {
	init := r.tasks[initPID]
	r.sandbox.coverings = map[int]covering{}
	for _, p := range r.state.Processes {
		pid := r.tasks[p.Pid].threads[0].TID
		stat, err := tracee.ReadStat(pid)
		if err != nil {
			return err
		}
		r.sandbox.coverings[pid] = covering{stat.Field(procstat.StartField), p.StartTicks, r.usedBy(p)}
	}
	for i, file := range r.covering {
		target := coveredPath(file)
		init.batch.Call(unix.SYS_MOVE_MOUNT, r.passed[coverNumber(i)], "", unix.AT_FDCWD, target, unix.MOVE_MOUNT_F_EMPTY_PATH).Label("covering " + target)
	}
	return init.flush()
}

// CPUBeforeRestore returns the time that a process of the sandbox, and those beneath it, had used when they were captured.
// It is numbered as a Session is. Call it just after Restore.
func (s *Sandbox) CPUBeforeRestore(pid int32) (total time.Duration) {
	container := s.containers[pid>>containerShift]
	for _, c := range container.coverings {
		if Session(container.index, uint32(c.used.PID)) == uint32(pid) {
			total = c.used.Times[0] + c.used.Times[1] + c.used.Times[2] + c.used.Times[3]
			for _, d := range c.used.Descendants {
				total += d.Times[0] + d.Times[1]
			}
		}
	}
	return total
}
