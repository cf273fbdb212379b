package check

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/test/faults/record"
)

func TestScoredCommands(t *testing.T) {
	start := time.Now()
	passes, shellTimed := record.Outcome{Output: "ok"}, record.Outcome{Output: "ok", OwnTimer: true}
	const lost, timeout = 5 * time.Second, "COMMAND_TIMEOUT"
	for name, test := range map[string]struct {
		want    record.Outcome
		got     record.Op
		healthy bool
		breaks  Promise
	}{
		"right":                      {want: passes, got: record.Op{Output: "ok"}},
		"right and interrupted":      {want: passes, got: record.Op{Output: "ok", Interrupted: true, Stalled: lost}},
		"its own timer, excused":     {want: shellTimed, got: record.Op{Exit: 124, Interrupted: true, Stalled: lost}},
		"its own timer, scored":      {want: shellTimed, got: record.Op{Exit: 124}, breaks: Unscored},
		"our deadline did not stop":  {want: passes, got: record.Op{Error: timeout, Interrupted: true, Stalled: lost}, breaks: Unscored},
		"interrupted and wrong":      {want: shellTimed, got: record.Op{Output: "no", Interrupted: true, Stalled: lost}, breaks: Unscored},
		"a failure that was hidden":  {want: record.Outcome{Exit: 3}, got: record.Op{}, breaks: Unscored},
		"excused with no fault":      {want: passes, got: record.Op{Output: "ok", Interrupted: true, Stalled: lost}, healthy: true, breaks: Unearned},
		"excused by another's fault": {want: record.Outcome{Unaffected: true}, got: record.Op{Interrupted: true, Stalled: lost}, breaks: Unearned},
		"excused for no time":        {want: passes, got: record.Op{Output: "ok", Interrupted: true}, breaks: Unearned},
	} {
		op := test.got
		op.Kind, op.Want = record.Scored, &test.want
		op.Start, op.End = start, start.Add(2*lost)
		ops := []record.Op{op}
		if !test.healthy {
			ops = append(ops, record.Op{Kind: record.Fault, Start: start, End: start.Add(lost)})
		}
		report := Check(ops)
		for _, promise := range []Promise{Unscored, Unearned} {
			if report.Broke(promise) != (promise == test.breaks) {
				t.Errorf("%s: %q broken: %v", name, promise, report.Broke(promise))
			}
		}
	}
}
