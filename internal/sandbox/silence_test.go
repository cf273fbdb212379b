package sandbox

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// The host looks at its sandboxes one by one, which can take longer than the silence.
func TestASilenceCostsWhatItLastedWheneverItsSandboxIsLookedAt(t *testing.T) {
	for _, lasts := range []time.Duration{stall.Tolerated / 2, 2 * stall.Tolerated} {
		for _, lookedAt := range []time.Duration{lasts / 2, lasts + 2*stall.Tolerated} {
			synctest.Test(t, func(t *testing.T) {
				meter := stall.NewTracker().NewMeter()
				command := meter.Open(stall.Lost{})
				over, answer := context.WithCancel(t.Context())
				since := time.Now()
				silence := outage{since: since, cause: stall.Silence, reason: filesSilent, over: over, until: new(since.Add(lasts))}
				time.AfterFunc(lasts, answer)
				time.Sleep(lookedAt)
				end := silence.hold(meter, since)
				time.Sleep(time.Minute)
				end()
				if lost := command.Lost(); lost.Excused() != lasts || (lost.Interruption != "") != (lasts > stall.Tolerated) {
					t.Errorf("a silence of %v, looked at after %v, cost %+v", lasts, lookedAt, lost)
				}
			})
		}
	}
}
