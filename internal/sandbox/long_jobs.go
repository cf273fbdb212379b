package sandbox

import (
	"context"
	"runtime"
	"strings"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/tick"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A long job gives way to other sandboxes, and gets next to nothing if they want every core. The meter stops its deadline for that.
// But that neither stops its own timers nor lets our deadline ever come, so one that has had under half of what it wanted,
// and of what they had, has its weight back for a turn. See journal/bugs/short-stalls.md.

const (
	longJobInterval = 500 * time.Millisecond
	longJobTurn     = 10 * time.Second
)

// A longJob is as it was at the last look.
type longJob struct {
	cpu time.Duration
	// wanted is how many cores it could use.
	wanted   int
	turnEnds time.Time
}

func (rt *Runtime) watchLongJobs(ctx context.Context) {
	var jobs map[*run]longJob
	var allCPU time.Duration
	for last := time.Now(); tick.Sleep(ctx, longJobInterval); {
		elapsed, before := time.Since(last), jobs
		last, jobs = time.Now(), map[*run]longJob{}
		others := -allCPU
		allCPU = rt.cfg.Ceiling.CPUTime()
		others += allCPU
		var known []*run
		for _, s := range rt.list() {
			r := s.current()
			if r == nil || r.jail.Priority() != jail.Background {
				continue
			}
			was, seen := before[r]
			job := longJob{
				cpu:    r.jail.Cgroup().CPUTime(),
				wanted: r.runnable(min(int(s.limits.Cpus), runtime.NumCPU())), turnEnds: was.turnEnds,
			}
			if jobs[r] = job; seen {
				others -= job.cpu - was.cpu
				known = append(known, r)
			}
		}
		for _, r := range known {
			was, job := before[r], jobs[r]
			wanted := time.Duration(min(was.wanted, job.wanted))
			if wanted == 0 || last.Add(-elapsed).Before(job.turnEnds) {
				continue
			}
			// Sharing cores with other long jobs, or with its own threads, is no loss.
			if job.cpu-was.cpu < min(wanted*elapsed, others)/2 {
				job.turnEnds = last.Add(longJobTurn)
				jobs[r] = job
				go func() { time.AfterFunc(longJobTurn, r.jail.Spare()) }() // which may wait for a thaw
			}
		}
	}
}

// runnable counts the threads that want a core, up to most.
func (r *run) runnable(most int) (count int) {
	for _, thread := range r.jail.Cgroup().ThreadIDs() {
		if status, _ := tracee.ReadFields(thread, "status"); strings.HasPrefix(status.Get("State"), "R") {
			if count++; count >= most {
				break
			}
		}
	}
	return count
}
