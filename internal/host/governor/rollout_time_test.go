package governor

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/forkyard/forkyard/api"
)

func TestRolloutTimeLeavesOutWhatPreparedTheTask(t *testing.T) {
	now := time.Now()
	ran := func(sandbox string, ago time.Duration) *api.LogEntry {
		exit := &api.Exit{Timing: &api.Timing{RunUs: 700_000}, Stalled: &api.Stalled{QueueUs: 300_000}}
		return &api.LogEntry{Sandbox: sandbox, Started: timestamppb.New(now.Add(-ago)), Exit: exit}
	}
	for name, c := range map[string]struct {
		log  []*api.LogEntry
		want time.Duration
	}{
		"new":                   {nil, 0},
		"a fork of a task":      {[]*api.LogEntry{ran("task", 0), ran("task", 0)}, 0},
		"resumed":               {[]*api.LogEntry{ran("task", time.Hour), ran("self", time.Hour), ran("self", time.Hour)}, 2 * time.Second},
		"resumed while it runs": {[]*api.LogEntry{ran("self", 0), {Sandbox: "self"}}, time.Second},
		"a branch":              {[]*api.LogEntry{ran("task", time.Hour), ran("parent", time.Second)}, time.Second},
		"a task made in steps":  {[]*api.LogEntry{ran("first", time.Hour), ran("second", time.Hour)}, 0},
	} {
		if got := rolloutTime(c.log, "self", now); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
