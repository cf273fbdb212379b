package process

import (
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A cgroup's freeze rouses a thread, so the scheduler no longer knows when its timeout began. And a freeze cannot wait for us
// to look. So threads are observed soon after they have fallen asleep. See journal/bugs/freeze-restarts-timeouts.md.

// sleepers are a sandbox's. The lock is a leaf.
type sleepers struct {
	mu       sync.Mutex
	looking  bool
	unseen   map[int]bool
	observed map[int]observation
	counts   map[int]switchCount
}

// A switchCount says how often a thread had blocked by a time. Unlike the scheduler's clock, it is not blurred by stolen time.
type switchCount struct {
	switches uint64
	at       time.Time
}

// NoteStatus is given the status of a thread that sleeps, which has been read since then. It is for RanSince and date.
func (s *Sandbox) NoteStatus(tid int, status tracee.Fields, since time.Time) {
	s.sleepers.noteCount(tid, status.Uint("voluntary_ctxt_switches", 10), since)
}

// noteCount returns when the thread was first seen to have blocked that often. A reader can lose its core for long, so a
// lower count that it has read since then does not replace one that has been noted meanwhile.
func (all *sleepers) noteCount(tid int, switches uint64, since time.Time) time.Time {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.counts == nil {
		all.counts = map[int]switchCount{}
	}
	if known := all.counts[tid]; switches > known.switches || switches < known.switches && !known.at.After(since) {
		all.counts[tid] = switchCount{switches, time.Now()}
	}
	return all.counts[tid].at
}

// date gives a sleep whose start the scheduler has forgotten the time at which it was first seen, which may be late but is never early.
// The scheduler forgets when it moves a thread to another CPU as that falls asleep. See journal/bugs/moved-sleeper.md.
func (all *sleepers) date(tid int, o observation) observation {
	if !o.isDated() && o.switches != 0 {
		ago := time.Since(all.noteCount(tid, o.switches, time.Now()))
		o.seenAt = monotonic() - int64(ago)
	}
	return o
}

// sleptThrough reports whether a thread is still in a sleep that was noted before then.
func (all *sleepers) sleptThrough(tid int, since time.Time) bool {
	all.mu.Lock()
	count, ok := all.counts[tid]
	all.mu.Unlock()
	// The status says that a thread sleeps a moment before its switch is counted. Once it shows its call, that has been.
	if !ok || !count.at.Before(since) || !observe(tid).blocked {
		return false
	}
	status, err := tracee.ReadFields(tid, "status")
	return err == nil && status.Uint("voluntary_ctxt_switches", 10) == count.switches
}

// NoteAsleep is told of the threads that have fallen asleep since the last time. lives tells which others were there when it listed them,
// since then. It does not wait.
func (s *Sandbox) NoteAsleep(tids []int, lives func(tid int) bool, since time.Time) {
	all := &s.sleepers
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.observed == nil {
		all.unseen, all.observed = map[int]bool{}, map[int]observation{}
	}
	maps.DeleteFunc(all.observed, func(tid int, _ observation) bool { return !lives(tid) })
	maps.DeleteFunc(all.counts, func(tid int, count switchCount) bool { return !lives(tid) && count.at.Before(since) })
	maps.DeleteFunc(all.unseen, func(tid int, _ bool) bool { return !lives(tid) })
	for _, tid := range tids {
		all.unseen[tid] = true
	}
	if len(all.unseen) > 0 && !all.looking {
		all.looking = true
		go s.contain(all.look) // reading can wait for an exec
	}
}

func (all *sleepers) look() {
	all.mu.Lock()
	for len(all.unseen) > 0 {
		tids := all.unseen
		all.unseen = map[int]bool{}
		for tid := range tids {
			all.mu.Unlock()
			o := all.date(tid, observe(tid))
			timed := o.isDated() && !isFrozenOutsideCall(tid)
			if all.mu.Lock(); timed {
				all.observed[tid] = o.following(all.observed[tid])
			}
		}
	}
	all.looking = false
	all.mu.Unlock()
}

// beforeFreeze gives an observation of a thread that a freeze has roused the times of its sleep. noteAsleepSince checks that
// the freeze is all that it has blocked for since.
func (all *sleepers) beforeFreeze(tid int, o observation) observation {
	all.mu.Lock()
	earlier, ok := all.observed[tid]
	all.mu.Unlock()
	if ok && earlier.call == o.call && isFrozenOutsideCall(tid) {
		earlier.switches, earlier.frozen = earlier.switches+1, true
		return earlier
	}
	return o.following(earlier)
}

// following gives a wait that the kernel has restarted the start that was observed earlier. A signal that runs no handler causes
// such a restart. The thread has then blocked once more, whereas a later call like it would have blocked twice.
func (o observation) following(earlier observation) observation {
	restarted := o.call.nr == unix.SYS_RESTART_SYSCALL && o.call.args == earlier.call.args && o.call.ip == earlier.call.ip
	if restarted && earlier.isDated() && o.switches-earlier.switches <= 1 {
		o.lastRan, o.cpu, o.seenAt, o.firstRestart = earlier.lastRan, earlier.cpu, earlier.seenAt, earlier.firstRestart
	}
	return o
}

func isFrozenOutsideCall(tid int) bool {
	wchan, _ := tracee.ReadFile(tid, "wchan") // empty if it has gone
	return slices.Contains([]string{"__refrigerator", "do_freezer_trap", "get_signal"}, wchan)
}
