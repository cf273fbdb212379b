package memlimit

import (
	"log/slog"
	"time"
)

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
)

// Watch returns when the run has ended. It does nothing for as long as the kernel knows of all its memory.
func (l *Limiter) Watch() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var wait time.Duration
	var used uint64
	for {
		select {
		case <-l.Jail.Gone():
			return
		case <-timer.C:
		case <-l.looks:
			wait = 0
		}
		l.relieve(l.Sandbox.DropCopies)
		if l.Processes.AbsentBytes() == 0 && !l.isRaised() {
			continue
		}
		next := l.look()
		// A sandbox that does not run does not grow.
		if limit := l.Limit.Bytes(); l.Sandbox.Rests() && l.estimate(limit) <= limit {
			continue
		}
		if next < latestLook && !l.Sandbox.InCall() {
			before := used
			if used = l.CPUMicros(); used == before {
				next = max(next, 2*wait)
			}
		}
		wait = min(next, latestLook)
		timer.Reset(wait)
	}
}

// look returns how soon the sandbox could be over its limit.
func (l *Limiter) look() time.Duration {
	limit := l.Limit.Bytes()
	if l.inUse() {
		lowerTo := l.beginMeasuring()
		lowerTo(l.processBytes())
	}
	estimate := l.estimate(limit)
	unshared := l.Processes.UnsharedBytes()
	next := soonestLook
	if estimate <= limit+unshared {
		l.SetUnshared(unshared)
		next = max(time.Duration(float64(limit+unshared-estimate)/limitFillRate*float64(time.Second)), soonestLook)
	}
	if estimate <= limit {
		l.counted = 0
		return next
	}
	since := time.Since(l.countedAt)
	changed := estimate >= l.counted+countAfter || estimate+countAfter <= l.counted
	switch {
	case since >= latestLook && (changed || l.CPUMicros() >= l.countedMicros+countAfterMicros):
	// Within a restore's raise there is no hurry: the count only finds out whether that is still needed.
	case !changed, estimate <= limit+unshared:
		return next
	}
	began := time.Now()
	killed, micros, err := l.Count(limit)
	l.countedMicros = max(l.countedMicros, micros)
	if err != nil {
		slog.Debug("cannot count a sandbox's memory", "sandbox", l.ID, "err", err)
		return latestLook
	}
	l.counted = 0
	if !killed {
		l.counted, l.countedAt = l.estimate(limit), time.Now()
	}
	return max((countShare-1)*time.Since(began), soonestLook)
}

// estimate returns at least the memory that the sandbox has.
func (l *Limiter) estimate(limit uint64) uint64 {
	group, absent := l.Jail.Cgroup(), l.Processes.AbsentBytes()
	if rough := group.MemoryTotal() + absent; rough < limit/2 {
		return rough
	}
	if l.inUse() { // the cgroup's limit then does not bound the kernel's memory
		return l.privateBytes() + absent
	}
	return l.processBytes() + absent
}

// processBytes returns the cgroup's anonymous and shared memory.
func (l *Limiter) processBytes() uint64 {
	memory, _ := l.Jail.Cgroup().Memory() // a group that is gone holds nothing
	return memory.Private - min(memory.Private, memory.Kernel)
}

// ownBytes returns at most what the cgroup holds beside the pager's copies.
func (l *Limiter) ownBytes() uint64 {
	memory, _ := l.Jail.Cgroup().Memory() // a group that is gone holds nothing
	held := memory.Anonymous + memory.Shared
	return held - min(held, l.mostCopied()+sharedSlack)
}

// Count measures the sandbox exactly, and kills its largest process if it is over the limit. micros is the CPU time that the count covers.
func (l *Limiter) Count(limit uint64) (killed bool, micros uint64, err error) {
	life, release, err := l.Sandbox.Lock()
	if err != nil {
		return false, 0, err
	}
	defer release()
	defer l.Jail.KeepThawed()()
	// Shared memory belongs to no process. The cgroup's limit does not bound it once that has been raised.
	memory, _ := l.Jail.Cgroup().Memory() // a group that is gone holds nothing
	shared := min(memory.Shared-min(memory.Shared, sharedSlack), limit)
	lowerTo := l.beginMeasuring()
	killing := func() {
		killed = true
		l.ownKills.Add(1)
	}
	noteCPUTime := func() { micros = l.CPUMicros() } // whatever runs from then on has not been counted
	copied, err := l.Processes.EnforceLimit(life, limit-shared, killing, noteCPUTime)
	if err == nil {
		lowerTo(copied)
	} else if !killed && life.Err() == nil { // as under a debugger
		noteCPUTime()
		err = l.Processes.EnforceLimitRunning(limit, l.ownBytes, killing)
	}
	return killed, micros, err
}
