package procstat

import "fmt"

// Only the daemon knows what a sandbox uses, so the server asks it for the text of files such as /proc/meminfo.

// A Usage is one such file. Run is the daemon's number for the sandbox, and is not zero.
type Usage struct {
	Run  uint64
	Kind Kind
	// The server sets these as it asks: the host's id for the user who reads, and for the process that AbsentPages is about.
	Reader uint32
	PID    int
}

// A Kind is what a Usage shows.
type Kind int

// The kinds. An empty text is shown as EACCES for Environ.
const (
	Meminfo Kind = iota
	Loadavg
	MemoryCurrent
	Environ
	// CgroupDir is a directory with the CgroupFiles, which so cost a start one mount together.
	CgroupDir
	MemoryEvents
	LocalMemoryEvents
	MemoryStat
	CPUStat
	PidsCurrent
	PidsEvents
	// AbsentPages is no file, but the number of a process's pages that the kernel does not count as resident (resident.go).
	AbsentPages
)

// CgroupFiles are the names in a CgroupDir.
var CgroupFiles = map[string]Kind{
	"memory.events": MemoryEvents, "memory.events.local": LocalMemoryEvents, "memory.stat": MemoryStat,
	"cpu.stat": CPUStat, "pids.current": PidsCurrent, "pids.events": PidsEvents,
}

const usageFormat = "usage-%d-%d"

// Name returns the file's name in the top directory of the file system.
func (u Usage) Name() string { return fmt.Sprintf(usageFormat, u.Run, u.Kind) }
