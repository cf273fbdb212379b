package jail

import (
	"cmp"
	"errors"
	"runtime"
	"sync"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
)

// A Rank says how much CPU time a jail gets. See journal/hogs.md.
type Rank int32

const (
	// Usual has its full weight.
	Usual Rank = iota
	// Hog has only what its siblings leave.
	Hog
	// Penned is a Hog that must leave most cores empty. A hog gives way at once only to its siblings: any other
	// thread that wakes on its core may wait for a tick, and one call is dozens of wake-ups.
	Penned
	// Bomb is a Hog with a tiny quota. A fork locks every file that its process maps, even a fork that is
	// then refused, and neighbours map the same libc: they would queue behind hundreds who are seldom run.
	Bomb
)

const (
	// At the usual weight, a penned hog has one core in pennedShare, and at least one.
	pennedShare = 8
	bombCores   = 0.02
)

// SetRank never waits, as a thaw may be under way.
func (j *Jail) SetRank(rank Rank) {
	j.stall.rank.Store(int32(rank))
	go j.changeStall(func(*stall) {})
}

// After a failure the next change tries again.
func (j *Jail) applyRankLocked() {
	s := &j.stall
	rank, weight, cores := Rank(s.rank.Load()), cmp.Or(s.weight, 100), 0.0
	if s.spared > 0 || s.frozen { // mending a thaw needs its threads to run at once
		rank = Usual
	}
	if rank == s.applied {
		return
	}
	// Before Linux 6.18 a thread that has used up its quota stops with whatever locks it holds.
	switch _, version := kernel(); {
	case version < 6018:
	case rank == Penned:
		cores = max(1, float64(runtime.NumCPU())/pennedShare*float64(weight)/100)
	case rank == Bomb:
		cores = bombCores
	}
	if s.applied = rank; errors.Join(j.group.SetCPUIdle(rank != Usual, weight), j.factory.quotas.set(j.group, cores)) != nil {
		s.applied = unsettled
	}
}

// unsettled is no rank, but what a jail has after a change that has partly failed.
const unsettled Rank = -1

// quotas keeps each jail's quota within that of all jails: cgroup v1 refuses any change, to either, that would not.
type quotas struct {
	mu     sync.Mutex
	all    float64                   // zero for no limit
	wanted map[*cgroup.Group]float64 // by the jails that have one
}

func (q *quotas) set(group *cgroup.Group, cores float64) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.wanted[group] = cores; cores == 0 {
		delete(q.wanted, group)
	}
	return group.SetCPULimit(within(cores, q.all))
}

// within returns the quota to ask of the kernel. A jail needs none where the limit on all is as low.
func within(cores, all float64) float64 {
	if all != 0 && cores >= all {
		return 0
	}
	return cores
}

// SetCPULimit lets all jails together use at most that many cores' time. Zero lifts the limit.
func (f *Factory) SetCPULimit(cores float64) error {
	q := &f.quotas
	q.mu.Lock()
	defer q.mu.Unlock()
	var errs []error
	for group, own := range q.wanted {
		if within(own, q.all) != 0 && within(own, cores) == 0 {
			errs = append(errs, group.SetCPULimit(0))
		}
	}
	errs = append(errs, f.group.SetCPULimit(cores))
	for group, own := range q.wanted {
		if within(own, q.all) == 0 && within(own, cores) != 0 {
			errs = append(errs, group.SetCPULimit(own))
		}
	}
	q.all = cores
	return errors.Join(errs...)
}
