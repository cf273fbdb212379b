package sandbox

import (
	"testing"
	"time"
)

func TestASurgeSlowsOnlyASmallHostAndOnlyWhileItLasts(t *testing.T) {
	usual := func(room uint64) float64 { return float64(room) / coreFillRate / lateness.Seconds() }
	for name, c := range map[string]struct {
		most, from, to uint64
		over           time.Duration
		slowed         bool
	}{
		"quick growth on a small host": {544 << 20, 60 << 20, 300 << 20, time.Second, true},
		"slow growth on a small host":  {544 << 20, 60 << 20, 300 << 20, time.Minute, false},
		"a swing of a small full host": {544 << 20, 380 << 20, 450 << 20, time.Second, false},
		"quick growth on a large host": {17 << 30, 4 << 30, 14 << 30, time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			var s surge
			var cores float64
			now := time.Now()
			for i := range uint64(101) {
				now = now.Add(c.over / 100)
				cores = s.cores(now, c.from+(c.to-c.from)*i/100, c.most)
			}
			equal(t, cores < usual(c.most-c.to), c.slowed)
			for range 100 {
				now = now.Add(2 * surgeWindow / 100)
				cores = s.cores(now, c.to, c.most)
			}
			equal(t, cores, usual(c.most-c.to))
		})
	}
}
