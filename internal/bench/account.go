package bench

import (
	"log/slog"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/bench/report"
)

// account is the time so far that counts towards a rollout's wait, and what it went to. A branch's children inherit it.
type account struct {
	total, forks, snapshots time.Duration
	// These are what the hosts report of calls. They can overlap, and cpu leaves out the background process.
	cpu, queue, cores, host, store time.Duration
}

func (a *account) addFork(took time.Duration) { a.total, a.forks = a.total+took, a.forks+took }
func (a *account) addSnapshot(took time.Duration) {
	a.total, a.snapshots = a.total+took, a.snapshots+took
}

// addCall takes a nil exit for a call that failed.
func (a *account) addCall(took time.Duration, exit *api.Exit) {
	lost := exit.GetStalled()
	a.total += took
	a.cpu += time.Duration(exit.GetCpuUs()) * time.Microsecond
	a.queue += time.Duration(lost.GetQueueUs()) * time.Microsecond
	a.cores += time.Duration(lost.GetCpuUs()) * time.Microsecond
	a.host += time.Duration(lost.GetHostUs()) * time.Microsecond
	a.store += time.Duration(lost.GetStoreUs()) * time.Microsecond
}

// log writes the line that scripts/where.py reads.
func (a *account) log(group int) {
	ms := report.Millis
	slog.Debug("graded", "group", group, "waited", ms(a.total), "forks", ms(a.forks), "snapshots", ms(a.snapshots),
		"cpu", ms(a.cpu), "queue", ms(a.queue), "cores", ms(a.cores), "host", ms(a.host), "store", ms(a.store))
}
