package jail

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// A Machine is the size that a jail's programs are shown in /proc and /sys, so that they size their heaps
// and pools by its limits and not by the host. It limits nothing. See journal/shown-limits.md.
type Machine struct {
	CPUs        int
	MemoryBytes uint64
	Processes   uint64
	CPUWeight   uint64
	// Linked are more names in /sys/fs/cgroup, with spaces between them. Each is a link to that name in CgroupDir.
	Linked string
}

var hostMachine = sync.OnceValue(func() Machine {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // cannot fail
	return Machine{CPUs: runtime.NumCPU(), MemoryBytes: info.Totalram * uint64(info.Unit), Processes: 1 << 22, CPUWeight: 100}
})

// machinesDir is where the stage has the files of all Machines. Only the host's root can write there.
const machinesDir = "machines"

// machineMounts are the places in a jail that a Machine's files of the same path cover.
var machineMounts = []string{"sys/fs/cgroup", cpuDir, "proc/cpuinfo"}

// MemoryCurrent is an empty file, to be covered by one of Options.Live.
const MemoryCurrent = "sys/fs/cgroup/memory.current"

// CgroupDir is an empty directory, to be covered by one of Options.Live. A Machine has it if it has Linked.
const CgroupDir = "sys/fs/cgroup/.usage"

const cpuDir = "sys/devices/system/cpu"

// maxUnusedMachines bounds the sizes whose files are kept although no jail has them.
const maxUnusedMachines = 16

// machines holds one directory of files for each Machine in use, on a tmpfs of its own. It is safe for concurrent use.
type machines struct {
	// mount is closed by the garbage collector, once its zygote and all the jails of that are gone.
	mount *os.File

	mu     sync.Mutex
	users  map[Machine]int
	unused int
}

func newMachines() (*machines, error) {
	mount, err := newTmpfs()
	if err != nil {
		return nil, err
	}
	return &machines{mount: os.NewFile(uintptr(mount), machinesDir), users: map[Machine]int{}}, nil
}

func (m Machine) name() string {
	return fmt.Sprintf("%d-%d-%d-%d-%x", m.CPUs, m.MemoryBytes, m.Processes, m.CPUWeight, crc32.ChecksumIEEE([]byte(m.Linked)))
}

func (s *machines) dir(m Machine) string {
	return fmt.Sprintf("/proc/self/fd/%d/%s", s.mount.Fd(), m.name())
}

// acquire makes sure of m's files until release.
func (s *machines) acquire(m Machine) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	users, known := s.users[m]
	if !known {
		if err := m.write(s.dir(m)); err != nil {
			return errors.Join(fmt.Errorf("write the files that show limits: %w", err), os.RemoveAll(s.dir(m)))
		}
	} else if users == 0 {
		s.unused--
	}
	s.users[m]++
	return nil
}

func (s *machines) release(m Machine) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.users[m]--
	switch {
	case s.users[m] > 0:
	case s.unused < maxUnusedMachines:
		s.unused++
	default:
		delete(s.users, m)
		_ = os.RemoveAll(s.dir(m)) // what is left is written over, or goes with the tmpfs
	}
}

// attachMachines has the zygote put the tmpfs on the stage.
func (t *table) attachMachines(mount int) {
	t.privileged("attach machines", unix.SYS_MOVE_MOUNT, mount, "", unix.AT_FDCWD, "/"+machinesDir, unix.MOVE_MOUNT_F_EMPTY_PATH)
}

// showMachine covers the host's figures with m's. It comes before enterDisk.
func (t *table) showMachine(m Machine) {
	for _, path := range machineMounts {
		t.mount(filepath.Join(ownDir, m.name(), path), path, "", unix.MS_BIND, "")
	}
}

func (m Machine) write(root string) error {
	if err := writeTree(root, m.files()); err != nil {
		return err
	}
	dir, target := filepath.Split(CgroupDir)
	for name := range strings.FieldsSeq(m.Linked) {
		if err := os.Symlink(filepath.Join(target, name), filepath.Join(root, dir, name)); err != nil && !errors.Is(err, os.ErrExist) {
			return err
		}
	}
	return nil
}

// writeTree makes files that all can read, whatever the umask. A path that ends in a slash is an empty directory.
func writeTree(root string, files map[string]string) error {
	for path, text := range files {
		dir, name := filepath.Split(path)
		if err := os.MkdirAll(filepath.Join(root, dir), 0o755); err != nil {
			return err
		}
		if name == "" {
			continue
		}
		if err := os.WriteFile(filepath.Join(root, path), []byte(text), 0o444); err != nil {
			return err
		}
	}
	return filepath.WalkDir(root, func(path string, d os.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case d.IsDir():
			return os.Chmod(path, 0o755)
		default:
			return os.Chmod(path, 0o444)
		}
	})
}

// files returns the text of each file, by its path in a jail.
func (m Machine) files() map[string]string {
	files := map[string]string{"proc/cpuinfo": m.cpuinfo(), MemoryCurrent: ""}
	// The layout is cgroup v2's on every host, so that a move changes nothing.
	const period = 100_000 // microseconds
	for name, value := range map[string]any{
		"cgroup.controllers":    "cpuset cpu memory pids",
		"cpu.max":               fmt.Sprint(m.CPUs*period, period),
		"cpu.weight":            m.CPUWeight,
		"cpuset.cpus":           cpuList(m.CPUs),
		"cpuset.cpus.effective": cpuList(m.CPUs),
		"memory.high":           "max",
		"memory.max":            m.MemoryBytes,
		"memory.swap.max":       0,
		"pids.max":              m.Processes,
	} {
		files["sys/fs/cgroup/"+name] = fmt.Sprintln(value)
	}
	if m.Linked != "" {
		files[CgroupDir+"/"] = ""
	}
	m.addCPUs(files)
	return files
}

// addCPUs shows the host's other processors as offline. They must stay possible: sched_getcpu returns
// their numbers, and programs use those to index arrays that they have sized by that file.
func (m Machine) addCPUs(files map[string]string) {
	possible := max(m.CPUs, hostCPUs().possible)
	files[cpuDir+"/online"] = cpuList(m.CPUs) + "\n"
	files[cpuDir+"/present"] = cpuList(possible) + "\n"
	files[cpuDir+"/possible"] = cpuList(possible) + "\n"
	files[cpuDir+"/kernel_max"] = fmt.Sprintln(max(possible-1, 1023))
	for cpu := range possible {
		files[fmt.Sprintf("%s/cpu%d/", cpuDir, cpu)] = ""
	}
	for cpu := range m.CPUs {
		for name, value := range map[string]any{
			"physical_package_id":  0,
			"core_id":              cpu,
			"core_cpus_list":       cpu,
			"thread_siblings_list": cpu,
			"thread_siblings":      cpuMask(cpu, cpu+1, possible),
			"core_siblings_list":   cpuList(m.CPUs),
			"core_siblings":        cpuMask(0, m.CPUs, possible),
		} {
			files[fmt.Sprintf("%s/cpu%d/topology/%s", cpuDir, cpu, name)] = fmt.Sprintln(value)
		}
	}
	for path, text := range hostCPUs().caches {
		files[path] = text
	}
}

// cpuList names the first n processors as the kernel would.
func cpuList(n int) string {
	if n == 1 {
		return "0"
	}
	return fmt.Sprintf("0-%d", n-1)
}

// cpuMask names the processors from first to just before end, in words of 32 bits with the highest first.
func cpuMask(first, end, possible int) string {
	var words []string
	for base := (possible - 1) / 32 * 32; base >= 0; base -= 32 {
		var word uint32
		for cpu := max(first, base); cpu < min(end, base+32); cpu++ {
			word |= 1 << (cpu - base)
		}
		words = append(words, fmt.Sprintf("%08x", word))
	}
	return strings.Join(words, ",")
}

// cpuinfo repeats the host's first processor, as the cores of one package.
func (m Machine) cpuinfo() string {
	var text strings.Builder
	for cpu := range m.CPUs {
		for line := range strings.Lines(hostCPUs().first) {
			key, _, _ := strings.Cut(line, ":")
			switch strings.TrimSpace(key) {
			case "processor", "core id", "apicid", "initial apicid":
				line = fmt.Sprintf("%s: %d\n", key, cpu)
			case "siblings", "cpu cores":
				line = fmt.Sprintf("%s: %d\n", key, m.CPUs)
			}
			text.WriteString(line)
		}
		text.WriteString("\n")
	}
	return text.String()
}

// hostProcessors is what every Machine takes from the host.
type hostProcessors struct {
	possible int
	first    string            // the first entry of /proc/cpuinfo
	caches   map[string]string // the files that describe the first processor's caches, by path
}

// What cannot be read is left out, as on a machine that does not have it.
var hostCPUs = sync.OnceValue(func() hostProcessors {
	host := hostProcessors{caches: map[string]string{}}
	possible, _ := os.ReadFile("/" + cpuDir + "/possible")
	list := strings.TrimSpace(string(possible))
	last, _ := strconv.Atoi(list[strings.LastIndexAny(list, "-,")+1:])
	host.possible = last + 1
	info, _ := os.ReadFile("/proc/cpuinfo")
	first, _, _ := strings.Cut(string(info), "\n\n")
	host.first = first + "\n"
	paths, _ := filepath.Glob("/" + cpuDir + "/cpu0/cache/index*/*")
	for _, path := range paths {
		if text, err := os.ReadFile(path); err == nil {
			host.caches[path[1:]] = string(text)
		}
	}
	return host
})
