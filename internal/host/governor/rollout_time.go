package governor

import (
	"time"

	"github.com/forkyard/forkyard/api"
)

// rolloutTime returns how long the logged commands of a sandbox's rollout have taken, with their waits to start. Those are its own, and its
// parent's if it is a branch: if that had a parent too, and was in use a moment ago. What prepared its task does not count.
func rolloutTime(entries []*api.LogEntry, id string, now time.Time) (total time.Duration) {
	if len(entries) == 0 {
		return 0
	}
	last := entries[len(entries)-1]
	if last.Sandbox != id && (last.Sandbox == entries[0].Sandbox || now.Sub(last.Started.AsTime()) > time.Minute) {
		return 0
	}
	for _, e := range entries {
		if e.Sandbox == last.Sandbox {
			total += time.Duration(e.Exit.GetTiming().GetRunUs()+e.Exit.GetStalled().GetQueueUs()) * time.Microsecond
		}
	}
	return total
}
