package check

import (
	"slices"
	"time"

	"github.com/forkyard/forkyard/test/faults/record"
)

const (
	// timedOut is the exit code of timeout(1) when its time has run out.
	timedOut = 124
	// leastInterruption is the least that an interrupted command has lost.
	leastInterruption = time.Second
)

// score checks that a command is either scored as it would have been on a healthy cluster, or excused by a real fault.
func (c *checker) score(op record.Op) {
	want := op.Want
	right := op.Error == want.Error && (want.Error != "" || op.Exit == want.Exit && op.Output == want.Output)
	switch {
	case right:
	case !op.Interrupted:
		c.violate(Unscored, "a command was scored otherwise than it is when undisturbed", op)
	case !want.OwnTimer || op.Error != "" || op.Exit != timedOut:
		c.violate(Unscored, "an interrupted command gave a wrong result", op)
	}
	if !op.Interrupted {
		return
	}
	overlaps := func(fault record.Op) bool {
		return fault.Start.Before(op.End) && fault.End.Add(aftermath).After(op.Start)
	}
	if want.Unaffected || !slices.ContainsFunc(c.kinds[record.Fault], overlaps) {
		c.violate(Unearned, "a command was excused though no fault held it up", op)
	}
	if op.Stalled < leastInterruption || op.Stalled > op.End.Sub(op.Start) {
		c.violate(Unearned, "an interrupted command cannot have lost the time that it was said to", op)
	}
}
