package process

import (
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/procstat"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A restored process shows its old start time and CPU times in /proc/PID/stat, because a restore covers that file
// with one of package procstat.

// ClockTick is the unit of those times. The offset of a sandbox's CLOCK_BOOTTIME must be a multiple of it, or a start
// time that we read from outside could be rounded otherwise than one that a program reads inside.
const ClockTick = 10 * time.Millisecond

// maxCovered bounds the mounts of one restore. The processes nearest to init get them.
const maxCovered = 1024

// A covering is what has been mounted over the stat of a process.
type covering struct {
	realStart int64 // tells the process from a later one with its pid
	procstat.Times
}

// saveTimes takes the process's pid on the host.
func (c *capture) saveTimes(pid int, out *state.Process) error {
	stat, err := tracee.ReadProcessStat(pid)
	if err != nil {
		return err
	}
	start := stat.Field(procstat.StartField)
	before, covered := c.sandbox.coverings[pid]
	if !covered || before.realStart != start {
		before.Times = procstat.Times{Start: uint64(max(start+c.clocks.boottime/int64(ClockTick), 0))}
	}
	out.StartTicks = before.Start
	for i, used := range before.CPU {
		out.CpuTicks = append(out.CpuTicks, used+uint64(stat.Field(procstat.FirstCPUField+i)))
	}
	return nil
}

func timesOf(p *state.Process) procstat.Times {
	times := procstat.Times{Start: p.StartTicks}
	copy(times.CPU[:], p.CpuTicks)
	return times
}

func (r *restorer) coveredProcesses() []*state.Process {
	if r.options.StatDir == "" {
		return nil
	}
	return r.state.Processes[:min(len(r.state.Processes), maxCovered)]
}

// statNumber stands for the mount of a process's stat among the numbers of the files that init is given.
func statNumber(p *state.Process) uint32 { return 1<<30 | uint32(p.Pid) }

// openStats adds a detached mount for each process to files.
func (r *restorer) openStats(files map[uint32]int) error {
	for _, p := range r.coveredProcesses() {
		file := procstat.File{Init: r.sandbox.init, PID: int(p.Pid), Times: timesOf(p)}
		mount, err := unix.OpenTree(unix.AT_FDCWD, filepath.Join(r.options.StatDir, file.Name()), unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		if err != nil {
			return fmt.Errorf("the stat of process %d: %w", p.Pid, err)
		}
		files[statNumber(p)] = mount
	}
	return nil
}

// coverStats needs the processes to exist. It comes before their descriptors are opened, some of which may be of these files.
func (r *restorer) coverStats() error {
	init := r.tasks[initPID]
	r.sandbox.coverings = map[int]covering{}
	for _, p := range r.coveredProcesses() {
		pid := r.tasks[p.Pid].threads[0].TID
		stat, err := tracee.ReadStat(pid)
		if err != nil {
			return err
		}
		r.sandbox.coverings[pid] = covering{stat.Field(procstat.StartField), timesOf(p)}
		target := fmt.Sprintf("/proc/%d/stat", p.Pid)
		init.batch.Call(unix.SYS_MOVE_MOUNT, r.passed[statNumber(p)], "", unix.AT_FDCWD, target, unix.MOVE_MOUNT_F_EMPTY_PATH).Label("covering " + target)
	}
	return init.flush()
}
