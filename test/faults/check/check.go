// Package check holds the record of a fault run against what Forkyard promises.
// It was written from the documents, and imports nothing of the system.
package check

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/forkyard/forkyard/test/faults/record"
)

// Promise is something that a record can show to be broken. docs/promises.md has them in full.
type Promise string

// The five promises, and what the documents add to them.
const (
	Saved    Promise = "1 saved"
	Isolated Promise = "2 isolated"
	OnePlace Promise = "3 one place"
	Kept     Promise = "4 kept"
	Explicit Promise = "5 explicit"
	Progress Promise = "progress"
	NoLeak   Promise = "no leak"
	Unscored Promise = "no fault is scored"
	Unearned Promise = "no excuse is earned"
)

const (
	// A failover may take shortFailover with shortLease, and as much longer as the lease is.
	shortLease, shortFailover = 5 * time.Second, 20 * time.Second
	// overlapLimit is for hosts' clocks, which time the heartbeats.
	overlapLimit = 500 * time.Millisecond
	// abandonLimit is for undoing a fork that was given up, which may have to wait out an outage.
	abandonLimit = 2 * time.Minute
)

// Violation is a broken promise, with the lines that show it.
type Violation struct {
	Promise  Promise
	What     string
	Evidence []record.Op
}

// Report is the verdict on a record.
type Report struct {
	// Limit is the highest memory limit that a host's use was held against. Hosts report it themselves.
	Limit uint64

	Violations []Violation
	// Counts has the lines of the record by kind and outcome, and faults by name.
	Counts map[string]int
	// Calls, Faults and Losses are totals. A loss is one generation of one sandbox.
	Calls, Faults, Losses int
	Failovers             []time.Duration
	// Resumed has, for each timed fault that lost a sandbox, how long it was until the last had been resumed. It is not judged.
	Resumed []time.Duration
	// Rewritten is the bytes that compaction moved when asked to.
	Rewritten uint64
}

type checker struct {
	Report
	failoverLimit time.Duration
	ops           []record.Op
	kinds         map[record.Kind][]record.Op
	histories     map[string][]record.Op // by sandbox
	snapshots     map[string]record.Op   // those acknowledged
	removals      map[string][]record.Op // by sandbox or snapshot
	lineage       lineage
}

// Check judges a whole record, of hosts with the short lease.
func Check(ops []record.Op) *Report { return WithLease(ops, shortLease) }

// WithLease is Check for hosts with that lease.
func WithLease(ops []record.Op, lease time.Duration) *Report {
	c := &checker{
		failoverLimit: shortFailover + lease - shortLease,
		Report:        Report{Counts: map[string]int{}}, ops: ops, lineage: lineage{links: map[chain]link{}},
		kinds: map[record.Kind][]record.Op{}, histories: map[string][]record.Op{},
		snapshots: map[string]record.Op{}, removals: map[string][]record.Op{},
	}
	for _, op := range ops {
		c.index(op)
	}
	for _, op := range ops {
		c.outcome(op)
	}
	for _, fork := range c.kinds[record.Fork] {
		for _, id := range fork.IDs {
			c.lifecycle(c.histories[id], c.snapshots[fork.Snapshot].State)
			c.losses(fork, c.histories[id])
			c.sleeps(c.histories[id])
			if fork.Followed {
				c.whereabouts(fork, c.histories[id])
			}
		}
	}
	c.contents()
	c.failovers()
	c.jobs()
	c.instances()
	c.censuses()
	c.shortages()
	c.ending()
	return &c.Report
}

func (c *checker) violate(promise Promise, what string, evidence ...record.Op) {
	c.Violations = append(c.Violations, Violation{promise, what, slices.Clone(evidence)})
}

func (c *checker) index(op record.Op) {
	c.kinds[op.Kind] = append(c.kinds[op.Kind], op)
	name := strings.TrimSpace(string(op.Kind) + " " + op.Error)
	switch op.Kind {
	case record.Begin, record.Finish:
		return
	case record.Fault:
		c.Faults++
		name += " " + op.Token
	case record.Failover:
		c.Failovers = append(c.Failovers, op.End.Sub(op.Start).Round(100*time.Millisecond))
	case record.Instance, record.Shortage, record.Job, record.Verdict:
	default:
		c.Calls++
		c.histories[op.Sandbox] = append(c.histories[op.Sandbox], op)
	}
	c.Counts[name]++
	if op.Interrupted {
		c.Counts["interrupted"]++
	}
	switch {
	case op.Kind == record.Snapshot && op.Error == "":
		c.snapshots[op.Snapshot] = op
	case op.Kind == record.Collect:
		c.Rewritten += op.Bytes
	case op.Kind == record.Delete:
		c.removals[op.Snapshot] = append(c.removals[op.Snapshot], op)
	case op.Kind == record.Destroy:
		c.removals[op.Sandbox] = append(c.removals[op.Sandbox], op)
	}
}

// mayBeGone reports whether anybody had asked by then for the sandbox or snapshot to be removed.
func (c *checker) mayBeGone(id string, then time.Time) bool {
	return slices.ContainsFunc(c.removals[id], func(op record.Op) bool { return op.Start.Before(then) })
}

// isGone reports whether its removal had been confirmed by then.
func (c *checker) isGone(id string, then time.Time) bool {
	return slices.ContainsFunc(c.removals[id], func(op record.Op) bool { return op.Error == "" && op.End.Before(then) })
}

// noSuchHost reports whether op was turned down for the host that it asked for, which may well be down.
func noSuchHost(op record.Op) bool {
	return op.Error == record.Invalid && op.Host != "" && strings.Contains(op.Message, strconv.Quote(op.Host))
}

// outcome judges what one line shows by itself.
func (c *checker) outcome(op record.Op) {
	if op.Kind == record.Verdict {
		return
	}
	if op.Kind == record.Scored {
		c.score(op)
		return
	}
	c.Limit = max(c.Limit, op.Limit)
	fromSnapshot := op.Kind == record.Fork || op.Kind == record.Rollback
	switch op.Error {
	case "", record.Lost, record.GivenUp:
	case record.Uncapturable:
		// That blames the program. No workload has state that cannot be captured, and an outage is Unavailable.
		c.violate(Unscored, "a sandbox that can be captured was said not to be", op)
	case record.Refused:
		if op.Message == "" {
			c.violate(Explicit, "a refusal gave no reason", op)
		}
	case record.NotFound:
		// lifecycle judges a sandbox that is not found.
		if fromSnapshot && !c.mayBeGone(op.Snapshot, op.End) {
			c.violate(Kept, "an acknowledged snapshot was not found", c.snapshots[op.Snapshot], op)
		}
	case record.Unavailable:
		if op.Kind != record.Evict {
			c.violate(Progress, "a call stayed undecided for as long as the client waited", op)
		}
	case record.Corrupt:
		c.violate(Saved, "saved state could not be read", op)
	default:
		if !noSuchHost(op) {
			c.violate(Explicit, "a valid call within its sandbox's limits failed", op)
		}
	}
	switch {
	case len(op.Broken) > 0:
		c.violate(Kept, "fsck found chunks missing or damaged", op)
	case op.Error != "":
	case op.Exit != 0 || op.Kind == record.Hog && op.Output != "intact":
		c.violate(Explicit, "a fault passed for the result of a command", op)
	case op.Generation != 0 && op.Answered != 0 && op.Answered != op.Generation && op.Kind != record.Rollback:
		c.violate(OnePlace, "another generation answered", op)
	case op.Kind == record.Fork && len(op.IDs) != op.Count:
		c.violate(Explicit, "a fork was neither whole nor refused", op)
	case fromSnapshot && c.isGone(op.Snapshot, op.Start):
		c.violate(NoLeak, "a deleted snapshot was used", op)
	case op.Limit > 0 && op.Bytes > op.Limit:
		c.violate(Explicit, "more was admitted than there is room for", op)
	case op.Kind == record.Failover && op.End.Sub(op.Start) > c.failoverLimit:
		c.violate(Progress, "failover took more than "+c.failoverLimit.String(), op)
	}
}

// contents holds every answer against the bytes that the state it names must have.
func (c *checker) contents() {
	answers := c.lineage.answers()
	for _, id := range slices.Sorted(maps.Keys(c.histories)) {
		history := c.histories[id]
		for i, op := range history {
			if op.Kind != record.Step && op.Kind != record.Look || op.Error != "" || op.Exit != 0 {
				continue
			}
			// lifecycle has reported a state that no steps lead to.
			says, ok := answers[stateIn(op)]
			want := says.look
			if op.Kind == record.Step {
				want = says.step
			}
			if ok && op.Output != want {
				c.violate(blame(history[:i], op), "memory or disk differs from "+want, history[max(0, i-4):i+1]...)
				break
			}
		}
	}
}

// losses checks that each loss returns to the state that its error names, and,
// if the record knows its faults, that one of them can have caused it.
func (c *checker) losses(fork record.Op, history []record.Op) {
	alive := map[uint64]time.Time{1: fork.Start}
	told := map[uint64]record.Op{}
	for _, op := range history {
		generation := max(op.Generation, op.Answered)
		switch _, known := told[generation]; {
		case op.Error == record.Lost && op.Generation != 0 && !known:
			told[op.Generation] = op
		case op.Error == "" && (alive[generation].IsZero() || op.Generation != 0):
			alive[generation] = op.Start
		}
		if lost, ok := told[generation-1]; ok && op.Kind == record.Look && op.Error == "" && op.Exit == 0 && lost.Named != "" {
			if snap, ok := c.snapshots[lost.Named]; ok && snap.State != stateIn(op) {
				c.violate(Saved, "a lost sandbox came back in another state than its error named", snap, lost, op)
			}
			lost.Named = ""
			told[generation-1] = lost
		}
	}
	c.Losses += len(told)
	for generation, lost := range told {
		excuses := func(fault record.Op) bool {
			return fault.Lossy && fault.Start.Before(lost.End) && fault.End.Add(c.failoverLimit).After(alive[generation])
		}
		if faults := c.kinds[record.Fault]; len(faults) > 0 && !slices.ContainsFunc(faults, excuses) {
			c.violate(Progress, "a sandbox was lost though no host had failed", lost)
		}
	}
}

// instances checks that no two copies of a sandbox were seen to run at one time, nor one after its end.
func (c *checker) instances() {
	copies := slices.SortedFunc(slices.Values(c.kinds[record.Instance]), func(a, b record.Op) int { return a.Start.Compare(b.Start) })
	latest := map[string]record.Op{}
	for _, op := range copies {
		before := latest[op.Sandbox]
		if before.End.After(op.Start.Add(overlapLimit)) {
			c.violate(OnePlace, "two copies of a sandbox ran at once", before, op)
		}
		if op.End.After(before.End) {
			latest[op.Sandbox] = op
		}
		if c.isGone(op.Sandbox, op.End.Add(-c.failoverLimit)) {
			c.violate(NoLeak, "a destroyed sandbox ran on", op)
		}
	}
}

// censuses checks that lists hold what was made and not removed, and nothing that a refused or repeated call left.
func (c *checker) censuses() {
	makers, made := map[string]record.Op{}, map[string]record.Op{}
	for _, op := range slices.Concat(c.kinds[record.Fork], c.kinds[record.Abandon], c.kinds[record.Snapshot]) {
		makers[op.Token] = op
		for _, id := range op.IDs {
			made[id] = op
		}
	}
	maps.Copy(made, c.snapshots)
	reported := map[string]bool{}
	report := func(id string, promise Promise, what string, evidence ...record.Op) {
		if !reported[id] {
			reported[id] = true
			c.violate(promise, id+what, evidence...)
		}
	}
	for _, census := range c.kinds[record.Census] {
		if census.Error != "" {
			continue
		}
		for id, token := range census.Listed {
			_, known := made[id]
			switch maker := makers[token]; {
			case known && c.isGone(id, census.Start):
				report(id, NoLeak, " is listed after its removal", c.removals[id][0], census)
			case maker.Kind == record.Abandon:
				if census.Start.Sub(maker.End) > abandonLimit {
					report(id, NoLeak, " was left by a fork that was given up", maker, census)
				}
			case !known && maker.Error == "":
				report(id, Explicit, " was made by a call that did not return it", maker, census)
			case !known && maker.Error != record.Unavailable && maker.Error != record.Lost && maker.End.Before(census.Start):
				report(id, Explicit, " was left by a call that failed", maker, census)
			}
		}
		for id, maker := range made {
			if _, listed := census.Listed[id]; !listed && maker.End.Before(census.Start) && !c.mayBeGone(id, census.End) {
				report(id, Kept, " is not listed", maker, census)
			}
		}
	}
}

// shortages checks that what cannot have fitted was refused.
func (c *checker) shortages() {
	for _, short := range c.kinds[record.Shortage] {
		for _, fork := range c.kinds[record.Fork] {
			within := !fork.Start.Before(short.Start) && !fork.End.After(short.End)
			if within && fork.Count >= short.Count && (short.Host == "" || fork.Host == short.Host) && fork.Error != record.Refused {
				c.violate(Explicit, "a fork for which there was no room was not refused", short, fork)
			}
		}
	}
}

// ending checks that the run did something, and left the store as it found it.
func (c *checker) ending() {
	begin, finish := c.kinds[record.Begin], c.kinds[record.Finish]
	switch {
	case len(begin) != 1 || len(finish) != 1:
		c.violate(Progress, "the record is not of one whole run")
	case c.Counts[string(record.Look)] == 0:
		c.violate(Progress, "no sandbox ever answered")
	case finish[0].Bytes > begin[0].Bytes || len(finish[0].Leaked) > 0:
		c.violate(NoLeak, "with all deleted, the store holds more than the images", begin[0], finish[0])
	}
}

// Broke reports whether the promise was broken.
func (r *Report) Broke(promise Promise) bool {
	return slices.ContainsFunc(r.Violations, func(v Violation) bool { return v.Promise == promise })
}

// String gives the counts, and the first few violations of each sort.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d calls, %d faults, %d losses, failovers %v, %d violations\n", r.Calls, r.Faults, r.Losses, r.Failovers, len(r.Violations))
	if len(r.Resumed) > 0 {
		fmt.Fprintf(&text, "until the last resume, failovers took %v\n", r.Resumed)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Counts)) {
		fmt.Fprintf(&text, "%s: %d; ", name, r.Counts[name])
	}
	seen, alike, shown := map[Promise]int{}, map[string]int{}, map[Promise]int{}
	for _, v := range r.Violations {
		seen[v.Promise]++
		if alike[v.What]++; alike[v.What] > 4 || shown[v.Promise] >= 12 {
			continue
		}
		shown[v.Promise]++
		fmt.Fprintf(&text, "\nBROKEN %s: %s", v.Promise, v.What)
		for _, op := range v.Evidence {
			fmt.Fprintf(&text, "\n    %.600s", op)
		}
	}
	if len(seen) > 0 {
		fmt.Fprintf(&text, "\nviolations by promise: %v", seen)
	}
	return text.String()
}
