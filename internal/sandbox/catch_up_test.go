package sandbox

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
)

func TestJobsThatTheirHostHasPutAside(t *testing.T) {
	y := newYard(t)
	displace := func(b box, away time.Duration) box {
		c, err := b.Stop(b.t.Context())
		check(b.t, err)
		defer c.Release()
		b.Destroy()
		return y.start(b.t, c.Root, Options{Displaced: away})
	}
	for name, test := range map[string]struct {
		job                string
		away               time.Duration
		asleep, interrupts bool
	}{
		"Busy":                  {"while True: pass", stall.LongestCatchUp, false, true},
		"BusyAndPausedByAsking": {"while True: pass", 0, false, false},
		"Ticking":               {"while True: time.sleep(0.1)", 2 * time.Second, false, false},
		"DueMeanwhile":          {"time.sleep(1000)", time.Hour, true, true},
		"DueLater":              {"time.sleep(10000)", time.Hour, true, false},
		"AlarmDueMeanwhile":     {"signal.alarm(1000); signal.pause()", time.Hour, true, true}, // RE-2
		"Serving":               {"signal.pause()", time.Hour, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := y.create(t, nil)
			if b.leave("", test.job); test.asleep {
				b.settle()
			}
			b = displace(b, test.away).move(y) // what is owed outlasts a pause
			equal(t, b.nextIsInterrupted(), test.interrupts)
			equal(t, b.nextIsInterrupted(), false)
		})
	}
	t.Run("GetTheirTimeBeforeTheNextCall", func(t *testing.T) {
		t.Parallel()
		b := y.create(t, nil)
		b.leave("", `time.sleep(3); open("/result", "w")`)
		b = displace(b, stall.LongestCatchUp-time.Second)
		_, err := b.Files().Stat(t.Context(), &api.PathRequest{Path: "/result"})
		check(t, err)
		equal(t, b.nextIsInterrupted(), false)
	})
}
