package process

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// At a memory limit the largest process is killed, and shared memory counts for a process only where that has touched it.
// So a restore touches again what had been.
const (
	leastShared = 1 << 20
	// maxTouchedRuns bounds a restore's calls for one process.
	maxTouchedRuns = 256
)

// touchedShared returns the pages of large shared memory that a process has in its page tables.
func touchedShared(pid int, maps []tracee.Mapping) pages {
	var shared []span
	for i := range maps {
		var fs unix.Statfs_t
		if m := &maps[i]; m.Shared && m.Size() >= leastShared && unix.Statfs(tracee.Path(pid, m.MapFile()), &fs) == nil && fs.Type == unix.TMPFS_MAGIC {
			shared = append(shared, m.Range)
		}
	}
	if shared == nil {
		return nil
	}
	touched, _ := pager.PresentPages(pid, shared) // a process that has gone has none
	return touched
}

func sharedBytes(pid int, maps []tracee.Mapping) uint64 { return touchedShared(pid, maps).bytes() }

// saveTouched notes the longest runs of those in the space's areas.
func (space *addressSpace) saveTouched() {
	touched := touchedShared(space.pid, space.maps)
	slices.SortStableFunc(touched, func(a, b span) int { return cmp.Compare(b.Size(), a.Size()) })
	touched = touched[:min(len(touched), maxTouchedRuns)].union(nil)
	for _, area := range space.out.Areas {
		if area.Shared {
			area.Touched = touched.within(span{Start: area.Start, End: area.End}).encode(area.Start)
		}
	}
}

func (a areaLayout) touchAgain(b *tracee.Batch) {
	touched, _ := decodePages(a.Touched, span{Start: a.Start, End: a.End}) // no program depends on them
	for _, run := range touched[:min(len(touched), maxTouchedRuns)] {
		b.Call(unix.SYS_MADVISE, run.Start, run.Size(), unix.MADV_POPULATE_READ).MayFail()
	}
}
