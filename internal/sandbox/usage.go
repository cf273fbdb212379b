package sandbox

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/procstat"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// Programs are shown the memory and the load of their own sandbox. See journal/as-a-container.md.

// usageTexts has the text of each kind of file that needs to know nothing of its reader.
var usageTexts = map[procstat.Kind]func(*gauge) string{
	procstat.Meminfo:           (*gauge).meminfo,
	procstat.Loadavg:           (*gauge).loadavg,
	procstat.MemoryCurrent:     func(g *gauge) string { return fmt.Sprintln(g.memory()) },
	procstat.MemoryEvents:      (*gauge).memoryEvents,
	procstat.LocalMemoryEvents: (*gauge).memoryEvents,
	procstat.MemoryStat:        (*gauge).memoryStat,
	procstat.CPUStat:           (*gauge).cpuStat,
	procstat.PidsCurrent:       func(g *gauge) string { return fmt.Sprintln(g.run.jail.Cgroup().Threads()) },
	procstat.PidsEvents:        (*gauge).pidsEvents,
}

// cgroupLinks is for jail.Machine.Linked.
var cgroupLinks = strings.Join(slices.Sorted(maps.Keys(procstat.CgroupFiles)), " ")

// A gauge measures one run for its programs. It is safe for concurrent use, and takes no lock that is held while a program is waited for.
type gauge struct {
	sandbox *Sandbox
	id      uint64
	total   uint64 // of memory
	run     *run   // set by watch

	// inherited is the memory that the processes were restored with, and that their cgroup is not charged for.
	// kept is the part of that which they may still have.
	inherited, kept atomic.Uint64

	mu sync.Mutex
	// loads are the averages as of loadsAt, when it had used cpuMicros.
	loads     [3]float64
	loadsAt   time.Time
	cpuMicros uint64
}

// gauges has a containerGauge for each container of every run. Their ids count up from the gauge's.
var gauges sync.Map

type containerGauge struct {
	*gauge
	container int
	first     *firstProcess
}

func newGauge(s *Sandbox) *gauge {
	return &gauge{sandbox: s, id: cmp.Or(rand.Uint64(), 1), total: s.limits.MemoryMb << 20}
}

// liveFiles returns what a jail is to mount from the file system of package procstat.
func (l *launcher) liveFiles(g *gauge, container int) map[string]string {
	s := l.sandbox
	dir := s.rt.cfg.Files.StatDir()
	files := map[string]string{"proc/stat": filepath.Join(dir, procstat.MachineName(int(s.limits.Cpus)))}
	kinds := map[string]procstat.Kind{"proc/meminfo": procstat.Meminfo, "proc/loadavg": procstat.Loadavg, jail.MemoryCurrent: procstat.MemoryCurrent}
	if s.level >= level.Four { // an earlier release could not restore a descriptor for one of these
		kinds["proc/1/environ"], kinds[jail.CgroupDir] = procstat.Environ, procstat.CgroupDir
	}
	for path, kind := range kinds {
		files[path] = filepath.Join(dir, procstat.Usage{Run: g.id + uint64(container), Kind: kind}.Name())
	}
	return files
}

// watch has g answer for r, until r is closed.
func (g *gauge) watch(r *run) {
	g.run, g.loadsAt = r, time.Now()
	for i := range r.jail.Containers() {
		gauges.Store(g.id+uint64(i), containerGauge{g, i, new(firstProcess)})
	}
}

func (g *gauge) close() {
	if g.run == nil {
		return
	}
	for i := range g.run.jail.Containers() {
		gauges.Delete(g.id + uint64(i))
	}
}

func usageText(file procstat.Usage) []byte {
	watched, found := gauges.Load(file.Run)
	if !found {
		return nil
	}
	switch g := watched.(containerGauge); file.Kind {
	case procstat.Environ:
		return g.environ(file.Reader)
	case procstat.AbsentPages:
		return fmt.Append(nil, g.run.processes.AbsentPages(file.PID))
	default:
		return []byte(usageTexts[file.Kind](g.gauge))
	}
}

// noteRestore comes before the programs run.
func (g *gauge) noteRestore() {
	g.inherited.Store(g.run.processes.AbsentBytes())
	g.kept.Store(g.inherited.Load())
}

// mostVisited bounds the processes or threads that one read looks at, so that no sandbox can make its own reads slow.
const mostVisited = 256

// memory returns the bytes in use, without page cache.
//
// Nothing says cheaply which inherited pages have been freed, or written and so charged to the cgroup. But the
// processes cannot hold more than they have mapped for writing.
func (g *gauge) memory() uint64 {
	own := g.run.privateBytes() + g.run.memory.OffloadedBytes()
	if inherited := g.inherited.Load(); inherited > 0 {
		mapped := g.run.writableBytes()
		inherited = min(inherited, mapped, g.run.processes.AbsentBytes())
		g.inherited.Store(inherited)
		g.kept.Store(min(inherited, mapped-min(mapped, own)))
	}
	return min(own+g.kept.Load(), g.total)
}

// writableBytes sums the private mappings that its processes can write to.
func (r *run) writableBytes() (bytes uint64) {
	pids := r.jail.Cgroup().PIDs()
	if len(pids) > mostVisited {
		return math.MaxUint64
	}
	for _, pid := range pids {
		status, _ := tracee.ReadFields(pid, "status") // one that has ended has none
		bytes += (status.Uint("VmData", 10) + status.Uint("VmStk", 10)) << 10
	}
	return bytes
}

// load returns the processors that it has kept busy, averaged as the kernel does over 1, 5 and 15 minutes.
// Threads that wait are left out, as it is the neighbours that make them wait.
func (g *gauge) load() [3]float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	passed := time.Since(g.loadsAt)
	if passed < time.Second {
		return g.loads
	}
	used := max(g.run.jail.Cgroup().CPUMicros(), g.cpuMicros)
	busy := float64(used-g.cpuMicros) / float64(passed.Microseconds())
	for i, minutes := range []float64{1, 5, 15} {
		g.loads[i] = busy + (g.loads[i]-busy)*math.Exp(-passed.Minutes()/minutes)
	}
	g.loadsAt, g.cpuMicros = g.loadsAt.Add(passed), used
	return g.loads
}

// usage is for sysinfo. Every bash calls that, and other sandboxes' calls may wait behind it, so it visits no process.
func (g *gauge) usage() process.Usage {
	group := g.run.jail.Cgroup()
	own := group.MemoryTotal()
	if own > g.total/64 { // it is worth leaving the page cache out
		own = g.run.privateBytes()
	}
	used := min(own+g.run.memory.OffloadedBytes()+g.kept.Load(), g.total)
	return process.Usage{MemoryBytes: used, Loads: g.load(), Threads: group.Threads()}
}

// loadavg counts the reader as running, though it waits for us. GNU make goes by that count.
func (g *gauge) loadavg() string {
	group, loads := g.run.jail.Cgroup(), g.load()
	threads := group.Threads()
	running, lastPID := 1+uint64(loads[0]), threads
	if threads <= mostVisited {
		running = 1
		for _, thread := range group.ThreadIDs() {
			status, _ := tracee.ReadFields(thread, "status") // one that has ended has none
			lastPID = max(lastPID, status.Uint("NSpid", 10))
			if strings.HasPrefix(status.Get("State"), "R") {
				running++
			}
		}
	}
	return fmt.Sprintf("%.2f %.2f %.2f %d/%d %d\n", loads[0], loads[1], loads[2], min(running, threads), threads, lastPID)
}

func (g *gauge) meminfo() string {
	var text strings.Builder
	used := g.memory()
	add := func(name string, bytes uint64) { fmt.Fprintf(&text, "%-15s %8d kB\n", name+":", bytes>>10) }
	add("MemTotal", g.total)
	add("MemFree", g.total-used)
	add("MemAvailable", g.total-used)
	for name := range strings.FieldsSeq(`Buffers Cached SwapCached Active Inactive Active(anon) Inactive(anon) Active(file) Inactive(file)
		Unevictable Mlocked SwapTotal SwapFree Dirty Writeback AnonPages Mapped Shmem Slab SReclaimable SUnreclaim KernelStack PageTables`) {
		add(name, 0)
	}
	add("CommitLimit", g.total)
	add("Committed_AS", used)
	text.WriteString("HugePages_Total:       0\nHugePages_Free:        0\n")
	add("Hugepagesize", 2<<20)
	return text.String()
}
