package health

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

// A question is put at each tick unless one is open, and is answered as soon as the server runs.
func TestEverySilenceOfTheFileServerIsSeenWhereverItFallsBetweenTwoTicks(t *testing.T) {
	const ms, silences = time.Millisecond, 20
	for lasts, want := range map[time.Duration]int{stall.LeastFilesSilence - ms: 0, 200 * ms: silences, 301 * ms: silences, 400 * ms: silences} {
		for gap := 10 * ms; gap < 4*stall.Interval; gap += 7 * ms {
			period, seen := gap+lasts, map[time.Duration]bool{}
			var asked, answered time.Duration
			for at := time.Duration(0); at < silences*period; at += stall.Interval {
				if at >= answered {
					if asked, answered = at, at; at%period >= gap {
						answered = at - at%period + period
					}
					continue
				}
				r := reading{at: time.Unix(0, int64(at)), files: filesReading{silent: at - asked}}
				if out := new(Status).next(r).Outage; out.Reason == FilesSilent {
					if seen[at/period] = true; r.at.Sub(out.Since) > lasts {
						t.Fatalf("a silence of %v is said to have lasted %v", lasts, r.at.Sub(out.Since))
					}
				}
			}
			if len(seen) != want {
				t.Errorf("of %d silences of %v, %v apart, it saw %d", silences, lasts, gap, len(seen))
			}
		}
	}
}
