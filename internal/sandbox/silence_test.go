package sandbox

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/cache"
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

func TestEverySilenceOfTheFileServerIsSeenWhereverItFallsBetweenTwoQuestions(t *testing.T) {
	const ms, silences = time.Millisecond, 20
	for _, test := range []struct {
		lasts time.Duration
		seen  int
	}{{stall.LeastSilence + ms, silences}, {400 * ms, silences}, {stall.LeastSilence / 2, 0}} {
		for gap := 10 * ms; gap < 2*outageInterval; gap += 10 * ms {
			synctest.Test(t, func(t *testing.T) {
				began, period := time.Now(), gap+test.lasts
				probe := &filesProbe{
					theirs: func(context.Context) (cache.StoreWaits, error) {
						if at := time.Since(began) % period; at >= gap {
							time.Sleep(period - at)
						}
						return cache.StoreWaits{}, nil
					},
					ours: func() cache.StoreWaits { return cache.StoreWaits{} },
				}
				seen := map[time.Duration]bool{}
				for ticks := time.Tick(outageInterval); time.Since(began) < silences*period; <-ticks {
					if current, _ := probe.look(t.Context()); current.reason == filesSilent {
						seen[current.since.Sub(began)/period] = true
					}
				}
				time.Sleep(period) // for the last answer
				if len(seen) != test.seen {
					t.Errorf("of %d silences of %v, %v apart, it saw %d", silences, test.lasts, gap, len(seen))
				}
			})
		}
	}
}
