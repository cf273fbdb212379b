package bench

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/bench/report"
)

func TestPaceIsTheProfilesUnlessTheReportSaysOtherwise(t *testing.T) {
	const planned = 8 * time.Second
	small := Pace{Interval: 4 * time.Second, Hurry: true}
	for _, c := range []struct {
		pace            Pace
		ungraded        int64
		after           bool
		interval, think time.Duration
		notes           int
	}{
		{Pace{}, 1, true, time.Second, planned, 0},
		{Pace{Faster: 2}, 1, false, time.Second, planned / 2, 1},
		{small, 1, false, 4 * time.Second, planned, 2},
		{small, 200, true, 4 * time.Second, planned, 2},
		{small, 40, true, 4 * time.Second, planned / 2, 2},
		{small, 1, true, 4 * time.Second, planned / 20, 2},
	} {
		p, r := &pacer{Pace: c.pace}, report.New("weight")
		p.ungraded.Store(c.ungraded)
		p.note(r)
		if think := p.think(planned, c.after); p.interval() != c.interval || think != c.think || len(r.Notes) != c.notes {
			t.Errorf("%+v: interval %v, think %v, notes %q", c, p.interval(), think, r.Notes)
		}
	}
}
