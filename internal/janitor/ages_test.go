package janitor

import (
	"context"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/bubble"
	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/ledger/kv/kvtest"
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

// away is an etcd that answers nothing for a time.
type away struct {
	kv.Store
	from, until time.Time
}

func (a away) Txn(ctx context.Context, txn kv.Txn) (kv.Result, error) {
	if time.Now().After(a.from) {
		select {
		case <-time.After(time.Until(a.until)):
		case <-ctx.Done():
			return kv.Result{}, ctx.Err()
		}
	}
	return a.Store.Txn(ctx, txn)
}

func TestAnOutageOfEtcdUsesUpNoLife(t *testing.T) {
	runSkewed(t, func(t *testing.T, s *skewed) {
		left, from := s.mortals("key"), time.Now().Add(time.Minute)
		j := newJanitor(t, away{s.etcd, from, from.Add(testLife)}, s.bucket)
		j.clock = newClock(j.members, time.Now)
		go j.Run(t.Context())
		if time.Sleep(2*testLife - 10*time.Second); left() != 2 {
			t.Errorf("only %d of 2 have had their time", left())
		}
		if time.Sleep(20 * time.Second); left() != 0 {
			t.Errorf("%d have outlived their time", left())
		}
	})
}

func TestAFullEtcdUsesUpNoLife(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		etcd := &link{Store: kvtest.New()}
		j := newJanitor(t, etcd, newBucket())
		j.clock = newClock(j.members, time.Now)
		go j.Run(t.Context())
		t.Cleanup(func() { time.Sleep(time.Minute) })
		rev := must(j.ledger.Revision(t.Context()))
		time.Sleep(time.Minute)
		etcd.full.Store(true)
		time.Sleep(testLife)
		etcd.full.Store(false)
		if time.Sleep(testLife - time.Minute - 10*time.Second); j.clock.Over(rev, testLife, time.Time{}) {
			t.Error("a life is over that has not had its time")
		}
		if time.Sleep(20 * time.Second); !j.clock.Over(rev, testLife, time.Time{}) {
			t.Error("a life has outlasted its time")
		}
	})
}
