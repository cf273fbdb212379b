package process

import (
	"cmp"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/procstat"
	"github.com/forkyard/forkyard/internal/sandbox/pager"
)

// A process that has left much memory with the pager is shown a resident size that includes it, by files of package procstat.
// See journal/resident-size.md.

// leastShown is how much a process must have left with the pager for that. It takes two more mounts.
const leastShown = 8 << 20

// pagedProcesses are those of a container. The lock is a leaf.
type pagedProcesses struct {
	mu    sync.Mutex
	byPID map[int]*pagedProcess // by the host's
	// uncovered has the sandbox's pids for those that an offload has added, and that have no mounts yet.
	uncovered []int32
}

type pagedProcess struct {
	space *pager.Space

	mu     sync.Mutex
	absent uint64
	// installed is the Space's count from before absent was counted.
	installed uint64
	// staleAt keeps a program that reads its size in a loop from taking more than a tenth of a core for each process,
	// unless many of its pages have arrived meanwhile.
	staleAt time.Time
}

// note takes both of a process's pids. needsCover says that no restore is mounting its files.
func (all *pagedProcesses) note(hostPID int, pid int32, space *pager.Space, needsCover bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byPID == nil {
		all.byPID = map[int]*pagedProcess{}
	}
	_, known := all.byPID[hostPID]
	if !known && len(all.byPID) >= maxCovered {
		return
	}
	all.byPID[hostPID] = &pagedProcess{space: space}
	if !known && needsCover {
		all.uncovered = append(all.uncovered, pid)
	}
}

// AbsentPages returns what is to be added to the resident size of the process that has that pid on the host.
func (s *Sandbox) AbsentPages(pid int) uint64 {
	const share, longestStale = 10, 100 * time.Millisecond
	var p *pagedProcess
	for _, c := range s.containers {
		c.paged.mu.Lock()
		p = cmp.Or(p, c.paged.byPID[pid])
		c.paged.mu.Unlock()
	}
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if began, installed := time.Now(), p.space.Installed.Load(); began.After(p.staleAt) || installed > p.installed+procstat.FewPages {
		p.absent, p.installed = p.space.Absent(pid), installed
		p.staleAt = time.Now().Add(min(share*time.Since(began), longestStale))
	}
	return p.absent
}

// TakeUncovered returns the mounts that each process of this container needs which offloads have added since the last call, as in jail.Options.Live.
// statDir and run are as in RestoreOptions.
func (s *Sandbox) TakeUncovered(statDir string, run uint64) (mounts []map[string]string) {
	s.paged.mu.Lock()
	defer s.paged.mu.Unlock()
	for _, pid := range s.paged.uncovered {
		own := map[string]string{}
		for _, base := range []string{procstat.Status, procstat.Statm} {
			file := procstat.File{Init: s.init, PID: int(pid), Base: base, Run: run}
			own[coveredPath(file)] = filepath.Join(statDir, file.Name())
		}
		mounts = append(mounts, own)
	}
	s.paged.uncovered = nil
	return mounts
}

func coveredPath(file procstat.File) string { return fmt.Sprintf("/proc/%d/%s", file.PID, file.Base) }
