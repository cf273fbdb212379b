package check

import (
	"slices"
	"time"

	"github.com/forkyard/forkyard/test/faults/record"
)

// promptly is how soon after a host's failure a client must be waiting, for the wait to be none of its own doing.
const promptly = 10 * time.Second

func byEnd(history []record.Op) []record.Op {
	return slices.SortedFunc(slices.Values(history), func(a, b record.Op) int { return a.End.Compare(b.End) })
}

// A comeback is the story of one loss: its client was told, resumed the sandbox, and had an answer from it.
type comeback struct {
	host           string
	since          time.Time // on that host
	told, answered record.Op
	resumed        time.Time
}

// comebacks returns those of a sandbox's losses that ended in an answer, with no further loss before it.
func comebacks(fork record.Op, id string, history []record.Op) (all []comeback) {
	now := comeback{host: fork.Hosts[id], since: fork.Start}
	var open comeback
	generation := uint64(1)
	for _, op := range byEnd(history) {
		switch {
		case op.Error == record.Lost && op.Generation == generation && (open.told.Generation != generation || op.Start.Before(open.told.Start)):
			if open.told.Generation != generation {
				open = now
			}
			open.told = op
		case op.Error != "":
		case op.Kind == record.Pause:
			now.host = "" // any call may resume it anywhere
		case op.Kind == record.Resume && op.Host != now.host:
			now.host, now.since = op.Host, op.Start
		case op.Kind == record.Look && open.told.Generation != 0 && op.Generation > open.told.Generation:
			open.answered = op
			all, open = append(all, open), comeback{}
		}
		if op.Error == "" {
			if op.Kind == record.Resume && open.told.Generation != 0 && open.resumed.IsZero() {
				open.resumed = op.End
			}
			generation = max(generation, op.Answered)
		}
	}
	return all
}

// failovers times each host's failure, until the last answer of the lost sandboxes whose clients were waiting.
func (c *checker) failovers() {
	var all []comeback
	for _, fork := range c.kinds[record.Fork] {
		for _, id := range fork.IDs {
			all = append(all, comebacks(fork, id, c.histories[id])...)
		}
	}
	for _, fault := range c.kinds[record.Fault] {
		if !fault.Timed {
			continue
		}
		var last comeback
		var resumed time.Duration
		for _, b := range all {
			waiting := b.told.Start.Before(fault.Start.Add(promptly)) && b.told.End.After(fault.Start)
			if b.host != fault.Host || !b.since.Before(fault.Start) || !waiting {
				continue
			}
			resumed = max(resumed, b.resumed.Sub(fault.Start))
			if b.answered.End.After(last.answered.End) {
				last = b
			}
		}
		if last.host == "" {
			c.overdue(fault)
			continue
		}
		c.Resumed = append(c.Resumed, resumed.Round(100*time.Millisecond))
		took := last.answered.End.Sub(fault.Start)
		c.Failovers = append(c.Failovers, took.Round(100*time.Millisecond))
		if took > c.failoverLimit {
			c.violate(Progress, "failover took more than "+c.failoverLimit.String(), fault, last.told, last.answered)
		}
	}
}

// overdue checks that a host which lost nothing did not keep a step waiting for longer than a failover may take.
func (c *checker) overdue(fault record.Op) {
	due := fault.Start.Add(c.failoverLimit)
	for _, fork := range c.kinds[record.Fork] {
		for id, host := range fork.Hosts {
			if !fork.Followed || host != fault.Host || fork.End.After(fault.Start) || fault.End.Before(due) {
				continue
			}
			for _, op := range c.histories[id] {
				if op.Kind == record.Step && op.Start.Before(fault.Start.Add(promptly)) && op.End.After(due) {
					c.Failovers = append(c.Failovers, op.End.Sub(fault.Start).Round(100*time.Millisecond))
					c.violate(Progress, "a failed host was not given up within "+c.failoverLimit.String(), fault, op)
					return
				}
			}
		}
	}
}

// sleeps checks that a paused sandbox, which is on no host, was not lost before the call that woke it.
func (c *checker) sleeps(history []record.Op) {
	faults := c.kinds[record.Fault]
	history = slices.SortedFunc(slices.Values(history), func(a, b record.Op) int { return a.Start.Compare(b.Start) })
	var busy time.Time // until when the calls before the pause ran
	for i := 1; i < len(history) && len(faults) > 0; i++ {
		pause, next := history[i-1], history[i]
		alone := busy.Before(pause.Start) && pause.End.Before(next.Start)
		if pause.End.After(busy) {
			busy = pause.End
		}
		if !alone || pause.Kind != record.Pause || pause.Error != "" || next.Error != record.Lost || next.Generation != pause.Answered {
			continue
		}
		if !slices.ContainsFunc(faults, func(fault record.Op) bool {
			return fault.Lossy && fault.Start.Before(next.End) && fault.End.Add(aftermath).After(next.Start)
		}) {
			c.violate(Saved, "a paused sandbox was lost", pause, next)
		}
	}
}
