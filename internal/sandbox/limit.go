package sandbox

import (
	"context"
	"log/slog"
	"time"

	"github.com/forkyard/forkyard/internal/panics"
)

// A sandbox's memory limit counts all that its processes have, wherever it is. Its cgroup knows only of the private
// pages that are present, so once any are shared or offloaded the rest is enforced from here, by the same means: the
// largest process is killed. A program can pass the limit by what it allocates between two looks.
// See journal/memory-limit.md.
const (
	// The next look comes before the room that is left can be filled at limitFillRate, in bytes a second.
	limitFillRate           = 4 << 30
	soonestLook, latestLook = time.Millisecond, 2 * time.Second
	// An exact count stops the sandbox. So it is made again only after this much change, and takes at most one part
	// in countShare of the sandbox's time.
	countAfter, countShare = 256 << 10, 5
	// A program can put memory of its own in place of the pager's copies, with no change in the estimate. So a count
	// is also made again, no sooner than latestLook, once the sandbox has had this much of a processor.
	countAfterMicros = 10_000
	// sharedSlack is how far the kernel's count of shared memory may lag, as each core gathers changes of its own.
	sharedSlack = 16 << 20
	// Paging a sandbox may take one part in overheadShare of its limit from the daemon, beside the limit itself.
	// At the default limit that is the page tables for 128 GiB of addresses.
	overheadShare, leastOverhead = 8, 16 << 20
)

// lookAtLimit has the run's memory looked at soon, because it may be about to grow or has been offloaded.
func (r *run) lookAtLimit() {
	select {
	case r.limitLooks <- struct{}{}:
	default:
	}
}

// A limiter enforces the memory limit of one run.
type limiter struct {
	sandbox *Sandbox
	run     *run
	// cpuMicros reads the sandbox's CPU time.
	cpuMicros func() uint64
	// counted is the estimate just after the last exact count, if that found the sandbox within its limit.
	counted uint64
	// countedAt and countedMicros are the time then, and the sandbox's CPU time before that count let it run on.
	countedAt     time.Time
	countedMicros uint64
}

// watchLimit returns when the run has ended. It does nothing for as long as the kernel knows of all its memory.
func (s *Sandbox) watchLimit(r *run) {
	defer panics.Recover(s.loseTo)
	l := &limiter{sandbox: s, run: r, cpuMicros: r.jail.Cgroup().CPUMicros}
	timer := time.NewTimer(0)
	defer timer.Stop()
	var wait time.Duration
	var used uint64
	for {
		select {
		case <-r.jail.Gone():
			return
		case <-timer.C:
		case <-r.limitLooks:
			wait = 0
		}
		r.allowance.relieve(l.dropCopies)
		if r.processes.AbsentBytes() == 0 && !r.allowance.isRaised() {
			continue
		}
		next := l.look()
		if next < latestLook && !s.inCall() {
			// A sandbox that does not run does not grow.
			before := used
			if used = l.cpuMicros(); used == before {
				next = max(next, 2*wait)
			}
		}
		wait = min(next, latestLook)
		timer.Reset(wait)
	}
}

// dropCopies offloads the sandbox, whatever it is doing. If that fails the kernel may kill, which is a loss (checkOverrun).
func (l *limiter) dropCopies() {
	s := l.sandbox
	_, err := watched(s.life, s, func(ctx context.Context) (tried bool, err error) {
		if err := s.acquire(ctx, wholeGate); err != nil {
			return false, err
		}
		defer s.gate.Release(wholeGate)
		if s.current() != l.run {
			return false, nil
		}
		return true, s.offloadRun(ctx, l.run)
	}, nil)
	if err != nil {
		slog.Debug("cannot drop the copies that a sandbox's processes have been given", "sandbox", s.id, "err", err)
	}
}

// look returns how soon the sandbox could be over its limit.
func (l *limiter) look() time.Duration {
	limit := l.sandbox.memoryLimit()
	if l.run.allowance.inUse() {
		lowerTo := l.run.allowance.beginMeasuring()
		lowerTo(l.processBytes())
	}
	estimate := l.estimate(limit)
	unshared := l.run.processes.UnsharedBytes()
	next := soonestLook
	if estimate <= limit+unshared {
		l.run.allowance.setUnshared(unshared)
		next = max(time.Duration(float64(limit+unshared-estimate)/limitFillRate*float64(time.Second)), soonestLook)
	}
	if estimate <= limit {
		l.counted = 0
		return next
	}
	since := time.Since(l.countedAt)
	changed := estimate >= l.counted+countAfter || estimate+countAfter <= l.counted
	switch {
	case since >= latestLook && (changed || l.cpuMicros() >= l.countedMicros+countAfterMicros):
	// Within a restore's raise there is no hurry: the count only finds out whether that is still needed.
	case !changed, estimate <= limit+unshared:
		return next
	}
	began := time.Now()
	killed, err := l.count(limit)
	if err != nil {
		slog.Debug("cannot count a sandbox's memory", "sandbox", l.sandbox.id, "err", err)
		return latestLook
	}
	l.counted = 0
	if !killed {
		l.counted, l.countedAt = l.estimate(limit), time.Now()
	}
	return max((countShare-1)*time.Since(began), soonestLook)
}

// estimate returns at least the memory that the sandbox has.
func (l *limiter) estimate(limit uint64) uint64 {
	group, absent := l.run.jail.Cgroup(), l.run.processes.AbsentBytes()
	if rough := group.MemoryTotal() + absent; rough < limit/2 {
		return rough
	}
	if l.run.allowance.inUse() { // the cgroup's limit then does not bound the kernel's memory
		return l.run.privateBytes() + absent
	}
	return l.processBytes() + absent
}

// processBytes returns the cgroup's anonymous and shared memory.
func (l *limiter) processBytes() uint64 {
	memory, _ := l.run.jail.Cgroup().Memory() // a group that is gone holds nothing
	return memory.Private - min(memory.Private, memory.Kernel)
}

// ownBytes returns at most what the cgroup holds beside the pager's copies.
func (l *limiter) ownBytes() uint64 {
	memory, _ := l.run.jail.Cgroup().Memory() // a group that is gone holds nothing
	held := memory.Anonymous + memory.Shared
	return held - min(held, l.run.allowance.mostCopied()+sharedSlack)
}

// count measures the sandbox exactly, and kills its largest process if it is over the limit.
func (l *limiter) count(limit uint64) (killed bool, err error) {
	s, r := l.sandbox, l.run
	if err := s.acquire(s.life, wholeGate); err != nil {
		return false, err
	}
	defer s.gate.Release(wholeGate)
	if s.current() != r {
		return false, context.Canceled
	}
	defer r.jail.Excuse()()
	// Shared memory belongs to no process. The cgroup's limit does not bound it once that has been raised.
	memory, _ := r.jail.Cgroup().Memory() // a group that is gone holds nothing
	shared := min(memory.Shared-min(memory.Shared, sharedSlack), limit)
	lowerTo := r.allowance.beginMeasuring()
	killing := func() {
		killed = true
		s.limitKills.Add(1)
	}
	noteCPUTime := func() { l.countedMicros = l.cpuMicros() } // whatever runs from then on has not been counted
	copied, err := r.processes.EnforceLimit(s.life, limit-shared, killing, noteCPUTime)
	if err == nil {
		lowerTo(copied)
	} else if !killed && s.life.Err() == nil { // as under a debugger
		noteCPUTime()
		err = r.processes.EnforceLimitRunning(limit, l.ownBytes, killing)
	}
	return killed, err
}
