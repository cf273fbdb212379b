package janitor

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
)

// A sighting is dropped once that blurs ages by less than one part in blur. Fewer are handed on, except once in fineInterval.
const blur, handedOnBlur, fineInterval = 1000, 20, 30 * time.Second

// longestGap is the most that counts of the time from one sighting to the next.
const longestGap = 4 * failoverInterval

// clock is a ledger.Clock that no jump of a wall clock can make early, which would
// delete what is still wanted. Times to live end by the wall clock of whoever set
// them, so it also asks etcd's revisions, timed on the monotonic clock, how old they
// really are. Janitors hand those ages on, but the time for which none ran does not count:
// no clock can tell a cluster that was off from one whose clocks were wrong. Nor does an outage of etcd or of all gateways,
// in which nobody can renew or pause anything.
type clock struct {
	members *ledger.Members
	wall    func() time.Time
	checked atomic.Pointer[checked]

	mu     sync.Mutex
	seen   []sighting // oldest first
	thinAt int
}

// A sighting says that etcd had got no further than rev at that time.
type sighting struct {
	rev int64
	// at moves on by the time that does not count. made does not, and is zero if the sighting was another janitor's.
	at, made time.Time
}

func newClock(members *ledger.Members, wall func() time.Time) *clock {
	return &clock{members: members, wall: wall}
}

// wallClock has no monotonic reading, which comparisons would prefer.
func wallClock() time.Time { return time.Now().Round(0) }

// note takes in the latest view of members.
func (c *clock) note() {
	rev, at := c.members.Revision()
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.seen); n > 0 && rev < c.seen[n-1].rev { // etcd was restored
		c.seen = nil
	}
	if rev != 0 {
		if blind := c.blindLocked(at); blind > 0 {
			for i := range c.seen {
				c.seen[i].at = c.seen[i].at.Add(blind)
			}
		}
		c.seen = append(c.seen, sighting{rev, at, at})
	}
	if len(c.seen) > c.thinAt {
		c.seen = thinned(c.seen, blur)
		c.thinAt = 2 * len(c.seen)
	}
}

// blindLocked returns how much of the time from the last sighting until then does not count.
func (c *clock) blindLocked(then time.Time) time.Duration {
	if len(c.seen) == 0 {
		return 0
	}
	return max(then.Sub(c.seen[len(c.seen)-1].at)-longestGap, 0)
}

func thinned(seen []sighting, blur time.Duration) (kept []sighting) {
	for i, s := range seen {
		if i == 0 || i+1 == len(seen) || seen[i+1].at.Sub(kept[len(kept)-1].at) > time.Since(s.at)/blur {
			kept = append(kept, s)
		}
	}
	return kept
}

// ages returns what to hand on.
func (c *clock) ages(blur time.Duration) (ages []ledger.Age) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range thinned(c.seen, blur) {
		ages = append(ages, ledger.Age{Rev: s.rev, Least: time.Since(s.at) - c.blindLocked(time.Now())})
	}
	return ages
}

// inherit takes in the ages from before its own first sighting. It reports false if there has been none yet.
func (c *clock) inherit(ages []ledger.Age) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.seen) == 0 {
		return false
	}
	var earlier []sighting
	for _, age := range ages {
		if at := time.Now().Add(-age.Least); age.Rev <= c.seen[0].rev && at.Before(c.seen[0].at) {
			earlier = append(earlier, sighting{rev: age.Rev, at: at})
		}
	}
	c.seen = append(earlier, c.seen...)
	return true
}

// tick returns what lets time count, as far as a gateway has served since its last call.
func (j *Janitor) tick() func(context.Context) error {
	var last int64
	return func(ctx context.Context) error {
		progress, err := j.ledger.GetProgress(ctx)
		if err != nil {
			return err
		}
		j.clock.check(progress)
		if served := progress.LastServed; served != last || served == 0 {
			last = served
			j.clock.note()
		}
		return nil
	}
}

// handOnAges takes over the last janitor's ages, and from then on writes this one's down if it is the first.
func (j *Janitor) handOnAges() func(context.Context) error {
	inherited, fineAt := false, time.Now()
	return func(ctx context.Context) error {
		if inherited && j.isFirst() && !j.clock.inDoubt() {
			if err := j.ledger.PutAges(ctx, j.agesLessWaits(handedOnBlur)); err != nil || time.Since(fineAt) < fineInterval || j.clock.inDoubt() {
				return err
			}
			fineAt = time.Now()
			return j.ledger.PutFineAges(ctx, j.agesLessWaits(blur))
		} else if inherited {
			return nil
		}
		ages, err := j.ledger.GetAges(ctx)
		inherited = err == nil && j.clock.inherit(ages)
		return err
	}
}

// Now implements ledger.Clock.
func (c *clock) Now() time.Time { return c.wall() }

// IsFenced implements ledger.Clock.
func (c *clock) IsFenced(incarnation string) bool {
	status, _ := c.members.Get(ledger.IncarnationID(incarnation))
	return status.State == ledger.Fenced
}

// Over implements ledger.Clock.
func (c *clock) Over(rev int64, life time.Duration, end time.Time) bool {
	age, known := c.age(rev)
	return known && age >= life && !end.After(c.wall())
}

// age returns how much time has counted since rev was written, at least.
func (c *clock) age(rev int64) (_ time.Duration, known bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	first, seen := c.firstWithLocked(rev)
	if !seen || c.inDoubt() {
		return 0, false
	}
	return time.Since(first.at) - c.blindLocked(time.Now()), true
}

// countsFrom returns when rev's age began, or zero if that was before this janitor's time.
func (c *clock) countsFrom(rev int64) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	first, _ := c.firstWithLocked(rev)
	return first.made
}

// firstWithLocked returns the first sighting that includes rev, which was written no later.
func (c *clock) firstWithLocked(rev int64) (_ sighting, seen bool) {
	i, _ := slices.BinarySearchFunc(c.seen, rev, func(s sighting, rev int64) int { return cmp.Compare(s.rev, rev) })
	if i == len(c.seen) {
		return sighting{}, false
	}
	return c.seen[i], true
}

// A restore of etcd undoes renewals, and gives its revisions anew. So all ages then begin again.

// checked is what etcd last said of its progress, and when.
type checked struct {
	ledger.Progress
	at time.Time
}

// check takes in what etcd has just said.
func (c *clock) check(now ledger.Progress) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if last := c.checked.Swap(&checked{now, time.Now()}); last != nil && !now.Follows(last.Progress) {
		c.seen = nil
	}
}

// inDoubt reports whether there has been time for a restore since the last check.
func (c *clock) inDoubt() bool {
	last := c.checked.Load()
	return last != nil && time.Since(last.at) > longestGap
}
