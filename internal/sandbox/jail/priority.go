package jail

import (
	"cmp"
	"errors"
	"runtime"
	"sync"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
)

// A Priority says how a jail competes for cores. See journal/long-jobs.md.
type Priority int32

const (
	// Normal has its full weight.
	Normal Priority = iota
	// Lowered has one part in loweredShare of it. See journal/who-gives-way.md.
	Lowered
	// Background has every core that its siblings leave.
	Background
	// Throttled is Background with a tiny quota, for a fork bomb. A fork locks every file that its process maps, even
	// a fork that is then refused, and neighbours map the same libc: they would queue behind hundreds who are seldom run.
	Throttled

	// unsettled is what a jail has after a change that has partly failed.
	unsettled Priority = -1
)

const loweredShare, throttledCores = 10, 0.02

// RaiseWeight multiplies a jail's weight by raisedWeight, which takes the usual one to the highest that the kernel has.
// For a long job the factor is at most raisedWeightPerCore times the host's cores. The kernel spreads a weight over the cores
// in use, so a long job that spins on all of them still leaves a neighbour a sixth of one. See journal/max-lost.md.
const raisedWeight, raisedWeightPerCore = 100, 5

// QuotasAreSafe reports whether Throttled has its quota. Before Linux 6.18 a thread that has used up
// a quota stops with whatever locks it holds. Nothing but the version shows that.
func QuotasAreSafe() bool {
	_, version := kernel()
	return version >= 6018
}

// SetPriority never waits, as a thaw may be under way.
func (j *Jail) SetPriority(priority Priority) {
	j.freezer.priority.Store(int32(priority))
	go j.changeFreezer(func(*freezer) {})
}

// RaiseWeight puts the jail ahead of its siblings, or takes that back. It outranks Background, but not Throttled. It never waits.
func (j *Jail) RaiseWeight(on bool) {
	if j.freezer.raise.Swap(on) != on {
		go j.changeFreezer(func(*freezer) {})
	}
}

// Priority returns what SetPriority has asked for.
func (j *Jail) Priority() Priority { return Priority(j.freezer.priority.Load()) }

// weightFactor returns zero unless the jail's weight is to be raised.
func (j *Jail) weightFactor() uint64 {
	switch priority := j.Priority(); {
	case !j.freezer.raise.Load() || priority == Throttled:
		return 0
	case priority == Background:
		return uint64(min(raisedWeightPerCore*runtime.NumCPU(), raisedWeight))
	}
	return raisedWeight
}

// After a failure the next change tries again.
func (j *Jail) applyPriorityLocked() {
	s := j.freezer
	priority := j.Priority()
	if s.spared > 0 || s.frozen { // restarting calls at a thaw needs its threads to run at once
		priority = Normal
	}
	factor := j.weightFactor()
	if factor != 0 {
		priority = Normal
	}
	if priority == s.applied && factor == s.appliedFactor {
		return
	}
	var cores float64
	if priority == Throttled && QuotasAreSafe() {
		cores = throttledCores
	}
	weight := cmp.Or(s.weight, 100) * cmp.Or(factor, 1)
	if priority == Lowered {
		weight /= loweredShare
	}
	var err error
	if s.applied != unsettled && max(s.applied, priority) <= Lowered { // this is frequent, and setting a quota visits every group
		err = j.group.SetCPUWeight(weight)
	} else {
		err = errors.Join(j.group.SetCPUIdle(priority >= Background, weight), j.factory.quotas.set(j.group, cores))
	}
	s.applied, s.appliedFactor = priority, factor
	if err != nil {
		s.applied = unsettled
	}
}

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
