package cgroup

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// SetMemory limits c to that many bytes, page cache and kernel memory included.
// The kernel kills a process of a group that cannot keep to it.
// It fails with EBUSY, and changes nothing, if c already holds more than that and the kernel cannot reclaim it.
func (c *Group) SetMemory(bytes uint64) error {
	if c.v2 {
		// Only v1 refuses by itself. v2 would kill until the group fits, without waiting for a process that is already exiting.
		if c.MemoryTotal() > bytes && c.pinned() > bytes {
			return &fs.PathError{Op: "lower the memory limit of", Path: c.dirs["memory"], Err: unix.EBUSY}
		}
		return errors.Join(c.setNumber("memory", "memory.max", bytes), c.denySwap())
	}
	// Without the killer, a system call that reaches the limit fails. The setting is inherited.
	return errors.Join(c.write("memory", "memory.oom_control", "0"),
		c.setNumber("memory", "memory.limit_in_bytes", bytes), c.denySwap())
}

// SetCeiling is SetMemory for a group whose user keeps it short of the limit; see AllowOverrun.
//
// It is a hard limit on v2 too. memory.high would hold a thread inside its system call, where it can be neither
// frozen nor captured, and would let the group grow without bound meanwhile (journal/cgroup-v2.md).
func (c *Group) SetCeiling(bytes uint64) error { return c.SetMemory(bytes) }

// unlimited is more memory than any machine has.
const unlimited = 1 << 62

// Ceiling returns c's hard limit on memory, or a huge number.
func (c *Group) Ceiling() uint64 {
	file := "memory.limit_in_bytes"
	if c.v2 {
		file = "memory.max"
	}
	return cmp.Or(c.number("memory", file), unlimited)
}

// MemoryLimit returns the lowest limit on memory of c and the groups above it, or a huge number.
// On v2 it cannot see beyond the root of a cgroup namespace.
func (c *Group) MemoryLimit() uint64 {
	if !c.v2 {
		stat, _ := c.read("memory", "memory.stat") // a removed group has no limit
		return cmp.Or(field(stat, "hierarchical_memory_limit"), unlimited)
	}
	limit := uint64(unlimited)
	for _, g := range c.ancestry() {
		limit = min(limit, g.lowestLimit())
	}
	return limit
}

// lowestLimit is Ceiling, or v2's memory.high if that is lower. The kernel throttles everything beneath a group that passes it.
func (c *Group) lowestLimit() uint64 {
	if !c.v2 {
		return c.Ceiling()
	}
	return min(c.Ceiling(), cmp.Or(c.number("memory", "memory.high"), unlimited))
}

// ancestry lists a v2 group and all that can be seen above it.
func (c *Group) ancestry() (groups []*Group) {
	for dir := c.dirs["memory"]; exists(dir + "/cgroup.controllers"); dir = filepath.Dir(dir) {
		groups = append(groups, unified(dir))
	}
	return groups
}

func (c *Group) denySwap() error {
	file := "memory.swappiness"
	if c.v2 {
		file = "memory.swap.max"
	}
	if err := c.write("memory", file, "0"); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// SetProcesses limits the number of threads beneath c.
func (c *Group) SetProcesses(n uint64) error { return c.setNumber("pids", "pids.max", n) }

// MaxProcesses returns what SetProcesses set, or a huge number.
func (c *Group) MaxProcesses() uint64 { return cmp.Or(c.number("pids", "pids.max"), 1<<22) }

// SetCPUWeight sets c's share of a busy machine. The usual weight is 100.
func (c *Group) SetCPUWeight(weight uint64) error {
	weight = min(max(weight, 1), 10000)
	if c.v2 {
		return c.setNumber("cpu", "cpu.weight", weight)
	}
	return c.setNumber("cpu", "cpu.shares", weight*1024/100)
}

// SetCPUIdle makes c give way at once to its siblings, or gives it weight again. A low weight does less:
// the scheduler would not take c's cores for idle ones when it places a thread that wakes.
func (c *Group) SetCPUIdle(idle bool, weight uint64) error {
	if idle {
		if err := c.write("cpu", "cpu.idle", "1"); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return c.SetCPUWeight(1)
	}
	_ = c.write("cpu", "cpu.idle", "0") // if it is still idle, this fails too:
	return c.SetCPUWeight(weight)
}

// SetCPULimit lets c use at most that many cores' time. Zero lifts the limit.
func (c *Group) SetCPULimit(cores float64) error {
	period := 10_000.0 // microseconds
	if cores != 0 {
		period = max(period, math.Ceil(1001/cores)) // a quota is at least a millisecond
	}
	quota := strconv.Itoa(int(cores * period))
	if c.v2 {
		if cores == 0 {
			quota = "max"
		}
		return c.write("cpu", "cpu.max", quota+" "+strconv.Itoa(int(period)))
	}
	if cores == 0 {
		return c.write("cpu", "cpu.cfs_quota_us", "-1")
	}
	return errors.Join(c.setNumber("cpu", "cpu.cfs_period_us", uint64(period)), c.write("cpu", "cpu.cfs_quota_us", quota))
}

// Memory is what a group and those beneath it hold, in bytes.
type Memory struct {
	// freed is the anonymous memory that has had MADV_FREE, which moves it to the lists of files.
	freed uint64
	// Total includes page cache, which the kernel drops when it needs room.
	Total uint64
	// Private is anonymous, shared-memory and kernel memory.
	Private uint64
	// Kernel is the kernel's part of Private. On v1 it includes cached
	// directory entries and inodes, which ReclaimNames drops.
	Kernel uint64
	// Anonymous is the part of Private that is neither the kernel's nor shared. It may be two seconds old.
	Anonymous uint64
	// Shared is the part of Private that is in memfds and shared segments. It may be as old.
	Shared uint64
}

// Usage is what a group and those beneath it use.
type Usage struct {
	Memory
	Threads   uint64
	CPUMicros uint64
}

// Memory reads the kernel's running totals; it visits no group beneath c.
//
// The kernel sums memory.stat when enough has changed, or else every two seconds.
// A child that has had enough changes stops reporting more, which can leave its
// parent just short of enough. Any other child's changes then tip it over, so
// the figure is fresh for a group with many children, and not for its parent.
// What the exact total has beyond the sum is recent, and counted as private.
func (c *Group) Memory() (Memory, error) {
	stat, err := c.read("memory", "memory.stat")
	var m Memory
	var droppable uint64
	if c.v2 {
		m.Total = c.number("memory", "memory.current")
		m.Anonymous = field(stat, "anon")
		m.Shared = field(stat, "shmem")
		m.Kernel = less(field(stat, "kernel")+field(stat, "sock"), field(stat, "slab_reclaimable"))
		droppable = less(field(stat, "file"), field(stat, "shmem")) + field(stat, "slab_reclaimable")
		m.freed = less(m.Anonymous+m.Shared, field(stat, "active_anon")+field(stat, "inactive_anon")+field(stat, "unevictable"))
	} else {
		m.Total = c.number("memory", "memory.usage_in_bytes")
		m.Anonymous = field(stat, "total_rss")
		m.Shared = field(stat, "total_shmem")
		m.Kernel = c.number("memory", "memory.kmem.usage_in_bytes")
		droppable = less(field(stat, "total_cache"), field(stat, "total_shmem"))
		m.freed = less(m.Anonymous+m.Shared, field(stat, "total_active_anon")+field(stat, "total_inactive_anon")+field(stat, "total_unevictable"))
	}
	m.Private = less(m.Total, droppable)
	return m, err
}

// MemoryTotal is Memory's Total at a fraction of the cost.
func (c *Group) MemoryTotal() uint64 {
	if c.v2 {
		return c.number("memory", "memory.current")
	}
	return c.number("memory", "memory.usage_in_bytes")
}

// MemoryStall returns for how long, in all, no thread beneath c could run because all waited for memory.
// Only cgroup v2 counts that, and only on a kernel with pressure stall information. Otherwise it is zero.
func (c *Group) MemoryStall() time.Duration {
	if !c.v2 {
		return 0
	}
	text, _ := c.read("memory", "memory.pressure")
	_, full, _ := strings.Cut(text, "full ")
	_, total, _ := strings.Cut(full, "total=")
	micros, _ := strconv.ParseInt(total, 10, 64)
	return time.Duration(micros) * time.Microsecond
}

func less(a, b uint64) uint64 { return a - min(a, b) }

// Usage adds threads and CPU time to Memory.
func (c *Group) Usage() (Usage, error) {
	memory, err := c.Memory()
	return Usage{memory, c.Threads(), c.CPUMicros()}, err
}

// Threads counts the threads beneath c.
func (c *Group) Threads() uint64 { return c.number("pids", "pids.current") }

// LimitHits counts the forks beneath c that its own limit has refused, where the kernel counts them so: on v2, from Linux 6.11.
func (c *Group) LimitHits() uint64 {
	text, _ := c.read("pids", "pids.events.local") // elsewhere RefusedForks has them
	return field(text, "max")
}

// RefusedForks counts the times that c's own limit on threads has made a fork fail. Where there are no LimitHits,
// it also counts those for a limit above c.
func (c *Group) RefusedForks() uint64 {
	text, _ := c.read("pids", "pids.events") // a removed group has none
	return less(field(text, "max"), c.inherited.refusedForks)
}

// CPUMicros is CPUTime in microseconds.
func (c *Group) CPUMicros() uint64 { return uint64(c.CPUTime().Microseconds()) }

// CPUTime returns the CPU time used beneath c.
func (c *Group) CPUTime() time.Duration {
	if c.v2 {
		stat, _ := c.read("cpu", "cpu.stat") // a removed group has used none
		return max(time.Duration(field(stat, "usage_usec"))*time.Microsecond-c.inherited.cpu, 0)
	}
	return max(time.Duration(c.number("cpuacct", "cpuacct.usage"))-c.inherited.cpu, 0)
}

// OOMKills counts the processes of c that were killed for want of memory.
func (c *Group) OOMKills() uint64 {
	file := "memory.oom_control"
	if c.v2 {
		file = "memory.events"
	}
	text, _ := c.read("memory", file) // a removed group has none
	return field(text, "oom_kill")
}

func (c *Group) number(controller, file string) uint64 {
	text, _ := c.read(controller, file) // a removed group counts nothing
	n, _ := strconv.ParseUint(text, 10, 64)
	return n
}

func (c *Group) setNumber(controller, file string, n uint64) error {
	return c.write(controller, file, strconv.FormatUint(n, 10))
}
