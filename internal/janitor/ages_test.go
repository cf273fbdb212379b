package janitor

import (
	"context"
	"testing"
	"time"
)

func TestALifeEndsOnTimeThoughJanitorsKeepRestarting(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		left, began := s.mortals("key"), time.Now()
		s.janitorAhead.Store(int64(24 * time.Hour))
		for left() == 2 && time.Since(began) < 2*testLife {
			ctx, stop := context.WithCancel(t.Context())
			j := newJanitor(t, s.etcd, s.bucket)
			j.clock = newClock(j.members, func() time.Time { return time.Now().Add(time.Duration(s.janitorAhead.Load())) })
			go j.Run(ctx)
			time.Sleep(10 * time.Second)
			stop()
		}
		if lived := time.Since(began); lived < testLife || lived >= 2*testLife {
			t.Errorf("they lived for %v, of %v", lived, testLife)
		}
	})
}
